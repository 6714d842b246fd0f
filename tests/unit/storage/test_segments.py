import errno
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import Mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from protoblend.protocol.blends import Blend
from protoblend.protocol.uploads import compute_digest
from protoblend.storage import segments
from protoblend.storage.blend_cache import BlendCache
from protoblend.storage.index import get_prefix
from protoblend.storage.segments import SegmentKey, SegmentStore
from tests.support.devices import damage_device, hide_timestamps

KEY = SegmentKey("uploads", 7)


def create_records(*payloads):
    return {compute_digest(payload): payload for payload in payloads}


def test_records_survive_a_restart(tmp_path):
    records = create_records(b"a" * 100, b"b", b"")
    SegmentStore(tmp_path).append(KEY, records)
    assert SegmentStore(tmp_path).read(KEY, [*records, b"absent"]) == records


def test_format_version_1_is_stable(tmp_path):
    digest = compute_digest(b"abc")
    (tmp_path / "7.uploads").write_bytes(b"\xf7PBSEG1\n\x03\0\0\0" + digest + b"abc")
    assert SegmentStore(tmp_path).read(KEY, [digest]) == {digest: b"abc"}


@settings(derandomize=True, max_examples=150, deadline=None)
@given(st.integers(0, 1439), st.binary(min_size=1, max_size=40), st.booleans())
def test_damage_loses_only_the_records_that_it_touches(tmp_path_factory, offset, junk, is_torn):
    directory = tmp_path_factory.mktemp("segments")
    record_size_bytes = 144
    records = create_records(*(bytes([number]) * 100 for number in range(10)))
    store = SegmentStore(directory)
    store.append(KEY, records)
    path = directory / "7.uploads"
    content = path.read_bytes()
    path.write_bytes(content[:offset] + (b"" if is_torn else junk + content[offset + len(junk) :]))
    later = create_records(b"written after the damage")
    store.append(KEY, later)

    first, last = offset // record_size_bytes, (offset + len(junk)) // record_size_bytes
    digests = list(records)
    expected = {*digests[:first], *([] if is_torn else digests[last + 1 :]), *later}
    for reader in (store, SegmentStore(directory)):
        actual = reader.read(KEY, records | later)
        assert expected <= actual.keys()
        assert actual.items() <= (records | later).items()


def test_a_record_after_a_long_hole_is_found(tmp_path):
    for hole_size_bytes in range(65520, 65545):
        key, records = SegmentKey("uploads", hole_size_bytes), create_records(b"payload")
        (tmp_path / f"{hole_size_bytes}.uploads").write_bytes(bytes(hole_size_bytes))
        SegmentStore(tmp_path).append(key, records)
        assert SegmentStore(tmp_path).list_digests(key) == records.keys()


def test_a_record_whose_fsync_failed_does_not_count(tmp_path, monkeypatch):
    def fail_fsync(descriptor):
        raise OSError(5, "Input/output error")

    store, records = SegmentStore(tmp_path), create_records(b"payload")
    with monkeypatch.context() as patch:
        patch.setattr(os, "fdatasync", fail_fsync)
        with pytest.raises(OSError, match="Input/output"):
            store.append(KEY, records)
    assert store.find_missing(KEY, records) == records.keys()
    store.append(KEY, records)
    assert store.read(KEY, records) == records


@pytest.mark.parametrize(
    ("owner", "function_name", "error_number"),
    [(os, "pread", errno.EIO), (Path, "open", errno.EMFILE)],
)
def test_a_read_error_is_not_an_absent_record(
    tmp_path, monkeypatch, owner, function_name, error_number
):
    def raise_error(*arguments, **options):
        raise OSError(error_number, os.strerror(error_number))

    store, records = SegmentStore(tmp_path), create_records(b"payload")
    store.append(KEY, records)
    with monkeypatch.context() as patch:
        patch.setattr(owner, function_name, raise_error)
        for read in (
            lambda: store.read(KEY, records),
            lambda: store.read_range(KEY, 0, 100),
            lambda: store.verify_segment(KEY, True),
        ):
            with pytest.raises(OSError, match=os.strerror(error_number)):
                read()
    assert store.read(KEY, records) == records


def test_deletion_keeps_other_kinds_and_later_rounds(tmp_path):
    store = SegmentStore(tmp_path)
    for key in (("uploads", 9), ("uploads", 10), ("manifest", 9)):
        store.append(SegmentKey(*key), create_records(b"x"))
    store.delete_below("uploads", 10)
    assert (store.list_numbers("uploads"), store.list_numbers("manifest")) == ([10], [9])


def test_the_blend_cache_keeps_the_newest_round_and_survives_damage(tmp_path):
    old, new = (Blend("s", number, "x", "d", (1,), bytes(8), (3.0,)) for number in (1, 2))
    cache = BlendCache(tmp_path / "cache", str)
    cache.put_blends([new, old])
    assert (cache.get_blend("s", 1), cache.get_blend("s", 2)) == (None, new)
    (tmp_path / "cache").write_bytes(b"junk" * 1000)
    assert cache.get_blend("s", 2) is None
    cache.put_blends([new])
    assert cache.get_blend("s", 2) == new


def test_a_blend_cache_whose_schema_is_not_utf_8_is_discarded(tmp_path):
    blend, path = Blend("s", 1, "x", "d", (1,), bytes(8), (3.0,)), tmp_path / "cache"
    cache = BlendCache(path, str)
    cache.put_blends([blend])
    path.write_bytes(path.read_bytes().replace(b"CREATE TABLE", b"CREATE \xffABLE"))
    assert cache.get_blend("s", 1) is None
    cache.put_blends([blend])
    assert cache.get_blend("s", 1) == blend


