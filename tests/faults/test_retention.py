"""Nodes that miss retention and the compaction of the commit log."""

import asyncio

import pytest

from protoblend.control.log.interface import CompactedError
from tests.support.cluster import wait_until
from tests.support.faults.etcd import open_etcd_client
from tests.support.faults.load import run_load
from tests.support.faults.process_faults import PROCESS_FAULTS
from tests.support.faults.scenarios import create_matrix, verify_recovery
from tests.support.operations import run_round

UPLOAD_RETENTION_ROUNDS = 4


def list_segment_numbers(cluster, name, kind):
    paths = (cluster.get_data_directory(name) / "segments").glob(f"*.{kind}")
    return [int(path.stem) for path in paths]


@pytest.mark.parametrize(
    ("node_count", "fault", "is_wiped"),
    create_matrix((3, 5), ("kill", "pause"), [False], quick=["3-kill-False"])
    + create_matrix([3], ["kill"], [True]),
)
async def test_node_is_down_across_compaction(create_cluster, node_count, fault, is_wiped):
    cluster = await create_cluster(node_count, upload_retention_rounds=UPLOAD_RETENTION_ROUNDS)
    async with run_load(cluster) as load:
        faulty_node, observer = await cluster.choose_nodes("leader", 2)
        await load.wait_for_full_round()
        async with PROCESS_FAULTS[fault](cluster, faulty_node):
            missed_round = await load.get_open_round()
            known_checkpoint = max(list_segment_numbers(cluster, faulty_node, "checkpoint"))
            if is_wiped:
                await cluster.damage_disk(faulty_node, "empty")
            await wait_until(
                lambda: min(list_segment_numbers(cluster, observer, "uploads")) > missed_round
            )
            # An expired checkpoint that is the base of a delta stays, and has a copy.
            bases = list_segment_numbers(cluster, observer, "checkpoint-copy")
            indexes = sorted(list_segment_numbers(cluster, observer, "checkpoint"))
            assert min(set(indexes).difference(bases)) > known_checkpoint
            # The log is compacted up to the second newest checkpoint, which may be a base too.
            assert indexes[-2] > known_checkpoint
            # The newest checkpoint's file exists before its compaction, so ask etcd too.
            async with open_etcd_client(cluster, observer) as etcd:
                request = {"key": "AA==", "revision": known_checkpoint + 1}
                with pytest.raises(CompactedError):
                    await etcd.call("kv/range", request, dict)
        await verify_recovery(cluster, load, faulty_node)
        await wait_until(
            lambda: min(list_segment_numbers(cluster, faulty_node, "uploads")) > missed_round
        )


def list_wal_files(cluster, *names):
    directories = map(cluster.get_data_directory, names or cluster.names)
    return [path for directory in directories for path in directory.glob("etcd/member/wal/*.wal")]


async def wait_for_deletion(paths):
    """Three members write 128 MB each, and etcd deletes files every 30 s."""
    await wait_until(lambda: not any(path.exists() for path in paths), 600)


@pytest.mark.fault_matrix
async def test_an_expired_receipt_leaves_the_files_of_etcd(create_cluster):
    cluster = await create_cluster(
        start=False, upload_retention_rounds=2, receipt_retention_rounds=2
    )
    for injector in cluster.injectors.values():
        injector.environment["FAULT_WAL_AGE"] = "1"
    cluster.start_nodes(*cluster.names)
    await cluster.wait_until_ready()
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    digest = bytes.fromhex((await asyncio.to_thread(run_round, config, tokens))[0]["digest"])
    for _ in range(40):
        await asyncio.to_thread(run_round, config, tokens)
    await wait_until(lambda: 1 not in list_segment_numbers(cluster, "node1", "manifest"))
    paths = list_wal_files(cluster)
    assert [digest in path.read_bytes() for path in paths] == 3 * [True]
    cluster.injectors["node1"].set_faults(wal_age_seconds=86400)
    await wait_for_deletion(paths)
    assert not any(digest in path.read_bytes() for path in list_wal_files(cluster))


@pytest.mark.fault_matrix
async def test_damage_to_every_running_write_ahead_log_needs_no_recovery(create_cluster):
    cluster = await create_cluster()
    async with run_load(cluster) as load:
        await load.wait_for_full_round()
        for path in (paths := list_wal_files(cluster)):
            with path.open("r+b") as file:
                file.seek(1024)
                file.write(64 * b"\xa5")
        await wait_for_deletion(paths)
        with load.declare_outage():
            await cluster.kill_nodes(*cluster.names)
            cluster.start_nodes(*cluster.names)
            await cluster.wait_until_ready()
        await load.wait_for_full_round()
    assert [cluster.count_log_lines(name, "rejoin") for name in cluster.names] == [0, 0, 0]
