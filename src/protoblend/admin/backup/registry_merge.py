"""Combines the registries of two clusters that share a past.

Their revisions cannot be compared. A restore keeps the audit log, so the entries that only one of
them has are the changes that the other lacks.
"""

import copy
import math
from collections.abc import Callable, Collection, Iterable
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from protoblend.commit_log.commands import AuditRecord
from protoblend.commit_log.registry import KEY_ACTIONS, Registry
from protoblend.commit_log.site_changes import (
    TAG_FLAGS,
    TOKEN_FLAG,
    decode_site_changes,
    strip_site_changes,
)
from protoblend.protocol.admin import Cohort

_Item = TypeVar("_Item")

_TOKEN_WITHDRAWALS = {"sites revoke", "sites rotate", "sites delete"}
_TOKEN_ISSUES = {"sites enroll", "sites rotate"}
_SITE_ACTIONS = {*_TOKEN_WITHDRAWALS, "sites enroll", "sites exclude", "sites include"}
_OPERATOR_ACTIONS = {*KEY_ACTIONS, "operators add"}


class MergeResult(NamedTuple):
    # The commands that could not be added.
    lost_commands: list[str]
    # The sites whose tokens were revoked, because either registry may have withdrawn them.
    doubtful_site_ids: list[str]


def copy_registry(registry: Registry) -> Registry:
    names = Registry.__struct_fields__
    return Registry(**{name: copy.copy(getattr(registry, name)) for name in names})


def list_missing_changes(registry: Registry, other: Registry) -> list[AuditRecord]:
    """Return the changes of sites and operators that `other` has and `registry` lacks."""
    actions = _SITE_ACTIONS | _OPERATOR_ACTIONS
    return [entry for entry in _list_missing_entries(registry, other) if entry.action in actions]


def may_lack_withdrawals(registry: Registry, later: Registry) -> bool:
    """Return whether `later` may have withdrawn a site since `registry`."""
    entries, actions = (
        _list_missing_entries(registry, later),
        {*_TOKEN_WITHDRAWALS, "sites exclude"},
    )
    return (
        # The audit log drops its oldest entries.
        later.revision - registry.revision > len(entries)
        or any(entry.action in actions for entry in entries)
        or not later.excluded_sites <= registry.excluded_sites
        or any(
            (other := later.sites.get(site_id)) is None
            or (other.revoked, other.token_generation) != (site.revoked, site.token_generation)
            for site_id, site in registry.sites.items()
        )
    )


def merge_registry(registry: Registry, other: Registry) -> MergeResult:
    """Add the changes of `other` to `registry`.

    No token that either has withdrawn stays valid, except the admin token, which must exist.
    """
    own_changes = list_missing_changes(other, registry)
    other_changes = list_missing_changes(registry, other)
    result = MergeResult([], [])
    # Feature level 1 has no audit log.
    if (other_changes and not own_changes) or not (registry.sites or registry.revision):
        older = copy_registry(registry)
        registry.adopt_registry(copy_registry(other))
        other = older
    elif other_changes:
        lost_commands = _merge_operators(registry, other, own_changes, other_changes)
        has_other_keys = registry.operators is other.operators or not any(
            entry.action in KEY_ACTIONS for entry in other_changes
        )
        result = _merge_sites(registry, other, own_changes, other_changes, has_other_keys)
        result = result._replace(lost_commands=lost_commands + result.lost_commands)
        registry.operators = dict(registry.operators)
    _revoke_replaced_tokens(registry, other)
    registry.min_token_generation = max(registry.min_token_generation, other.min_token_generation)
    for name, count in other.disclosed_key_counts.items():
        count = max(min(count, registry.site_key_count), registry.disclosed_key_counts.get(name, 0))
        registry.disclosed_key_counts[name] = count
    # The audit log lists a change of operators only if it has taken effect.
    entries = [
        entry
        for entry in _list_missing_entries(registry, other)
        if entry.action not in _OPERATOR_ACTIONS - {"operators remove"}
        or registry.operators == other.operators
    ]
    _keep_entries_stripped(registry, other)
    registry.audit_log += entries
    registry.revision += len(entries)
    return result


