"""When a write of the storage process counts for its disk."""

import asyncio
import os
import pickle
import socket
from unittest.mock import Mock

import pytest

from protoblend.ingest.storage import messages, server
from protoblend.ingest.storage.reader import LocalUploadReader
from protoblend.protocol.uploads import compute_digest
from protoblend.replication.disk import SegmentDisk, StoreRequest
from protoblend.replication.voters import Membership, Voter
from protoblend.serving.ipc.payload_buffer import PayloadBuffer
from protoblend.storage.segments import SegmentKey, SegmentStore
from tests.support.scripted import Clock, Gate

REQUEST = StoreRequest(SegmentKey("uploads", 1), {compute_digest(b"payload"): b"payload"})


@pytest.fixture
async def storage(tmp_path, monkeypatch):
    monkeypatch.setattr(server, "time", Clock())
    handover, other_end = socket.socketpair(type=socket.SOCK_DGRAM)
    with handover, other_end:
        disk = SegmentDisk("a", SegmentStore(tmp_path), 0)
        storage = server.StorageServer(Mock(), Mock(), disk, handover)
        storage.other_end = other_end
        yield storage
        asyncio.get_running_loop().remove_reader(handover.fileno())


@pytest.mark.parametrize(("later_id", "expected"), [("old", "old"), ("new", None), (None, None)])
async def test_a_write_counts_only_if_the_disk_keeps_its_identifier(
    storage, monkeypatch, later_id, expected
):
    monkeypatch.setattr(server, "_PING_TIMEOUT_SECONDS", 0.01)
    await storage.answer_request(messages.Ping("old"))
    write = asyncio.create_task(storage._store_records(REQUEST))
    async with Gate(storage._disk, "_write_records").hold(asyncio.wait([write])):
        await storage.answer_request(messages.Ping(later_id))
    assert write.result().disk_id == expected


@pytest.mark.parametrize("is_pinged", [False, True])
async def test_a_write_waits_for_a_silent_state_process(storage, monkeypatch, is_pinged):
    monkeypatch.setattr(server, "_PING_TIMEOUT_SECONDS", 60 if is_pinged else 0.01)
    await storage.answer_request(messages.Ping("disk"))
    server.time.seconds += 2
    write = asyncio.create_task(storage._store_records(REQUEST))
    await asyncio.sleep(0.05)
    if is_pinged:
        assert not write.done()
        await storage.answer_request(messages.Ping("disk"))
    assert (await write).disk_id == ("disk" if is_pinged else None)


async def test_the_error_of_a_store_call_keeps_its_number(storage, tmp_path):
    (tmp_path / "1.uploads").mkdir()
    arguments = SegmentDisk.call_store, "list_digests", (REQUEST.key,)
    result = await storage.answer_request(messages.DiskCall(pickle.dumps(arguments)))
    assert isinstance(pickle.loads(result), IsADirectoryError)


async def test_a_local_reader_gets_the_stored_uploads_and_connects_again(storage):
    storage._disk.store.append(REQUEST.key, REQUEST.records)
    reader = LocalUploadReader(os.dup(storage.other_end.fileno()))
    keys = [(1, *REQUEST.records), (1, bytes(32)), (2, bytes(32))]
    with reader._handover:
        for _ in range(2):
            assert await reader.read_uploads(keys) == REQUEST.records
            reader._channel.close()
            await reader._channel.closed
    assert await reader.read_uploads(keys) == {}


async def test_a_write_takes_its_payloads_from_the_front_end(storage):
    buffer, voter = PayloadBuffer(), Voter(Mock(), "disk")
    await storage.answer_request(messages.Ping("disk"))
    buffer.release_payload(released := buffer.add_payload(b"released"))
    handles = [(bytes(32), released), (*REQUEST.records, buffer.add_payload(b"payload"))]
    request = messages.WriteUploads(REQUEST.key, handles, [], Membership(voters={"a": voter}), [])
    assert await storage.answer_request(request) == messages.WriteResult({*REQUEST.records}, {})
    assert (storage._disk.store.directory / "1.uploads").stat().st_size == 44 + len(b"payload")
    assert storage._disk.store.read(REQUEST.key, REQUEST.records) == REQUEST.records
