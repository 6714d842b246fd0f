"""Site tokens, the admin token and the rate limit of each site.

A site token is `pb1.<site_id in base64url>.<generation>.<HMAC-SHA-256>`, so the commit log holds
only each site's current generation and no secret.
"""

import base64
import hmac
import math
import time
from pathlib import Path
from typing import NamedTuple

from protoblend.commit_log.state import ClusterState, SiteRecord
from protoblend.config.node import ConfigError, NodeBundle
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.limits import SITE_REQUEST_BURST, SITE_REQUESTS_PER_SECOND

_MIN_SECRET_LENGTH = 32


class SiteCredential(NamedTuple):
    site_id: str
    generation: int

    def is_current(self, state: ClusterState) -> bool:
        return state.sites.get(self.site_id) == SiteRecord(self.generation)


class Tokens:
    def __init__(self, bundle: NodeBundle) -> None:
        self._secret = _read_secret(bundle.resolve_path(bundle.config.files.token_secret))
        self._admin_token = _read_secret(bundle.resolve_path(bundle.config.files.admin_token))

    def create_site_token(self, credential: SiteCredential) -> str:
        claim = b"pb1.%s.%d" % (_encode_base64(credential.site_id.encode()), credential.generation)
        return (claim + b"." + self._sign(claim)).decode()

    def verify_token(self, authorization: str) -> SiteCredential | None:
        """Return a site's credential, or None for the admin token. Raises `ProblemError`."""
        scheme, _, text = authorization.partition(" ")
        token = text.strip().encode(errors="replace")
        if scheme.lower() == "bearer":
            claim, _, signature = token.rpartition(b".")
            if hmac.compare_digest(signature, self._sign(claim)):
                _, site_id, generation = claim.split(b".")
                return SiteCredential(
                    base64.urlsafe_b64decode(site_id + b"==").decode(), int(generation)
                )
            if hmac.compare_digest(token, self._admin_token):
                return None
        raise ProblemError(
            ErrorCode.UNAUTHORIZED, "the header `Authorization: Bearer TOKEN` is missing or invalid"
        )

    def _sign(self, claim: bytes) -> bytes:
        return _encode_base64(hmac.new(self._secret, claim, "sha256").digest())


class RateLimiter:
    """A token bucket for each credential, stored as the time at which it is full.

    A replaced token has its own bucket, so its holder cannot use up the site's requests.
    """

    def __init__(self) -> None:
        self._full_times: dict[SiteCredential, float] = {}

    def admit_request(self, credential: SiteCredential) -> None:
        now = time.monotonic()
        full_time = max(self._full_times.get(credential, now), now) + 1 / SITE_REQUESTS_PER_SECOND
        excess_seconds = full_time - now - SITE_REQUEST_BURST / SITE_REQUESTS_PER_SECOND
        if excess_seconds > 0:
            raise ProblemError(
                ErrorCode.RATE_LIMITED,
                f"site {credential.site_id} exceeds {SITE_REQUESTS_PER_SECOND:g} requests a second",
                retry_after_seconds=math.ceil(excess_seconds),
            )
        self._full_times[credential] = full_time


def _encode_base64(data: bytes) -> bytes:
    return base64.urlsafe_b64encode(data).rstrip(b"=")


def _read_secret(path: Path) -> bytes:
    try:
        secret = path.read_bytes().strip()
    except OSError as error:
        raise ConfigError(f"cannot read {path}: {error.strerror}") from None
    if len(secret) < _MIN_SECRET_LENGTH:
        raise ConfigError(f"{path} has {len(secret)} bytes; expected {_MIN_SECRET_LENGTH} or more")
    return secret
