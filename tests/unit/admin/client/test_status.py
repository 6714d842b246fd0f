from unittest.mock import AsyncMock, Mock

import pytest

from protoblend.admin.client.status import collect_status, collect_status_with_retries
from protoblend.admin.provisioning.bundles import create_cluster
from protoblend.config.node import load_node_bundle
from protoblend.control.membership.disk.founding import Founding
from protoblend.protocol.admin import NodeStatus, NodeSummary
from protoblend.protocol.errors import UnavailableError


@pytest.fixture
def cluster(tmp_path):
    return create_cluster(tmp_path, ["a", "b", "c"])


def create_view(cluster, name, voter_names, has_quorum=True, round_number=1):
    nodes = [
        NodeSummary(
            name=voter, url="", role="aggregator", pid=1, ready=has_quorum, detail="", is_voter=True
        )
        for voter in voter_names
    ]
    return NodeStatus(
        name=name,
        cluster_id=cluster.config.cluster_id,
        round=round_number,
        closes_at=None,
        has_quorum=has_quorum,
        has_commit_log=has_quorum,
        nodes=nodes,
    )


async def test_a_removed_node_that_is_cut_off_is_no_voter(cluster):
    views = {name: create_view(cluster, name, ["node1", "node2"]) for name in ("node1", "node2")}
    views["node3"] = create_view(cluster, "node3", ["node1", "node2", "node3"], has_quorum=False)
    status = await collect_status(AsyncMock(cluster=cluster, get_status=AsyncMock(wraps=views.get)))
    assert [node.is_voter for node in status.nodes] == [True, True, False]


@pytest.mark.parametrize(
    ("removed_names", "pending_names", "expected_names"),
    [(["old"], ["old"], ["old"]), ([], [], ["old"]), (["old"], [], []), (["old"], None, [])],
    ids=["pending", "lagging", "confirmed", "all-0.3.1"],
)
async def test_a_node_of_0_3_1_hides_no_pending_removal(
    cluster, removed_names, pending_names, expected_names
):
    names = [node.name for node in cluster.nodes]
    views = {name: create_view(cluster, name, names) for name in names}
    views["node1"].removed_names = views["node2"].removed_names = ["old"]
    views["node3"].removed_names, views["node3"].pending_removal_names = (
        removed_names,
        pending_names,
    )
    status = await collect_status(AsyncMock(cluster=cluster, get_status=AsyncMock(wraps=views.get)))
    assert status.pending_removal_names == expected_names


@pytest.mark.parametrize("pending_names", [["old"], []])
async def test_a_lost_commit_log_confirms_no_removal(cluster, pending_names):
    """Every node loses the log for a moment if etcd elects a leader during the removal."""
    names = [node.name for node in cluster.nodes]
    views = {name: create_view(cluster, name, names, has_quorum=False) for name in names}
    for view in views.values():
        view.removed_names, view.pending_removal_names = ["old"], pending_names
    status = await collect_status(AsyncMock(cluster=cluster, get_status=AsyncMock(wraps=views.get)))
    assert status.pending_removal_names == pending_names


@pytest.mark.parametrize("round_number", [None, 1])
async def test_bundles_of_a_cluster_that_has_run_cannot_found_it_again(cluster, round_number):
    names = [node.name for node in cluster.nodes]
    views = {name: create_view(cluster, name, names, False, round_number) for name in names}
    await collect_status(AsyncMock(cluster=cluster, get_status=AsyncMock(wraps=views.get)))
    founding = Founding(load_node_bundle(cluster.directory / "node1"))
    assert founding.has_started() == (round_number is not None)


@pytest.mark.parametrize(
    ("timeout_count", "expected_attempt_count", "is_silent"),
    [(0, 1, False), (2, 3, False), (3, 3, True)],
)
async def test_a_survivor_that_waits_for_etcd_is_asked_again(
    cluster, timeout_count, expected_attempt_count, is_silent
):
    view = create_view(cluster, "node3", ["node1", "node2", "node3"], has_quorum=False)
    survivor = Mock(side_effect=[*[UnavailableError("timeout")] * timeout_count, view])

    async def get_status(name):
        if name != "node3":
            raise UnavailableError("cannot connect")
        return survivor()

    status = await collect_status_with_retries(AsyncMock(cluster=cluster, get_status=get_status))
    assert status.silent_aggregators == ["node1", "node2", *["node3"] * is_silent]
    assert survivor.call_count == expected_attempt_count


@pytest.mark.parametrize("indices", [(0, 1, 2), (0, 0, 0)])
async def test_every_view_behind_a_balancer_reports_its_rotation_and_expiries(tmp_path, indices):
    cluster = create_cluster(tmp_path, ["a", "b", "c"], public_urls=["https://lb.example"])
    names = [node.name for node in cluster.nodes]
    views = [create_view(cluster, name, names) for name in names]
    for view in views:
        view.has_unfinished_rotation, view.certificate_expiries = True, {"server": 1.0}
        for summary in view.nodes:
            summary.certificate_expiries = {"server": 1.0}
    client = AsyncMock(cluster=cluster)
    client.get_status.side_effect = UnavailableError("no route")
    client.get_balancer_status.side_effect = [views[index] for index in indices]
    status = await collect_status(client)
    assert status.certificate_expiries == {name: {"server": 1.0} for name in names}
    assert status.has_unfinished_rotation
