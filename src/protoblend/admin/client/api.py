"""The admin API, one method for each route."""

import asyncio
import contextlib
import logging
import os
import random
import secrets
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Literal, Self, TypeVar
from urllib.parse import urlencode

import msgspec

from protoblend.admin.client.saved_registry import REGISTRY_FILE, save_registry
from protoblend.admin.client.transport import AdminTransport, Target
from protoblend.config.cluster import Cluster
from protoblend.control.state.commands import FEATURE_LEVEL
from protoblend.protocol.admin import (
    CA_SIGNATURE_HEADER,
    AuditEntry,
    CertificateChange,
    ChangeRevision,
    ClusterVersions,
    Cohort,
    KeyReservation,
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
from protoblend.protocol.errors import ErrorCode, ProblemError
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
# With a million sites, a request waits almost a second for reads of the commit log.
_CONCURRENT_REQUEST_COUNT = 6
# Each conflict means that another operator's change has succeeded.
_MAX_CONFLICT_COUNT = 1000
_MAX_CONFLICT_DELAY_SECONDS = 0.1


class AdminClient:
    """An async context manager that fails over between nodes for up to `retry_seconds`.

    Methods raise `ProblemError` for a refusal, and `UnavailableError` if no node can answer.
    """

    def __init__(
        self,
        cluster: Cluster,
        retry_seconds: float = 20.0,
        outdated_names: Sequence[str] = (),
        *,
        uses_revisions: bool = False,
    ) -> None:
        """The nodes `outdated_names` may show a certificate from before a rotation of keys.

        With `uses_revisions`, each change first reads the revision from a node that has a quorum.
        A delayed copy of the change then cannot undo a later one.
        """
        self._uses_revisions = uses_revisions
        self.outdated_names = outdated_names
        # A rotation of node keys fills both, by node name.
        self.ca_signatures: dict[str, str] = {}
        self.expected_key_ids: dict[str, str] = {}
        # The removed nodes that get no keys in that rotation.
        self.removed_names: list[str] = []
        self.cluster = cluster
        self._retry_seconds = retry_seconds

    async def __aenter__(self) -> Self:
        self._transport = AdminTransport(self.cluster, self._retry_seconds, self.outdated_names)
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
        body = await self.send_change("PATCH", "/v1/admin/settings", message)
        return msgspec.json.decode(body, type=RoundSettings)

    async def edit_settings(
        self, create_changes: Callable[[RoundSettings], Mapping[str, object]]
    ) -> RoundSettings:
        """Like `update_settings`, for changes that depend on the current settings."""

        async def send_changes(conditions: dict[str, object]) -> bytes:
            changes = create_changes(await self.get_settings())
            path = add_query("/v1/admin/settings", **conditions)
            return await self._transport.request("PATCH", path, changes)

        return msgspec.json.decode(await self._retry_conflicts(send_changes), type=RoundSettings)

    async def get_versions(self) -> ClusterVersions:
        body = await self._transport.request("GET", "/v1/admin/versions")
        return msgspec.json.decode(body, type=ClusterVersions)

    async def list_sites(self, site_filter: SiteFilter | None = None) -> list[SiteSummary]:
        path = add_query("/v1/admin/sites", **msgspec.to_builtins(site_filter or SiteFilter()))
        body = await self._transport.request("GET", path, timeout_seconds=_COMPUTE_TIMEOUT_SECONDS)
        return msgspec.json.decode(body, type=list[SiteSummary])

    async def change_sites(
        self,
        site_ids: Iterable[str],
        action: SiteAction = "enroll",
        cohorts: Mapping[str, Cohort] = {},
        rotated_for: str | None = None,
        *,
        keep_uploads: bool = False,
    ) -> dict[str, str]:
        """Apply `action` once to each site. `enroll` and `rotate` return tokens by site.

        With `rotated_for`, the sites match that `shown_to` until `finish_rotation`. With
        `keep_uploads`, `rotate` withdraws no upload.
        """

        async def change_batch(batch: list[str]) -> dict[str, str]:
            batch_cohorts = {key: cohorts[key] for key in batch if key in cohorts}
            message = SiteChange(batch, action, batch_cohorts, keep_uploads)
            if len(msgspec.json.encode(message)) > MAX_BODY_SIZE_BYTES:
                middle = len(batch) // 2
                return await change_batch(batch[:middle]) | await change_batch(batch[middle:])
            body = await self.send_change(
                "POST",
                "/v1/admin/sites",
                message,
                is_idempotent=action != "rotate",
                rotated_for=rotated_for,
            )
            return msgspec.json.decode(body, type=dict[str, str])

        all_ids = _validate_site_ids(site_ids)
        # A node checks only its own batch.
        if action != "enroll" and len(all_ids) > MAX_SITES_PER_ADMIN_REQUEST:
            await self.require_sites(all_ids)
        batch_tokens = await change_batches(
            split_batches(all_ids, MAX_SITES_PER_ADMIN_REQUEST), change_batch
        )
        if action in ("revoke", "rotate", "exclude"):
            await self.save_registry()
        tokens = dict(item for batch in batch_tokens for item in batch.items())
        expects_tokens = action in ("enroll", "rotate") and rotated_for is None
        if expects_tokens and (omitted := [i for i in all_ids if i not in tokens]):
            logger.warning(
                "No token for %s: each has joined with a token that only its device has, or "
                "another operator has revoked, rotated or deleted it meanwhile.",
                ", ".join(omitted),
            )
        return tokens

    async def finish_rotation(self, rotated_for: str) -> None:
        """Call this once the tokens that were issued with `rotated_for` are saved."""
        path = add_query("/v1/admin/site-rotations", rotated_for=rotated_for)
        await self._transport.request("DELETE", path)

    async def delete_sites(self, site_ids: Iterable[str]) -> SiteDeletion:
        """Delete sites, and return when retention ends the last of their data.

        A site may be unknown only if the audit log has its deletion, as after an interrupted call.
        """

        async def delete_batch(batch: list[str]) -> SiteDeletion:
            body = await self.send_change(
                "POST",
                "/v1/admin/site-deletions",
                SiteSelection(batch),
                is_idempotent=False,
                allow_unknown="true",
            )
            return msgspec.json.decode(body, type=SiteDeletion)

        all_ids = _validate_site_ids(site_ids)
        if unknown_ids := await self._list_unknown_sites(all_ids):
            entries = await self.list_audit_entries()
            details = (entry.detail for entry in entries if entry.action == "sites delete")
            deleted_ids = {site_id for detail in details for site_id in detail.split(", ")}
            _refuse_unknown_sites([item for item in unknown_ids if item not in deleted_ids])
        deletions = await change_batches(
            split_batches(all_ids, MAX_SITES_PER_ADMIN_REQUEST), delete_batch
        )
        await self.save_registry()
        return max(deletions, key=lambda item: item.receipts_expire_at or 0, default=SiteDeletion())

    async def list_operators(self) -> list[OperatorSummary]:
        body = await self._transport.request("GET", "/v1/admin/operators")
        return msgspec.json.decode(body, type=list[OperatorSummary])

    async def add_operator(self, name: str, role: OperatorRole) -> str:
        """Add an operator, and return its token."""
        token = create_operator_token()
        await self.send_change("POST", "/v1/admin/operators", NewOperator(name, role, token))
        await self.save_registry()
        return token

    async def remove_operator(self, name: str) -> None:
        validate_identifier("name", name)

        async def send_removal(conditions: dict[str, object]) -> bytes:
            path = add_query(f"/v1/admin/operators/{name}", **conditions)
            return await self._transport.request("DELETE", path, is_idempotent=False)

        await self._retry_conflicts(send_removal)
        await self.save_registry()

    async def set_admin_token(self, token: str) -> None:
        await self.send_change("PUT", "/v1/admin/secrets/admin", OperatorToken(token))

    async def rotate_site_key(self) -> None:
        await self.send_change("POST", "/v1/admin/secrets/sites")
        await self.save_registry()

    async def get_node_key_state(self, node: Target) -> NodeKeyState:
        path, headers = "/v1/admin/secrets/node", self._create_key_headers(node)
        body = await self._transport.request_once(node, "GET", path, headers=headers)
        try:
            return msgspec.json.decode(body, type=NodeKeyState)
        except msgspec.ValidationError:
            raise _create_release_error() from None

    async def set_node_keys(self, node: NodeAddress, keys: NodeKeys) -> None:
        """Refused if the node's key is not the one in `expected_key_ids`."""
        path = add_query(
            "/v1/admin/secrets/node",
            key_id=self.expected_key_ids.get(node.name),
            removed_names=" ".join(self.removed_names),
        )
        headers = self._create_key_headers(node)
        await self._transport.request("PUT", path, keys, nodes=[node], headers=headers)

    async def reserve_start_time(self, reservation: KeyReservation) -> None:
        """Record the start time of a rotation's certificates. Refused unless it is the highest."""
        await self.send_change("PUT", "/v1/admin/secrets/epoch", reservation)

    async def change_certificates(self, node: NodeAddress, change: CertificateChange) -> None:
        """Return once every front end of `node` serves the new certificate."""
        await self._transport.request("PUT", "/v1/admin/certificates", change, nodes=[node])

    def _create_key_headers(self, node: Target) -> dict[str, str]:
        signature = None if isinstance(node, str) else self.ca_signatures.get(node.name)
        return {CA_SIGNATURE_HEADER: signature} if signature else {}

    async def list_audit_entries(self) -> list[AuditEntry]:
        body = await self._transport.request("GET", "/v1/admin/audit")
        return msgspec.json.decode(body, type=list[AuditEntry])

    async def save_registry(self) -> None:
        """Copy the registry into the cluster directory, for a restore.

        A failure is only logged, because the caller must still deliver the tokens of its change.
        """
        try:
            snapshot = await self.get_snapshot(site_keys="admin")
            await asyncio.to_thread(save_registry, self.cluster, snapshot)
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

        uploads, batches = {}, iter(split_batches(list(site_ids), _UPLOADS_PER_REQUEST))

        async def read_batches() -> None:
            for batch in batches:
                body = await self._transport.request(
                    "POST",
                    f"/v1/admin/rounds/{round_number}/uploads",
                    SiteSelection(batch),
                    timeout_seconds=_COMPUTE_TIMEOUT_SECONDS,
                )
                for site_id, payload in msgspec.msgpack.decode(body, type=dict[str, bytes]).items():
                    uploads[site_id] = decode_canonical(payload)

        readers = [asyncio.create_task(read_batches()) for _ in range(_CONCURRENT_REQUEST_COUNT)]
        try:
            await asyncio.gather(*readers)
        finally:
            for reader in readers:
                reader.cancel()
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
        path = add_query("/v1/admin/snapshot", site_keys=site_keys, feature_level=FEATURE_LEVEL)
        return await self._transport.request("GET", path)

    async def get_absent_sites(self) -> bytes | None:
        """Return an `ABSENT_SITES_FILE`, or None from a node of 0.4.0 or earlier."""
        with _suppress_problem(ErrorCode.NOT_FOUND):
            body = await self._transport.request("GET", "/v1/admin/absent-sites")
            return msgspec.msgpack.decode(body, type=bytes)
        return None

    async def pin_retention(self, pin_id: str) -> None:
        """Let no round expire for `RETENTION_PIN_SECONDS`. Does nothing below feature level 5."""
        # A node of 0.3.1 lacks the route.
        with _suppress_problem(ErrorCode.NOT_FOUND), _suppress_problem(ErrorCode.CHANGE_REFUSED):
            await self._transport.request("PUT", f"/v1/admin/retention-pins/{pin_id}")

    async def record_backup(self) -> None:
        await self._transport.request("POST", "/v1/admin/backups")

    async def release_retention(self, pin_id: str) -> None:
        await self._transport.request("DELETE", f"/v1/admin/retention-pins/{pin_id}")

    async def get_records(
        self, segment: tuple[str, int], digests: list[bytes], *, skips_unreachable: bool = False
    ) -> list[bytes]:
        """Return those records of a segment, given by its kind and number, that are not lost."""
        message = {"key": segment, "digests": digests}
        query = "format_version=2" + "&skip_unreachable=1" * skips_unreachable
        body = await self._transport.request("POST", f"/v1/admin/records?{query}", message)
        return msgspec.msgpack.decode(body, type=list[bytes])

    async def remove_node(self, name: str) -> None:
        """Request the removal of a node. It is complete once `NodeStatus` shows it."""
        validate_identifier("node name", name)
        other_nodes = [node for node in self.cluster.aggregators if node.name != name]
        await self._transport.request("DELETE", f"/v1/admin/nodes/{name}", nodes=other_nodes)

    async def read_message(
        self, path: str, message_type: type[_Item], timeout_seconds: float = 20.0
    ) -> _Item:
        body = await self._transport.request("GET", path, timeout_seconds=timeout_seconds)
        return msgspec.json.decode(body, type=message_type)

    async def require_sites(self, site_ids: list[str]) -> None:
        _refuse_unknown_sites(await self._list_unknown_sites(site_ids))

    async def send_change(
        self,
        method: str,
        path: str,
        message: object = None,
        *,
        is_idempotent: bool = True,
        **query: object,
    ) -> bytes:
        """With a revision, any change may be resent, because at most one copy takes effect."""

        async def send_request(conditions: dict[str, object]) -> bytes:
            return await self._transport.request(
                method,
                add_query(path, **conditions, **query),
                message,
                is_idempotent=is_idempotent or bool(conditions),
            )

        return await self._retry_conflicts(send_request)

    async def _retry_conflicts(
        self, send: Callable[[dict[str, object]], Awaitable[bytes]]
    ) -> bytes:
        change_id = secrets.token_hex(12)
        for _ in range(_MAX_CONFLICT_COUNT):
            with _suppress_problem(ErrorCode.REVISION_CONFLICT):
                revision = await self._get_revision() if self._uses_revisions else None
                if revision is None:
                    return await send({})
                return await send({"revision": revision, "change_id": change_id})
            await asyncio.sleep(random.uniform(0, _MAX_CONFLICT_DELAY_SECONDS))
        raise ProblemError(
            ErrorCode.REVISION_CONFLICT,
            f"other operators changed the same sites, settings or operators {_MAX_CONFLICT_COUNT} "
            "times meanwhile; run the command again",
        )

    async def _get_revision(self) -> int | None:
        """The node that answers has a quorum, and gets the next request first."""
        with _suppress_problem(ErrorCode.NOT_FOUND):
            body = await self._transport.request("GET", "/v1/admin/revision")
            return msgspec.json.decode(body, type=ChangeRevision).revision
        raise _create_release_error()

    async def _list_unknown_sites(self, site_ids: list[str]) -> list[str]:
        prefix = os.path.commonprefix(site_ids)  # noqa: RUF071 - these are not paths
        sites = await self.list_sites(SiteFilter(prefix=prefix))
        known_ids = {site.site_id for site in sites}
        return [site_id for site_id in site_ids if site_id not in known_ids]


def _create_release_error() -> ProblemError:
    detail = "a node runs a release before 0.3.1; upgrade it to 0.3.1 first"
    return ProblemError(ErrorCode.CHANGE_REFUSED, detail)


@contextlib.contextmanager
def _suppress_problem(code: ErrorCode) -> Iterator[None]:
    try:
        yield
    except ProblemError as error:
        if error.code != code:
            raise


async def change_batches(
    batches: Iterable[list[str]], change_batch: Callable[[list[str]], Awaitable[_Item]]
) -> list[_Item]:
    results: list[_Item] = []
    site_counts = list(map(len, batches := list(batches)))
    try:
        for batch in batches:
            results.append(await change_batch(batch))
    except ProblemError as error:
        if not results:
            raise
        detail = (
            f"{error.detail}; the first {sum(site_counts[: len(results)]):,} of "
            f"{sum(site_counts):,} sites have changed, so repeat the command"
        )
        raise ProblemError(error.code, detail) from None
    return results


def add_query(path: str, **query: object) -> str:
    text = urlencode({name: value for name, value in query.items() if value is not None})
    return f"{path}?{text}" if text else path


def _refuse_unknown_sites(unknown_ids: list[str]) -> None:
    if unknown_ids:
        others = f", and neither are {len(unknown_ids) - 1:,} others" * (len(unknown_ids) > 1)
        detail = f"site {unknown_ids[0]!r} is not enrolled{others}"
        raise ProblemError(ErrorCode.CHANGE_REFUSED, detail)


def _validate_site_ids(site_ids: Iterable[str]) -> list[str]:
    """Return the distinct identifiers. Raises `ProblemError` for an invalid one."""
    unique_ids = list(dict.fromkeys(site_ids))
    for site_id in unique_ids:
        validate_identifier("site_id", site_id)
    return unique_ids


def split_batches(items: list[_Item], batch_size: int) -> Iterator[list[_Item]]:
    return (items[start : start + batch_size] for start in range(0, len(items), batch_size))
