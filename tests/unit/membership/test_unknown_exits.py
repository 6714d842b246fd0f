"""A member that can never start is replaced without an operator."""

import pytest

from tests.support.promises import BrokenPromiseError, check_promise
from tests.unit.membership.test_supervisor import Aggregator


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="unknown_exit_is_never_replaced: only an exit whose message names etcd's storage "
    "counts as a crash",
)
async def test_member_that_always_exits_beside_a_healthy_majority_is_replaced(
    tmp_path, monkeypatch
):
    node = Aggregator(tmp_path, monkeypatch)
    node.exit = (1, "a message of a future etcd")
    await node.make_attempts(100)
    assert len(node.processes) >= 3
    with check_promise():
        assert node.admission.begin_admission.await_count > 0
