"""The admin API, one method for each route."""

import asyncio
import logging
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Literal, Self, TypeVar
from urllib.parse import urlencode

import msgspec

from protoblend.admin.client.saved_registry import REGISTRY_FILE, save_registry
from protoblend.admin.client.transport import AdminTransport
from protoblend.config.cluster import Cluster
from protoblend.protocol.admin import (
    AuditEntry,
    ClusterVersions,
    Cohort,
    NewOperator,
    NodeAddress,
    NodeKeys,
    NodeKeyState,
    NodeStatus,
    OperatorRole,
    OperatorSummary,
    OperatorToken,
    RoundSummary,
    SiteAction,
    SiteChange,
    SiteDeletion,
    SiteExplanation,
    SiteFilter,
    SiteSelection,
    SiteSummary,
)
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.limits import MAX_BODY_SIZE_BYTES, MAX_SITES_PER_ADMIN_REQUEST
from protoblend.protocol.messages import CurrentRound
from protoblend.protocol.reports import DEFAULT_REPORT_SECONDS, FleetReport
from protoblend.protocol.rounds import Manifest, RoundSettings
from protoblend.protocol.tokens import create_operator_token

if TYPE_CHECKING:
    from protoblend.protocol.uploads import Upload

logger = logging.getLogger(__name__)

_Item = TypeVar("_Item")

# For requests that make a node read or compute a whole round.
_COMPUTE_TIMEOUT_SECONDS = 300.0
# 1,000 uploads are 21 MB at dimension 256.
_UPLOADS_PER_REQUEST = 1000


