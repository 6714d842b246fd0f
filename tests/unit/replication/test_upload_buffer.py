from protoblend.replication import upload_buffer
from protoblend.storage.segments import SegmentKey


def test_a_node_that_takes_no_uploads_keeps_only_the_newest(monkeypatch):
    monkeypatch.setattr(upload_buffer, "_MAX_SIZE_BYTES", 250)
    buffer, digests = upload_buffer.UploadBuffer(), [bytes([index]) for index in range(21)]
    for digest in digests:
        buffer.add_records(SegmentKey("uploads", 1), {digest: bytes(100)})
    assert list(filter(buffer.take_payload, digests)) == digests[-6:]
