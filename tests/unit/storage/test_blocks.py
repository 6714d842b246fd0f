"""An unreadable block costs only the records in it."""

import errno
import os

import pytest

from protoblend.protocol.uploads import compute_digest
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
