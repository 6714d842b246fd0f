"""Issues site and operator tokens, and imports the tokens of feature level 1 into the registry."""

import asyncio
import functools
import itertools
import time
from collections.abc import Callable

from msgspec.structs import replace

from protoblend.control.consensus.follower import LogFollower
from protoblend.control.membership.upgrades import get_upgrade_reason
from protoblend.control.state import commands, sealing
from protoblend.control.state.commands import AuditRecord, Operator, TokenRecord
from protoblend.control.state.machine import ClusterState
from protoblend.control.state.registry import DEVICE_KEY_INDEX
from protoblend.protocol import tokens
from protoblend.protocol.admin import Cohort, OperatorRole, SiteChange
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.protocol.limits import MAX_INTEGER, MAX_SITES_PER_ADMIN_REQUEST
from protoblend.serving.access.authentication import Authenticator, OperatorCredential
from protoblend.serving.access.bundle_secrets import BundleSecrets
from protoblend.serving.access.changes import ChangeCommitter, ChangeRequest


class Issuer:
    """Every method raises `ProblemError`."""

    def __init__(
        self, bundle_secrets: BundleSecrets, follower: LogFollower, authenticator: Authenticator
    ) -> None:
        self.committer = ChangeCommitter(follower, authenticator)
        self._secrets = bundle_secrets
        self._follower = follower
        self._authenticator = authenticator
        self._has_secrets = bool(bundle_secrets.site_key or bundle_secrets.list_secret_paths())

    async def issue_site_tokens(
        self,
        request: ChangeRequest,
        change: SiteChange,
        audit: AuditRecord,
        rotated_for: str | None = None,
    ) -> dict[str, str]:
        """Enroll or rotate sites, and return the token that each has right after the commit."""
        # A new token is needed for its verifier, and again for the response.
        create_token = functools.cache(tokens.create_site_token)

        has_separate_cohorts = _needs_separate_cohorts(change, audit)

        def prepare_change(state: ClusterState) -> tuple[commands.IssueTokens, dict[str, str]]:
            site_ids, is_rotation = list(dict.fromkeys(change.site_ids)), change.action == "rotate"
            if request.is_applied(state):
                # Only the answer is needed, without the tokens that others have replaced since.
                site_ids = [s for s in site_ids if state.is_token_known_to(s, request.caller.name)]
                is_rotation = False
            elif is_rotation and rotated_for is not None:
                # A site may have been revoked since the caller selected it.
                site_ids = [item for item in site_ids if state.needs_rotation(item, rotated_for)]
            if is_rotation and (refusal := state.refuse_unknown_sites(site_ids)):
                raise ProblemError(ErrorCode.CHANGE_REFUSED, refusal.reason)
            keys = self._get_site_keys(request.caller)
            records, site_tokens = [], {}
            for site_id in site_ids:
                if is_rotation or not state.has_token(site_id):
                    key, generation = keys[-1], state.get_next_generation(site_id)
                    records.append(_create_token_record(key, site_id, generation, create_token))
                elif (site := state.sites[site_id]).key_index == DEVICE_KEY_INDEX:
                    # Only the device has this token.
                    continue
                else:
                    key, generation = keys[site.key_index], site.token_generation
                site_tokens[site_id] = create_token(key, site_id, generation).decode()
            cohorts = {
                site_id: cohort
                for site_id, cohort in change.cohorts.items()
                if site_id in site_tokens or site_id in state.sites
            }
            command = commands.IssueTokens(
                key_index=len(keys) - 1,
                tokens=records,
                cohorts={} if has_separate_cohorts else cohorts,
                shown_site_ids=site_ids,
                rotated_for=rotated_for,
                keeps_uploads=change.keep_uploads,
                audit=audit,
            )
            return command, site_tokens

        await self.initialize_operators(request.caller.token)
        site_tokens = await self.committer.commit_change(request, prepare_change)
        if has_separate_cohorts:
            await self._commit_cohorts(request, change.cohorts, "/")
        return site_tokens

    async def _commit_cohorts(
        self, request: ChangeRequest, cohorts: dict[str, Cohort], suffix: str
    ) -> None:
        """Commit tags that do not fit into the log entry of their request's tokens.

        Each part has the request's `change_id` with its own `suffix`, so it takes effect once.
        """
        command = commands.IssueTokens(key_index=0, tokens=[], cohorts=cohorts)
        if _is_too_large(command):
            items = sorted(cohorts.items())
            for index in range(2):
                await self._commit_cohorts(request, dict(items[index::2]), f"{suffix}{index}")
            return

        def prepare_change(state: ClusterState) -> tuple[commands.IssueTokens, None]:
            key_index, request_id = state.site_key_count - 1, commands.create_request_id()
            return replace(command, key_index=key_index, request_id=request_id), None

        revision = self._follower.state.change_revisions.current
        change_id = request.change_id and request.change_id + suffix
        part_request = ChangeRequest(request.caller, time.monotonic(), revision, None, change_id)
        await self.committer.commit_change(part_request, prepare_change)

    async def set_operator(
        self,
        request: ChangeRequest,
        name: str,
        role: OperatorRole,
        token: str,
        audit: AuditRecord,
        *,
        is_new: bool,
    ) -> None:
        """Add the operator `name`, or replace its token. A repeated request changes nothing."""
        caller, operator = request.caller, sealing.create_operator(token.encode(), role, audit.time)

        def change_operators(operators: dict[str, Operator], _: list[bytes]) -> None:
            for other_name, other in operators.items():
                if other.verifier == operator.verifier and (other_name, other.role) != (name, role):
                    raise ProblemError(ErrorCode.CHANGE_REFUSED, "the token is already in use")
            if is_new and operators.get(name, operator).verifier != operator.verifier:
                raise ProblemError(ErrorCode.CHANGE_REFUSED, f"operator {name!r} already exists")
            holders = (state := self._follower.state).get_token_holders(caller.name)
            if name == caller.name:
                # A removed operator's rotation is noticed, as it invalidates `admin.token`.
                holders.intersection_update(state.operators)
            known_to = tuple(sorted(holders))
            operators[name] = replace(operator, issued_by=caller.name, known_to=known_to)

        await self._change_operators(request, change_operators, audit)

    async def remove_operator(self, request: ChangeRequest, name: str, audit: AuditRecord) -> None:
        def change_operators(operators: dict[str, Operator], _: list[bytes]) -> None:
            if operators.pop(name, None) is None and not request.is_applied(self._follower.state):
                raise ProblemError(ErrorCode.NOT_FOUND, f"there is no operator {name[:80]!r}")

        await self._change_operators(request, change_operators, audit)

    async def rotate_site_key(self, request: ChangeRequest, audit: AuditRecord) -> None:
        """Derive later tokens from a new key. Earlier tokens stay valid."""
        await self._change_operators(
            request, lambda _, keys: keys.append(sealing.create_site_key()), audit
        )

    async def import_secrets(self) -> None:
        """Commit the verifiers of level 1's tokens, and then delete the bundle's secrets."""
        if not self._has_secrets or get_upgrade_reason(self._follower.state):
            return
        key, admin_token = self._secrets.site_key, self._secrets.admin_token
        if key is not None and admin_token is not None:
            await self.initialize_operators(admin_token)
            await self._import_site_tokens(key)
        if self._follower.state.operators:
            await asyncio.to_thread(self._secrets.delete_secrets)
            self._has_secrets = False

    async def _import_site_tokens(self, key: bytes) -> None:
        site_ids = iter(list(self._follower.state.sites))
        while batch := list(itertools.islice(site_ids, MAX_SITES_PER_ADMIN_REQUEST)):
            sites = self._follower.state.sites
            records = [
                _create_token_record(key, site_id, site.token_generation)
                for site_id in batch
                if (site := sites.get(site_id)) is not None and site.needs_import
            ]
            if records:
                await self._follower.submit_or_raise(commands.ImportTokens(tokens=records))
            await asyncio.sleep(0)

    async def _change_operators(
        self,
        request: ChangeRequest,
        change: Callable[[dict[str, Operator], list[bytes]], None],
        audit: AuditRecord,
    ) -> None:
        """`change` edits copies of the operators and of the site keys."""
        caller = request.caller
        # After a rotation the caller deletes level 1's secrets, so the import must be complete.
        await self.initialize_operators(caller.token)
        await self._import_site_tokens(self._get_site_keys(caller)[0])

        def prepare_change(state: ClusterState) -> tuple[commands.ChangeOperators, None]:
            operators, keys = dict(state.operators), self._get_site_keys(caller)
            change(operators, keys)
            # A former admin token may have unsealed the present keys, so later tokens need another.
            if _get_admin_verifiers(state.operators) - _get_admin_verifiers(operators):
                keys.append(sealing.create_site_key())
            return _create_operator_change(state, operators, keys, audit), None

        await self.committer.commit_change(request, prepare_change)

    async def initialize_operators(self, admin_token: bytes) -> None:
        """Create the first operator and the site keys, unless another node has."""
        state = self._follower.state
        if reason := get_upgrade_reason(state):
            raise UnavailableError(reason)
        if not state.operators:
            # The key of level 1 has index 0. It was in every bundle, so no new token uses it.
            keys = [self._get_level_1_key()] if state.sites else []
            admin = sealing.create_operator(admin_token, "admin", time.time())
            await self._follower.submit(
                _create_operator_change(
                    state, {tokens.ADMIN_NAME: admin}, [*keys, sealing.create_site_key()], None
                )
            )

    def _get_site_keys(self, caller: OperatorCredential) -> list[bytes]:
        self._authenticator.require_current(caller)
        operators = self._follower.state.operators
        operator = operators[caller.name]
        if not operator.sealed_site_keys:
            raise ProblemError(
                ErrorCode.CHANGE_REFUSED,
                f"operator {caller.name!r} was restored without the site keys; run `protoblend "
                "secrets rotate sites` with admin.token",
            )
        encrypted_keys = operators[tokens.ADMIN_NAME].encrypted_site_keys
        return sealing.unseal_site_keys(operator, caller.token, encrypted_keys)

    def _get_level_1_key(self) -> bytes:
        if self._secrets.site_key is None:
            raise UnavailableError("this node's bundle lacks token.secret, which the cluster needs")
        return self._secrets.site_key


