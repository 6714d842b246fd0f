"""The batcher and its window in virtual time, behind a link or disk whose speed changes."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from protoblend.control.state.commands import NewReceipt
from protoblend.control.state.receipts import UploadOutcome
from protoblend.ingest.batcher import PendingUpload, UploadBatcher
from protoblend.ingest.storage.messages import WriteResult
from protoblend.serving.calls import SiteCall
from protoblend.serving.ipc.messages import QueueFull
from tests.support.virtual_time import run_in_virtual_time

UPLOAD_SIZE_BYTES = 21_000
APPEND_SECONDS = 0.01


class Node:
    """Stands in for the follower, the replicator and the storage process."""

    current_state, batch_interval_seconds = None, 0.0
    state = SimpleNamespace(round=1, feature_level=5, membership=SimpleNamespace(epoch=0))

    def __init__(self):
        # (arrival time, delay) of each receipt, and the time of each refusal.
        self.receipts, self.refusal_times = [], []
        self._free_time = 0.0
        self._batcher = UploadBatcher(self, self, lambda: 2, self)

    def require_quorum(self):
        pass

    def list_live_names(self):
        return []

    async def write_uploads(self, request):
        now = time.monotonic()
        self._free_time = max(self._free_time, now) + len(request.handles) / self._capacity
        await asyncio.sleep(self._free_time - now + self._latency_seconds)
        return WriteResult({digest for digest, _ in request.handles}, {})

    async def submit(self, command):
        await asyncio.sleep(APPEND_SECONDS)
        return [UploadOutcome.CREATED] * len(command.new)

    async def offer_uploads(self, rate, seconds, capacity, latency_seconds=0.01):
        """`rate` and `capacity` are uploads a second."""
        self._capacity, self._latency_seconds = capacity, latency_seconds
        for _ in range(round(rate * seconds)):
            self._add_upload(time.monotonic())
            await asyncio.sleep(1 / rate)

    def list_delays(self, start_time, end_time):
        return [delay for time, delay in self.receipts if start_time <= time < end_time]

    def _add_upload(self, now):
        def record_refusal(call_id, reply):
            assert reply == QueueFull()
            self.refusal_times.append(now)

        self._batcher.add_upload(
            PendingUpload(
                1,
                NewReceipt("site", 1, 1, b"digest", "space/1", 0),
                SimpleNamespace(size_bytes=UPLOAD_SIZE_BYTES),
                None,
                SiteCall(SimpleNamespace(send_reply=record_refusal), 0, "site"),
                lambda _: self.receipts.append((now, time.monotonic() - now)),
            )
        )


def run_phases(*phases):
    """Each phase has the arguments of `offer_uploads`."""

    async def offer_uploads():
        for phase in phases:
            await node.offer_uploads(*phase)
        await asyncio.sleep(60)

    node = Node()
    run_in_virtual_time(offer_uploads())
    assert len(node.receipts) + len(node.refusal_times) == sum(
        rate * seconds for rate, seconds, *_ in phases
    )
    return node


@pytest.mark.parametrize("load_factor", [2, 5])
@pytest.mark.parametrize("capacity", [100, 500])
def test_overload_keeps_the_throughput_and_bounds_the_delay(capacity, load_factor):
    """An admitted upload waits for two windows, and its write for one. Each takes about 400 ms."""
    node = run_phases((load_factor * capacity, 15, capacity))
    assert len(delays := node.list_delays(5, 15)) > 0.95 * 10 * capacity
    assert max(delays) < 1.5
    assert max(node.list_delays(0, 5)) < 1.5 + 0.4 * load_factor


@pytest.mark.parametrize(("capacity", "latency_seconds"), [(3, 0.01), (20, 0.01), (1000, 4.0)])
def test_the_rate_returns_soon_after_a_slow_link_or_disk_recovers(capacity, latency_seconds):
    node = run_phases((300, 2, 1000), (300, 20, capacity, latency_seconds), (300, 20, 1000))
    assert any(12 < time < 22 for time in node.refusal_times)
    assert max(node.refusal_times) < 22 + 6
    assert max(node.list_delays(22 + 7, 42)) < 0.1
