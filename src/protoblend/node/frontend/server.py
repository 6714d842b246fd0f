"""The state process's two servers: one for other nodes, and one behind the front ends."""

import asyncio
import socket
from collections.abc import Awaitable, Callable, Iterable

from aiohttp import web

from protoblend.config.tls import NodeTls
from protoblend.node.access.node_keys import create_caller_check
from protoblend.node.frontend.context import NODE
from protoblend.node.frontend.listener import Listener, bind_socket
from protoblend.node.frontend.problems import report_problems
from protoblend.node.frontend.routes import (
    admin_access,
    admin_cluster,
    admin_rounds,
    admin_sites,
    dashboard,
    health,
)
from protoblend.node.frontend.routes.nodes import create_peer_routes
from protoblend.node.monitoring.dashboard.activity import Activity
from protoblend.node.monitoring.dashboard.fleet import Fleet
from protoblend.node.monitoring.dashboard.live_nodes import LiveNodes
from protoblend.node.monitoring.gauges import GaugeCollector
from protoblend.node.monitoring.report.gauges import OutcomeCollector
from protoblend.node.node import Node
from protoblend.protocol.limits import MAX_BODY_SIZE_BYTES, MAX_WAIT_SECONDS

API_ROUTES = [
    *health.routes,
    *admin_cluster.routes,
    *admin_access.routes,
    *admin_sites.routes,
    *admin_rounds.routes,
    *dashboard.routes,
]

_PEER_BUFFER_SIZE_BYTES = 256 << 10
_API_BACKLOG = 1024
_IDLE_TIMEOUT_SECONDS = 2 * MAX_WAIT_SECONDS


async def start_servers(node: Node, tls: NodeTls) -> Callable[[], Awaitable[None]]:
    """Start both servers, and return the function that does the servers' periodic work."""
    node.metrics.registry.register(GaugeCollector(node))
    node.metrics.registry.register(OutcomeCollector(node.follower))
    live_nodes = LiveNodes(node.peers, node.heartbeats.list_live_nodes)
    activity = Activity(node, live_nodes)
    fleet = Fleet(node.follower, node.scheduler, node.clock, live_nodes, node.is_kernel_verified)
    peer_application = _create_application(node, create_peer_routes(node, activity, fleet))
    peer_application.middlewares.insert(0, create_caller_check(tls))
    application = _create_application(node, [*API_ROUTES, *dashboard.page_routes])
    application[admin_access.TLS] = tls
    application[dashboard.ACTIVITY] = activity
    application[dashboard.FLEET] = fleet
    config = node.config
    peer_socket = await bind_socket(config.listen_host, config.node.peer_port)
    peer_server = await _create_server(peer_application)
    Listener(peer_socket, peer_server, tls.peer_server, _PEER_BUFFER_SIZE_BYTES)
    api_socket = socket.socket(socket.AF_UNIX)
    api_socket.bind(node.front_ends.api_socket_name)
    await asyncio.get_running_loop().create_unix_server(
        await _create_server(application), sock=api_socket, backlog=_API_BACKLOG
    )

    async def maintain_servers() -> None:
        activity.sample_counters()

    return maintain_servers


def _create_application(node: Node, routes: Iterable[web.AbstractRouteDef]) -> web.Application:
    application = web.Application(middlewares=[report_problems])
    application[NODE] = node
    application.add_routes(routes)
    return application


async def _create_server(application: web.Application) -> web.Server:
    runner = web.AppRunner(
        application,
        access_log=None,
        handler_cancellation=True,
        keepalive_timeout=_IDLE_TIMEOUT_SECONDS,
        read_bufsize=MAX_BODY_SIZE_BYTES,
        # aiohttp would also decompress, without yielding, the whole body of a refused request.
        auto_decompress=False,
    )
    await runner.setup()
    assert runner.server is not None
    return runner.server
