"""The aggregator that seals rounds and records the report is one that reaches the others."""

from types import SimpleNamespace

import pytest

from protoblend.control.membership.heartbeats import Heartbeat
from protoblend.rounds.owners import Owners
from tests.unit.control.state.test_machine import create_address


@pytest.mark.parametrize(("ready_names", "expected_name"), [("abc", "a"), ("bc", "b"), ("", "a")])
def test_a_ready_aggregator_precedes_one_that_only_serves(ready_names, expected_name):
    fields = {"pid": 1, "is_serving": True, "detail": "", "unix_time": 0}
    nodes = {
        name: Heartbeat(address=create_address(name), ready=name in ready_names, **fields)
        for name in "abc"
    }
    owners = Owners(SimpleNamespace(get_live_heartbeats=lambda: nodes), lambda: nodes["a"])
    owners.refresh()
    assert list(filter(owners.is_first_aggregator, nodes)) == [expected_name]
