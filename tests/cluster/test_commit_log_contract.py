"""One contract for both commit log backends."""

import asyncio
import random

import pytest

from protoblend.config.node import load_node_bundle
from protoblend.config.tls import NodeTls
from protoblend.control.etcd.client import EtcdClient
from protoblend.control.etcd.log import EtcdLog
from protoblend.control.etcd.process import EtcdProcess
from protoblend.control.log.interface import Checkpoint, CompactedError
from protoblend.control.log.sqlite_log import SqliteLog
from protoblend.control.state.commands import MAX_ENTRY_SIZE_BYTES
from protoblend.protocol.errors import ProblemError, UnavailableError
from protoblend.replication.http_client import HttpClient


@pytest.fixture
async def etcd_client(start_cluster):
    """A one-member etcd with no node around it."""
    cluster = start_cluster(start=False).cluster
    node = cluster.nodes[0]
    bundle = load_node_bundle(cluster.get_bundle_directory(node.name))
    peer_urls = {node.name: node.format_url(node.etcd_peer_port)}
    process = EtcdProcess(bundle, bundle.data_directory, peer_urls, is_new=True)
    async with HttpClient(NodeTls(bundle).node_client) as http_client:
        # Nothing listens on the node's own port, so every test also covers failover.
        urls = [node.url, node.format_url(node.etcd_client_port)]
        client = EtcdClient(http_client, lambda: urls)
        async with asyncio.timeout(60):
            while isinstance(
                await catch_error(EtcdLog(client, "c", "w", lambda: 1).get_checkpoint()), Exception
            ):
                pass
        yield client
    await process.stop()


@pytest.fixture
def etcd_log(etcd_client):
    return EtcdLog(etcd_client, "c", "writer", lambda: 1)


@pytest.fixture
def sqlite_log(tmp_path):
    log = SqliteLog(tmp_path / "log.sqlite", "c")
    yield log
    log.close()


@pytest.fixture(params=["sqlite_log", "etcd_log"])
def empty_log(request):
    return request.getfixturevalue(request.param)


@pytest.fixture
async def log(empty_log):
    await empty_log.set_checkpoint(Checkpoint(0, b"initial"))
    return empty_log


async def catch_error(awaitable):
    try:
        return await awaitable
    except UnavailableError as error:
        return error


async def read_entries(log, after_index=0):
    """Return the distinct entries in order, since an append may commit twice, and the head."""
    entries = []
    while (page := await log.read(after_index)).last_index > after_index:
        entries += page.entries.values()
        after_index = page.last_index
    return list(dict.fromkeys(entries)), after_index


async def test_entries_are_read_in_order_across_pages_and_checkpoints(log):
    entries, index = await read_entries(log)
    assert entries == []
    expected = [b"entry %d" % number for number in range(650)]
    for number, entry in enumerate(expected):
        page = await log.append(entry, index)
        assert list(page.entries.values())[-1] == entry
        index = page.last_index
        if number % 50 == 0:
            await log.set_checkpoint(Checkpoint(number, b"digest"))
    assert (await read_entries(log))[0] == expected
    assert b"x" * 900_000 in (await log.append(b"x" * 900_000, index)).entries.values()


async def test_the_history_of_uneven_writers_is_read_whole_with_few_ranges(etcd_client):
    logs = [EtcdLog(etcd_client, "c", f"node{index}", lambda: 1) for index in range(12)]
    await logs[0].set_checkpoint(Checkpoint(0, b"initial"))
    expected, index, range_counts = [b"entry %d" % number for number in range(600)], 0, []
    writers = random.Random(0).choices(logs, weights=range(1, 13), k=len(expected))
    for log, entry in zip(writers, expected, strict=True):
        index = (await log.append(entry, index)).last_index

    async def count_ranges(ranges, *arguments, read_ranges=etcd_client.read_ranges):
        range_counts.append(len(ranges))
        return await read_ranges(ranges, *arguments)

    etcd_client.read_ranges = count_ranges
    assert await read_entries(logs[0]) == (expected, index)
    assert sum(range_counts) < len(expected) / 6