def test_a_torn_record_that_the_next_one_completes_does_not_hide_it(tmp_path):
    key, path = SegmentKey("uploads", 1), tmp_path / "1.uploads"
    # Every record begins with the byte 0xf7.
    torn, acknowledged = ({compute_digest(data): data} for data in (b"torn\xf7", b"acknowledged"))
    SegmentStore(tmp_path).append(key, torn)
    path.write_bytes(path.read_bytes()[:-1])
    SegmentStore(tmp_path).append(key, acknowledged)
    assert SegmentStore(tmp_path).read(key, acknowledged) == acknowledged


@pytest.mark.parametrize("check", ["restart", "scrub", "confirmation"])
def test_a_record_that_only_the_page_cache_holds_does_not_count(tmp_path, monkeypatch, check):
    hide_timestamps(monkeypatch)
    store, records = SegmentStore(tmp_path), create_records(b"payload")
    store.append(KEY, records)
    damage_device(monkeypatch, tmp_path / "7.uploads", -1)
    assert store.read(KEY, records) == records
    if check == "restart":
        store = SegmentStore(tmp_path)
    elif check == "scrub":
        store.verify_segment(KEY, True)
    else:
        assert not store.confirm_records(KEY, store.load_index(KEY), map(get_prefix, records))
    assert store.find_missing(KEY, records) == records.keys()


def test_an_append_during_a_scrub_is_indexed_without_another_scrub(tmp_path, monkeypatch):
    store, early, late = SegmentStore(tmp_path), create_records(b"early"), create_records(b"late")
    store.append(KEY, early)
    scan_offsets = []

    def scan_records(descriptor, size_bytes, offset, on_progress, scan=segments.scan_records):
        if not scan_offsets:
            store.append(KEY, late)
        scan_offsets.append(offset)
        return scan(descriptor, size_bytes, offset, on_progress)

    monkeypatch.setattr(segments, "scan_records", scan_records)
    store.verify_segment(KEY, True)
    assert (store.read(KEY, early | late), scan_offsets.count(0)) == (early | late, 1)


def test_the_blend_cache_serves_no_blend_of_another_cluster(tmp_path):
    first, second = (Blend("s", number, "x", "d", (1,), bytes(8), (3.0,)) for number in (1, 2))
    BlendCache(tmp_path / "cache", {2: "old"}.get).put_blends([second])
    assert BlendCache(tmp_path / "cache", {2: "new"}.get).get_blend("s", 2) is None
    cache = BlendCache(tmp_path / "cache", {1: "new"}.get)
    assert cache.get_blend("s", 2) is None
    cache.put_blends([first, second])
    assert cache.get_blend("s", 1) == first


def test_a_read_of_stored_records_does_not_wait_for_a_stalled_append(tmp_path, monkeypatch):
    store, records = SegmentStore(tmp_path), create_records(b"stored")
    store.append(KEY, records)
    with ThreadPoolExecutor(1) as executor:
        results = []

        def read_during_flush(descriptor):
            results.append(executor.submit(store.read, KEY, records).result(5))

        monkeypatch.setattr(os, "fdatasync", read_during_flush)
        store.append(KEY, create_records(b"stalled"))
    assert results == [records]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_retry_stores_only_the_records_that_the_file_lacks(tmp_path, monkeypatch, is_restarted):
    monkeypatch.setattr(segments, "_SLOW_COMPARISON_SECONDS", 600)
    store, records = SegmentStore(tmp_path), create_records(b"first", b"second")
    store.append(KEY, create_records(b"first"))
    for _ in range(3):
        (SegmentStore(tmp_path) if is_restarted else store).append(KEY, records)
    content = (tmp_path / "7.uploads").read_bytes()
    assert (content.count(b"first"), content.count(b"second")) == (1, 1)


def test_after_a_slow_read_retries_are_written_up_to_the_copy_limit(tmp_path, monkeypatch):
    monkeypatch.setattr(segments, "_SLOW_COMPARISON_SECONDS", -1)
    monkeypatch.setattr(segments, "_COMPARISON_BACKOFF_SECONDS", 600)
    store, counts = SegmentStore(tmp_path), []
    for _ in range(8):
        store.append(KEY, create_records(b"first"))
        counts.append((tmp_path / "7.uploads").read_bytes().count(b"first"))
    assert counts == [1, 1, 2, 3, 4, 4, 4, 4]


def test_a_retry_replaces_a_record_that_is_damaged_on_the_device(tmp_path, monkeypatch):
    hide_timestamps(monkeypatch)
    store, records = SegmentStore(tmp_path), create_records(b"payload")
    store.append(KEY, records)
    damage_device(monkeypatch, tmp_path / "7.uploads", -1)
    store.append(KEY, records)
    assert SegmentStore(tmp_path).read(KEY, records) == records


def test_failed_writes_take_no_space(tmp_path, monkeypatch):
    store, path = SegmentStore(tmp_path), tmp_path / "7.uploads"
    store.append(KEY, create_records(b"stored"))
    content = path.read_bytes()
    monkeypatch.setattr(os, "fdatasync", Mock(side_effect=OSError(errno.EIO, "failed")))
    for _ in range(3):
        with pytest.raises(OSError, match="failed"):
            store.append(KEY, create_records(b"refused"))
    assert path.read_bytes() == content


def test_a_new_process_serves_records_without_a_flush_but_does_not_count_them(
    tmp_path, monkeypatch
):
    SegmentStore(tmp_path).append(KEY, records := create_records(b"payload"))
    store = SegmentStore(tmp_path)
    monkeypatch.setattr(os, "fdatasync", Mock(side_effect=OSError(errno.EIO, "failed")))
    assert store.read_unflushed(KEY, records) == records
    for method in (store.read_durable, store.find_missing, store.append):
        with pytest.raises(OSError, match="failed"):
            method(KEY, records)
