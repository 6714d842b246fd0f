"""Commands that change the nodes can be repeated after an interruption."""

import random
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import cluster_keys, nodes, restart
from protoblend.admin.provisioning.bundles import create_cluster
from protoblend.config.cluster import load_cluster
from protoblend.config.node import load_node_bundle
from protoblend.protocol.admin import NodeKeyState


@pytest.fixture
def cluster(tmp_path):
    return create_cluster(tmp_path, ["a", "b", "c"], ["d"])


def test_an_interrupted_add_is_repeated(cluster, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):  # noqa: PT012
        patch.setattr(nodes, "update_cluster", Mock(side_effect=KeyboardInterrupt))
        nodes.add_node(cluster, "aggregator", "e")
    node = nodes.add_node(cluster, "aggregator", "f")
    assert load_cluster(cluster.directory).get_node("node4") == node
    assert load_node_bundle(cluster.directory / "node4").config.node == node
    assert node in load_node_bundle(cluster.directory / "worker1").config.aggregators


def test_an_add_keeps_the_data_of_an_unlisted_node(cluster):
    (cluster.directory / "node4/data").mkdir(parents=True)
    with pytest.raises(AdminError, match="may hold a node's data"):
        nodes.add_node(cluster, "aggregator", "e")
    assert (cluster.directory / "node4/data").exists()


async def test_a_repeated_replace_deletes_the_data_of_the_interrupted_one(tmp_path, monkeypatch):
    client = SimpleNamespace(cluster=create_cluster(tmp_path, [None] * 3))
    (tmp_path / "node1/data").mkdir()
    (tmp_path / "node1/data/1.uploads").touch()
    monkeypatch.setattr(nodes, "require_quorum_without", AsyncMock())
    monkeypatch.setattr(nodes, "start_local_node", AsyncMock(side_effect=[AdminError(""), None]))
    with pytest.raises(AdminError):
        await nodes.replace_node(client, "node1")
    assert list(tmp_path.rglob("1.uploads"))
    await nodes.replace_node(client, "node1")
    assert not list(tmp_path.rglob("1.uploads"))


async def test_a_restart_reads_the_close_again_after_a_longer_wait(cluster, monkeypatch):
    # The first wait for a close ends late, because a node was unready meanwhile.
    remaining_seconds = [15, 7, 9]
    client = AsyncMock(cluster=cluster)
    client.get_current_round.side_effect = lambda: Mock(seconds_until_close=remaining_seconds.pop())
    client.get_versions.return_value = Mock(nodes={})
    monkeypatch.setattr(restart, "collect_status", AsyncMock(return_value=Mock(nodes=[])))
    monkeypatch.setattr(restart, "_wait_until_healthy", AsyncMock())
    monkeypatch.setattr(restart, "_run_command", AsyncMock(side_effect=AdminError("restarted")))
    with pytest.raises(AdminError, match="restarted"):
        await restart.restart_nodes(client, "restart {name}", print)
    assert remaining_seconds == []


async def simulate_round_wait(monkeypatch, interval_seconds, offset_seconds):
    """Return the seconds that a restart waits, and those then left.

    A health check ends 0.3 s late, and the open round takes 0.02 s to read.
    """
    clock, client = Mock(return_value=offset_seconds), AsyncMock()

    async def advance_clock(seconds):
        clock.return_value += seconds

    async def get_current_round():
        await advance_clock(0.02)
        number, age_seconds = divmod(clock(), interval_seconds)
        return Mock(round=number, seconds_until_close=interval_seconds - age_seconds)

    client.get_current_round = get_current_round
    monkeypatch.setattr(restart, "time", SimpleNamespace(monotonic=clock))
    monkeypatch.setattr(restart, "asyncio", SimpleNamespace(sleep=advance_clock))
    monkeypatch.setattr(
        restart, "_wait_until_healthy", lambda client, seconds, _: advance_clock(seconds + 0.3)
    )
    await restart._wait_for_early_round(client)
    return clock() - offset_seconds, interval_seconds - clock() % interval_seconds


@pytest.mark.parametrize("offset_seconds", [0, 1.5, 2.5, 5, 9])
@pytest.mark.parametrize("interval_seconds", [10.1, 11, 12, 13, 600])
async def test_a_restart_avoids_a_rounds_last_10_seconds(
    monkeypatch, interval_seconds, offset_seconds
):
    _, remaining_seconds = await simulate_round_wait(monkeypatch, interval_seconds, offset_seconds)
    assert remaining_seconds >= 10


@pytest.mark.parametrize("interval_seconds", [2, 6, 10, 10.001])
async def test_a_restart_uses_the_opening_of_a_round_that_is_too_short(
    monkeypatch, interval_seconds
):
    elapsed_seconds, remaining_seconds = await simulate_round_wait(monkeypatch, interval_seconds, 5)
    assert elapsed_seconds < interval_seconds
    assert remaining_seconds >= interval_seconds - 0.1


async def test_a_removal_keeps_a_node_that_was_added_meanwhile(cluster, monkeypatch):
    client = AsyncMock(cluster=cluster)
    client.remove_node.side_effect = lambda name: nodes.add_node(cluster, "aggregator", "e")
    status = Mock(get_node=cluster.get_node)
    monkeypatch.setattr(nodes, "collect_status", AsyncMock(return_value=status))
    await nodes.remove_node(client, "worker1")
    assert [node.host for node in load_cluster(cluster.directory).nodes] == list("abce")


