"""The overview's links to the other nodes."""

from unittest.mock import AsyncMock, Mock

from protoblend.node.state.metrics import Metrics
from protoblend.node.state.views.dashboard.activity import Activity
from protoblend.protocol.admin import NodeSummary


async def test_the_overview_has_no_url_of_a_removed_worker():
    nodes = [
        NodeSummary(
            name=name,
            url=f"https://{name}",
            role=role,
            pid=1,
            ready=True,
            detail="",
            is_voter=role != "worker",
        )
        for name, role in [("node1", "aggregator"), ("worker1", "worker"), ("worker2", "worker")]
    ]
    status = Mock(nodes=nodes[:2], removed_names=["worker2"], has_quorum=True)
    reader = Mock(read_status=lambda: status, list_addresses=lambda: nodes)
    live_nodes, follower = Mock(call_all=AsyncMock(return_value={})), Mock(current_state=None)
    activity = Activity(reader, live_nodes, follower, Mock(), Mock(), Mock(), Metrics())
    assert list((await activity.create_overview()).node_urls) == ["node1", "worker1"]
