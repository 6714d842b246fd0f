"""Decides who may join with a join token. Feature level 5. See journal/join-tokens.md."""

from msgspec.structs import replace

from protoblend.control.state import commands
from protoblend.control.state.registry import (
    CONCURRENT_CHANGE,
    DEVICE_KEY_INDEX,
    TOKEN_HASH_SIZE_BYTES,
    Refusal,
    Registry,
)
from protoblend.control.state.sites import SiteRecord
from protoblend.protocol.joins import get_join_token_id

MAX_JOIN_TOKEN_COUNT = 1000
INVALID_JOIN_TOKEN = Refusal("the join token is invalid or revoked")


def add_join_token(registry: Registry, command: commands.AddJoinToken) -> Refusal | None:
    if is_token_withdrawn(registry, command.verifier):
        return Refusal("this join token was revoked")
    if len(registry.join_tokens) >= MAX_JOIN_TOKEN_COUNT:
        return Refusal(f"a cluster has at most {MAX_JOIN_TOKEN_COUNT} join tokens; revoke one")
    registry.join_tokens.setdefault(command.verifier, command.token)
    return None


def revoke_join_token(registry: Registry, token_id: str) -> Refusal | None:
    tokens = registry.join_tokens
    registry.join_tokens = {key: item for key, item in tokens.items() if item.token_id != token_id}
    if len(registry.join_tokens) == len(tokens):
        return Refusal(f"there is no join token {token_id!r}")
    return None


def is_token_withdrawn(registry: Registry, verifier: bytes) -> bool:
    """A match across two hashes has a probability of 2**-64 at each offset."""
    return verifier[:TOKEN_HASH_SIZE_BYTES] in registry.withdrawn_token_hashes


def is_join_token_revoked(registry: Registry, token_id: str) -> bool:
    """A `token_id` is the start of the token's hash, in hexadecimal."""
    hashes, size = registry.withdrawn_token_hashes, TOKEN_HASH_SIZE_BYTES
    return all(item.token_id != token_id for item in registry.join_tokens.values()) and any(
        get_join_token_id(hashes[start : start + size]) == token_id
        for start in range(0, len(hashes), size)
    )


def refuse_join(registry: Registry, command: commands.JoinSite) -> Refusal | None:
    site_id, token = command.token.site_id, registry.join_tokens.get(command.join_verifier)
    if token is None:
        return INVALID_JOIN_TOKEN
    if command.audit.time >= token.expires_at:
        return Refusal(f"join token {token.token_id} has expired")
    if token.use_count >= token.max_use_count:
        return Refusal(f"join token {token.token_id} has had all its {token.use_count} uses")
    if not site_id.startswith(token.prefix):
        return Refusal(f"site_id is {site_id!r}; the join token needs the prefix {token.prefix!r}")
    if site_id in registry.sites:
        return Refusal(
            f"site {site_id!r} is enrolled or revoked; for a replacement device, an admin must "
            "first run `protoblend sites delete`"
        )
    if command.token.generation != registry.get_next_generation(site_id):
        return CONCURRENT_CHANGE
    return None


def join_site(registry: Registry, command: commands.JoinSite) -> Refusal | None:
    if refusal := refuse_join(registry, command):
        return refusal
    token, record = registry.join_tokens[command.join_verifier], command.token
    registry.join_tokens[command.join_verifier] = replace(token, use_count=token.use_count + 1)
    registry.sites[record.site_id] = SiteRecord(
        record.generation,
        verifier=record.verifier,
        key_index=DEVICE_KEY_INDEX,
        cohort_index=registry.intern_settings([token.settings])[0],
    )
    return None
