"""Failover and retries, against mock nodes that fail at chosen moments."""

import contextlib
import ssl
from unittest.mock import AsyncMock

import pytest
from aiohttp import web

from protoblend.admin.client.api import AdminClient
from protoblend.admin.client.fleet import FleetClient
from protoblend.admin.provisioning.bundles import create_cluster
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.protocol.site_settings import SettingsChange


@pytest.fixture
def cluster(tmp_path):
    return create_cluster(tmp_path, [None] * 3)


@contextlib.asynccontextmanager
async def serve_nodes(cluster, handler, **options):
    """Yield a client of a cluster whose first node is down."""
    runner = web.ServerRunner(web.Server(handler))
    await runner.setup()
    try:
        for node in cluster.nodes[1:]:
            directory = cluster.get_bundle_directory(node.name)
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(directory / "server.pem", directory / "server.key")
            await web.TCPSite(runner, node.host, node.port, ssl_context=context).start()
        async with AdminClient(cluster, **options) as client:
            yield client
    finally:
        await runner.cleanup()


def create_problem(code):
    problem = {"title": "", "status": code.status, "code": code.value, "detail": "the cause"}
    return web.json_response(problem, status=code.status)


async def test_close_whose_response_is_lost_closes_one_round(cluster):
    open_round, close_count = 7, 0

    async def handle_request(request):
        nonlocal open_round, close_count
        if request.method == "POST":
            close_count += 1
            open_round += request.path == f"/v1/admin/rounds/{open_round}/close"
            if close_count == 1:
                request.transport.abort()
            elif close_count == 2:
                return create_problem(ErrorCode.UNAVAILABLE)
        return web.json_response({"round": open_round, "closes_at": 0, "seconds_until_close": 0})

    async with serve_nodes(cluster, handle_request) as client:
        assert (await client.close_round()).round == 8
    assert (open_round, close_count) == (8, 3)


@pytest.mark.parametrize(
    ("action", "code", "message"),
    [
        ("rotate", ErrorCode.UNAVAILABLE, "may or may not have applied"),
        ("revoke", ErrorCode.CHANGE_REFUSED, "^the cause$"),
    ],
)
async def test_rotation_and_refusal_are_not_resent(cluster, action, code, message):
    paths = []

    async def handle_request(request):
        paths.append(request.path)
        return create_problem(code)

    async with serve_nodes(cluster, handle_request) as client:
        with pytest.raises(ProblemError, match=message):
            await client.change_sites(["bus-1"], action)
    assert paths == ["/v1/admin/sites"]


async def test_large_change_is_validated_first_and_then_split(cluster):
    batch_sizes = []

    async def handle_request(request):
        site_ids = (await request.json())["site_ids"]
        batch_sizes.append(len(site_ids))
        return web.json_response(dict.fromkeys(site_ids, "token"))

    site_ids = [f"site-{index}" for index in range(5001)]
    async with serve_nodes(cluster, handle_request) as client:
        with pytest.raises(ProblemError, match="'a b'"):
            await client.change_sites([*site_ids, "a b"])
        assert list(await client.change_sites(site_ids * 2)) == site_ids
    assert batch_sizes == [5000, 1]


async def test_stopped_cluster_names_every_node(cluster):
    async with AdminClient(cluster) as client:
        with pytest.raises(UnavailableError, match=r"node1: cannot connect.*node3: cannot connect"):
            await client.list_rounds()


@pytest.mark.parametrize("revision", [7, None])
async def test_a_rotation_goes_to_a_node_with_a_quorum(cluster, revision):
    queries = []

    async def handle_request(request):
        if request.url.port == cluster.nodes[1].port:
            return create_problem(ErrorCode.UNAVAILABLE)
        if request.method == "POST":
            queries.append(request.query.get("revision"))
        return web.json_response({"revision": revision} if "revision" in request.path else {})

    async with serve_nodes(cluster, handle_request, uses_revisions=True) as client:
        client.save_registry = AsyncMock()
        await client.change_sites(["bus-1"], "rotate")
    assert queries == [revision and str(revision)]


async def test_no_change_is_sent_to_a_node_of_release_0_3_0(cluster):
    methods = set()

    async def handle_request(request):
        methods.add(request.method)
        if request.path == "/v1/admin/revision":
            return create_problem(ErrorCode.NOT_FOUND)
        return web.json_response({"name": "node1", "generation": None, "feature_level": 3})

    async with serve_nodes(cluster, handle_request, uses_revisions=True) as client:
        with pytest.raises(ProblemError, match=r"upgrade it to 0\.3\.1 first"):
            await client.change_sites(["bus-1"], "revoke")
        with pytest.raises(ProblemError, match=r"upgrade it to 0\.3\.1 first"):
            await client.get_node_key_state(cluster.nodes[1])
    assert methods == {"GET"}


async def test_only_the_attempts_at_one_change_share_a_change_id(cluster):
    change_ids = []

    async def handle_request(request):
        if request.method == "GET":
            return web.json_response({"revision": len(change_ids)})
        change_ids.append(request.query["change_id"])
        if len(change_ids) == 1:
            return create_problem(ErrorCode.REVISION_CONFLICT)
        return web.json_response({})

    async with serve_nodes(cluster, handle_request, uses_revisions=True) as client:
        for _ in range(2):
            await client.change_sites(["bus-1"], "include")
    assert change_ids[0] == change_ids[1] != change_ids[2]


@pytest.mark.parametrize("is_site_unknown", [False, True])
async def test_a_change_that_needs_two_requests_is_checked_first_or_reports_its_progress(
    is_site_unknown,
):
    changes = {f"site-{i}": SettingsChange(hardware=f"{i:060}") for i in range(5000)}
    client, refusal = AsyncMock(), ProblemError(ErrorCode.CHANGE_REFUSED, "refused")
    client.require_sites.side_effect = refusal if is_site_unknown else None
    client.send_change.side_effect = [b"", refusal]
    with pytest.raises(ProblemError, match="^refused$" if is_site_unknown else "2,500 of 5,000"):
        await FleetClient(client).configure_sites(changes)
    assert client.send_change.call_count == (0 if is_site_unknown else 2)
