import threading
from types import SimpleNamespace

import pytest

from protoblend.protocol.uploads import compute_digest
from protoblend.storage import uploads
from protoblend.storage.segments import SegmentStore
from tests.support.devices import damage_device, hide_timestamps
from tests.support.scripted import Clock


@pytest.mark.parametrize(("round_seconds", "expected_count"), [(600, 20), (8, 4)])
def test_the_cache_holds_20_seconds_or_half_a_round(monkeypatch, round_seconds, expected_count):
    monkeypatch.setattr(uploads, "time", clock := Clock())
    store, digests = uploads.UploadStore(None), [bytes([index]) for index in range(60)]
    store.expire_caches(round_seconds)
    for digest in digests:
        store.cache_payloads({digest: b"payload"})
        clock.seconds += 1
    assert list(store.get_cached_payloads(digests)) == digests[-expected_count:]


@pytest.mark.parametrize(("elapsed_seconds", "expected_count"), [(40, 20), (80, 4)])
def test_a_slow_read_extends_the_cache_for_a_minute(monkeypatch, elapsed_seconds, expected_count):
    monkeypatch.setattr(uploads, "time", clock := Clock())
    store, digests = uploads.UploadStore(None), [bytes([index]) for index in range(elapsed_seconds)]
    store.expire_caches(round_seconds=8)
    store.cache_slow_read({})
    for digest in digests:
        store.cache_payloads({digest: b"payload"})
        clock.seconds += 1
    assert list(store.get_cached_payloads(digests)) == digests[-expected_count:]


async def test_a_device_that_missed_a_confirmation_is_not_read_for_a_while(monkeypatch):
    monkeypatch.setattr(uploads, "time", clock := Clock())
    monkeypatch.setattr(uploads, "_CONFIRMATION_TIMEOUT_SECONDS", 0.5)
    is_fast, reads = threading.Event(), []

    def confirm_records(key, index, prefixes, is_requested):
        reads.append(prefixes)
        is_fast.wait()
        return prefixes

    segments = SimpleNamespace(load_index=lambda key: "index", confirm_records=confirm_records)
    store = uploads.UploadStore(segments)
    try:
        assert await store.find_absent([(1, 7)], 2) == [(1, 7)]
    finally:
        is_fast.set()
    assert await store.find_absent([(1, 8)], 2) == [(1, 8)]
    clock.seconds += 6
    assert await store.find_absent([(1, 9)], 2) == []
    assert {8} not in reads


@pytest.mark.parametrize("record_count", [1, 20])
async def test_references_to_several_segments_are_read_from_the_device(
    tmp_path, monkeypatch, record_count
):
    hide_timestamps(monkeypatch)
    segments, references = SegmentStore(tmp_path), []
    for number in (1, 2, 3):
        payloads = (b"%d-%d" % (number, index) for index in range(record_count))
        records = {compute_digest(payload): payload for payload in payloads}
        segments.append(key := uploads.get_upload_segment(number), records)
        segments.save_index(key)
        references += (uploads.create_reference(number, digest) for digest in records)
    damage_device(monkeypatch, tmp_path / "2.uploads", -1)
    absent = await uploads.UploadStore(segments).find_absent([*references, (3, 7), (4, 7)], 5)
    assert absent == [references[2 * record_count - 1], (3, 7), (4, 7)]
