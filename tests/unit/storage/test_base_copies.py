"""A delta is readable while either copy of its base is."""

import errno

import pytest

from protoblend.protocol.rounds import DeltaBase
from protoblend.storage.compression import compress_delta, compress_whole
from protoblend.storage.parts import (
    find_fallback_checkpoint,
    find_newest_checkpoint,
    list_base_segments,
    split_payload,
)
from protoblend.storage.segments import SegmentKey, SegmentStore
from tests.unit.admin.backup.test_failed_disks import fail_disk


@pytest.fixture
def store(tmp_path):
    store, records = SegmentStore(tmp_path), split_payload(compress_whole(b"base state"))
    base = DeltaBase(1, next(iter(records)))
    for key in list_base_segments("checkpoint", base):
        store.append(key, records)
    delta = compress_delta(b"later state", base, b"base state")
    store.append(SegmentKey("checkpoint", 2), split_payload(delta))
    return store


@pytest.mark.parametrize("error_number", [errno.EIO, errno.EBADMSG])
@pytest.mark.parametrize("name", ["1.checkpoint", "1.checkpoint-copy"])
def test_one_unreadable_copy_of_a_base_costs_no_checkpoint(store, monkeypatch, name, error_number):
    fail_disk(monkeypatch, store.directory / name, error_number)
    assert find_newest_checkpoint(store) == (2, b"later state")
    assert find_fallback_checkpoint(store).payload == b"later state"


def test_a_read_error_is_raised_if_the_other_copy_is_absent(store, monkeypatch):
    store.delete_segment(SegmentKey("checkpoint-copy", 1))
    fail_disk(monkeypatch, store.directory / "1.checkpoint", errno.EACCES)
    with pytest.raises(PermissionError):
        find_newest_checkpoint(store)
