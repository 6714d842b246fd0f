"""The two HTTPS servers of a node: the public one and the one for other nodes."""

import ssl
from collections.abc import Awaitable, Callable, Iterable

from aiohttp import web

from protoblend.config.node import ConfigError
from protoblend.config.tls import NodeTls
from protoblend.node.frontend.connections import ConnectionReaper, get_max_site_descriptor
from protoblend.node.frontend.context import AUTHENTICATED_CONNECTIONS, NODE
from protoblend.node.frontend.listener import ConnectionLimits, Listener
from protoblend.node.frontend.problems import report_problems
from protoblend.node.frontend.routes import (
    admin_access,
    admin_cluster,
    admin_rounds,
    admin_sites,
    dashboard,
    health,
    sites,
)
from protoblend.node.frontend.routes.nodes import create_peer_routes
from protoblend.node.monitoring.dashboard.activity import Activity
from protoblend.node.monitoring.dashboard.fleet import Fleet
from protoblend.node.monitoring.gauges import GaugeCollector
from protoblend.node.monitoring.report.gauges import OutcomeCollector
from protoblend.node.node import Node
from protoblend.protocol.limits import MAX_BODY_SIZE_BYTES, MAX_WAIT_SECONDS

API_ROUTES = [
    *sites.routes,
    *health.routes,
    *admin_cluster.routes,
    *admin_access.routes,
    *admin_sites.routes,
    *admin_rounds.routes,
    *dashboard.routes,
]

# Enough for a full upload or blend. Thousands of these connections are idle.
_SITE_BUFFER_SIZE_BYTES = 24 << 10
_PEER_LIMITS = ConnectionLimits(buffer_size_bytes=256 << 10)
_IDLE_TIMEOUT_SECONDS = 2 * MAX_WAIT_SECONDS


async def start_servers(node: Node, tls: NodeTls) -> Callable[[], Awaitable[None]]:
    """Listen on both ports, and return the function that does the servers' periodic work."""
    node.metrics.registry.register(GaugeCollector(node))
    node.metrics.registry.register(OutcomeCollector(node.follower))
    activity, fleet = Activity(node), Fleet(node)
    peer_application = _create_application(node, create_peer_routes(node, activity, fleet))
    application = _create_application(node, [*API_ROUTES, *dashboard.page_routes])
    application[dashboard.ACTIVITY] = activity
    application[dashboard.FLEET] = fleet
    address = node.config.node
    await _listen(peer_application, address.peer_port, tls.peer_server, _PEER_LIMITS)
    site_limits = ConnectionLimits(_SITE_BUFFER_SIZE_BYTES, get_max_site_descriptor())
    reaper = await _listen(application, address.port, tls.public_server, site_limits)

    async def maintain_servers() -> None:
        activity.sample_counters()
        await reaper.close_stalled_connections()

    return maintain_servers


def _create_application(node: Node, routes: Iterable[web.AbstractRouteDef]) -> web.Application:
    application = web.Application(middlewares=[report_problems])
    application[NODE] = node
    application[AUTHENTICATED_CONNECTIONS] = set()
    application.add_routes(routes)
    return application


async def _listen(
    application: web.Application, port: int, context: ssl.SSLContext, limits: ConnectionLimits
) -> ConnectionReaper:
    runner = web.AppRunner(
        application,
        access_log=None,
        # A site that hangs up must stop counting as a waiting one.
        handler_cancellation=True,
        keepalive_timeout=_IDLE_TIMEOUT_SECONDS,
        read_bufsize=MAX_BODY_SIZE_BYTES,
        # aiohttp would also decompress, without yielding, the whole body of a refused request.
        auto_decompress=False,
    )
    await runner.setup()
    assert runner.server is not None
    host = application[NODE].config.listen_host
    try:
        Listener(host, port, runner.server, context, limits)
    except OSError as error:
        raise ConfigError(f"cannot listen on {host} port {port}: {error.strerror}") from None
    return ConnectionReaper(runner.server, application[AUTHENTICATED_CONNECTIONS])
