"""Combines the registries of two clusters that share a past.

Their revisions cannot be compared. A restore keeps the audit log, so the entries that only one of
them has are the changes that the other lacks.
"""

import copy
import math
from collections.abc import Collection, Iterable
from typing import TypeVar

from msgspec.structs import replace

from protoblend.commit_log.commands import AuditRecord
from protoblend.commit_log.registry import KEY_ACTIONS, Registry
from protoblend.protocol.admin import Cohort

_Item = TypeVar("_Item")

_TOKEN_WITHDRAWALS = {"sites revoke", "sites rotate", "sites delete"}
_TOKEN_ISSUES = {"sites enroll", "sites rotate"}
_SITE_ACTIONS = {*_TOKEN_WITHDRAWALS, "sites enroll", "sites exclude", "sites include"}
_OPERATOR_ACTIONS = {*KEY_ACTIONS, "operators add"}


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


def merge_registry(registry: Registry, other: Registry) -> list[str]:
    """Add the changes of `other` to `registry`. Return the commands that could not be added.

    No token that either has withdrawn stays valid, except the admin token, which must exist.
    """
    own_changes = list_missing_changes(other, registry)
    other_changes = list_missing_changes(registry, other)
    lost_commands: list[str] = []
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
        lost_commands += _merge_sites(registry, other, own_changes, other_changes, has_other_keys)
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
    registry.audit_log += entries
    registry.revision += len(entries)
    return lost_commands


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
    known_entries = set(registry.audit_log)
    return [entry for entry in other.audit_log[start:] if entry not in known_entries]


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
) -> list[str]:
    """`has_other_keys` says whether `registry` has every site key of `other`."""
    keyless_ids = []
    own_ids, other_ids = (_collect_names(e, ["sites enroll"]) for e in (own_changes, other_changes))
    # An audit entry does not say whether it changed tags, so an enrollment is assumed to have.
    cohorts = {
        site_id: source.get_cohort(site_id)
        for source, site_ids in ((registry, own_ids - other_ids), (other, other_ids - own_ids))
        for site_id in site_ids & source.sites.keys()
    }
    # A rotation can also set tags, and only a deletion clears them.
    deleted_ids = _collect_names([*own_changes, *other_changes], ["sites delete"])
    for source, changes in (registry, own_changes), (other, other_changes):
        rotated_ids = _collect_names(changes, ["sites rotate"]) - deleted_ids
        for site_id in rotated_ids & cohorts.keys() & source.sites.keys():
            enrolled, rotated = cohorts[site_id], source.get_cohort(site_id)
            cohorts[site_id] = Cohort(
                enrolled.room_type or rotated.room_type, enrolled.hardware or rotated.hardware
            )
    superseded_ids = _list_superseded_sites(registry, other, own_changes, other_changes)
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
            cohort_index=_add_item(registry.cohorts, other.cohorts[site.cohort_index]),
            recipient_set_index=_add_item(registry.recipient_sets, recipients),
        )
    for site_id in sorted(cohorts.keys() & registry.sites.keys()):
        index = _add_item(registry.cohorts, cohorts[site_id])
        registry.sites[site_id] = replace(registry.sites[site_id], cohort_index=index)
    for site_id in other_ids:
        own_site, site = registry.sites.get(site_id), other.sites.get(site_id)
        if own_site and site and own_site.verifier == site.verifier:
            names = {*registry.recipient_sets[own_site.recipient_set_index]}
            names.update(other.recipient_sets[site.recipient_set_index])
            index = _add_item(registry.recipient_sets, tuple(sorted(names)))
            registry.sites[site_id] = replace(own_site, recipient_set_index=index)
    _merge_exclusions(registry, other, own_changes, other_changes, set(superseded_ids))
    return [" ".join(["sites enroll", *keyless_ids])] if keyless_ids else []