def revoke_withdrawn_tokens(registry: Registry, other: Registry) -> None:
    """Keep each withdrawal that `other` still lists, if the audit logs cannot be compared."""
    for site_id in _collect_names(other.audit_log, _TOKEN_WITHDRAWALS) & registry.sites.keys():
        site = registry.sites[site_id]
        is_valid = other.has_token(site_id) and other.sites[site_id].verifier == site.verifier
        if not is_valid and site.token_generation < other.get_next_generation(site_id):
            registry.sites[site_id] = replace(site, revoked=True, verifier=b"")


def _list_missing_entries(registry: Registry, other: Registry) -> list[AuditRecord]:
    """The entries that the audit log of `registry` has dropped count as shared."""
    dropped_count = registry.revision - len(registry.audit_log)
    start = max(dropped_count - (other.revision - len(other.audit_log)), 0)
    known_entries = set(map(strip_site_changes, registry.audit_log))
    return [e for e in other.audit_log[start:] if strip_site_changes(e) not in known_entries]


def _list_shared_entries(registry: Registry, other: Registry) -> list[AuditRecord]:
    """Each has its `site_changes` if either copy has them."""
    copies = {strip_site_changes(entry): entry for entry in other.audit_log}
    pairs = ((entry, copies.get(strip_site_changes(entry))) for entry in registry.audit_log)
    return [entry if entry.site_changes else item for entry, item in pairs if item is not None]


def _keep_entries_stripped(registry: Registry, other: Registry) -> None:
    """Remove the `site_changes` that `other` lacks.

    An earlier merge may have chosen its token without them. They would then attribute that token
    to an entry that has not issued it.
    """
    other_entries = set(other.audit_log)
    registry.audit_log = [
        stripped if (stripped := strip_site_changes(entry)) in other_entries else entry
        for entry in registry.audit_log
    ]


def _collect_names(entries: Iterable[AuditRecord], actions: Collection[str]) -> set[str]:
    """Return the sites or operators that the entries with one of `actions` name."""
    details = (entry.decode_entry().detail for entry in entries if entry.action in actions)
    return {name for detail in details for name in detail.split(", ")}


def _merge_operators(
    registry: Registry,
    other: Registry,
    own_changes: list[AuditRecord],
    other_changes: list[AuditRecord],
) -> list[str]:
    """The operators hold the sealed site keys, so only those of one registry can be kept."""
    own_commands, other_commands = (
        {f"{e.action} {e.detail}".strip(): e for e in changes if e.action in _OPERATOR_ACTIONS}
        for changes in (own_changes, other_changes)
    )
    if other_commands and not own_commands:
        registry.operators, registry.site_key_count = other.operators, other.site_key_count
        registry.operators_revision = other.operators_revision
        return []
    removals = ["operators remove"]
    for name in _collect_names(other_changes, removals) - _collect_names(own_changes, removals):
        registry.operators.pop(name, None)
    added_times = _collect_times(own_changes, ["operators add"])
    for name, removed_at in _collect_times(other_changes, removals).items():
        # Its own removal of that operator does not cover one that follows a new token.
        is_removed_later = name not in other.operators and removed_at > added_times.get(
            name, math.inf
        )
        if is_removed_later and name in registry.operators:
            del registry.operators[name]
            own_commands.pop(f"operators remove {name}", None)

    def is_lost(command: str) -> bool:
        if command not in own_commands:
            return True
        # Equal additions issue different tokens, so only a later one replaces that of `other`.
        entry = other_commands[command]
        return (
            entry.action == "operators add"
            and entry.detail.partition(" ")[0] in registry.operators.keys() & other.operators
            and entry.time > own_commands[command].time
        )

    # A removed admin may have the newest site key.
    return [
        "secrets rotate sites" if command.startswith("operators remove") else command
        for command in filter(is_lost, other_commands)
    ]


