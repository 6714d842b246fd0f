"""Decides whether an aggregator may start its etcd member. Pure.

etcd itself will vote with an empty or old disk, and so lose acknowledged writes.
"""

import enum
from collections.abc import Collection, Mapping
from typing import NamedTuple

import msgspec

from protoblend.commit_log.voters import get_majority_size
from protoblend.membership.disk.identity import DiskStatus, Progress
from protoblend.membership.etcd.versions import MinorVersion


class DiskReport(msgspec.Struct, frozen=True):
    """What an aggregator has fsynced about itself and about the others."""

    status: DiskStatus
    progress: Progress
    progress_by_node: dict[str, Progress] = msgspec.field(name="peer_progress")
    # A node below feature level 3 omits these fields.
    etcd_cluster_version: MinorVersion = ()
    etcd_program_version: MinorVersion = ()


class Action(enum.Enum):
    WAIT = enum.auto()
    BOOTSTRAP = enum.auto()
    START = enum.auto()
    # Try to rejoin through a quorum of the others. The guard may still approve the disk later.
    REJOIN = enum.auto()
    # Record durably that the disk is behind, then rejoin.
    INVALIDATE = enum.auto()


class Decision(NamedTuple):
    action: Action
    reason: str


def decide_start(
    name: str, own: DiskReport, aggregator_names: Collection[str], reports: Mapping[str, DiskReport]
) -> Decision:
    """`reports` holds the answers that other aggregators gave after `own` was read from disk."""
    if own.status == "lost":
        return Decision(Action.REJOIN, "the disk is empty, old or damaged")
    if observer := _find_newer_record(name, own, reports):
        return Decision(Action.INVALIDATE, f"{observer} knows a newer disk state of this node")
    if name not in aggregator_names:
        return Decision(Action.REJOIN, "this node is not an aggregator yet")
    other_names = [other for other in aggregator_names if other != name]
    unresponsive_names = [other for other in other_names if other not in reports]
    majority_size = get_majority_size(len(aggregator_names))

    if own.status == "new":
        unconfirmed = [
            other
            for other in other_names
            if other not in reports or name not in reports[other].progress_by_node
        ]
        if unconfirmed:
            return Decision(
                Action.WAIT,
                f"the disk is empty; waiting for {', '.join(unconfirmed)} to confirm that this "
                "node is new, or for any aggregator that knew its previous disk",
            )
        return Decision(Action.BOOTSTRAP, "every other aggregator confirms that this node is new")

    if own.status == "intact":
        if len(aggregator_names) - len(unresponsive_names) < majority_size:
            return Decision(
                Action.WAIT,
                f"waiting for a majority to confirm the disk; no answer from "
                f"{', '.join(unresponsive_names)}",
            )
        return Decision(Action.START, "a majority confirms the disk")

    if not unresponsive_names:
        everyone = {other: reports[other] for other in other_names} | {name: own}
        suspects = {other: item for other, item in everyone.items() if item.status != "intact"}
        if len(everyone) - len(suspects) < majority_size and all(
            item.status == "copied" and not _find_newer_record(other, item, everyone)
            for other, item in suspects.items()
        ):
            return Decision(Action.START, "every aggregator answers and no disk is behind")
    return Decision(Action.REJOIN, "the files were copied, restored or had their owner changed")


def _find_newer_record(
    name: str, report: DiskReport, reports: Mapping[str, DiskReport]
) -> str | None:
    """Return an aggregator whose record of `name` is ahead of `report`."""
    for observer, observer_report in reports.items():
        recorded = observer_report.progress_by_node.get(name)
        if recorded is not None and report.progress.is_behind(recorded):
            return observer
    return None
