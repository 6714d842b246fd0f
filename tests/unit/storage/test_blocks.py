"""A direct write appends the same bytes, and an unreadable block costs only the records in it."""

import errno
import fcntl
import os
import random

import pytest

from protoblend.protocol.uploads import compute_digest
from protoblend.storage.blocks import append_parts
from protoblend.storage.segments import SegmentKey, SegmentStore

KEY = SegmentKey("uploads", 1)
# With its header, each record fills one block.
PAYLOADS = [bytes([number]) * 4052 for number in range(1, 6)]
RECORDS = {compute_digest(payload): payload for payload in PAYLOADS}


def fail_reads(monkeypatch, offsets):
    def read_bytes(descriptor, size_bytes, offset, pread=os.pread):
        if offset in offsets:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        if offset < offsets.start:
            size_bytes = min(size_bytes, offsets.start - offset)
        return pread(descriptor, size_bytes, offset)

    monkeypatch.setattr(os, "pread", read_bytes)


@pytest.mark.parametrize("block_index", [0, 2, 4])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_other_records_are_read_and_the_lost_one_is_restored(
    tmp_path, monkeypatch, block_index, is_restarted
):
    (store := SegmentStore(tmp_path)).append(KEY, RECORDS)
    fail_reads(monkeypatch, range(4096 * block_index, 4096 * (block_index + 1)))
    store = SegmentStore(tmp_path) if is_restarted else store
    lost_digest = list(RECORDS)[block_index]
    assert store.read(KEY, RECORDS).keys() == RECORDS.keys() - {lost_digest}
    store.append(KEY, {lost_digest: RECORDS[lost_digest]})
    assert store.read(KEY, RECORDS) == RECORDS


def test_records_of_a_failing_device_are_not_reported_as_absent(tmp_path, monkeypatch):
    (store := SegmentStore(tmp_path)).append(KEY, RECORDS)
    fail_reads(monkeypatch, range(4096 * len(RECORDS)))
    with pytest.raises(OSError, match="Input/output"):
        store.read(KEY, RECORDS)


@pytest.mark.parametrize("direct_write", ["whole", "short", "unsupported"])
def test_appends_of_any_size_and_offset_keep_their_bytes(tmp_path, monkeypatch, direct_write):
    generator, expected, direct_sizes = random.Random(0), b"", []

    def write_bytes(descriptor, content, write=os.write):
        if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT:
            direct_sizes.append(len(content))
            if direct_write == "unsupported":
                raise OSError(errno.EINVAL, os.strerror(errno.EINVAL))
            content = content[: 1 << 16] if direct_write == "short" else content
        return write(descriptor, content)

    monkeypatch.setattr(os, "write", write_bytes)
    with (tmp_path / "file").open("a+b", buffering=0) as file:
        for size_bytes in [1 << 17, 1, 1 << 17, 0, 100_001, 4095, 131_071]:
            parts = [generator.randbytes(size_bytes) for _ in range(4)]
            append_parts(file.fileno(), parts, len(expected))
            expected += b"".join(parts)
            assert os.pread(file.fileno(), len(expected) + 1, 0) == expected
    assert [size_bytes % 4096 for size_bytes in direct_sizes] == [0] * 4