def _merge_sites(
    registry: Registry,
    other: Registry,
    own_changes: list[AuditRecord],
    other_changes: list[AuditRecord],
    has_other_keys: bool,
) -> MergeResult:
    """`has_other_keys` says whether `registry` has every site key of `other`."""
    keyless_ids = []
    add_cohort = _create_item_adder(registry.cohorts)
    add_recipient_set = _create_item_adder(registry.recipient_sets)
    cohorts = _merge_tags(registry, other, own_changes, other_changes)
    exclusions = _merge_exclusions(registry, other, own_changes, other_changes)
    superseded_ids, doubtful_ids = _compare_tokens(registry, other, own_changes, other_changes)
    # The next merge must not take a token whose record is dropped here for a newer one.
    generations = (
        site.token_generation + 1 for r in (registry, other) for site in r.sites.values()
    )
    registry.min_token_generation = max(registry.min_token_generation, max(generations, default=0))
    for site_id in superseded_ids:
        if (site := other.sites.get(site_id)) is None:
            registry.sites.pop(site_id, None)
            registry.excluded_sites.discard(site_id)
            continue
        if not site.revoked and not has_other_keys:
            site = replace(site, revoked=True, verifier=b"")
            keyless_ids.append(site_id)
        recipients = other.recipient_sets[site.recipient_set_index]
        registry.sites[site_id] = replace(
            site,
            cohort_index=add_cohort(other.cohorts[site.cohort_index]),
            recipient_set_index=add_recipient_set(recipients),
        )
    for site_id in sorted(cohorts.keys() & registry.sites.keys()):
        index = add_cohort(cohorts[site_id])
        registry.sites[site_id] = replace(registry.sites[site_id], cohort_index=index)
    for site_id in doubtful_ids:
        registry.sites[site_id] = replace(registry.sites[site_id], revoked=True, verifier=b"")
    for site_id in _collect_names(other_changes, ["sites enroll"]):
        own_site, site = registry.sites.get(site_id), other.sites.get(site_id)
        if own_site and site and own_site.verifier == site.verifier:
            names = {*registry.recipient_sets[own_site.recipient_set_index]}
            names.update(other.recipient_sets[site.recipient_set_index])
            index = add_recipient_set(tuple(sorted(names)))
            registry.sites[site_id] = replace(own_site, recipient_set_index=index)
    for site_id in exclusions.keys() & registry.sites.keys():
        if exclusions[site_id]:
            registry.excluded_sites.add(site_id)
        else:
            registry.excluded_sites.discard(site_id)
    lost_commands = [" ".join(["sites enroll", *keyless_ids])] if keyless_ids else []
    return MergeResult(lost_commands, doubtful_ids)


def _merge_tags(
    registry: Registry,
    other: Registry,
    own_changes: list[AuditRecord],
    other_changes: list[AuditRecord],
) -> dict[str, Cohort]:
    """Return the merged tags of each site that both have, and that `other_changes` concern."""
    site_ids = _collect_names(other_changes, _SITE_ACTIONS)
    site_ids.update(*(decode_site_changes(entry) or () for entry in other_changes))
    tags: dict[str, dict[str, str]] = {
        site_id: {} for site_id in site_ids & registry.sites.keys() & other.sites.keys()
    }
    for name in TAG_FLAGS:
        own_ranks = _rank_tag_changes(registry, own_changes, name)
        other_ranks = _rank_tag_changes(other, other_changes, name)
        for site_id, values in tags.items():
            is_later = other_ranks.get(site_id, ()) > own_ranks.get(site_id, ())
            values[name] = getattr((other if is_later else registry).get_cohort(site_id), name)
    return {site_id: Cohort(**values) for site_id, values in tags.items()}


