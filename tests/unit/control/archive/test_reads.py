"""Reads from slow and silent aggregators, and a worker's cache of uploads."""

import asyncio

import numpy as np
import pytest

from protoblend.control.archive.retention import delete_expired_segments
from protoblend.protocol.uploads import compute_digest
from protoblend.replication import disk, replicator, source_load
from protoblend.replication.source_load import SourceLoad
from protoblend.storage.segments import SegmentKey
from tests.support.cluster import wait_until
from tests.support.scripted import Clock, Gate

KEY = SegmentKey("uploads", 1)


class HeldReads:
    """Holds every call between nodes until its node is released. The clock stands still."""

    def __init__(self, cluster, monkeypatch):
        self.names, self.clock = [], Clock()
        self.releases = {name: asyncio.Event() for name in "abc"}
        self._call, cluster.call = cluster.call, self._call_held
        monkeypatch.setattr(replicator, "_READ_HEDGE_DELAY_SECONDS", 0.001)
        for module in (source_load, replicator):
            monkeypatch.setattr(module, "time", self.clock)

    async def _call_held(self, address, *arguments):
        self.names.append(address.name)
        await self.releases[address.name].wait()
        return await self._call(address, *arguments)


@pytest.mark.parametrize("event", ["the others are fast", "the source is silent"])
async def test_reads_are_not_repeated_while_all_sources_are_slow(cluster, monkeypatch, event):
    worker = await cluster.start_node("worker")
    digests = list(await cluster.commit_uploads(["s"]))
    held = HeldReads(cluster, monkeypatch)
    reads = []
    for _ in range(3):
        reads.append(asyncio.create_task(worker.replicator.fetch(KEY, digests)))
        await wait_until(lambda: len(held.names) == len(reads), interval_seconds=0)
    held.clock.seconds += 20
    await asyncio.wait(reads, timeout=0.05)
    assert sorted(held.names) == ["a", "b", "c"]
    for index in (1, 2):
        held.releases[held.names[index]].set()
    await asyncio.gather(*reads[1:])
    await asyncio.wait(reads, timeout=0.05)
    assert len(held.names) == 3
    if event == "the others are fast":
        held.clock.seconds += 50
    else:
        cluster.nodes[held.names[0]].is_reachable = False
    assert list(await asyncio.wait_for(reads[0], 60)) == digests
    for release in held.releases.values():
        release.set()


async def test_a_queued_read_is_dropped_when_its_caller_is_cancelled(cluster, monkeypatch):
    monkeypatch.setattr(source_load, "_MAX_WINDOW_SIZE", 1)
    node, digests = cluster.nodes["c"], list(await cluster.commit_uploads(["s"], "ab"))
    held, cluster.nodes["b"].is_reachable = HeldReads(cluster, monkeypatch), False
    reads = [asyncio.create_task(node.replicator.fetch(KEY, digests)) for _ in range(5)]
    await wait_until(lambda: held.names, interval_seconds=0)
    for read in reads[:-1]:
        read.cancel()
    held.releases["a"].set()
    assert (list(await reads[-1]), held.names) == (digests, ["a", "a"])


async def test_slow_reads_shrink_the_window_and_fast_ones_restore_it(monkeypatch):
    monkeypatch.setattr(source_load, "time", clock := Clock())
    load = SourceLoad()

    async def count_admitted_reads(read_seconds):
        admitted, is_finished = [], asyncio.Event()

        async def read_records():
            async with load.admit_read():
                with load.time_request():
                    admitted.append(None)
                    await is_finished.wait()

        reads = [asyncio.create_task(read_records()) for _ in range(40)]
        await asyncio.sleep(0)
        for read in reads[(count := len(admitted)) :]:
            read.cancel()
        clock.seconds += read_seconds
        is_finished.set()
        await asyncio.wait(reads)
        return count

    counts = [await count_admitted_reads(seconds) for seconds in (5, 5, 0, 0, 0, 0, 0, 0, 0)]
    assert counts == [32, 1, 1, 2, 4, 8, 16, 32, 32]


