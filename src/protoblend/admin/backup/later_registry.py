"""Decides which sites, operators and tokens a restored or recovered cluster starts with.

They are those of the named cluster, without the tokens that any source has withdrawn. Every other
difference is reported. See journal/restore-sources.md.
"""

import copy
import functools
from collections.abc import Callable, Iterable
from typing import NamedTuple

from msgspec.structs import replace

from protoblend.admin.backup.histories import (
    History,
    HistoryReader,
    get_highest_round,
    get_registry_order,
)
from protoblend.admin.backup.lineage import Link
from protoblend.admin.backup.withdrawn_tokens import (
    TokenHolders,
    find_recorded_withdrawals,
    find_unshared_tokens,
    find_withdrawn_tokens,
    list_own_entries,
    list_token_hashes,
    list_unapplied_removals,
    split_token_hashes,
)
from protoblend.admin.errors import AdminError
from protoblend.control.state.joins import is_token_withdrawn
from protoblend.control.state.key_record import KeyRecord
from protoblend.control.state.registry import Registry
from protoblend.protocol.tokens import ADMIN_NAME


class Source(NamedTuple):
    """A registry besides the named cluster's."""

    name: str
    registry: Registry
    # Set if its cluster was restored from the named one, so that sites may have moved there.
    link: Link | None = None


class LaterRegistry(NamedTuple):
    registry: Registry
    named: History
    # Who had a token in the named cluster, and has none in `registry`.
    withdrawn: TokenHolders
    # The other clusters whose withdrawals count.
    others: list[History]
    # The named cluster, and its successors except for rehearsals.
    replaced: list[History]
    # Why the operator must decide, in clauses that name the options.
    conflicts: list[str]
    # Sentences on each difference between `registry` and a source.
    differences: list[str]
    # Whether the named cluster has voided every blend that may contain a withdrawn site.
    keeps_blends: bool
    # Of every cluster that was read, and of the backup.
    highest_round: int
    # `registry` still has that token, because the site keys are sealed to it.
    is_admin_token_withdrawn: bool
    # Those of every state that was read.
    key_records: list[KeyRecord]

    @property
    def is_complete(self) -> bool:
        """Whether every change of the named cluster was found."""
        return self.named.source is not None

    def require_every_change(self, incomplete_reason: str, trust_option: str) -> None:
        """Raises `AdminError` if a withdrawn token could work again, or a valid one be lost."""
        if reasons := [*([] if self.is_complete else [incomplete_reason]), *self.conflicts]:
            raise AdminError(
                f"{'; '.join(reasons)}; or pass {trust_option} and repeat those changes"
            )


def build_later_registry(reader: HistoryReader) -> LaterRegistry:
    reader.require_linked_ignored_directories()
    named, sources = reader.named, _list_sources(reader)
    # A named cluster of which nothing could be read must not empty the registry.
    base: Registry = named.registry
    if not (base.sites or base.revision) and named.source is None and reader.backup:
        base = reader.backup.state
    registry, conflicts, differences = unite_withdrawals(base, sources)
    conflicts += [
        f"{item.link.directory} was restored from this cluster, but its later changes cannot all "
        f"be read; {_describe_choice(item.link)}"
        for item in reader.successors
        if item.is_unknown
    ]
    successors = [(item.link, item.history) for item in reader.successors if item.history]
    others = [*(history for _, history in successors), *reader.earlier]
    records = [item.key_record for history in (named, *others) for item in history.registries]
    records += [reader.backup.state.key_record] if reader.backup else []
    return LaterRegistry(
        registry,
        named,
        find_unshared_tokens(base, registry),
        others,
        [named, *(history for link, history in successors if not link.is_rehearsal)],
        conflicts,
        differences,
        keeps_blends=named.source is not None
        and not (conflicts or differences)
        and all(_is_included(source.registry, base) for source in sources if _has_served(source)),
        highest_round=max(
            [reader.highest_round, *(get_highest_round(s.registry) for s in sources)]
        ),
        is_admin_token_withdrawn=ADMIN_NAME
        in find_recorded_withdrawals(registry, registry).operator_names,
        key_records=records,
    )


