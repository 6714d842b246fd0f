import pytest

from protoblend.storage import uploads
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
