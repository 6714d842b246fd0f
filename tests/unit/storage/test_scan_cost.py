"""The scan of a segment takes linear time, whatever a torn record contains."""

import struct

import numpy as np

from protoblend.protocol import limits
from protoblend.protocol.uploads import (
    compute_digest,
    create_upload,
    encode_canonical,
)
from protoblend.storage import records
from protoblend.storage.segments import SegmentKey, SegmentStore


def encode_record(payload):
    return b"".join(records.encode_records({compute_digest(payload): payload}, 0)[0])


def scan_content(directory, content):
    (directory / "1.uploads").write_bytes(content)
    return SegmentStore(directory).list_digests(SegmentKey("uploads", 1))


def test_every_intact_record_between_many_torn_ones_is_found(tmp_path, monkeypatch):
    """The small blocks split the magic bytes at each possible offset."""
    monkeypatch.setattr(records, "_BLOCK_SIZE_BYTES", 64)
    payloads = [bytes([number]) * 200 for number in range(1, 240)]
    content = b"".join(encode_record(item)[: item[0]] + encode_record(item) for item in payloads)
    assert scan_content(tmp_path, content) == set(map(compute_digest, payloads))


def test_a_payload_with_magic_bytes_that_a_release_stored_is_found_after_a_torn_one(tmp_path):
    payload = bytes(100) + encode_record(b"")[:8] + bytes(100)
    content = encode_record(payload)[:200] + encode_record(payload)
    assert scan_content(tmp_path, content) == {compute_digest(payload)}


def test_headers_in_a_torn_payload_are_not_each_hashed(tmp_path, monkeypatch):
    def hash_and_count(payload, hash_payload=records.compute_digest):
        sizes_bytes.append(len(payload))
        return hash_payload(payload)

    intact_payload, sizes_bytes = bytes(100_000), []
    header = encode_record(b"")[:8] + struct.pack("<I", len(intact_payload)) + bytes(32)
    content = encode_record(500 * header)[:-10] + encode_record(intact_payload)
    (tmp_path / "segment").write_bytes(content)
    monkeypatch.setattr(records, "compute_digest", hash_and_count)
    with (tmp_path / "segment").open("rb") as file:
        assert list(records.scan_records(file.fileno(), len(content))) == [
            compute_digest(intact_payload)
        ]
    assert sum(sizes_bytes) < 10 * len(content)


def test_the_largest_upload_with_many_headers_is_found_after_its_torn_copy(tmp_path):
    header = records.RECORD_MAGIC + struct.pack("<I", 1000) + bytes(32)
    shape = limits.CLASS_COUNT, limits.MAX_DIMENSION
    values = np.resize(np.frombuffer(header, "<f4"), shape)
    texts = [chr(0x1F600 + index) * limits.MAX_TAG_LENGTH for index in range(limits.MAX_TAG_COUNT)]
    upload = create_upload(
        "s" * limits.MAX_IDENTIFIER_LENGTH,
        range(shape[0]),
        [3] * shape[0],
        values,
        dict(zip(texts, texts, strict=True)),
        unlabelled_mean=values[0],
        unlabelled_count=256,
    )
    record = encode_record(payload := encode_canonical(upload))
    assert scan_content(tmp_path, record[:-10] + record) == {compute_digest(payload)}
