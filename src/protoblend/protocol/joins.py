"""Messages with which a device enrolls itself. Feature level 5. See journal/join-tokens.md."""

import secrets
from typing import Annotated

import msgspec
from msgspec import Meta

from protoblend.protocol.limits import MAX_IDENTIFIER_LENGTH, MAX_INTEGER
from protoblend.protocol.site_settings import SettingsChange, SiteSettings

JOIN_TOKEN_PATTERN = r"^pbj1\.[0-9a-f]{64}$(?!\n)"
MAX_JOIN_TOKEN_SECONDS = 3650 * 86400


class NewJoinToken(msgspec.Struct, forbid_unknown_fields=True, kw_only=True):
    # The caller chooses it at random, which makes the request safe to repeat.
    token: Annotated[str, Meta(pattern=JOIN_TOKEN_PATTERN)]
    max_use_count: Annotated[int, Meta(ge=1, le=MAX_INTEGER)]
    lifetime_seconds: Annotated[float, Meta(gt=0, le=MAX_JOIN_TOKEN_SECONDS)]
    prefix: Annotated[str, Meta(max_length=MAX_IDENTIFIER_LENGTH)] = ""
    settings: SettingsChange = SettingsChange()


class JoinTokenSummary(msgspec.Struct, frozen=True, kw_only=True):
    token_id: str
    use_count: int = 0
    max_use_count: int
    # In Unix seconds.
    expires_at: float
    created_by: str
    # How the identifier of each site must start.
    prefix: str
    # Each site starts with these.
    settings: SiteSettings


class JoinRequest(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    # The last part of the site's token. The device saves it before its first request.
    secret: Annotated[str, Meta(pattern=r"^[0-9a-f]{64}$(?!\n)")]
    # That of the token that an earlier join with `secret` returned, or 0.
    generation: Annotated[int, Meta(ge=0, le=MAX_INTEGER)] = 0


class JoinResponse(msgspec.Struct):
    token: str
    generation: Annotated[int, Meta(ge=1, le=MAX_INTEGER)]


def create_join_token() -> str:
    return f"pbj1.{secrets.token_hex(32)}"


def get_join_token_id(verifier: bytes) -> str:
    return verifier[:6].hex()
