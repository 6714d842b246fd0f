"""The admin calls for join tokens, site settings, site health and space definitions."""

import collections
from collections.abc import AsyncIterator, Mapping

import msgspec

from protoblend.admin.client.api import AdminClient, add_query, change_batches, split_batches
from protoblend.control.state.commands import FEATURE_LEVEL_0_4_0
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.joins import JoinTokenSummary, NewJoinToken
from protoblend.protocol.limits import MAX_BODY_SIZE_BYTES, MAX_SITES_PER_ADMIN_REQUEST
from protoblend.protocol.site_health import (
    MAX_HEALTH_PAGE_SIZE,
    HealthFilter,
    HealthPage,
    SiteHealth,
)
from protoblend.protocol.site_settings import SettingsChange, SiteGroup, SiteGroups
from protoblend.protocol.spaces import DefinitionSource, DefinitionSummary

# The first page makes a node summarize every upload of a round.
_HEALTH_TIMEOUT_SECONDS = 300.0


class FleetClient:
    """Create it with `create_fleet_client`. Methods raise as those of `AdminClient` do."""

    def __init__(self, client: AdminClient) -> None:
        self._client = client
        self.require_sites = client.require_sites

    async def add_join_token(self, token: NewJoinToken) -> JoinTokenSummary:
        body = await self._client.send_change("POST", "/v1/admin/join-tokens", token)
        await self._client.save_registry()
        return msgspec.json.decode(body, type=JoinTokenSummary)

    async def list_join_tokens(self) -> list[JoinTokenSummary]:
        return await self._client.read_message("/v1/admin/join-tokens", list[JoinTokenSummary])

    async def revoke_join_token(self, token_id: str) -> None:
        validate_identifier("token_id", token_id)
        path = f"/v1/admin/join-tokens/{token_id}"
        await self._client.send_change("DELETE", path, is_idempotent=False)
        await self._client.save_registry()

    async def configure_sites(self, changes: Mapping[str, SettingsChange]) -> None:
        """Apply to each site its change. An unknown site stops the call before any change."""

        def create_message(site_ids: list[str]) -> SiteGroups:
            groups = collections.defaultdict(list)
            for site_id in site_ids:
                groups[changes[site_id]].append(site_id)
            return SiteGroups([SiteGroup(ids, change) for change, ids in groups.items()])

        def split_by_size(site_ids: list[str]) -> list[list[str]]:
            # The audit entry repeats the message.
            if len(msgspec.json.encode(create_message(site_ids))) <= MAX_BODY_SIZE_BYTES // 2:
                return [site_ids]
            middle = len(site_ids) // 2
            return split_by_size(site_ids[:middle]) + split_by_size(site_ids[middle:])

        async def change_batch(site_ids: list[str]) -> None:
            message = create_message(site_ids)
            await self._client.send_change("PATCH", "/v1/admin/site-settings", message)

        parts = split_batches(list(changes), MAX_SITES_PER_ADMIN_REQUEST)
        batches = [batch for part in parts for batch in split_by_size(part)]
        # A node checks only its own batch.
        if len(batches) > 1:
            await self._client.require_sites(list(changes))
        await change_batches(batches, change_batch)
        await self._client.save_registry()

    async def list_room_types(self) -> list[str]:
        return await self._client.read_message("/v1/admin/room-types", list[str])

    async def iterate_health(self, site_filter: HealthFilter) -> AsyncIterator[list[SiteHealth]]:
        async for page in self.iterate_health_pages(site_filter):
            yield page.sites

    async def iterate_health_pages(self, site_filter: HealthFilter) -> AsyncIterator[HealthPage]:
        """Yield the matching sites by identifier. A round may close between two pages."""
        query = msgspec.to_builtins(site_filter) | {"page_size": MAX_HEALTH_PAGE_SIZE}
        start: str | None = ""
        while start is not None:
            path = add_query("/v1/admin/site-health", **query, start=start)
            page = await self._client.read_message(path, HealthPage, _HEALTH_TIMEOUT_SECONDS)
            yield page
            start = page.next_start

    async def list_definitions(self) -> list[DefinitionSummary]:
        return await self._client.read_message("/v1/admin/spaces", list[DefinitionSummary])

    async def replace_space(self, space: str, site_id: str) -> None:
        validate_identifier("space", space)
        path = f"/v1/admin/spaces/{space}"
        await self._client.send_change("PUT", path, DefinitionSource(site_id))


async def create_fleet_client(client: AdminClient, subject: str) -> FleetClient:
    """Raises `ProblemError` below feature level 5, where a node of 0.3.1 would name no cause."""
    if (level := (await client.get_versions()).current.feature_level) < FEATURE_LEVEL_0_4_0:
        raise ProblemError(
            ErrorCode.CHANGE_REFUSED,
            f"{subject} needs feature level {FEATURE_LEVEL_0_4_0}, but the cluster has level "
            f"{level}; upgrade every node to 0.4.0 first",
        )
    return FleetClient(client)