async def test_pages_shrink_until_their_reads_no_longer_time_out(etcd_client, etcd_log):
    await etcd_log.set_checkpoint(Checkpoint(0, b"initial"))
    index = 0
    for number in range(100):
        index = (await etcd_log.append(b"%d" % number, index)).last_index

    async def read_few_ranges(ranges, *arguments, read_ranges=etcd_client.read_ranges):
        if len(ranges) > 3:
            raise UnavailableError("timeout")
        return await read_ranges(ranges, *arguments)

    etcd_client.read_ranges = read_few_ranges
    *failures, page = [await catch_error(etcd_log.read(0)) for _ in range(3)]
    assert all(isinstance(failure, UnavailableError) for failure in failures)
    assert next(iter(page.entries.values())) == b"0"


async def test_concurrent_appends_see_prefixes_of_one_order(log):
    expected = {b"%d" % number for number in range(20)}
    pages = await asyncio.gather(*(log.append(entry, 0) for entry in expected))
    final = (await log.read(0)).entries
    assert set(final.values()) == expected
    for page in pages:
        assert page.entries == {index: final[index] for index in final if index <= page.last_index}


async def test_the_checkpoint_only_moves_forward(empty_log):
    assert await empty_log.get_checkpoint() is None
    for checkpoint, expected in [
        ((0, b"first"), (0, b"first")),
        ((0, b"second"), (0, b"first")),
        ((256, b"z"), (256, b"z")),
        ((255, b"zz"), (256, b"z")),
        ((256, b"a"), (256, b"z")),
    ]:
        await empty_log.set_checkpoint(Checkpoint(*checkpoint))
        assert await empty_log.get_checkpoint() == expected


async def test_a_reader_behind_compaction_is_told(log):
    for number in range(20):
        index = (await log.append(b"%d" % number, 0)).last_index
    for entry in (b"d", b"e"):
        await log.append(entry, index)
    await log.compact(index)
    await log.compact(index - 1)
    assert (await read_entries(log, index))[0][-2:] == [b"d", b"e"]
    with pytest.raises(CompactedError):
        await log.read(0)


async def test_etcd_of_another_cluster_is_not_taken_for_an_idle_log(etcd_log):
    with pytest.raises(UnavailableError, match="another cluster"):
        await etcd_log.read(1)


async def test_a_damaged_etcd_value_is_never_returned(etcd_client, etcd_log):
    await etcd_log.set_checkpoint(Checkpoint(0, b"initial"))
    request = {"key": b"protoblend/1/c/entries/writer/0", "value": b"no checksum"}
    await etcd_client.call("kv/put", request, dict)
    with pytest.raises(UnavailableError, match="checksum"):
        await etcd_log.read(0)


async def test_a_revision_that_one_member_lacks_is_not_skipped(etcd_client, etcd_log):
    await etcd_log.set_checkpoint(Checkpoint(0, b"initial"))
    await etcd_client.call("kv/put", {"key": b"a damaged key", "value": b"entry"}, dict)
    with pytest.raises(UnavailableError, match="lacks revision"):
        await etcd_log.read(0)


@pytest.mark.parametrize("size_bytes", [1_600_000, 3_000_000])
async def test_an_entry_above_etcd_s_limit_is_refused_and_not_retried(etcd_log, size_bytes):
    await etcd_log.set_checkpoint(Checkpoint(0, b"initial"))
    with pytest.raises(ProblemError, match="size limit"):
        await etcd_log.append(bytes(size_bytes), 0)
    page = await etcd_log.append(bytes(MAX_ENTRY_SIZE_BYTES), 0)
    assert bytes(MAX_ENTRY_SIZE_BYTES) in page.entries.values()