def _is_too_large(command: commands.Command) -> bool:
    return len(commands.encode_command(command)) > commands.MAX_ENTRY_SIZE_BYTES


def _needs_separate_cohorts(change: SiteChange, audit: AuditRecord) -> bool:
    """The result does not depend on the state, so all attempts at a change agree on it."""
    if not change.cohorts:
        return False
    verifier = tokens.compute_verifier(b"")
    records = [TokenRecord(site_id, MAX_INTEGER, verifier) for site_id in change.site_ids]
    command = commands.IssueTokens(
        key_index=0,
        tokens=records,
        cohorts=change.cohorts,
        shown_site_ids=change.site_ids,
        audit=audit,
    )
    return _is_too_large(command)


def _get_admin_verifiers(operators: dict[str, Operator]) -> set[bytes]:
    return {operator.verifier for operator in operators.values() if operator.role == "admin"}


def _create_token_record(
    key: bytes,
    site_id: str,
    generation: int,
    create_token: Callable[[bytes, str, int], bytes] = tokens.create_site_token,
) -> TokenRecord:
    token = create_token(key, site_id, generation)
    return TokenRecord(site_id, generation, tokens.compute_verifier(token))


def _create_operator_change(
    state: ClusterState,
    operators: dict[str, Operator],
    keys: list[bytes],
    audit: AuditRecord | None,
) -> commands.ChangeOperators:
    return commands.ChangeOperators(
        previous_revision=state.operators_revision,
        operators=sealing.seal_for_admins(operators, keys),
        site_key_count=len(keys),
        audit=audit,
    )
