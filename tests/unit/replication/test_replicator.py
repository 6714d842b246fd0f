"""One script for each race of a quorum write."""

import asyncio
import errno
from functools import partial
from unittest.mock import patch

import pytest

from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.uploads import compute_digest
from protoblend.replication.disk import StoreRequest
from protoblend.storage.segments import SegmentKey
from protoblend.storage.uploads import create_reference
from tests.support.cluster import wait_until
from tests.support.scripted import Gate

KEY = SegmentKey("uploads", 1)
RECORDS = {compute_digest(b"payload"): b"payload"}


def write_records(cluster, membership=None):
    node = cluster.nodes["a"]
    return node.replicator.write(KEY, RECORDS, membership or node.follower.state.membership)


def list_holders(cluster):
    return [name for name, node in cluster.nodes.items() if node.store.read(KEY, RECORDS)]


def fail_appends(node, error_number):
    def append(key, records):
        raise OSError(error_number, "injected")

    node.store.append = append


@pytest.mark.parametrize("slow_name", ["a", "c"])
async def test_a_write_waits_for_a_majority_and_still_reaches_the_slow_disk(cluster, slow_name):
    gate = Gate(cluster.nodes[slow_name].replica.disk, "store_records")
    await write_records(cluster)
    assert list_holders(cluster) == [name for name in "abc" if name != slow_name]
    gate.open()
    await wait_until(lambda: len(list_holders(cluster)) == 3, interval_seconds=0.01)


async def test_one_disk_is_no_majority(cluster):
    cluster.nodes["c"].is_reachable = False
    gate = Gate(cluster.nodes["b"].replica, "store_records")
    write = asyncio.create_task(write_records(cluster))
    await wait_until(lambda: list_holders(cluster) == ["a"], interval_seconds=0.01)
    await asyncio.sleep(0.05)
    assert not write.done()
    gate.open()
    await write


@pytest.mark.parametrize(
    ("error_number", "code"),
    [(errno.ENOSPC, ErrorCode.DISK_FULL), (errno.EIO, ErrorCode.UNAVAILABLE)],
)
async def test_a_write_without_a_majority_names_each_cause(cluster, error_number, code):
    cluster.nodes["c"].is_reachable = False
    fail_appends(cluster.nodes["b"], error_number)
    with pytest.raises(ProblemError, match="node b cannot write") as raised:
        await write_records(cluster)
    assert (raised.value.code, "node c" in raised.value.detail) == (code, True)


async def test_a_disk_that_loses_its_trust_during_the_write_does_not_count(cluster):
    cluster.nodes["c"].is_reachable = False
    replica = cluster.nodes["b"].replica
    gate = Gate(replica.disk, "_write_records")
    with pytest.raises(ProblemError, match="majority"):
        async with gate.hold(write_records(cluster)):
            replica._get_disk_id = lambda: None


async def test_a_replaced_disk_counts_only_toward_the_new_membership(cluster):
    """While `b` changes its disk, the old set needs `a` and `c`."""
    membership = cluster.nodes["a"].follower.state.membership
    changing = membership.admit_disk(cluster.nodes["b"].address, "new")
    cluster.nodes["b"].replica._get_disk_id = lambda: "new"
    cluster.nodes["c"].is_reachable = False
    with pytest.raises(ProblemError, match="majority"):
        await write_records(cluster, changing)
    cluster.nodes["c"].is_reachable = True
    await write_records(cluster, changing)


async def test_an_unexpected_error_of_a_write_fails_only_that_write(cluster):
    node, request = cluster.nodes["a"], StoreRequest(KEY, RECORDS)
    with (
        patch.object(node.store, "append", side_effect=KeyError("injected")),
        pytest.raises(ProblemError, match="injected"),
    ):
        await asyncio.wait_for(node.replica.store_records(request), 10)
    await node.replica.store_records(request)
    assert (list_holders(cluster), node.replica.failure) == (["a"], None)


@pytest.mark.parametrize("fault", [None, "unreachable", "stalled", "damaged", "all damaged"])
async def test_a_large_confirmation_reads_one_quorum_unless_that_is_not_enough(cluster, fault):
    records = {compute_digest(bytes([n])): bytes([n]) for n in range(40)}
    references = [create_reference(1, digest) for digest in records]
    node, key, reads = cluster.nodes["a"], SegmentKey("uploads", 2), []

    def confirm_references():
        return node.replicator.write(key, RECORDS, node.follower.state.membership, references)

    def record_read(name, confirm, *arguments):
        reads.append(name)
        return confirm(*arguments)

    for name, each in cluster.nodes.items():
        each.store.append(KEY, records)
        each.store.confirm_records = partial(record_read, name, each.store.confirm_records)
    cluster.nodes["c"].is_reachable = False
    assert not await confirm_references()
    cluster.nodes["c"].is_reachable, cluster.nodes["b"].is_reachable = True, fault != "unreachable"
    if fault == "stalled":
        Gate(cluster.nodes["b"].replica.disk.uploads, "find_absent")
    for name in {"damaged": "b", "all damaged": "abc"}.get(fault, ""):
        cluster.nodes[name].get_path("uploads", 1).write_bytes(b"")
    reads.clear()
    expected = references if fault == "all damaged" else []
    assert sorted(await confirm_references()) == sorted(expected)
    assert fault or sorted(reads) == ["a", "b"]
    await wait_until(lambda: cluster.nodes["c"].store.read(key, RECORDS), interval_seconds=0.01)
