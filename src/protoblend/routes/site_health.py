"""The routes that list how each site is doing."""

import msgspec
from aiohttp import hdrs, web

from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.site_health import MAX_HEALTH_PAGE_SIZE, HealthFilter, HealthPage
from protoblend.reporting.dashboard.messages import DEFAULT_PAGE_SIZE
from protoblend.reporting.queries import ReadHealthPage
from protoblend.rounds.compute_client import ComputeClient
from protoblend.routes import context
from protoblend.serving.http.operations import Operation


class _PageQuery(HealthFilter):
    start: str = ""
    page_size: str = str(DEFAULT_PAGE_SIZE)


class SiteHealthRoutes:
    def __init__(self, compute: ComputeClient) -> None:
        self._compute = compute

    @Operation(
        "GET /v1/admin/site-health",
        "Get one page of the matching sites, each with what its latest closed round shows",
        {200: HealthPage},
        token="viewer",
        query=_PageQuery.__struct_fields__,
        errors=(ErrorCode.INVALID_PARAMETER,),
    )
    async def list_site_health(self, request: web.Request) -> web.Response:
        return await self._send_page(request, uses_view=False)

    @Operation(
        "GET /v1/admin/dashboard/site-health",
        "The same from the newest finished fleet view, which never delays a round's blends",
        {200: HealthPage},
        token="viewer",
        query=_PageQuery.__struct_fields__,
        errors=(ErrorCode.INVALID_PARAMETER,),
    )
    async def list_viewed_site_health(self, request: web.Request) -> web.Response:
        return await self._send_page(request, uses_view=True)

    async def _send_page(self, request: web.Request, *, uses_view: bool) -> web.Response:
        query = context.parse_query(request, _PageQuery)
        limit = min(context.parse_integer("page_size", query.page_size, 1), MAX_HEALTH_PAGE_SIZE)
        site_filter = HealthFilter(
            **{name: getattr(query, name) for name in HealthFilter.__struct_fields__}
        )
        call = ReadHealthPage(uses_view, site_filter, query.start, limit)
        page = await self._compute.call(call, HealthPage)
        if request[context.OPERATOR].role != "admin":
            page.sites = [msgspec.structs.replace(site, label_count=None) for site in page.sites]
        return context.create_response(request, page, headers={hdrs.CACHE_CONTROL: "no-store"})
