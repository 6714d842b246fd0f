"""Reads of a stalled disk end with an error."""

import asyncio
import threading

import pytest

from protoblend.protocol.errors import UnavailableError
from protoblend.replication import disk, replica
from protoblend.storage.segments import SegmentKey, SegmentStore
from tests.support.replicas import create_replica


@pytest.mark.parametrize(
    ("method", "argument"),
    [
        ("find_checkpoint", 0),
        ("serve_records", disk.ReadRequest(SegmentKey("uploads", 1), [bytes(32)])),
    ],
)
async def test_a_stalled_read_times_out(tmp_path, monkeypatch, method, argument):
    for module in (disk, replica):
        monkeypatch.setattr(module, "READ_TIMEOUT_SECONDS", 0.05)
    is_released, store = threading.Event(), SegmentStore(tmp_path)
    store.read = store.list_numbers = lambda *arguments: is_released.wait() and []
    read = getattr(create_replica("a", store), method)
    try:
        with pytest.raises(UnavailableError, match="cannot read its disk: timeout"):
            await asyncio.wait_for(read(argument), 30)
    finally:
        is_released.set()