def unite_withdrawals(
    base: Registry, sources: list[Source]
) -> tuple[Registry, list[str], list[str]]:
    """Return `base` without the withdrawn tokens, with the conflicts and the differences."""
    registry = Registry(
        **{key: copy.copy(getattr(base, key)) for key in Registry.__struct_fields__}
    )
    registries = [base, *(source.registry for source in sources)]
    hashes = dict.fromkeys(item for other in registries for item in split_token_hashes(other))
    conflicts, differences = [], []
    for source in sources:
        other = source.registry
        withdrawn = find_withdrawn_tokens(base, other)
        _withdraw_tokens(registry, withdrawn)
        registry.merge_withdrawn_joins(other)
        registry.change_hashes = registry.change_hashes.compute_union(other.change_hashes)
        registry.applied_entry_digests.update(list_unapplied_removals(other, base))
        outdated = _find_outdated_tokens(other, registries, find_withdrawn_tokens)
        hashes |= dict.fromkeys(list_token_hashes(base, withdrawn))
        hashes |= dict.fromkeys(list_token_hashes(other, outdated))
        if not source.link and not _is_included(other, base):
            # Without a hash, a token that only `other` has issued looks like a replaced one.
            outdated = _find_outdated_tokens(other, registries, find_recorded_withdrawals)
        dropped = find_unshared_tokens(other, base).subtract(outdated)
        differences += _describe_differences(base, source, withdrawn, dropped)
        if source.link and (dropped or (withdrawn and source.link.is_rehearsal)):
            conflicts.append(
                f"tokens were changed in {source.link.directory}, which was restored from this "
                f"cluster; {_describe_choice(source.link)}"
            )
    registry.withdrawn_token_hashes = b"".join(hashes)
    for verifier, token in base.join_tokens.items():
        if is_token_withdrawn(registry, verifier):
            del registry.join_tokens[verifier]
            differences.append(f"Revoked, as in another source: join token {token.token_id}.")
    registry.has_all_token_hashes = all(other.has_all_token_hashes for other in registries)
    return registry, conflicts, differences


def _list_sources(reader: HistoryReader) -> list[Source]:
    """Return one source for each `cluster_id`, although several directories may have it."""
    histories = [item.history for item in reader.successors if item.history] + reader.earlier
    links = {
        item.history.cluster.config.cluster_id if item.history else item.link.cluster_id: item.link
        for item in reader.successors
    }
    sources: dict[str, Source] = {}
    for history in histories:
        cluster_id, registry = history.cluster.config.cluster_id, history.registry
        if cluster_id not in reader.ignored_ids.values() and (
            cluster_id not in sources
            or get_registry_order(registry) > get_registry_order(sources[cluster_id].registry)
        ):
            name = str(history.cluster.directory)
            sources[cluster_id] = Source(name, registry, links.get(cluster_id))
    # The history of the backup's own cluster is at least as new as the backup.
    if (backup := reader.backup) and backup.cluster_id not in (
        *sources,
        reader.named.cluster.config.cluster_id,
        *reader.ignored_ids.values(),
    ):
        return [*sources.values(), Source("the backup", backup.state, links.get(backup.cluster_id))]
    return list(sources.values())


def _find_outdated_tokens(
    registry: Registry,
    registries: list[Registry],
    find_tokens: Callable[[Registry, Registry], TokenHolders],
) -> TokenHolders:
    """Return who has a token in `registry` that another of `registries` has withdrawn."""
    found = (find_tokens(registry, other) for other in registries if other is not registry)
    return functools.reduce(TokenHolders.unite, found, TokenHolders(set(), set()))


def _has_served(source: Source) -> bool:
    return source.link is None or not source.link.is_rehearsal


def _is_included(registry: Registry, base: Registry) -> bool:
    """Return whether `base` continues `registry`, which has not changed since."""
    return all(entry in base.audit_log for entry in registry.audit_log[-1:])


