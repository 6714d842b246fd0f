"""Checks bearer tokens against the registry's verifiers, and limits each site's request rate."""

import asyncio
import hmac
import math
import time
import zlib
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from protoblend.config.node import NodeBundle
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.membership.upgrades import get_upgrade_reason
from protoblend.control.state.commands import Operator
from protoblend.protocol import tokens
from protoblend.protocol.admin import OperatorRole
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.protocol.limits import SITE_REQUEST_BURST, SITE_REQUESTS_PER_SECOND
from protoblend.runtime.files import write_file
from protoblend.serving.access.bundle_secrets import BundleSecrets

_OPERATORS_FILE = "operators.msgpack"
_REFILL_SECONDS = SITE_REQUEST_BURST / SITE_REQUESTS_PER_SECOND


class SiteCredential(NamedTuple):
    site_id: str
    generation: int


class OperatorCredential(NamedTuple):
    name: str
    role: OperatorRole
    token: bytes

    def __repr__(self) -> str:
        return f"OperatorCredential({self.name!r}, {self.role!r})"


Credential = SiteCredential | OperatorCredential


class _KnownOperators(msgspec.Struct):
    """Saved on disk, so that a node that starts without a quorum can authenticate operators."""

    revision: int
    by_verifier: dict[bytes, tuple[str, OperatorRole]]
    format_version: int = 1
    # Both are absent from the files of release 0.3.0 and earlier.
    cluster_id: str | None = None
    checksum: int | None = None

    def compute_checksum(self) -> int:
        return zlib.crc32(msgspec.msgpack.encode(msgspec.structs.replace(self, checksum=None)))

    def is_intact(self, cluster_id: str) -> bool:
        actual = self.cluster_id, self.checksum
        return actual in ((cluster_id, self.compute_checksum()), (None, None))


