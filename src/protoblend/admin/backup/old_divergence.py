"""Finds the merges that the audit logs are too short to decide. See journal/restore-sources.md."""

from collections.abc import Sequence

from protoblend.admin.backup import lineage
from protoblend.admin.backup.histories import History
from protoblend.commit_log.registry import Registry
from protoblend.commit_log.site_changes import strip_site_changes

_MAX_LISTED_NAME_COUNT = 20


def can_compare_audit_logs(first: Registry, second: Registry) -> bool:
    """Return whether every entry that either audit log has dropped is from their shared past."""
    longer, shorter = sorted([first, second], key=_count_dropped_entries)
    return not _count_dropped_entries(shorter) or any(
        strip_site_changes(entry) in map(strip_site_changes, longer.audit_log)
        for entry in shorter.audit_log[:1]
    )


def is_taken_over(history: History, merged: Sequence[History]) -> bool:
    """Return whether one of `merged` was restored from `history`, which has not changed since."""
    cluster_ids = {item.cluster.config.cluster_id for item in merged}
    return any(
        link.cluster_id in cluster_ids and history.registry.revision <= link.merged_revision
        for link in lineage.list_successors(history.cluster.directory)
    )


def describe_differences(first: Registry, second: Registry) -> str:
    """Name the operators and sites with different tokens or exclusions, or return ""."""
    first_items, second_items = map(_collect_credentials, (first, second))
    names = list(dict.fromkeys(name for _, name, _ in sorted(first_items ^ second_items)))
    remaining_count = len(names) - _MAX_LISTED_NAME_COUNT
    suffix = f" and {remaining_count} more" if remaining_count > 0 else ""
    return ", ".join(names[:_MAX_LISTED_NAME_COUNT]) + suffix


def _count_dropped_entries(registry: Registry) -> int:
    return registry.revision - len(registry.audit_log)


def _collect_credentials(registry: Registry) -> set[tuple[str, str, bytes]]:
    return {
        *(("operator", name, item.verifier) for name, item in registry.operators.items()),
        *(("site", key, site.verifier) for key, site in registry.sites.items() if not site.revoked),
        *(("exclusion", site_id, b"") for site_id in registry.excluded_sites),
    }