def _withdraw_tokens(registry: Registry, holders: TokenHolders) -> None:
    """`replace_admin_token` withdraws the token of `admin`, which must remain an operator."""
    registry.withdrawn_joins += registry.encode_joins(holders.site_ids)
    for site_id in holders.site_ids:
        registry.sites[site_id] = replace(registry.sites[site_id], revoked=True, verifier=b"")
    for name in holders.operator_names - {ADMIN_NAME}:
        registry.operators.pop(name, None)


def _has_other_settings(base: Registry, other: Registry, site_id: str) -> bool:
    is_different = base.get_site_settings(site_id) != other.get_site_settings(site_id)
    return is_different and base.get_cohort(site_id) == other.get_cohort(site_id)


def _is_lost(base: Registry, join_verifier: bytes) -> bool:
    return join_verifier not in base.join_tokens and not is_token_withdrawn(base, join_verifier)


def _describe_choice(link: Link) -> str:
    return (
        f"if sites used it last, pass its directory as --cluster; if they never used it, pass "
        f"--ignore {link.directory}"
    )


def _describe_differences(
    base: Registry, source: Source, withdrawn: TokenHolders, dropped: TokenHolders
) -> list[str]:
    other, name = source.registry, source.name
    # Without an audit entry of its own, `other` differs only by the later changes of `base`.
    own_entries = list_own_entries(other, base)
    has_changes = any(entry.action.startswith("sites ") for entry in own_entries)
    removed_ids = {
        site_id
        for entry in own_entries
        if entry.action in ("sites revoke", "sites delete")
        for site_id in entry.decode_entry().detail.split(", ")
        if base.has_token(site_id) and not other.has_token(site_id)
    }
    shared_ids = base.sites.keys() & other.sites.keys() if has_changes else set()
    rows: list[tuple[Iterable[str], str, str]] = [
        (
            withdrawn.site_ids,
            f"Revoked, because {name} has withdrawn or replaced their tokens",
            "Run `protoblend sites enroll` for each that should have a token.",
        ),
        (
            withdrawn.operator_names - {ADMIN_NAME},
            f"Removed, because {name} has withdrawn their tokens",
            "Run `protoblend secrets rotate sites`, and `protoblend sites rotate --shown-to NAME` "
            "for each admin.",
        ),
        (
            withdrawn.operator_names & {ADMIN_NAME},
            f"Replaced, because {name} has withdrawn its token",
            "The new one is in admin.token of the new directory.",
        ),
        (
            removed_ids - withdrawn.site_ids,
            f"Not revoked, although {name} has revoked or deleted them with another token",
            "Check whether they need `protoblend sites revoke`.",
        ),
        (
            dropped.site_ids,
            f"Not kept: the tokens that only {name} has for the sites",
            "If a device has one, give it the token from `protoblend sites enroll`.",
        ),
        (
            dropped.operator_names - {ADMIN_NAME},
            f"Not kept: the tokens that only {name} has for the operators",
            "Add each one again that should have a token.",
        ),
        (
            (other.excluded_sites - base.excluded_sites) & shared_ids,
            f"Not excluded, although {name} excludes them",
            "Check whether they need `protoblend sites exclude`.",
        ),
        (
            (base.excluded_sites - other.excluded_sites) & shared_ids,
            f"Excluded, although {name} includes them",
            "Check whether they need `protoblend sites include`.",
        ),
        (
            [key for key in shared_ids if base.get_cohort(key) != other.get_cohort(key)],
            f"Not kept: the other room_type or hardware that {name} has for",
            "Correct them with `protoblend sites enroll --file`.",
        ),
        (
            [key for key in shared_ids if _has_other_settings(base, other, key)],
            f"Not kept: the other settings that {name} has for",
            "Correct them with `protoblend sites configure`.",
        ),
        (
            {entry.detail for entry in own_entries if entry.action == "spaces replace"},
            f"Not kept: the replacements of spaces that only {name} has",
            "Repeat them with `protoblend spaces replace`.",
        ),
        (
            [item.token_id for key, item in other.join_tokens.items() if _is_lost(base, key)],
            f"Not kept: the join tokens that only {name} has",
            "If a device needs one, give it another from `protoblend sites join-token create`.",
        ),
    ]
    return [f"{text}: {', '.join(sorted(keys))}. {advice}" for keys, text, advice in rows if keys]
