"""The route through which sites agree on what the embeddings of a space mean."""

import asyncio

import msgspec
import numpy as np
from aiohttp import web

from protoblend.commit_log.commands import DefineSpace
from protoblend.node.http.operations import Operation
from protoblend.node.state.routes import context
from protoblend.node.state.views.site_table import SiteTable
from protoblend.node.state.views.table_loader import TableLoader
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.spaces import SpaceDefinition
from protoblend.protocol.uploads import validate_media_type
from protoblend.replication.follower import LogFollower
from protoblend.runtime.tasks import spawn_task

# The site's upload waits for the response.
_TABLE_TIMEOUT_SECONDS = 2.0


class _LegacyCohorts:
    """The cohorts and spaces of the recent sites whose uploads have no status tag."""

    def __init__(self, table: SiteTable) -> None:
        self._table = table
        is_legacy = table.is_recent & table.select_sites(lambda profile: not profile.status)
        codes = table.cohort_codes[is_legacy], table.summaries["profile"][is_legacy]
        shape = len(table.cohorts), len(table.profiles)
        self._pairs = {
            (key // shape[1], table.profiles[key % shape[1]].space)
            for key in np.unique(np.ravel_multi_index(codes, shape)).tolist()
        }

    def has_legacy_sites(self, site_id: str, space: str) -> bool:
        """Also true of a site whose cohort is unknown, because it has been in no closed round."""
        (row,) = self._table.find_rows([site_id])
        if row < 0 or not self._table.sites.latest_rounds[row]:
            return True
        return (self._table.cohort_codes[row], space) in self._pairs


class SpaceRoutes:
    def __init__(self, follower: LogFollower, tables: TableLoader) -> None:
        self._follower = follower
        self._tables = tables
        self._lookup: tuple[int, asyncio.Task[_LegacyCohorts | None]] | None = None

    @Operation(
        "PUT /v1/sites/{site_id}/space-definition",
        "Propose a definition of a space, and get the first one that any site proposed",
        {200: SpaceDefinition},
        token="site",
        request=SpaceDefinition,
        errors=(ErrorCode.CHANGE_REFUSED, ErrorCode.UNSUPPORTED_MEDIA_TYPE),
    )
    async def define_space(self, request: web.Request) -> web.Response:
        site_id = request.match_info["site_id"]
        validate_media_type(request.content_type)
        proposal = await context.read_message(request, SpaceDefinition)
        # Definitions are only ever added, so a state that lags gives no wrong answer.
        if self._follower.state.can_define_space(site_id, proposal):
            await self._follower.submit(DefineSpace(site_id=site_id, definition=proposal))
        value = self._follower.state.space_definitions.get_value(proposal.key)
        is_legacy = not proposal.value and await self._has_legacy_sites(site_id, proposal.space)
        return context.create_response(
            request, msgspec.structs.replace(proposal, value=value, has_legacy_sites=is_legacy)
        )

    async def _has_legacy_sites(self, site_id: str, space: str) -> bool:
        """True if it is unknown, because the site then asks again in the next round."""
        round_number = self._follower.state.newest_closed_round or 0
        if self._lookup is None or self._lookup[0] != round_number:
            self._lookup = round_number, spawn_task(self._load_cohorts(round_number))
        task = self._lookup[1]
        await asyncio.wait([task], timeout=_TABLE_TIMEOUT_SECONDS)
        cohorts = task.result() if task.done() else None
        return cohorts is None or cohorts.has_legacy_sites(site_id, space)

    async def _load_cohorts(self, round_number: int) -> _LegacyCohorts | None:
        try:
            table = await self._tables.load_table(round_number)
        except ProblemError:
            return None
        return await asyncio.to_thread(_LegacyCohorts, table)
