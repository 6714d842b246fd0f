"""The dashboard's page, which holds no data and needs no token, and its data, which does."""

import asyncio
import functools
from importlib import resources
from pathlib import PurePath
from typing import get_args

from aiohttp import hdrs, web

from protoblend.control.consensus.follower import LogFollower
from protoblend.control.membership.heartbeats import FailureDetector
from protoblend.control.state.outcomes import Shortlists
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.reports import DEFAULT_REPORT_SECONDS, FleetReport
from protoblend.reporting import queries
from protoblend.reporting.dashboard.activity import Activity
from protoblend.reporting.dashboard.messages import (
    DEFAULT_PAGE_SIZE,
    MAX_PAGE_SIZE,
    FleetStatus,
    Overview,
    SiteCategory,
    SitePage,
)
from protoblend.reporting.redaction import redact_fleet, redact_report
from protoblend.reporting.report.builder import build_report
from protoblend.rounds.compute_client import ComputeClient
from protoblend.routes import context
from protoblend.serving.http.operations import Operation

_MEDIA_TYPES = {
    ".html": "text/html",
    ".css": "text/css",
    ".js": "text/javascript",
    ".svg": "image/svg+xml",
}
_ASSET_HEADERS = {
    # Trusted Types make the browser refuse to parse any string as markup.
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
        "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'; trusted-types 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}
_DATA_HEADERS: dict[str, str] = {hdrs.CACHE_CONTROL: "no-store"}

page_routes = web.RouteTableDef()


class DashboardRoutes:
    def __init__(
        self,
        follower: LogFollower,
        heartbeats: FailureDetector,
        activity: Activity,
        compute: ComputeClient,
    ) -> None:
        self._follower = follower
        self._heartbeats = heartbeats
        self._activity = activity
        self._compute = compute

    @Operation(
        "GET /v1/admin/report",
        "Get the gain and error by cohort, unreliable sites and the best labelling visits",
        {200: FleetReport},
        token="viewer",
        query=("since",),
    )
    async def get_report(self, request: web.Request) -> web.Response:
        since = context.parse_integer(
            "since", request.query.get("since", str(DEFAULT_REPORT_SECONDS))
        )
        state = await self._follower.synchronize()
        start_time = self._heartbeats.get_cluster_time() - since
        periods = state.outcomes.list_periods()
        shortlists = await self._compute.call(queries.LoadShortlists(), Shortlists)
        report = await asyncio.to_thread(build_report, periods, shortlists, start_time)
        if request[context.OPERATOR].role != "admin":
            report = redact_report(report)
        return context.create_response(request, report, headers=_DATA_HEADERS)

    @Operation(
        "GET /v1/admin/dashboard/overview",
        "Get nodes, rounds, latencies and the last hour's counts for the whole cluster",
        {200: Overview},
        token="viewer",
        needs_quorum=False,
    )
    async def get_overview(self, request: web.Request) -> web.Response:
        overview = await self._activity.create_overview()
        return context.create_response(request, overview, headers=_DATA_HEADERS)

    @Operation(
        "GET /v1/admin/dashboard/fleet",
        "Get the newest finished fleet view, and start to build a newer one if a round has closed",
        {200: FleetStatus},
        token="viewer",
    )
    async def get_fleet(self, request: web.Request) -> web.Response:
        status = await self._compute.call(queries.ReadFleetStatus(), FleetStatus)
        if request[context.OPERATOR].role != "admin":
            status = redact_fleet(status)
        return context.create_response(request, status, headers=_DATA_HEADERS)

    @Operation(
        "GET /v1/admin/dashboard/sites/{category}",
        "Get one page of the fleet view's sites in a category",
        {200: SitePage},
        token="viewer",
        query=("offset", "limit"),
    )
    async def list_category_sites(self, request: web.Request) -> web.Response:
        category, categories = request.match_info["category"], get_args(SiteCategory)
        if category not in categories:
            raise ProblemError(
                ErrorCode.INVALID_PARAMETER,
                f"category is {category[:40]!r}; expected one of {', '.join(categories)}",
            )
        offset = context.parse_integer("offset", request.query.get("offset", "0"))
        limit = context.parse_integer("limit", request.query.get("limit", str(DEFAULT_PAGE_SIZE)))
        query = queries.ReadSitePage(
            categories[categories.index(category)], offset, min(limit, MAX_PAGE_SIZE)
        )
        page = await self._compute.call(query, SitePage)
        return context.create_response(request, page, headers=_DATA_HEADERS)


@page_routes.get("/")
@page_routes.get("/dashboard")
async def redirect_to_page(request: web.Request) -> web.Response:
    """The location is relative, because a load balancer may add a path prefix."""
    return web.Response(status=302, headers={hdrs.LOCATION: "dashboard/"})


@page_routes.get("/dashboard/")
@page_routes.get("/dashboard/{name}")
async def get_asset(request: web.Request) -> web.Response:
    name = request.match_info.get("name", "index.html")
    if (body := _load_assets().get(name)) is None:
        raise web.HTTPNotFound
    media_type = _MEDIA_TYPES[PurePath(name).suffix]
    return web.Response(body=body, content_type=media_type, charset="utf-8", headers=_ASSET_HEADERS)


@functools.cache
def _load_assets() -> dict[str, bytes]:
    files = (resources.files("protoblend.reporting.dashboard") / "static").iterdir()
    return {file.name: file.read_bytes() for file in files if file.name.endswith((*_MEDIA_TYPES,))}
