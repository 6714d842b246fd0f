"""Finds the tokens of one registry that another one has withdrawn. No result depends on an order.

See journal/restore-sources.md.
"""

from typing import NamedTuple

import msgspec

from protoblend.control.state.commands import AuditRecord
from protoblend.control.state.registry import TOKEN_HASH_SIZE_BYTES, Registry
from protoblend.protocol.tokens import ADMIN_NAME, compute_verifier

_REMOVAL_ACTIONS = {"sites delete", "operators remove", "secrets rotate admin"}


class TokenHolders(NamedTuple):
    site_ids: set[str]
    operator_names: set[str]

    def __bool__(self) -> bool:
        return bool(self.site_ids or self.operator_names)

    def unite(self, other: "TokenHolders") -> "TokenHolders":
        return TokenHolders(*map(set.union, self, other))

    def subtract(self, other: "TokenHolders") -> "TokenHolders":
        return TokenHolders(*map(set.difference, self, other))


def split_token_hashes(registry: Registry) -> list[bytes]:
    content, size = registry.withdrawn_token_hashes, TOKEN_HASH_SIZE_BYTES
    return [content[start : start + size] for start in range(0, len(content), size)]


def list_own_entries(registry: Registry, other: Registry) -> list[AuditRecord]:
    """Return the audit entries of `registry` that `other` lacks."""
    other_entries = set(other.audit_log)
    return [entry for entry in registry.audit_log if entry not in other_entries]


def list_deleted_sites(registry: Registry, earlier: Registry) -> set[str]:
    """Return the sites that `registry` has deleted since `earlier`, even if they are back."""
    entries = (e for e in list_own_entries(registry, earlier) if e.action == "sites delete")
    return {site_id for entry in entries for site_id in entry.decode_entry().detail.split(", ")}


def list_unapplied_removals(registry: Registry, other: Registry) -> dict[bytes, AuditRecord]:
    """Return, by digest, the entries that remove a record of `registry` and are new to `other`."""
    entries = (e for e in list_own_entries(registry, other) if e.action in _REMOVAL_ACTIONS)
    pairs = ((compute_verifier(msgspec.msgpack.encode(entry)), entry) for entry in entries)
    return {digest: entry for digest, entry in pairs if digest not in other.applied_entry_digests}


def find_unshared_tokens(registry: Registry, other: Registry) -> TokenHolders:
    """Return who has a valid token in `registry` that is not valid in `other`."""
    return TokenHolders(
        {
            site_id
            for site_id, site in registry.sites.items()
            if not site.revoked
            and not (
                other.is_token_current(site_id, site.token_generation)
                # Feature level 1 stores no verifier.
                and len({site.verifier, other.sites[site_id].verifier} - {b""}) < 2
            )
        },
        {
            name
            for name, operator in registry.operators.items()
            if name not in other.operators or other.operators[name].verifier != operator.verifier
        },
    )


def find_recorded_withdrawals(registry: Registry, other: Registry) -> TokenHolders:
    """Return who has a valid token in `registry` that `other` is certain to have withdrawn."""
    hashes, size = set(split_token_hashes(other)), TOKEN_HASH_SIZE_BYTES
    revoked = {(key, site.token_generation) for key, site in other.sites.items() if site.revoked}
    return TokenHolders(
        {
            key
            for key, site in registry.sites.items()
            if not site.revoked
            and (
                site.verifier[:size] in hashes
                or (not other.has_all_token_hashes and (key, site.token_generation) in revoked)
            )
        },
        {key for key, item in registry.operators.items() if item.verifier[:size] in hashes},
    )


def list_token_hashes(registry: Registry, holders: TokenHolders) -> list[bytes]:
    verifiers = [registry.sites[key].verifier for key in holders.site_ids]
    verifiers += [registry.operators[key].verifier for key in holders.operator_names]
    return sorted(verifier[:TOKEN_HASH_SIZE_BYTES] for verifier in verifiers if verifier)


def find_withdrawn_tokens(registry: Registry, other: Registry) -> TokenHolders:
    """Return who has a valid token in `registry` that `other` has or may have withdrawn."""
    withdrawn = find_recorded_withdrawals(registry, other)
    unshared = find_unshared_tokens(registry, other)
    if other.has_all_token_hashes and all(registry.sites[k].verifier for k in unshared.site_ids):
        return withdrawn
    return withdrawn.unite(_find_unhashed_withdrawals(registry, other, unshared))


def _find_unhashed_withdrawals(
    registry: Registry, other: Registry, unshared: TokenHolders
) -> TokenHolders:
    """Return those of `unshared` whose tokens `other` may have withdrawn below feature level 5.

    A registry never issues a generation at or below one that it has held for the site. So it cannot
    have held a token of its next generation, or a later one. Only its audit log tells a deleted
    site or a removed operator from one that it never had.
    """
    deleted_ids, removed_names = set(), set()
    for entry in list_unapplied_removals(other, registry).values():
        if entry.action == "sites delete":
            deleted_ids.update(entry.decode_entry().detail.split(", "))
        else:
            removed_names.add(entry.detail if entry.action == "operators remove" else ADMIN_NAME)
    # `other` has dropped audit entries, and nothing shows that `registry` has had them too.
    has_unknown_entries = other.revision > len(other.audit_log) and not any(
        entry in second.audit_log
        for first, second in ((other, registry), (registry, other))
        for entry in first.audit_log[:1]
    )

    # Release 0.2.0 ends a long list with "and N more". No site identifier has a space.
    has_unlisted_ids = has_unknown_entries or any(" " in item for item in deleted_ids)

    def may_be_withdrawn(site_id: str) -> bool:
        generation = registry.sites[site_id].token_generation
        is_deleted = has_unlisted_ids or site_id in deleted_ids
        if site_id in other.sites:
            return other.sites[site_id].token_generation >= generation
        return is_deleted and other.min_token_generation > generation

    return TokenHolders(
        set(filter(may_be_withdrawn, unshared.site_ids)),
        {key for key in unshared.operator_names if has_unknown_entries or key in removed_names},
    )
