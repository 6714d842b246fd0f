"""A computation waits for the kernel's first check, but not for one that has failed."""

import asyncio
from unittest.mock import Mock

import pytest

from protoblend.protocol.errors import UnavailableError
from protoblend.rounds.pool import ComputePool, KernelCheck
from tests.support.cluster import wait_until


async def test_a_waiting_computation_fails_until_the_check_passes(monkeypatch):
    verify = Mock(side_effect=ValueError("wrong digest"))
    monkeypatch.setattr("protoblend.rounds.pool.verify_version_once", verify)
    check = KernelCheck()
    pool = ComputePool(1, 0, check.is_verified, check.get_failure)
    computation = asyncio.create_task(pool.run(int, "1"))
    verification = asyncio.create_task(check.verify_kernel())
    with pytest.raises(UnavailableError, match="wrong digest"):
        await asyncio.wait_for(computation, 30)
    verify.side_effect = None
    await verification
    assert await pool.run(int, "1") == 1


async def test_a_computation_leaves_a_slow_check_only_for_a_serving_node(monkeypatch):
    monkeypatch.setattr("protoblend.rounds.pool._MAX_CHECK_WAIT_SECONDS", 0)
    check = KernelCheck(has_serving_node := Mock(return_value=False))
    pool = ComputePool(1, 0, check.is_verified, check.get_failure)
    computation = asyncio.create_task(pool.run(int, "1"))
    await wait_until(lambda: has_serving_node.call_count > 1)
    assert not computation.done()
    has_serving_node.return_value = True
    with pytest.raises(UnavailableError, match="compiling"):
        await asyncio.wait_for(computation, 30)
