"""A start uses a segment's index file only as far as it describes the segment."""

from unittest.mock import Mock

import numpy as np
import pytest

from protoblend.protocol.uploads import compute_digest
from protoblend.storage import index, segments
from protoblend.storage.segments import SegmentKey, SegmentStore
from protoblend.storage.uploads import UploadStore

KEY = SegmentKey("uploads", 7)
RECORDS = {compute_digest(b"%03d" % number): b"%03d" % number for number in range(100)}
LATER = {compute_digest(b"later"): b"later"}


@pytest.fixture
def store(tmp_path):
    store = SegmentStore(tmp_path)
    store.append(KEY, RECORDS)
    store.save_index(KEY)
    return store


@pytest.fixture
def scan_records(store, monkeypatch):
    monkeypatch.setattr(segments, "scan_records", scan := Mock(wraps=segments.scan_records))
    return scan


def test_a_start_does_not_scan_an_unchanged_segment(tmp_path, scan_records):
    assert SegmentStore(tmp_path).read(KEY, RECORDS | LATER) == RECORDS
    scan_records.assert_not_called()


def test_a_start_scans_only_what_was_appended_and_verifies_the_rest_later(store, scan_records):
    size_bytes = store.get_version(KEY)[1]
    store.append(KEY, LATER)
    restarted = SegmentStore(store.directory)
    assert restarted.read(KEY, RECORDS | LATER) == RECORDS | LATER
    restarted.verify_segment(KEY, False)
    assert [call.args[2] for call in scan_records.call_args_list] == [size_bytes, 0]


def test_a_modified_segment_is_scanned_again(store, tmp_path):
    path = tmp_path / "7.uploads"
    path.write_bytes(path.read_bytes()[:-1] + b"x")
    assert SegmentStore(tmp_path).find_missing(KEY, RECORDS) == {compute_digest(b"099")}


@pytest.mark.parametrize("offset", [0, 10, 100, -1])
def test_a_damaged_index_file_hides_no_record(store, tmp_path, offset):
    content = bytearray((path := tmp_path / "7.uploads-index").read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)
    assert SegmentStore(tmp_path).read(KEY, RECORDS) == RECORDS


def test_records_whose_digests_share_a_prefix_are_all_found(tmp_path, monkeypatch):
    for module in (index, segments):
        monkeypatch.setattr(module, "get_prefix", lambda digest: digest[0] % 4)
    monkeypatch.setattr(segments, "_MAX_UNSORTED_RECORD_COUNT", 2)
    store = SegmentStore(tmp_path)
    for digest, payload in RECORDS.items():
        store.append(KEY, {digest: payload})
    assert store.read(KEY, RECORDS | LATER) == RECORDS


def test_deletion_removes_the_index_file(store, tmp_path):
    store.delete_below("uploads", 8)
    assert list(tmp_path.iterdir()) == []


async def test_the_read_order_covers_appended_records_after_one_scan(store, scan_records):
    store.append(KEY, LATER | (newest := {compute_digest(b"newest"): b"newest"}))
    restarted, digests = SegmentStore(store.directory), [*newest, *LATER, *list(RECORDS)[:2]]
    assert restarted.read_unflushed(KEY, LATER) == LATER
    order = await UploadStore(restarted).find_read_order(np.full(4, 7), np.array(digests, "V32"))
    assert order.tolist() == [2, 3, 1, 0]
    scan_records.assert_called_once()


def test_a_record_is_missing_unless_a_sorted_or_new_copy_is_undamaged(monkeypatch):
    monkeypatch.setattr(index, "_DIGESTS_PER_STEP", 4)
    intact, damaged, rewritten, new = list(RECORDS)[:4]
    absent = [bytes(32), b"\xff" * 32]
    assert index.SegmentIndex((0, 0, 0, 0), {}).select_missing(absent) == set(absent)
    known = index.SegmentIndex((0, 0, 0, 0), {intact: (1, 1), damaged: (2, 1), rewritten: (3, 1)})
    known.add_locations({rewritten: (4, 1), new: (5, 1)})
    known.damaged_offsets |= {2, 3}
    assert known.select_missing([*absent, intact, new, rewritten, damaged]) == {*absent, damaged}
