"""Clients that stall, conflict with each other, or all reconnect at once."""

import asyncio
import collections
import contextlib
import signal

import pytest

from protoblend.protocol.uploads import encode_upload
from protoblend.simulation.history.recorder import convert_attempt
from protoblend.simulation.load.http_session import format_upload_path, read_problem_code
from protoblend.site.client.tls import create_ssl_context
from tests.support.cluster import wait_until
from tests.support.faults.load import run_load
from tests.support.faults.process_faults import PROCESS_FAULTS
from tests.support.faults.scenarios import create_matrix

STALLED_CONNECTION_COUNT = 40


def format_request_head(method, path, token, body=b""):
    headers = f"Authorization: Bearer {token}\r\nContent-Type: application/msgpack\r\n"
    return (
        f"{method} {path} HTTP/1.1\r\nHost: node\r\n{headers}Content-Length: {len(body)}\r\n\r\n"
    ).encode()


async def open_connections(stack, cluster, content):
    """Send `content` on many new connections to each node. With None, send no TLS handshake."""
    context = None if content is None else create_ssl_context(cluster.local.cluster.ca_path)
    streams = []
    for node in STALLED_CONNECTION_COUNT * cluster.local.cluster.nodes:
        reader, writer = await asyncio.open_connection(node.host, node.port, ssl=context)
        stack.callback(writer.transport.abort)
        writer.write(content or b"")
        streams.append((reader, writer))
    return streams


async def wait_for_disconnection(reader):
    with contextlib.suppress(OSError):
        await reader.read()


@pytest.mark.parametrize("stage", create_matrix(("handshake", "headers", "body", "response")))
async def test_connections_stall(create_cluster, stage):
    cluster = await create_cluster()
    token = (await cluster.admin.change_sites(["stalled"]))["stalled"]
    async with run_load(cluster) as load, contextlib.AsyncExitStack() as stack:
        round_number = await load.get_open_round() + 1
        body = encode_upload(cluster.create_upload())
        head = format_request_head(
            "PUT", format_upload_path("stalled", round_number, 1), token, body
        )
        content = {
            "handshake": None,
            "headers": head[:-10],
            "body": head + body[:-1],
            "response": 100 * b"GET /metrics HTTP/1.1\r\nHost: node\r\n\r\n",
        }[stage]
        streams = await open_connections(stack, cluster, content)
        for _ in range(2):
            await load.wait_for_full_round()
        assert "stalled" not in (await cluster.admin.get_manifest(round_number)).site_ids
        if stage != "response":
            async with asyncio.timeout(120):
                await asyncio.gather(*(wait_for_disconnection(reader) for reader, _ in streams))


@pytest.mark.fault_matrix
async def test_upload_that_trickles_across_a_close_is_refused(create_cluster):
    cluster = await create_cluster()
    token = (await cluster.admin.change_sites(["slow"]))["slow"]
    async with run_load(cluster) as load, contextlib.AsyncExitStack() as stack:
        round_number = await load.get_open_round()
        body = encode_upload(cluster.create_upload())
        head = format_request_head("PUT", format_upload_path("slow", round_number, 1), token, body)
        streams = await open_connections(stack, cluster, head + body[:-1])
        await load.wait_for_full_round()
        for reader, writer in streams:
            writer.write(body[-1:])
            assert await reader.readline() == b"HTTP/1.1 410 Gone\r\n"
        assert "slow" not in (await cluster.admin.get_manifest(round_number)).site_ids


@pytest.mark.parametrize(
    ("node_count", "kills_leader"), create_matrix((3, 5), (False, True), quick=["3-True"])
)
async def test_conflicting_uploads_have_one_winner(create_cluster, node_count, kills_leader):
    """Every node gets other content for each key at once."""
    cluster = await create_cluster(node_count)
    tokens = await cluster.admin.change_sites(f"clone-{index}" for index in range(20))
    (leader,) = await cluster.choose_nodes("leader")
    outcomes = collections.defaultdict(list)

    async def send_uploads(name, site_id):
        names = [name, *cluster.list_others(name)] if name == leader and kills_leader else [name]
        async with cluster.open_session(*names) as session:
            for sequence in range(1, 6):
                attempt = await session.send_until_answered(
                    site_id,
                    tokens[site_id],
                    format_upload_path(site_id, 1, sequence),
                    encode_upload(cluster.create_upload()),
                    final_codes=["sequence_conflict"],
                )
                outcomes[site_id, sequence].append(attempt)

    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(send_uploads(n, site)) for n in cluster.names for site in tokens]
        if kills_leader:
            await wait_until(lambda: outcomes, interval_seconds=0.001)
            cluster.local.signal_node(leader, signal.SIGKILL)
            assert not all(task.done() for task in tasks)
    await cluster.admin.close_round(1)
    manifest = await cluster.admin.get_manifest(1)
    for (site_id, sequence), attempts in outcomes.items():
        (winner,) = [attempt for attempt in attempts if not read_problem_code(attempt)]
        digest = convert_attempt(winner, 0).upload_digest
        assert manifest.get_site_receipts(site_id)[sequence] == digest


@pytest.mark.parametrize(
    ("client", "fault"), create_matrix(("sdk", "plain"), ("no-fault", "kill", "pause"))
)
async def test_buses_reconnect_at_once(create_cluster, client, fault):
    cluster = await create_cluster()
    options = {"site_count": 200, "offline_round_count": 12, "round_interval_seconds": 6}
    async with contextlib.AsyncExitStack() as stack:
        load = await stack.enter_async_context(
            run_load(cluster, scenario="storm", plain_fraction=float(client == "plain"), **options)
        )
        if fault != "no-fault":
            faulty_nodes = await cluster.choose_nodes("leader")
            await load.wait_for_first_close()
            await stack.enter_async_context(PROCESS_FAULTS[fault](cluster, *faulty_nodes))
        await load.wait_for_full_round()
    assert load.report.reconnect_to_blend.count == load.report.reconnect_to_receipt.count > 50
    assert client == "sdk" or load.report.refusal_counts["round_closed"] > 500
