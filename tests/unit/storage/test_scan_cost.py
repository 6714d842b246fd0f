"""The scan of a segment takes linear time, whatever a torn record contains."""

import struct

import pytest

from protoblend.protocol.uploads import compute_digest
from protoblend.storage import records
from tests.support.promises import BrokenPromiseError, check_promise


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="forged_headers_make_scan_quadratic: each header in a torn record costs a hash of the "
    "size that it claims",
)
def test_headers_in_a_torn_payload_are_not_each_hashed(tmp_path, monkeypatch):
    def encode_record(payload):
        return b"".join(records.encode_records({compute_digest(payload): payload}, 0)[0])

    def hash_and_count(payload, hash_payload=records.hash_holding_gil):
        sizes_bytes.append(len(payload))
        return hash_payload(payload)

    intact_payload, sizes_bytes = bytes(100_000), []
    header = encode_record(b"")[:8] + struct.pack("<I", len(intact_payload)) + bytes(32)
    content = encode_record(500 * header)[:-10] + encode_record(intact_payload)
    (tmp_path / "segment").write_bytes(content)
    monkeypatch.setattr(records, "hash_holding_gil", hash_and_count)
    with (tmp_path / "segment").open("rb") as file:
        assert list(records.scan_records(file.fileno(), len(content))) == [
            compute_digest(intact_payload)
        ]
    with check_promise():
        assert sum(sizes_bytes) < 10 * len(content)