class AdminClient:
    """An async context manager that fails over between nodes for up to `retry_seconds`.

    Methods raise `ProblemError` for a refusal, and `UnavailableError` if no node can answer.
    """

    def __init__(
        self, cluster: Cluster, retry_seconds: float = 20.0, outdated_names: Sequence[str] = ()
    ) -> None:
        """The nodes `outdated_names` may show a certificate from before a rotation of keys."""
        self._outdated_names = outdated_names
        self.cluster = cluster
        self._retry_seconds = retry_seconds

    async def __aenter__(self) -> Self:
        self._transport = AdminTransport(self.cluster, self._retry_seconds, self._outdated_names)
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._transport.close()

    async def get_status(
        self, node_name: str | None = None, timeout_seconds: float = 1.5
    ) -> NodeStatus:
        """Return any node's view or, in one attempt of `timeout_seconds`, that of `node_name`."""
        if node_name is None:
            body = await self._transport.request("GET", "/v1/admin/status")
        else:
            node = self.cluster.get_node(node_name)
            body = await self._transport.request_once(
                node, "GET", "/v1/admin/status", None, timeout_seconds, timeout_seconds
            )
        return msgspec.json.decode(body, type=NodeStatus)

    async def get_balancer_status(self, url: str, timeout_seconds: float = 1.5) -> NodeStatus:
        """Return the view of the node that the balancer at `url` chooses, in one attempt."""
        body = await self._transport.request_once(
            url, "GET", "/v1/admin/status", None, timeout_seconds, timeout_seconds
        )
        return msgspec.json.decode(body, type=NodeStatus)

    async def get_settings(self) -> RoundSettings:
        body = await self._transport.request("GET", "/v1/admin/settings")
        return msgspec.json.decode(body, type=RoundSettings)

    async def update_settings(
        self, changes: Mapping[str, object] | None = None, **more_changes: object
    ) -> RoundSettings:
        """Change some fields of `RoundSettings` from the next round on."""
        message = {**(changes or {}), **more_changes}
        body = await self._transport.request("PATCH", "/v1/admin/settings", message)
        return msgspec.json.decode(body, type=RoundSettings)

    async def get_versions(self) -> ClusterVersions:
        body = await self._transport.request("GET", "/v1/admin/versions")
        return msgspec.json.decode(body, type=ClusterVersions)

    async def list_sites(self, site_filter: SiteFilter | None = None) -> list[SiteSummary]:
        query = urlencode(msgspec.to_builtins(site_filter or SiteFilter()))
        path = f"/v1/admin/sites?{query}".removesuffix("?")
        body = await self._transport.request("GET", path, timeout_seconds=_COMPUTE_TIMEOUT_SECONDS)
        return msgspec.json.decode(body, type=list[SiteSummary])

    async def change_sites(
        self,
        site_ids: Iterable[str],
        action: SiteAction = "enroll",
        cohorts: Mapping[str, Cohort] = {},
    ) -> dict[str, str]:
        """Apply `action` once to each site. `enroll` and `rotate` return tokens by site."""

        async def change_batch(batch: list[str]) -> dict[str, str]:
            message = SiteChange(
                batch, action, {key: cohorts[key] for key in batch if key in cohorts}
            )
            if len(msgspec.json.encode(message)) > MAX_BODY_SIZE_BYTES:
                middle = len(batch) // 2
                return await change_batch(batch[:middle]) | await change_batch(batch[middle:])
            body = await self._transport.request(
                "POST", "/v1/admin/sites", message, is_idempotent=action != "rotate"
            )
            return msgspec.json.decode(body, type=dict[str, str])

        tokens: dict[str, str] = {}
        for batch in _split_site_ids(site_ids):
            tokens |= await change_batch(batch)
        if action in ("revoke", "rotate", "exclude"):
            await self.save_registry()
        return tokens

    async def delete_sites(self, site_ids: Iterable[str]) -> SiteDeletion:
        """Delete sites, and return when retention ends the last of their data."""
        deletions = []
        for batch in _split_site_ids(site_ids):
            body = await self._transport.request(
                "POST", "/v1/admin/site-deletions", SiteSelection(batch), is_idempotent=False
            )
            deletions.append(msgspec.json.decode(body, type=SiteDeletion))
        await self.save_registry()
        return max(deletions, key=lambda item: item.receipts_expire_at or 0, default=SiteDeletion())

    async def list_operators(self) -> list[OperatorSummary]:
        body = await self._transport.request("GET", "/v1/admin/operators")
        return msgspec.json.decode(body, type=list[OperatorSummary])

    async def add_operator(self, name: str, role: OperatorRole) -> str:
        """Add an operator, and return its token."""
        token = create_operator_token()
        await self._transport.request("POST", "/v1/admin/operators", NewOperator(name, role, token))
        await self.save_registry()
        return token

    async def remove_operator(self, name: str) -> None:
        validate_identifier("name", name)
        await self._transport.request("DELETE", f"/v1/admin/operators/{name}", is_idempotent=False)
        await self.save_registry()

    async def set_admin_token(self, token: str) -> None:
        await self._transport.request("PUT", "/v1/admin/secrets/admin", OperatorToken(token))

    async def rotate_site_key(self) -> None:
        await self._transport.request("POST", "/v1/admin/secrets/sites")
        await self.save_registry()

    async def get_node_key_state(self, node: NodeAddress) -> NodeKeyState:
        body = await self._transport.request_once(node, "GET", "/v1/admin/secrets/node")
        return msgspec.json.decode(body, type=NodeKeyState)

    async def set_node_keys(self, node: NodeAddress, keys: NodeKeys) -> None:
        await self._transport.request("PUT", "/v1/admin/secrets/node", keys, nodes=[node])

    async def list_audit_entries(self) -> list[AuditEntry]:
        body = await self._transport.request("GET", "/v1/admin/audit")
        return msgspec.json.decode(body, type=list[AuditEntry])

    async def save_registry(self) -> None:
        """Copy the registry into the cluster directory, for a restore.

        A failure is only logged, because the caller must still deliver the tokens of its change.
        """
        try:
            snapshot = await self.get_snapshot(site_keys="admin")
            await asyncio.to_thread(save_registry, self.cluster.directory, snapshot)
        except (ProblemError, OSError) as error:
            logger.warning("The change is made, but %s is out of date: %s", REGISTRY_FILE, error)

    async def explain_site(self, site_id: str) -> SiteExplanation:
        validate_identifier("site_id", site_id)
        path = f"/v1/admin/sites/{site_id}/explanation"
        body = await self._transport.request("GET", path, timeout_seconds=_COMPUTE_TIMEOUT_SECONDS)
        return msgspec.json.decode(body, type=SiteExplanation)

    async def get_report(self, since_seconds: int = DEFAULT_REPORT_SECONDS) -> FleetReport:
        """Return the outcomes of the rounds that closed in the last `since_seconds`."""
        body = await self._transport.request("GET", f"/v1/admin/report?since={since_seconds}")
        return msgspec.json.decode(body, type=FleetReport)

    async def get_current_round(self) -> CurrentRound:
        body = await self._transport.request("GET", "/v1/rounds/current")
        return msgspec.json.decode(body, type=CurrentRound)

    async def list_rounds(self) -> list[RoundSummary]:
        body = await self._transport.request("GET", "/v1/admin/rounds")
        return msgspec.json.decode(body, type=list[RoundSummary])

    async def close_round(self, round_number: int | None = None) -> CurrentRound:
        """Close `round_number` (default: the open round) and return the round that is now open.

        Every retry names the same round, so one call never closes two.
        """
        if round_number is None:
            round_number = (await self.get_current_round()).round
        body = await self._transport.request("POST", f"/v1/admin/rounds/{round_number}/close")
        return msgspec.json.decode(body, type=CurrentRound)

    async def get_manifest(self, round_number: int) -> Manifest:
        body = await self._transport.request("GET", f"/v1/admin/rounds/{round_number}/manifest")
        return msgspec.msgpack.decode(body, type=Manifest)

    async def get_uploads(self, round_number: int, site_ids: Iterable[str]) -> "dict[str, Upload]":
        """Return the effective uploads of `site_ids` in a closed round."""
        # It imports NumPy, which most commands do not need.
        from protoblend.protocol.uploads import decode_canonical

        uploads = {}
        for batch in split_batches(list(site_ids), _UPLOADS_PER_REQUEST):
            body = await self._transport.request(
                "POST",
                f"/v1/admin/rounds/{round_number}/uploads",
                SiteSelection(batch),
                timeout_seconds=_COMPUTE_TIMEOUT_SECONDS,
            )
            for site_id, payload in msgspec.msgpack.decode(body, type=dict[str, bytes]).items():
                uploads[site_id] = decode_canonical(payload)
        return uploads

    async def get_blend_digests(
        self, round_number: int, site_ids: Iterable[str], node_name: str | None = None
    ) -> dict[str, str]:
        """Return the hex SHA-256 of each blend, as any node or `node_name` serves it."""
        digests: dict[str, str] = {}
        for batch in split_batches(list(site_ids), MAX_SITES_PER_ADMIN_REQUEST):
            body = await self._transport.request(
                "POST",
                f"/v1/admin/rounds/{round_number}/blend-digests",
                SiteSelection(batch),
                nodes=None if node_name is None else [self.cluster.get_node(node_name)],
                timeout_seconds=_COMPUTE_TIMEOUT_SECONDS,
            )
            digests |= msgspec.json.decode(body, type=dict[str, str])
        return digests

    async def get_snapshot(self, site_keys: Literal["all", "admin"] = "all") -> bytes:
        """Return the sites, settings and list of retained rounds, in an opaque format."""
        return await self._transport.request("GET", f"/v1/admin/snapshot?site_keys={site_keys}")

    async def get_records(self, segment: tuple[str, int], digests: list[bytes]) -> list[bytes]:
        """Return those records of a segment, given by its kind and number, that are not lost."""
        message = {"key": segment, "digests": digests}
        body = await self._transport.request("POST", "/v1/admin/records?format_version=2", message)
        return msgspec.msgpack.decode(body, type=list[bytes])

    async def remove_node(self, name: str) -> None:
        """Request the removal of a node. It is complete once `NodeStatus` shows it."""
        validate_identifier("node name", name)
        other_nodes = [node for node in self.cluster.aggregators if node.name != name]
        await self._transport.request("DELETE", f"/v1/admin/nodes/{name}", nodes=other_nodes)


def _split_site_ids(site_ids: Iterable[str]) -> Iterator[list[str]]:
    """Raise `ProblemError` for an invalid identifier, before any batch is sent."""
    unique_ids = list(dict.fromkeys(site_ids))
    for site_id in unique_ids:
        validate_identifier("site_id", site_id)
    return split_batches(unique_ids, MAX_SITES_PER_ADMIN_REQUEST)


def split_batches(items: list[_Item], batch_size: int) -> Iterator[list[_Item]]:
    return (items[start : start + batch_size] for start in range(0, len(items), batch_size))