def _rank_tag_changes(
    registry: Registry, entries: list[AuditRecord], name: str
) -> dict[str, tuple[int, float]]:
    """Return the certainty and the time of each site's last change of the tag `name`.

    An entry from below feature level 4 does not say whether it has set the tag. It ranks below one
    that does, and a rotation ranks lowest, because only the HTTP API sends tags with it.
    """
    ranks: dict[str, tuple[int, float]] = {}
    for entry in entries:
        if (changes := decode_site_changes(entry)) is not None:
            certainty, site_ids = 2, {key for key in changes if changes[key] & TAG_FLAGS[name]}
        elif entry.action == "sites delete":
            certainty, site_ids = 2, _collect_names([entry], [entry.action])
        else:
            # Neither action clears a tag.
            named_ids = _collect_names([entry], _TOKEN_ISSUES)
            certainty = int(entry.action == "sites enroll")
            site_ids = {key for key in named_ids if getattr(registry.get_cohort(key), name)}
        for site_id in site_ids:
            old_certainty, old_time = ranks.get(site_id, (certainty, entry.time))
            ranks[site_id] = max(certainty, old_certainty), max(entry.time, old_time)
    return ranks


def _merge_exclusions(
    registry: Registry,
    other: Registry,
    own_changes: list[AuditRecord],
    other_changes: list[AuditRecord],
) -> dict[str, bool]:
    """Return whether `other` excludes a site, for those whose last change is in `other`."""
    actions = ["sites exclude", "sites include", "sites delete"]
    own_times, other_times = (_collect_times(e, actions) for e in (own_changes, other_changes))
    site_ids = (other.sites.keys() - registry.sites.keys()) | {
        site_id
        for site_id in other_times.keys() & other.sites.keys()
        if other_times[site_id] >= own_times.get(site_id, -math.inf)
    }
    return {site_id: site_id in other.excluded_sites for site_id in site_ids}


def _compare_tokens(
    registry: Registry,
    other: Registry,
    own_changes: list[AuditRecord],
    other_changes: list[AuditRecord],
) -> tuple[list[str], list[str]]:
    """Return the sites whose last change of the token is in `other`, and those to revoke.

    The entries' times choose the record. Its token stays valid only if an entry that the other
    registry lacks has issued it, so that the other cannot have withdrawn it.
    """
    # After an earlier merge, a token can be from a shared entry that is later than the others.
    changed_ids = _collect_names([*own_changes, *other_changes], _SITE_ACTIONS)
    shared_times = {
        site_id: entry.time
        for entry in _sort_by_time(_list_shared_entries(registry, other))
        for site_id in _collect_token_sites(entry) & changed_ids
    }
    own_times = _collect_token_times(registry, other, own_changes, other_changes, shared_times)
    other_times = _collect_token_times(other, registry, other_changes, own_changes, shared_times)
    superseded_ids = {
        site_id for site_id, time in other_times.items() if time > own_times.get(site_id, -math.inf)
    }
    # A token that has outlasted such an entry is from an enrollment that is not counted here.
    removal_times = _collect_times(
        [*own_changes, *other_changes], _TOKEN_WITHDRAWALS - _TOKEN_ISSUES
    )
    doubtful_ids = []
    for site_id in own_times.keys() & other_times.keys() & shared_times.keys():
        later, earlier = (other, registry) if site_id in superseded_ids else (registry, other)
        last_time = max(own_times[site_id], other_times[site_id])
        if (
            (shared_times[site_id] >= last_time or removal_times.get(site_id) == last_time)
            and later.has_token(site_id)
            and not (earlier.has_token(site_id) and _has_same_token(later, earlier, site_id))
            and not _has_newer_token(later, earlier, site_id)
        ):
            doubtful_ids.append(site_id)
    return sorted(superseded_ids), doubtful_ids