def _merge_exclusions(
    registry: Registry,
    other: Registry,
    own_changes: list[AuditRecord],
    other_changes: list[AuditRecord],
    superseded_ids: set[str],
) -> None:
    """The later change counts. A deletion also ends an exclusion, if the merge has kept it."""
    actions = ["sites exclude", "sites include"]
    own_times, other_times = (
        _collect_times(changes, [*actions, "sites delete"])
        for changes in (own_changes, other_changes)
    )
    changed_ids = _collect_names(other_changes, actions) | superseded_ids
    for site_id in changed_ids & other_times.keys() & registry.sites.keys():
        if other_times[site_id] < own_times.get(site_id, -math.inf):
            continue
        if site_id in other.excluded_sites:
            registry.excluded_sites.add(site_id)
        elif site_id in other.sites:
            registry.excluded_sites.discard(site_id)


def _list_superseded_sites(
    registry: Registry,
    other: Registry,
    own_changes: list[AuditRecord],
    other_changes: list[AuditRecord],
) -> list[str]:
    """Return the sites whose records in `other` replace those in `registry`.

    A restored cluster's token generations are above those of its source, whatever the clocks say.
    """
    histories = own_changes, other_changes
    own_times, other_times = (_collect_times(item, _TOKEN_WITHDRAWALS) for item in histories)
    own_issues, other_issues = map(_collect_issue_times, histories)

    def is_superseded(site_id: str) -> bool:
        next_generation = registry.get_next_generation(site_id)
        has_newer_token = _has_newer_token(other, registry, site_id)
        # A token that was issued after a withdrawal stays, if its generation proves that it is new.
        if has_newer_token and other_issues.get(site_id, 0) > own_times.get(site_id, math.inf):
            return True
        is_issued_later = own_issues.get(site_id, 0) > other_times.get(site_id, math.inf)
        if is_issued_later and _has_newer_token(registry, other, site_id):
            return False
        if site_id not in other_times:
            # A repeated enrollment shows the old token, which `registry` may have withdrawn.
            if registry.has_token(site_id):
                return has_newer_token
            return other.has_token(site_id) and site_id not in own_times
        if site_id not in own_times:
            return True
        is_later = other_times[site_id] > own_times[site_id]
        if other.has_token(site_id):
            return has_newer_token and is_later
        return is_later or other.min_token_generation > next_generation

    site_ids = other_times.keys() | _collect_names(other_changes, ["sites enroll"])
    return sorted(filter(is_superseded, site_ids))


def _has_newer_token(registry: Registry, other: Registry, site_id: str) -> bool:
    """Return whether the site has a token in `registry` that `other` cannot have had."""
    next_generation = other.get_next_generation(site_id)
    return (
        registry.has_token(site_id) and registry.sites[site_id].token_generation >= next_generation
    )


def _collect_times(entries: list[AuditRecord], actions: Collection[str]) -> dict[str, float]:
    """Return the time of each site's last entry with one of `actions`."""
    return {key: entry.time for entry in entries for key in _collect_names([entry], actions)}


def _collect_issue_times(entries: list[AuditRecord]) -> dict[str, float]:
    """Return the time of each site's last token. An enrollment after an issue only shows it."""
    times: dict[str, float] = {}
    for entry in entries:
        for site_id in _collect_names([entry], _TOKEN_WITHDRAWALS):
            times.pop(site_id, None)
        for site_id in _collect_names([entry], _TOKEN_ISSUES):
            times.setdefault(site_id, entry.time)
    return times


def _add_item(items: list[_Item], item: _Item) -> int:
    """Return the index of `item`, which is appended if it is new."""
    if item not in items:
        items.append(item)
    return items.index(item)


def _revoke_replaced_tokens(registry: Registry, other: Registry) -> None:
    """Keep the withdrawals that have no audit entry, such as those of feature level 1."""
    for site_id, other_site in other.sites.items():
        if (site := registry.sites.get(site_id)) is not None and (
            (other_site.revoked and other_site.token_generation == site.token_generation)
            or (other_site.needs_import and other_site.token_generation > site.token_generation)
        ):
            registry.sites[site_id] = replace(site, revoked=True, verifier=b"")
