"""The aggregator that seals rounds and records the report is one that reaches the others."""

import pytest

from protoblend.rounds.owners import NodeProgress, Owners
from tests.unit.control.state.test_machine import create_address


@pytest.mark.parametrize(("ready_names", "expected_name"), [("abc", "a"), ("bc", "b"), ("", "a")])
def test_a_ready_aggregator_precedes_one_that_only_serves(ready_names, expected_name):
    owners = Owners()
    owners.set_nodes([NodeProgress(create_address(n), n in ready_names, True, 0) for n in "abc"])
    assert list(filter(owners.is_first_aggregator, "abc")) == [expected_name]
