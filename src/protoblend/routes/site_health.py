"""The routes that list how each site is doing."""

import msgspec
from aiohttp import hdrs, web

from protoblend.control.consensus.follower import LogFollower
from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.site_health import MAX_HEALTH_PAGE_SIZE, HealthFilter, HealthPage
from protoblend.reporting.dashboard.fleet import Fleet
from protoblend.reporting.dashboard.messages import DEFAULT_PAGE_SIZE
from protoblend.reporting.site_health import read_health_page
from protoblend.reporting.site_table import SiteTable
from protoblend.reporting.table_loader import TableLoader
from protoblend.routes import context
from protoblend.serving.http.operations import Operation


class _PageQuery(HealthFilter):
    start: str = ""
    page_size: str = str(DEFAULT_PAGE_SIZE)


class SiteHealthRoutes:
    def __init__(self, follower: LogFollower, tables: TableLoader, fleet: Fleet) -> None:
        self._follower = follower
        self._tables = tables
        self._fleet = fleet

    @Operation(
        "GET /v1/admin/site-health",
        "Get one page of the matching sites, each with what its latest closed round shows",
        {200: HealthPage},
        token="viewer",
        query=_PageQuery.__struct_fields__,
        errors=(ErrorCode.INVALID_PARAMETER,),
    )
    async def list_site_health(self, request: web.Request) -> web.Response:
        round_number = self._follower.state.newest_closed_round or 0
        return await self._send_page(request, await self._tables.load_table(round_number))

    @Operation(
        "GET /v1/admin/dashboard/site-health",
        "The same from the newest finished fleet view, which never delays a round's blends",
        {200: HealthPage},
        token="viewer",
        query=_PageQuery.__struct_fields__,
        errors=(ErrorCode.INVALID_PARAMETER,),
    )
    async def list_viewed_site_health(self, request: web.Request) -> web.Response:
        return await self._send_page(request, await self._fleet.read_table())

    async def _send_page(self, request: web.Request, table: SiteTable | None) -> web.Response:
        query, page = context.parse_query(request, _PageQuery), HealthPage(None, [], None)
        limit = min(context.parse_integer("page_size", query.page_size, 1), MAX_HEALTH_PAGE_SIZE)
        if table is not None:
            page = await read_health_page(self._follower.state, table, query, query.start, limit)
        if request[context.OPERATOR].role != "admin":
            page.sites = [msgspec.structs.replace(site, label_count=None) for site in page.sites]
        return context.create_response(request, page, headers={hdrs.CACHE_CONTROL: "no-store"})
