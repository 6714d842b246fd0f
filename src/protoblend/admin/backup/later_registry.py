"""Decides which sites, operators and tokens a restored or recovered cluster starts with."""

from typing import NamedTuple

from protoblend.admin.backup.histories import History, HistoryReader, Relation, get_highest_round
from protoblend.admin.backup.old_divergence import (
    can_compare_audit_logs,
    describe_differences,
    is_taken_over,
)
from protoblend.admin.backup.registry_merge import (
    copy_registry,
    list_missing_changes,
    merge_registry,
    revoke_withdrawn_tokens,
)
from protoblend.admin.errors import AdminError
from protoblend.commit_log.registry import Registry


class LaterRegistry(NamedTuple):
    registry: Registry
    # The named cluster, and then those that have replaced it.
    current: list[History]
    # Every cluster whose changes count.
    merged: list[History]
    # Whether every change of the `current` clusters was found.
    is_complete: bool
    # Changes that were found, but are not in `registry`.
    omissions: list[str]
    # Of every cluster that was read, and of the backup.
    highest_round: int
    # The sites whose tokens a merge has revoked, because it could not order their changes.
    doubtful_site_ids: list[str]

    def require_every_change(self, incomplete_reason: str, trust_option: str) -> None:
        """Raises `AdminError` if a withdrawn token could work again."""
        if reasons := [*([] if self.is_complete else [incomplete_reason]), *self.omissions]:
            raise AdminError(
                f"{'; '.join(reasons)}; or pass {trust_option} and repeat those changes"
            )


def find_later_registry(reader: HistoryReader) -> LaterRegistry:
    """Merge the changes of the clusters that sites have used, and those of the backup."""
    named, backup = reader.histories[0], reader.backup
    merged = [history for history in reader.histories if history.relation <= Relation.EARLIER]
    registry = copy_registry(named.registry)
    omissions = [
        f"{directory} was restored from this cluster, but its later changes cannot all be read; "
        "if sites used it, pass its present directory as --cluster"
        for directory in reader.unknown_directories
    ]
    doubtful_ids: set[str] = set()

    def merge_changes(name: object, other: Registry, is_included: bool) -> None:
        """`is_included` says that `registry` is known to have every change of `other`."""
        if not can_compare_audit_logs(registry, other):
            if is_included:
                return
            if names := describe_differences(registry, other):
                omissions.append(
                    f"{named.cluster.directory} and {name} diverged before the oldest audit entry, "
                    f"so it is unknown which of them has withdrawn {names}; if sites used another "
                    "cluster last, pass its directory as --cluster"
                )
            revoke_withdrawn_tokens(registry, other)
        result = merge_registry(registry, other)
        doubtful_ids.update(result.doubtful_site_ids)
        if commands := [f"`{item}`" for item in dict.fromkeys(result.lost_commands)]:
            omissions.append(
                f"operators were changed both in {named.cluster.directory} and in {name}, so "
                f"these commands must be run again: {', '.join(commands)}"
            )

    def check_copy(name: object, other: Registry) -> None:
        if list_missing_changes(registry, other):
            omissions.append(
                f"sites or operators were changed in {name}, a copy at other addresses; if sites "
                "use that copy, pass its directory as --cluster"
            )

    for index, history in enumerate(merged[1:], 1):
        is_included = is_taken_over(history, merged[:index])
        merge_changes(history.cluster.directory, history.registry, is_included)
    if backup is not None:
        if reader.relations.get(backup.cluster_id, Relation.EARLIER) > Relation.EARLIER:
            check_copy("the cluster that the backup was made of", backup.state)
        is_included = any(item.cluster.config.cluster_id == backup.cluster_id for item in merged)
        merge_changes("the backup", backup.state, is_included)
    for history in reader.histories:
        if history.relation is Relation.UNDECIDED:
            check_copy(history.cluster.directory, history.registry)
    return LaterRegistry(
        registry,
        [history for history in merged if history.relation is Relation.CURRENT],
        merged,
        named.source is not None,
        omissions,
        max(reader.highest_round, get_highest_round(backup.state) if backup else 0),
        sorted(key for key in doubtful_ids & registry.sites.keys() if not registry.has_token(key)),
    )
