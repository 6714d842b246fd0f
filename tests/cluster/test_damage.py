"""Damage with no intact copy costs one round, and a lost commit log is never taken as empty."""

import contextlib
import shutil
import sqlite3

from protoblend.config.cluster import load_cluster
from protoblend.storage.segments import SegmentKey, SegmentStore
from tests.support.cluster import run_cli, run_cli_json, wait_until
from tests.support.operations import (
    assert_receipts_exist,
    call_node,
    call_until_answered,
    enroll_sites,
    run_round,
    send_uploads,
)


def flip_bit(path, offset=100):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


async def test_a_damaged_upload_costs_only_its_round(start_cluster, new_directory, tmp_path):
    local = start_cluster(1)
    cluster, option = local.cluster, ["--cluster", local.directory]
    segments = local.directory / "node1/data/segments"
    tokens = enroll_sites(cluster)
    receipts = run_round(cluster, tokens) + run_round(cluster, tokens) + run_round(cluster, tokens)
    await wait_until((segments / "3.manifest").exists)
    local.stop()
    flip_bit(segments / "3.uploads")
    flip_bit(segments / "2.manifest")
    flip_bit(max(segments.glob("*.checkpoint"), key=lambda path: int(path.stem)))
    local.start()
    local.wait_until_ready()

    status, problem = call_until_answered(cluster, tokens["bus-1"], "GET", "/v1/sites/bus-1/blend")
    assert (status, problem["code"]) == (410, "blend_expired")
    assert "round 3 is lost" in problem["detail"]
    assert local.is_ready("node1")
    receipts = [receipt for receipt in receipts if receipt["round"] != 2]
    receipts += run_round(cluster, tokens)

    output = run_cli("backup", tmp_path / "backup.zip", *option).stdout
    assert "Missing: round 2." in output
    assert "Missing: uploads of 1 site in round 3 (bus-0)" in output
    local.stop()
    assert "2 rounds: 2, 3." in run_cli("restore", tmp_path / "backup.zip", new_directory).stdout
    assert_receipts_exist(load_cluster(new_directory), tokens, receipts)
    for number in (1, 4):
        result = run_cli_json("rounds", "verify", "--cluster", new_directory, "--round", number)
        assert result["checked_site_count"] == len(tokens)


async def test_an_embedded_node_refuses_a_missing_or_old_commit_log(start_cluster, tmp_path):
    local = start_cluster(1)
    data_directory = local.directory / "node1/data"
    tokens = enroll_sites(local.cluster)

    def move_log(source, destination, move=shutil.move):
        destination.mkdir(exist_ok=True)
        for path in source.glob("commit-log.sqlite*"):
            move(path, destination)

    move_log(data_directory, tmp_path / "old", shutil.copy)
    receipts = run_round(local.cluster, tokens) + run_round(local.cluster, tokens)
    local.stop()
    move_log(data_directory, tmp_path / "current")
    for name in ("missing", "old"):
        move_log(tmp_path / name, data_directory)
        result = run_cli("node", "run", local.directory / "node1", expected_status=1)
        assert "missing or older than the segments" in result.stderr
        move_log(data_directory, tmp_path / f"refused-{name}")
    data_directory.rename(tmp_path / "unmounted")
    assert (
        "has run before" in run_cli("node", "run", data_directory.parent, expected_status=1).stderr
    )
    shutil.rmtree(data_directory)
    (tmp_path / "unmounted").rename(data_directory)
    move_log(tmp_path / "current", data_directory)
    local.start()
    local.wait_until_ready()
    assert_receipts_exist(local.cluster, tokens, receipts)
    assert call_node(local.cluster, tokens["bus-0"], "GET", "/v1/rounds/current")[1]["round"] == 3


async def stop_in_second_round(local):
    """Return the tokens and the receipts of a sealed round and of the open one."""
    tokens = enroll_sites(local.cluster)
    receipts = run_round(local.cluster, tokens)
    for name in ("1.uploads-index", "1.manifest"):
        await wait_until((local.directory / "node1/data/segments" / name).exists)
    receipts += send_uploads(local.cluster, tokens)
    local.stop()
    return tokens, receipts


async def test_an_aggregator_is_ready_only_once_it_has_repaired_every_segment(start_cluster):
    local = start_cluster(3)
    directory = local.directory / "node1/data"
    tokens, receipts = await stop_in_second_round(local)
    expected = read_segments(directory)
    for path in directory.glob("segments/*"):
        flip_bit(path, path.stat().st_size // 2)
    local.start()
    local.wait_until_ready()
    actual = read_segments(directory)
    assert all(actual[name] >= expected[name] for name in ("1.uploads", "2.uploads", "1.manifest"))
    assert_receipts_exist(local.cluster, tokens, receipts, "node1")


async def test_an_embedded_node_survives_a_damaged_file_or_refuses_it(start_cluster, tmp_path):
    local = start_cluster(1)
    directory = local.directory / "node1/data"
    tokens, receipts = await stop_in_second_round(local)
    shutil.copytree(directory, tmp_path / "intact")
    for name in ("log-head", "operators.msgpack", "segments/1.uploads-index"):
        flip_bit(directory / name, 10)
        local.start()
        local.wait_until_ready()
        assert_receipts_exist(local.cluster, tokens, receipts)
        local.stop()
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / "intact", directory)
    path = directory / "commit-log.sqlite-wal"
    flip_bit(path, path.read_bytes().index(bytes.fromhex(receipts[-1]["digest"])))
    result = run_cli("node", "run", directory.parent, expected_status=1, timeout_seconds=60)
    assert "is damaged" in result.stderr


def read_segments(data_directory):
    """Return the digests of the intact records by file name."""
    store = SegmentStore(data_directory / "segments")
    keys = [
        SegmentKey(kind, n) for kind in ("uploads", "manifest") for n in store.list_numbers(kind)
    ]
    return {f"{key.number}.{key.kind}": store.list_digests(key) for key in keys}


async def test_an_embedded_node_whose_log_is_read_only_is_not_ready(start_cluster):
    local = start_cluster(1)
    local.stop()
    path = local.directory / "node1/data/commit-log.sqlite"
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    # SQLite opens a file with an unknown write version as read-only.
    flip_bit(path, 18)
    local.start()

    def reports_failure():
        with contextlib.suppress(OSError):
            status, body = call_node(local.cluster, "", "GET", "/readyz")
            return status == 503 and "readonly database" in str(body)

    await wait_until(reports_failure)
