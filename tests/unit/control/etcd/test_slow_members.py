"""Calls to an etcd whose members all answer, but slowly."""

import asyncio
from types import SimpleNamespace

import pytest

from protoblend.control.etcd.client import EtcdClient
from protoblend.protocol.errors import UnavailableError
from tests.support.promises import BrokenPromiseError, check_promise
from tests.support.virtual_time import run_in_virtual_time

SLOW_FLUSHES = pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="slow_flushes_stop_commits: a call fails after 3 s, even if every member makes progress",
)


@pytest.mark.parametrize("flush_seconds", [0.6, pytest.param(1.2, marks=SLOW_FLUSHES)])
def test_a_commit_that_waits_for_three_flushes_succeeds(flush_seconds):
    async def send_request(url, data, timeout_seconds):
        await asyncio.sleep(3 * flush_seconds)
        return 200, b'{"succeeded": true}'

    client = EtcdClient(SimpleNamespace(send_request=send_request), lambda: ["a", "b", "c"])
    with check_promise(UnavailableError):
        assert run_in_virtual_time(client.call("kv/txn", {}, dict)) == {"succeeded": True}