async def cache_uploads(cluster, worker, site_ids):
    """Commit uploads, let `worker` read and store them, and return their keys."""
    round_number = worker.follower.state.round
    keys = [(round_number, digest) for digest in await cluster.commit_uploads(site_ids)]
    await worker.reader.read_uploads(keys, retain=True)
    await wait_until(lambda: not worker.replica.disk._queues, interval_seconds=0.001)
    return keys


async def test_a_worker_stores_only_retained_uploads_and_replaces_damaged_ones(cluster):
    worker = await cluster.start_node("worker")
    await worker.reader.read_uploads((1, digest) for digest in await cluster.commit_uploads(["s"]))
    (key,) = await cache_uploads(cluster, worker, ["t"])
    assert worker.store.list_digests(KEY) == {key[1]}
    path = worker.get_path(*KEY)
    path.write_bytes(path.read_bytes()[:-1] + b"x")
    payloads = await worker.reader.read_uploads([key], retain=True)
    assert compute_digest(payloads[key[1]]) == key[1]
    await wait_until(lambda: worker.store.list_digests(KEY) == {key[1]}, interval_seconds=0.001)


async def test_a_worker_does_not_wait_for_its_disk_to_miss_a_new_upload(cluster):
    worker = await cluster.start_node("worker")
    await cache_uploads(cluster, worker, ["s"])
    first, second = ((1, digest) for digest in await cluster.commit_uploads(["t", "u"]))
    gate = Gate(worker.replica.disk, "_write_records")
    async with gate.hold(worker.reader.read_uploads([first], retain=True)):
        worker.replica.disk.read_records = None
        assert list(await worker.reader.read_uploads([second])) == [second[1]]


@pytest.mark.parametrize(("has_space", "expected"), [(True, [2, 3, 4]), (False, [4])])
async def test_a_worker_keeps_the_segments_of_the_newest_round_that_fit(
    cluster, has_space, expected
):
    worker = await cluster.start_node("worker")
    for _ in range(4):
        await cache_uploads(cluster, worker, ["s"])
        await cluster.close_round()
    worker.follower.state.closed_rounds[4].max_payload_age = 2
    if not has_space:
        worker.store.get_free_bytes = lambda: 0
    await delete_expired_segments(worker.replica, worker.follower.state)
    assert worker.store.list_numbers("uploads") == expected


async def test_uploads_are_ordered_by_segment_and_offset_and_absent_ones_come_last(cluster):
    node, payloads = cluster.nodes["a"], [b"%d" % index for index in range(6)]
    digests = list(map(compute_digest, payloads))
    node.store.append(KEY, {digests[index]: payloads[index] for index in (4, 2, 3)})
    node.store.save_index(KEY)
    rounds = np.array([2, 1, 1, 1, 1, 1])
    order = await node.reader.find_read_order(rounds, np.array(digests, "V32"))
    assert order.tolist() == [4, 2, 3, 1, 5, 0]


@pytest.mark.parametrize(
    ("read_seconds", "uses_cache", "expected_count"), [(1, True, 1), (1, False, 5), (0, True, 5)]
)
async def test_queued_requests_share_a_slow_read(
    cluster, monkeypatch, read_seconds, uses_cache, expected_count
):
    digests = list(await cluster.commit_uploads(["s"]))
    monkeypatch.setattr(disk, "time", clock := Clock())
    monkeypatch.setattr(disk, "_SERVED_READ_COUNT", 1)
    node = await cluster.start_node("a")
    read_records, read_keys = node.store.read, []

    def read_slowly(key, digests):
        read_keys.append(key)
        clock.seconds += read_seconds
        return read_records(key, digests)

    node.store.read = read_slowly
    request = disk.ReadRequest(KEY, digests, uses_cache)
    responses = await asyncio.gather(*(node.replica.serve_records(request) for _ in range(5)))
    assert [list(map(compute_digest, payloads)) for payloads in responses] == [digests] * 5
    assert len(read_keys) == expected_count
