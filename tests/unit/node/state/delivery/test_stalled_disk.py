"""A write that waits for the disk does not hold up the reads that a blend needs."""

import asyncio
import contextlib
import threading

import pytest

from protoblend.commit_log.sqlite_log import SqliteLog
from tests.support.cluster import wait_until
from tests.support.promises import BrokenPromiseError, check_promise
from tests.unit.node.state.delivery.test_blend_source import Node, create_blend

READ_TIMEOUT_SECONDS = 3.0


class Stall:
    """Blocks the thread that writes it, until `hold_write` ends."""

    def __init__(self):
        self._is_reached, self._is_over = threading.Event(), threading.Event()

    def __conform__(self, _protocol):
        """sqlite3 calls this for a parameter of a statement."""
        self._is_reached.set()
        self._is_over.wait()
        return b""

    @contextlib.asynccontextmanager
    async def hold_write(self, write):
        task = asyncio.create_task(write)
        try:
            await wait_until(self._is_reached.is_set)
            yield
        finally:
            self._is_over.set()
            await task


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="stalled_commit_hangs_blend_requests: the log's reads wait on the thread of the "
    "stalled append",
)
async def test_log_of_one_node_is_readable_during_a_stalled_append(tmp_path):
    with contextlib.closing(SqliteLog(tmp_path / "log", "cluster")) as log:
        await log.append(b"first", 0)
        async with (stall := Stall()).hold_write(log.append(stall, 1)):
            with check_promise(TimeoutError):
                page = await asyncio.wait_for(log.read_linearizable(0), READ_TIMEOUT_SECONDS)
    assert page.entries == {1: b"first"}


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="stalled_disk_blocks_cached_blends: a read of the blend cache waits for the lock of a "
    "stalled write",
)
async def test_old_blend_comes_from_its_owner_during_a_stalled_cache_write(tmp_path):
    node, stall = Node(tmp_path), Stall()
    node.close_round()
    node.retired_jobs.clear()
    expected = await node.source.request_blend(1, "bus")
    blends = (create_blend(1, "other", "cache") for _ in map(stall.__conform__, [None]))
    async with stall.hold_write(node.source.cache_blends(blends)):
        with check_promise(TimeoutError):
            blend = await asyncio.wait_for(
                node.source.request_blend(1, "bus"), READ_TIMEOUT_SECONDS
            )
    assert blend == expected
