"""Decides whether an aggregator may start its etcd member. Pure.

etcd itself will vote with an empty or old disk, and so lose acknowledged writes.
"""

import enum
from collections.abc import Collection, Mapping
from typing import NamedTuple

import msgspec

from protoblend.control.etcd.versions import MinorVersion
from protoblend.control.membership.disk.identity import DiskStatus, Progress
from protoblend.protocol.admin import NodeAddress
from protoblend.replication.voters import get_majority_size


class DiskReport(msgspec.Struct, frozen=True):
    """What an aggregator has fsynced about itself and about the others."""

    status: DiskStatus
    progress: Progress
    progress_by_node: dict[str, Progress] = msgspec.field(name="peer_progress")
    etcd_cluster_version: MinorVersion = ()
    etcd_program_version: MinorVersion = ()
    # The newest membership that the node has saved:
    voters: list[NodeAddress] = []
    membership_epoch: int = 0
    # See `Founding`. Only a new disk has an obstacle.
    has_started: bool = False
    has_snapshot: bool = False
    founding_obstacle: str | None = None
    # See `LearnerHandshake`. 0 means no learner.
    learner_id: int = 0
    confirmed_learner_id: int = 0
    # The epoch of this node's admission if that is failing, so that another node may go first.
    failing_epoch: int | None = None
    # Whether another file of etcd's log could make the node refuse uploads.
    is_nearly_full: bool = False

    @property
    def is_active(self) -> bool:
        """Whether the disk holds an etcd member of a cluster."""
        return self.status in ("intact", "copied")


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
        if obstacle := _find_founding_obstacle(own, reports):
            return Decision(Action.REJOIN, obstacle)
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
    return Decision(Action.REJOIN, "the files were copied or restored")


def has_lost_majority(aggregator_names: Collection[str], reports: Mapping[str, DiskReport]) -> bool:
    """Return whether too few disks hold an etcd member, even if each unreachable one does."""
    lost_count = sum(name in reports and not reports[name].is_active for name in aggregator_names)
    return len(aggregator_names) - lost_count < get_majority_size(len(aggregator_names))


def find_fork_observer(name: str, own: DiskReport, reports: Mapping[str, DiskReport]) -> str | None:
    """Return an aggregator of another founding of this cluster.

    One history admits one disk of a node in each epoch. Neither side may rejoin the other, because
    its log would be applied to a state that it did not produce.
    """
    for observer, report in reports.items():
        recorded = report.progress_by_node.get(name)
        if own.is_active and report.is_active and recorded and _is_rival(own.progress, recorded):
            # A clone of another node's disk has the same history.
            known = report.progress, *report.progress_by_node.values()
            if all(progress.disk_id != own.progress.disk_id for progress in known):
                return observer
    return None


def _is_rival(first: Progress, second: Progress) -> bool:
    return first.disk_epoch == second.disk_epoch and first.disk_id != second.disk_id


def _find_founding_obstacle(own: DiskReport, reports: Mapping[str, DiskReport]) -> str | None:
    if own.founding_obstacle:
        return own.founding_obstacle
    # An active founder vouches for a disk that it recorded before the cluster first ran.
    has_witness = any(report.is_active for report in reports.values())
    for other, report in reports.items():
        if report.has_snapshot and not own.has_snapshot:
            return f"the disk is empty, but {other} has the state of a restored cluster"
        if report.has_started and not has_witness:
            return f"the disk is empty, but {other} knows that the cluster has run before"
    return None


def _find_newer_record(
    name: str, report: DiskReport, reports: Mapping[str, DiskReport]
) -> str | None:
    """Return an aggregator whose record of `name` is ahead of `report`."""
    for observer, observer_report in reports.items():
        recorded = observer_report.progress_by_node.get(name)
        if recorded is None or not report.progress.is_behind(recorded):
            continue
        # Nodes that start before their disks are mounted record each other's empty directories.
        is_unconfirmed = not observer_report.is_active and _is_rival(report.progress, recorded)
        if not (is_unconfirmed and report.is_active):
            return observer
    return None