class Authenticator:
    def __init__(
        self,
        bundle: NodeBundle,
        bundle_secrets: BundleSecrets,
        follower: LogFollower,
        get_waiting_reason: Callable[[], str | None],
    ) -> None:
        self.bundle = bundle
        self._secrets = bundle_secrets
        self._follower = follower
        self._get_waiting_reason = get_waiting_reason
        self._rate_limiter = RateLimiter()
        self._path = bundle.data_directory / _OPERATORS_FILE
        self._cluster_id = bundle.config.cluster_id
        self._saved_operators = self._read_operators()
        self._operators = self._saved_operators or self._create_operators(0, {})
        self._has_read_log = False
        # The bundle's verifier may be that of a rotated token, until the commit log confirms it.
        self._has_confirmed_operators = self._saved_operators is not None

    def try_authenticate(self, authorization: str, *, is_counted: bool = True) -> Credential | None:
        """Decide from the applied state, or return None if the token may be newer than it.

        Raises `ProblemError`. With `is_counted`, a site's request counts toward its rate limit.
        """
        scheme, _, text = authorization.partition(" ")
        token = text.strip().encode(errors="replace")
        if not token or scheme.lower() != "bearer":
            raise create_token_error()
        if token.startswith(tokens.SITE_TOKEN_PREFIX):
            credential = self._authenticate_site(token)
            if credential is not None and is_counted:
                self._rate_limiter.admit_request(credential.site_id)
            return credential
        return self._authenticate_operator(token)

    async def authenticate(self, authorization: str, *, needs_quorum: bool = True) -> Credential:
        """Decide after a read of the commit log, or without a quorum from the applied state.

        Raises `ProblemError`: `UnavailableError` if only the unreachable log could decide.
        With `needs_quorum`, the caller must also check `LogFollower.failure`.
        """
        is_known = self.try_authenticate(authorization) is not None
        try:
            await self._follower.synchronize()
        except UnavailableError:
            if not self._has_confirmed_operators and (reason := self._get_waiting_reason()):
                raise UnavailableError(reason) from None
            # The wait for a read that hangs ends without a `failure`.
            is_timeout = needs_quorum and self._follower.failure is None
            if is_timeout or not is_known or not self._has_confirmed_operators:
                raise
        else:
            self._discard_saved_operators()
        credential = self.try_authenticate(authorization, is_counted=not is_known)
        if credential is None:
            raise create_token_error()
        return credential

    def require_current(self, credential: Credential) -> None:
        """Raise `ProblemError` if the applied state has revoked `credential` meanwhile."""
        if isinstance(credential, OperatorCredential):
            is_current = self._authenticate_operator(credential.token) == credential
        else:
            is_current = self._follower.state.is_token_current(*credential)
        if not is_current:
            raise create_token_error()

    async def save_operators(self) -> None:
        """Call this only while the node follows the commit log."""
        self._discard_saved_operators()
        if (operators := self._get_operators()) is not self._saved_operators:
            await asyncio.to_thread(write_file, self._path, msgspec.msgpack.encode(operators))
            self._saved_operators = operators

    def _read_operators(self) -> _KnownOperators | None:
        try:
            operators = msgspec.msgpack.decode(self._path.read_bytes(), type=_KnownOperators)
        except (OSError, ValueError):
            return None
        return operators if operators.is_intact(self._cluster_id) else None

    def _discard_saved_operators(self) -> None:
        """Once the node has read the log to its head, the state alone decides."""
        if not self._has_read_log:
            state = self._follower.state
            self._operators = self._create_operators(state.operators_revision, state.operators)
            self._has_read_log = self._has_confirmed_operators = True

    def _create_operators(self, revision: int, operators: dict[str, Operator]) -> _KnownOperators:
        """At revision 0, the only operator is the admin of the bundle."""
        by_verifier = {item.verifier: (name, item.role) for name, item in operators.items()}
        if not revision:
            by_verifier = {self._secrets.admin_verifier: (tokens.ADMIN_NAME, "admin")}
        known = _KnownOperators(revision, by_verifier, cluster_id=self._cluster_id)
        known.checksum = known.compute_checksum()
        return known

    def _authenticate_site(self, token: bytes) -> SiteCredential | None:
        try:
            site_id, generation = tokens.parse_site_token(token)
        except ValueError:
            raise create_token_error() from None
        if reason := self._get_waiting_reason() or get_upgrade_reason(self._follower.state):
            raise UnavailableError(reason)
        site = self._follower.state.sites.get(site_id)
        if site is None or generation > site.token_generation:
            return None
        verifier = site.verifier
        if not verifier and not site.revoked:
            if (key := self._secrets.site_key) is None:
                return None
            expected_token = tokens.create_site_token(key, site_id, site.token_generation)
            verifier = tokens.compute_verifier(expected_token)
        if not hmac.compare_digest(tokens.compute_verifier(token), verifier):
            raise create_token_error()
        return SiteCredential(site_id, generation)

    def _authenticate_operator(self, token: bytes) -> OperatorCredential | None:
        operator = self._get_operators().by_verifier.get(tokens.compute_verifier(token))
        return None if operator is None else OperatorCredential(*operator, token)

    def _get_operators(self) -> _KnownOperators:
        """While the node replays the log, the saved operators are newer than the state's."""
        state = self._follower.current_state
        if state is not None and state.operators_revision > self._operators.revision:
            self._operators = self._create_operators(state.operators_revision, state.operators)
        return self._operators


def create_token_error() -> ProblemError:
    return ProblemError(
        ErrorCode.UNAUTHORIZED,
        "the token in `Authorization: Bearer TOKEN` is missing, invalid, revoked or replaced",
    )


class RateLimiter:
    """A token bucket for each site, stored as the time at which it is full.

    Only a current token gets this far, so nobody else can use up a site's requests. A bucket that
    is unused for one period is full, so only the last two periods are kept.
    """

    def __init__(self, caller_noun: str = "site") -> None:
        self._caller_noun = caller_noun
        self._full_times: dict[str, float] = {}
        self._previous_full_times: dict[str, float] = {}
        self._period_end_time = 0.0

    def admit_request(self, site_id: str) -> None:
        now = time.monotonic()
        if now > self._period_end_time:
            self._previous_full_times, self._full_times = self._full_times, {}
            self._period_end_time = now + _REFILL_SECONDS
        full_time = self._full_times.get(site_id) or self._previous_full_times.get(site_id, now)
        full_time = max(full_time, now) + 1 / SITE_REQUESTS_PER_SECOND
        excess_seconds = full_time - now - _REFILL_SECONDS
        if excess_seconds > 0:
            raise ProblemError(
                ErrorCode.RATE_LIMITED,
                f"{self._caller_noun} {site_id} exceeds {SITE_REQUESTS_PER_SECOND:g} requests a "
                "second",
                retry_after_seconds=math.ceil(excess_seconds),
            )
        self._full_times[site_id] = full_time
