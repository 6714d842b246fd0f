"""Builds the state process's servers: for other nodes, behind the front ends, and for probes."""

import asyncio
import socket
from collections.abc import Iterable

from aiohttp import web
from aiohttp.typedefs import Middleware

from protoblend.config.tls import NodeTls
from protoblend.node.state.wiring import Node
from protoblend.protocol.limits import MAX_BODY_SIZE_BYTES, MAX_HEAD_SIZE_BYTES, MAX_WAIT_SECONDS
from protoblend.reporting.cache_file import CacheFile
from protoblend.reporting.dashboard.activity import ACTIVITY_FILE, Activity, SavedActivity
from protoblend.reporting.explanation import SiteExplainer
from protoblend.reporting.gauges import NodeCollector, RoundCollector
from protoblend.reporting.live_nodes import LiveNodes
from protoblend.reporting.report.gauges import OutcomeCollector
from protoblend.reporting.status import StatusReader
from protoblend.routes.admin_access import AccessRoutes
from protoblend.routes.admin_backups import BackupRoutes
from protoblend.routes.admin_cluster import ClusterRoutes
from protoblend.routes.admin_rounds import RoundRoutes
from protoblend.routes.admin_sites import InventoryRoutes
from protoblend.routes.dashboard import DashboardRoutes, page_routes
from protoblend.routes.health import HealthRoutes
from protoblend.routes.joins import JoinRoutes
from protoblend.routes.nodes import create_node_routes
from protoblend.routes.openapi import encode_openapi_document
from protoblend.routes.problems import create_problem_reporter
from protoblend.routes.router import Router
from protoblend.routes.site_health import SiteHealthRoutes
from protoblend.routes.spaces import SpaceRoutes
from protoblend.serving.access.node_keys import create_caller_check
from protoblend.serving.http.listener import bind_socket, choose_listen_host, serve_protocol

_API_BACKLOG = 1024
_IDLE_TIMEOUT_SECONDS = 2 * MAX_WAIT_SECONDS


async def start_servers(node: Node, tls: NodeTls) -> Activity:
    """Start the servers, and return the counts that the caller must maintain."""
    config, replication, rounds = node.bundle.config, node.replication, node.rounds
    follower, heartbeats, clock = replication.follower, replication.heartbeats, rounds.clock
    compute = rounds.compute
    replica, registry = replication.replicator.replica, node.metrics.registry
    status = StatusReader(
        config, follower, heartbeats, replication.role, node.readiness.create_heartbeat, tls
    )
    registry.register(
        NodeCollector(node.bundle, status, replication.role, replica, replication.repairer, compute)
    )
    registry.register(RoundCollector(follower, clock, compute))
    activity = Activity(
        status,
        LiveNodes(replication.client, heartbeats.list_live_nodes),
        follower,
        clock,
        compute,
        replica.store,
        node.metrics,
        CacheFile(node.bundle.data_directory / ACTIVITY_FILE, SavedActivity),
    )
    explainer = SiteExplainer(follower, replication.archive, replication.reader, compute)
    report_problems = create_problem_reporter(node.metrics.refusals)

    node_routes = create_node_routes(node.bundle, follower, replica, heartbeats, activity, compute)
    server = await _create_server(node_routes, [create_caller_check(tls), report_problems])
    host = await choose_listen_host(config)
    node_socket = await bind_socket(host, config.node.peer_port)
    storage = replication.storage
    serve_protocol(node_socket, server, tls.node_server, storage.divert_connection)

    async def reload_child_keys() -> None:
        await asyncio.gather(storage.reload_keys(), node.sites.front_ends.reload_key_pair())

    committer = node.access.issuer.committer
    api_routes = Router(node.access.authenticator, follower).create_routes(
        HealthRoutes(
            node.readiness.get_unready_reason,
            node.sites.lifecycle.get_isolation_reason,
            registry,
            OutcomeCollector(follower),
            encode_openapi_document,
        ),
        ClusterRoutes(follower, status, replication.upgrader, committer),
        BackupRoutes(follower, replication.reader, committer, compute),
        AccessRoutes(
            node.bundle,
            tls,
            reload_child_keys,
            follower,
            node.access.issuer,
            replication.checkpointer,
        ),
        InventoryRoutes(follower, node.access.issuer, replication.checkpointer, explainer),
        RoundRoutes(follower, clock, replication.archive, replication.reader, compute, committer),
        SiteHealthRoutes(compute),
        SpaceRoutes(follower, committer),
        JoinRoutes(follower, node.access.issuer, replication.checkpointer, heartbeats),
        DashboardRoutes(follower, heartbeats, activity, compute),
    )
    api_server = await _create_server([*api_routes, *page_routes], [report_problems])
    api_socket = socket.socket(socket.AF_UNIX)
    api_socket.bind(node.sites.front_ends.api_socket_name)
    api_socket.listen(_API_BACKLOG)
    # aiofastnet's own server spins and logs megabytes a second while `accept` fails with EMFILE.
    serve_protocol(api_socket, api_server)
    if config.probe_port:
        probe_routes = [route for route in api_routes if route.path in ("/healthz", "/readyz")]
        probe_server = await _create_server(probe_routes, [report_problems])
        serve_protocol(await bind_socket(host, config.probe_port), probe_server)
    return activity


async def _create_server(
    routes: Iterable[web.AbstractRouteDef], middlewares: Iterable[Middleware]
) -> web.Server:
    application = web.Application(middlewares=middlewares)
    application.add_routes(routes)
    runner = web.AppRunner(
        application,
        access_log=None,
        handler_cancellation=True,
        keepalive_timeout=_IDLE_TIMEOUT_SECONDS,
        # A front end has already limited the head. Repeated fields arrive joined by ", ".
        max_line_size=2 * MAX_HEAD_SIZE_BYTES,
        max_field_size=2 * MAX_HEAD_SIZE_BYTES,
        max_headers=MAX_HEAD_SIZE_BYTES,
        read_bufsize=MAX_BODY_SIZE_BYTES,
        # aiohttp would also decompress, without yielding, the whole body of a refused request.
        auto_decompress=False,
    )
    await runner.setup()
    assert runner.server is not None
    return runner.server
