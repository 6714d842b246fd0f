"""A write that waits for the disk does not hold up the reads that a blend needs."""

import asyncio
import contextlib
import threading

import pytest

from protoblend.control.log import sqlite_log
from protoblend.control.log.sqlite_log import SqliteLog
from protoblend.protocol.errors import UnavailableError
from tests.support.cluster import wait_until
from tests.unit.delivery.test_blend_source import Node, create_blend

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


async def test_log_of_one_node_is_readable_during_a_stalled_append(tmp_path):
    with contextlib.closing(SqliteLog(tmp_path / "log", "cluster")) as log:
        await log.append(b"first", 0)
        async with (stall := Stall()).hold_write(log.append(stall, 1)):
            page = await asyncio.wait_for(log.read_linearizable(0), READ_TIMEOUT_SECONDS)
    assert page.entries == {1: b"first"}


async def test_old_blend_comes_from_its_owner_during_a_stalled_cache_write(tmp_path):
    node, stall = Node(tmp_path), Stall()
    node.close_round()
    node.retired_jobs.clear()
    expected = await node.request_blend(1, "bus")
    blends = (create_blend(1, "other", "cache") for _ in map(stall.__conform__, [None]))
    async with stall.hold_write(node.source.cache_blends(blends)):
        async with asyncio.timeout(READ_TIMEOUT_SECONDS):
            results = await asyncio.gather(*(node.request_blend(1, "bus") for _ in range(20)))
            node.close_round()
            await node.source.cache_absent_site_blends()
    assert (results, node.retired_jobs) == ([expected] * 20, [])


async def test_appends_time_out_and_only_the_started_one_commits(tmp_path, monkeypatch):
    async def append_until_timeout(entry):
        with pytest.raises(UnavailableError, match="did not finish a write"):
            await asyncio.wait_for(log.append(entry, 0), READ_TIMEOUT_SECONDS)

    with contextlib.closing(SqliteLog(tmp_path / "log", "cluster")) as log:
        with monkeypatch.context() as patch:
            patch.setattr(sqlite_log, "_APPEND_TIMEOUT_SECONDS", 1.0, raising=False)
            async with (stall := Stall()).hold_write(append_until_timeout(stall)):
                await append_until_timeout(b"queued")
        assert (await log.append(b"last", 0)).entries == {1: b"", 2: b"last"}
