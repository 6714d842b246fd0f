import time
from unittest.mock import Mock

from protoblend.control.state.commands import FEATURE_LEVEL
from protoblend.node.state.readiness import Readiness


def test_a_long_repair_shows_in_the_status_but_not_to_a_load_balancer(monkeypatch):
    role = Mock(**dict.fromkeys(["get_waiting_reason", "get_commit_failure"], lambda: None))
    role.list_aggregators.return_value = ["a", "b", "c"]
    follower = Mock(failure=None, state=Mock(feature_level=FEATURE_LEVEL))
    replica = Mock(failure=None, get_repair_reason=lambda: "repairing")
    readiness = Readiness(
        Mock(role="aggregator"),
        role,
        follower,
        replica,
        Mock(get_unready_reason=lambda: None),
        Mock(get_unready_reason=lambda: None),
        Mock(get_unready_reason=lambda: None),
    )
    assert readiness.get_unready_reason() == "repairing"
    later_time = time.monotonic() + 6
    monkeypatch.setattr(time, "monotonic", lambda: later_time)
    assert (readiness.get_unready_reason(), readiness.create_heartbeat().ready) == (None, False)
    replica.get_repair_reason = lambda: None
    assert readiness.create_heartbeat().ready
