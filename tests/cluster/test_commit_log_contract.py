"""One contract for both commit log backends."""

import asyncio
import secrets

import aiohttp
import pytest

from protoblend.commit_log.etcd_client import EtcdClient
from protoblend.commit_log.etcd_log import EtcdLog
from protoblend.commit_log.interface import Checkpoint, CompactedError
from protoblend.commit_log.sqlite_log import SqliteLog
from protoblend.config.node import load_node_bundle
from protoblend.config.tls import NodeTls
from protoblend.membership.etcd_process import EtcdProcess
from protoblend.protocol.errors import UnavailableError


@pytest.fixture
async def etcd_client(start_cluster):
    """A one-member etcd with no node around it."""
    cluster = start_cluster(start=False).cluster
    node = cluster.nodes[0]
    bundle = load_node_bundle(cluster.get_bundle_directory(node.name))
    peer_urls = {node.name: node.format_url(node.etcd_peer_port)}
    process = EtcdProcess(bundle, bundle.data_directory, peer_urls, is_new=True)
    connector = aiohttp.TCPConnector(ssl=NodeTls(bundle).peer_client)
    async with aiohttp.ClientSession(connector=connector) as session:
        # Nothing listens on the node's own port, so every test also covers failover.
        urls = [node.url, node.format_url(node.etcd_client_port)]
        client = EtcdClient(session, lambda: urls)
        async with asyncio.timeout(60):
            while isinstance(await catch_error(EtcdLog(client, "probe").read(0)), Exception):
                pass
        yield client
    await process.stop()


@pytest.fixture
def etcd_log(etcd_client):
    return EtcdLog(etcd_client, secrets.token_hex(4))


@pytest.fixture
def sqlite_log(tmp_path):
    log = SqliteLog(tmp_path / "log.sqlite")
    yield log
    log.close()


@pytest.fixture(params=["sqlite_log", "etcd_log"])
def log(request):
    return request.getfixturevalue(request.param)


async def catch_error(awaitable):
    try:
        return await awaitable
    except UnavailableError as error:
        return error


async def read_entries(log, after_index=0):
    """Return the distinct entries in order, since an append may commit twice, and the head."""
    entries = []
    while (page := await log.read(after_index)).last_index > after_index:
        entries += page.entries
        after_index = page.last_index
    return list(dict.fromkeys(entries)), after_index


async def test_entries_are_read_in_order_across_pages_and_checkpoints(log):
    assert await read_entries(log) == ([], 0)
    expected = [b"entry %d" % number for number in range(260)]
    for number, entry in enumerate(expected):
        await log.append(entry)
        if number % 50 == 0:
            await log.set_checkpoint(Checkpoint(number, b"digest"))
    entries, head_index = await read_entries(log)
    assert entries == expected
    await log.append(b"x" * 900_000)
    assert (await read_entries(log, head_index))[0][-1] == b"x" * 900_000


async def test_concurrent_appends_all_commit(log):
    expected = {b"%d" % number for number in range(20)}
    await asyncio.gather(*map(log.append, expected))
    assert set((await read_entries(log))[0]) == expected


async def test_the_checkpoint_only_moves_forward(log):
    assert await log.get_checkpoint() is None
    for checkpoint, expected in [
        ((0, b"first"), (0, b"first")),
        ((0, b"second"), (0, b"first")),
        ((256, b"z"), (256, b"z")),
        ((255, b"zz"), (256, b"z")),
        ((256, b"a"), (256, b"z")),
    ]:
        await log.set_checkpoint(Checkpoint(*checkpoint))
        assert await log.get_checkpoint() == expected


async def test_a_reader_behind_compaction_is_told(log):
    for entry in (b"a", b"b", b"c"):
        await log.append(entry)
    _, index = await read_entries(log)
    for entry in (b"d", b"e"):
        await log.append(entry)
    await log.compact(index)
    await log.compact(index - 1)
    assert (await read_entries(log, index))[0][-2:] == [b"d", b"e"]
    with pytest.raises(CompactedError):
        await log.read(0)


async def test_etcd_of_another_cluster_is_not_taken_for_an_idle_log(etcd_log):
    with pytest.raises(UnavailableError, match="another cluster"):
        await etcd_log.read(7)


async def test_a_damaged_etcd_value_is_never_returned(etcd_client):
    request = {"key": b"protoblend/1/c/head", "value": b"no checksum"}
    await etcd_client.call("kv/put", request, dict)
    with pytest.raises(UnavailableError, match="checksum"):
        await EtcdLog(etcd_client, "c").read(0)


async def test_a_revision_that_one_member_lacks_is_not_skipped(etcd_client, etcd_log):
    await etcd_log.append(b"first")
    await etcd_client.call("kv/put", {"key": b"a damaged key", "value": b"second"}, dict)
    with pytest.raises(UnavailableError, match="lacks revision"):
        await etcd_log.read(0)
    await etcd_log.append(b"third")
    with pytest.raises(UnavailableError, match="lacks revision"):
        await etcd_log.read(0)