@pytest.mark.parametrize("admitted", [["old"], ["old", "new"]])
@pytest.mark.parametrize("name", ["node1", "node3", "worker1"])
async def test_an_add_is_refused_during_a_key_rotation(cluster, monkeypatch, name, admitted):
    states = {
        node.name: NodeKeyState(node.name, "new", 4, ["new"], "key") for node in cluster.nodes
    }
    unfinished = {name: NodeKeyState(name, "old", 4, admitted, "key")}
    client = AsyncMock(cluster=cluster, expected_key_ids={})
    client.get_node_key_state.side_effect = lambda node: (states | unfinished)[node.name]
    status = Mock(removed_names=[], unix_time=None)
    monkeypatch.setattr(cluster_keys, "collect_status_with_retries", AsyncMock(return_value=status))
    monkeypatch.setattr(nodes, "require_listed_nodes", Mock())
    with pytest.raises(AdminError, match="protoblend secrets rotate nodes"):
        await nodes.prepare_addition(client)
    unfinished.clear()
    await nodes.prepare_addition(client)
    assert (cluster.directory / "certificates.generation").read_text() == "new"


def create_voter_status(voter_names, removed_names):
    voters = {name: SimpleNamespace(name=name, is_voter=True) for name in voter_names}
    return Mock(nodes=[*voters.values()], get_node=voters.get, removed_names=[*removed_names])


@pytest.mark.parametrize("is_cancelled", [False, True])
async def test_a_removal_fails_only_if_another_removal_cancels_it(monkeypatch, is_cancelled):
    kept_names = "a" if is_cancelled else "ad"
    initial_status = create_voter_status(f"{kept_names}bc", "")
    statuses = [
        initial_status,
        create_voter_status(f"{kept_names}c", "b"),
        create_voter_status(kept_names, "bc"),
    ]
    monkeypatch.setattr(nodes, "require_quorum_without", AsyncMock(return_value=initial_status))
    poll_status = AsyncMock(side_effect=statuses)
    monkeypatch.setattr("protoblend.admin.client.status.collect_status", poll_status)
    if is_cancelled:
        with pytest.raises(AdminError, match="cancelled the removal of c"):
            await nodes._remove_voter(AsyncMock(), "c")
    else:
        await nodes._remove_voter(AsyncMock(), "c")
    assert poll_status.await_count == (2 if is_cancelled else 3)


async def test_a_replaced_node_stays_on_its_linked_disk(tmp_path, monkeypatch):
    client = SimpleNamespace(cluster=create_cluster(tmp_path, [None] * 3))
    (disk := tmp_path / "disk").mkdir()
    (disk / "1.uploads").touch()
    (tmp_path / "node1/data").symlink_to(disk)
    monkeypatch.setattr(nodes, "require_quorum_without", AsyncMock())
    monkeypatch.setattr(nodes, "start_local_node", AsyncMock())
    await nodes.replace_node(client, "node1")
    assert (tmp_path / "node1/data").resolve() == disk
    assert not any(disk.iterdir())


@pytest.mark.parametrize("name", ["node1", "worker1"])
async def test_a_replace_needs_no_space_for_a_second_copy(tmp_path, monkeypatch, name):
    async def start_node(client, name):
        kept_paths = {path.relative_to(directory) for path in directory.rglob("*.uploads")}
        assert kept_paths == ({Path("1.uploads")} if name == "node1" else set())
        assert not list(directory.rglob("progress"))

    client = SimpleNamespace(cluster=create_cluster(tmp_path, [None] * 3, [None]))
    ((directory := tmp_path / name / "data") / "etcd/member").mkdir(parents=True)
    (directory / "etcd/member/progress").touch()
    (directory / "1.uploads").write_bytes(bytes(1000))
    usage = SimpleNamespace(free=load_node_bundle(tmp_path / name).config.min_free_disk_bytes + 900)
    monkeypatch.setattr(nodes.shutil, "disk_usage", lambda _: usage)
    monkeypatch.setattr(nodes, "require_quorum_without", AsyncMock())
    monkeypatch.setattr(nodes, "start_local_node", start := AsyncMock(side_effect=start_node))
    await nodes.replace_node(client, name)
    start.assert_awaited_once()


@pytest.mark.parametrize(
    ("usable_size", "has_old_data", "expected_names"),
    [
        (12, False, {"replaced-"}),
        (4, False, {"1.uploads"}),
        (9, True, {"1.uploads", "replaced-"}),
        (4, True, {"1.uploads"}),
    ],
)
async def test_a_replace_leaves_space_for_the_data_of_the_other_aggregators(
    tmp_path, monkeypatch, usable_size, has_old_data, expected_names
):
    """In units of `size_bytes`, node1 has 2 and node2 has 8. node3's bundle is gone."""

    async def start_node(client, name):
        assert {path.name[:9] for path in directory.iterdir()} == expected_names

    client, size_bytes = SimpleNamespace(cluster=create_cluster(tmp_path, [None] * 3)), 1 << 18
    sizes = {"node1/data": 2, "node2/data": 8} | (
        {"node1/data/replaced-0": 8} if has_old_data else {}
    )
    for name, size in sizes.items():
        (tmp_path / name).mkdir(exist_ok=True)
        (tmp_path / name / "1.uploads").write_bytes(random.Random(0).randbytes(size * size_bytes))
    (tmp_path / "node3/node.toml").unlink()
    directory, config = tmp_path / "node1/data", load_node_bundle(tmp_path / "node1").config
    usage = SimpleNamespace(free=config.min_free_disk_bytes + usable_size * size_bytes)
    monkeypatch.setattr(nodes.shutil, "disk_usage", lambda _: usage)
    monkeypatch.setattr(nodes, "require_quorum_without", AsyncMock())
    monkeypatch.setattr(nodes, "start_local_node", start := AsyncMock(side_effect=start_node))
    await nodes.replace_node(client, "node1")
    start.assert_awaited_once()
