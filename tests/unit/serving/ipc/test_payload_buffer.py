"""A reader gets the payload that a handle was made for, or none."""

import hashlib
import multiprocessing
import os

import pytest

from protoblend.protocol.errors import ProblemError
from protoblend.protocol.uploads import MAX_CANONICAL_SIZE_BYTES
from protoblend.serving.ipc.payload_buffer import SLOT_COUNT, PayloadBuffer, PayloadReader


def read_payload(reader, handle):
    return reader.read_payloads([(b"digest", handle)]).get(b"digest")


def test_every_slot_holds_the_largest_upload():
    buffer, reader = PayloadBuffer(), PayloadReader()
    payloads = [bytes([index]) * MAX_CANONICAL_SIZE_BYTES for index in range(3)]
    payloads += [b"%d" % index for index in range(SLOT_COUNT - 3)]
    handles = list(map(buffer.add_payload, payloads))
    with pytest.raises(ProblemError, match="too many uploads"):
        buffer.add_payload(b"excess")
    assert [read_payload(reader, handle) for handle in handles] == payloads


def test_only_an_idle_buffer_frees_its_memory():
    buffer, reader = PayloadBuffer(), PayloadReader()
    handle = buffer.add_payload(b"payload")
    for _ in range(3):
        buffer.release_idle_memory()
    assert read_payload(reader, handle) == b"payload"
    buffer.release_payload(handle)
    for _ in range(2):
        buffer.release_idle_memory()
    assert os.fstat(handle.descriptor).st_blocks == 0
    assert read_payload(reader, handle) is None


def reuse_slots(connection):
    """Send each handle with its digest, and overwrite its slot while the reader copies it."""
    buffer, payloads = PayloadBuffer(), [bytes([index]) * 100_000 for index in range(2)]
    digests = [hashlib.sha256(payload).digest() for payload in payloads]
    for index in range(2001):
        handle = buffer.add_payload(payloads[index % 2])
        connection.send((digests[index % 2], handle))
        if index % 3:
            connection.recv()
        buffer.release_payload(handle)
    connection.recv()


def test_a_concurrent_reuse_or_the_end_of_the_front_end_yields_no_wrong_bytes():
    (own_end, other_end), reader = multiprocessing.Pipe(), PayloadReader()
    process = multiprocessing.get_context("spawn").Process(target=reuse_slots, args=[other_end])
    process.start()
    for index in range(2001):
        digest, handle = own_end.recv()
        payload = read_payload(reader, handle)
        if index % 3:
            own_end.send(None)
        assert (payload is None and not index % 3) or hashlib.sha256(payload).digest() == digest
    own_end.send(None)
    process.join()
    assert read_payload(PayloadReader(), handle) is None