def _collect_token_times(
    registry: Registry,
    other: Registry,
    own_changes: list[AuditRecord],
    other_changes: list[AuditRecord],
    shared_times: dict[str, float],
) -> dict[str, float]:
    """Return when `own_changes` last issued or withdrew each site's token.

    An entry from below feature level 4 does not say whether its enrollment has issued a token or
    only shown it. Such an entry counts only where that can be deduced.
    """
    times: dict[str, float] = {}
    enrollment_times: dict[str, float] = {}
    revoked_ids: set[str] = set()
    for entry in own_changes:
        site_ids = _collect_token_sites(entry)
        if entry.action == "sites enroll" and decode_site_changes(entry) is None:
            for site_id in site_ids:
                enrollment_times[site_id] = min(entry.time, enrollment_times.get(site_id, math.inf))
            site_ids = {
                k for k in site_ids & revoked_ids if times[k] > shared_times.get(k, -math.inf)
            }
        # An earlier merge has appended the entries that later ones overrode.
        latest_ids = {key for key in site_ids if entry.time >= times.get(key, -math.inf)}
        times |= dict.fromkeys(latest_ids, entry.time)
        if entry.action in _TOKEN_ISSUES:
            revoked_ids -= site_ids
        else:
            revoked_ids |= latest_ids
    withdrawn_ids = _collect_names(other_changes, _TOKEN_WITHDRAWALS)
    # Otherwise `other` may lack the entry of a withdrawal: it was at level 1, or has dropped it.
    own_start, other_start = (
        [*map(strip_site_changes, r.audit_log[:1])] for r in (registry, other)
    )
    is_audited = own_start == other_start

    def is_issued(site_id: str) -> bool:
        """Return whether the site's enrollments cannot all have shown a token that both had."""
        if _has_newer_token(registry, other, site_id):
            return True
        if site_id in withdrawn_ids or _has_same_token(registry, other, site_id):
            return False
        is_new_site = is_audited and site_id not in shared_times
        return registry.has_token(site_id) and (is_new_site or not other.has_token(site_id))

    return {key: time for key, time in enrollment_times.items() if is_issued(key)} | times


def _collect_token_sites(entry: AuditRecord) -> set[str]:
    """Return the sites whose tokens `entry` may have issued or withdrawn."""
    if (changes := decode_site_changes(entry)) is not None:
        return {site_id for site_id, flags in changes.items() if flags & TOKEN_FLAG}
    return _collect_names([entry], _TOKEN_ISSUES | _TOKEN_WITHDRAWALS)


def _has_same_token(registry: Registry, other: Registry, site_id: str) -> bool:
    """Return whether both have the same token of the site, even if one has revoked it."""
    site, other_site = registry.sites.get(site_id), other.sites.get(site_id)
    return bool(site and other_site and site.token_generation == other_site.token_generation)


def _has_newer_token(registry: Registry, other: Registry, site_id: str) -> bool:
    """Return whether the site has a token in `registry` that `other` cannot have had."""
    next_generation = other.get_next_generation(site_id)
    return (
        registry.has_token(site_id) and registry.sites[site_id].token_generation >= next_generation
    )


def _collect_times(entries: list[AuditRecord], actions: Collection[str]) -> dict[str, float]:
    """Return the latest time of each site's entries with one of `actions`."""
    return {key: e.time for e in _sort_by_time(entries) for key in _collect_names([e], actions)}


def _sort_by_time(entries: Iterable[AuditRecord]) -> list[AuditRecord]:
    """A merged audit log has one cluster's entries after all of the other's."""
    return sorted(entries, key=lambda entry: entry.time)


def _create_item_adder(items: list[_Item]) -> Callable[[_Item], int]:
    """The result returns an item's index in `items`, to which it appends a new item."""
    indexes = {item: index for index, item in enumerate(items)}

    def add_item(item: _Item) -> int:
        if item not in indexes:
            indexes[item] = len(items)
            items.append(item)
        return indexes[item]

    return add_item


def _revoke_replaced_tokens(registry: Registry, other: Registry) -> None:
    """Keep the withdrawals that have no audit entry, such as those of feature level 1."""
    for site_id, other_site in other.sites.items():
        if (site := registry.sites.get(site_id)) is not None and (
            (other_site.revoked and other_site.token_generation == site.token_generation)
            or (other_site.needs_import and other_site.token_generation > site.token_generation)
        ):
            registry.sites[site_id] = replace(site, revoked=True, verifier=b"")
