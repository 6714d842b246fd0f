"""Segment copies between real stores, with direct calls in place of the network."""

import asyncio
import random

import pytest

from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import ProblemError, UnavailableError
from protoblend.protocol.uploads import compute_digest
from protoblend.replication import segment_copy
from protoblend.storage.segments import SegmentKey, SegmentStore
from tests.support.replicas import create_replica

KEY = SegmentKey("uploads", 7)
PAYLOADS = [random.Random(index).randbytes(100 + 7 * index) for index in range(40)]
RECORDS = {compute_digest(payload): payload for payload in PAYLOADS}


class Sources:
    def __init__(self, directory):
        self.stores = {name: SegmentStore(directory / name) for name in "ab"}
        self.called_names = []
        self.unreachable_names = set()
        for store in self.stores.values():
            store.append(KEY, RECORDS)

    def list_addresses(self):
        return [NodeAddress(name=name, host=name, port=1, peer_port=2) for name in self.stores]

    def get_path(self, name):
        return self.stores[name].directory / "7.uploads"

    async def call(self, address, method, request, response_type, timeout_seconds):
        self.called_names.append(address.name)
        if address.name in self.unreachable_names:
            raise UnavailableError("timeout")
        replica = create_replica(address.name, self.stores[address.name])
        return await segment_copy.read_segment_range(replica, request)


@pytest.fixture
def sources(tmp_path, monkeypatch):
    monkeypatch.setattr(segment_copy, "_RANGE_SIZE_BYTES", 1000)
    return Sources(tmp_path)


@pytest.fixture
def store(tmp_path):
    return SegmentStore(tmp_path / "own")


def create_copier(store, sources, min_free_bytes=0):
    replica = create_replica("own", store, min_free_bytes)
    return segment_copy.SegmentCopier(replica, sources, sources.list_addresses)


async def copy_records(copier, digests=RECORDS):
    """Return the digests that are still missing."""
    missing = set(digests)
    await copier.copy_segment(KEY, missing, len(RECORDS))
    return missing


async def test_only_the_missing_records_are_stored(store, sources):
    digests = list(RECORDS)[5:]
    assert not await copy_records(create_copier(store, sources), digests)
    assert store.list_digests(KEY) == set(digests)
    assert set(sources.called_names) == {"a"}


async def test_a_few_missing_records_start_no_copy(store, sources):
    digests = list(RECORDS)[:20]
    assert await copy_records(create_copier(store, sources), digests) == set(digests)
    assert not sources.called_names


async def test_damage_at_any_offset_is_never_stored(tmp_path, sources):
    content = sources.get_path("a").read_bytes()
    sources.unreachable_names.add("b")
    for offset in range(0, len(content), 281):
        damaged = bytearray(content)
        damaged[offset] ^= 0x40
        sources.get_path("a").write_bytes(damaged)
        store = SegmentStore(tmp_path / str(offset))
        missing = await copy_records(create_copier(store, sources))
        assert store.list_digests(KEY) == RECORDS.keys() - missing


@pytest.mark.parametrize("fault", ["unreachable", "deleted", "truncated"])
async def test_the_next_node_completes_a_failed_copy(store, sources, fault):
    path = sources.get_path("a")
    if fault == "unreachable":
        sources.unreachable_names.add("a")
    elif fault == "deleted":
        path.unlink()
    else:
        path.write_bytes(path.read_bytes()[:1500])
    assert not await copy_records(create_copier(store, sources))
    assert store.read(KEY, RECORDS) == RECORDS
    assert (store.directory / "7.uploads").stat().st_size == sources.get_path("b").stat().st_size


async def test_concurrent_copies_use_different_nodes(store, sources):
    copier = create_copier(store, sources)
    await asyncio.gather(copy_records(copier), copy_records(copier))
    assert sources.called_names[:2] == ["a", "b"]


async def test_records_that_the_disk_refuses_stay_missing(store, sources):
    missing = set(RECORDS)
    with pytest.raises(ProblemError, match="cannot write"):
        await create_copier(store, sources, 2**62).copy_segment(KEY, missing, len(RECORDS))
    assert missing == RECORDS.keys()
