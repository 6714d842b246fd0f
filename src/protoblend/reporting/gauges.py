"""Prometheus gauges, read from the node's state at each scrape. No label holds a site identifier.

A gauge that the node cannot know is left out, so that a stale value never hides or raises an alert.
"""

import contextlib
from collections.abc import Iterator

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from protoblend.config.node import NodeBundle
from protoblend.config.tls import read_certificate_expiries
from protoblend.control.archive.repair import Repairer
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.membership.roles import Role
from protoblend.control.state.machine import ClusterState
from protoblend.protocol.admin import BACKUP_ACTION
from protoblend.replication.replica import Replica
from protoblend.reporting.status import StatusReader
from protoblend.rounds.clock import RoundClock
from protoblend.rounds.compute_client import ComputeClient

_Gauge = tuple[str, str, float]


class NodeCollector(Collector):
    def __init__(
        self,
        bundle: NodeBundle,
        status: StatusReader,
        role: Role,
        replica: Replica,
        repairer: Repairer,
        compute: ComputeClient,
    ) -> None:
        self._bundle = bundle
        self._status = status
        self._role = role
        self._replica = replica
        self._repairer = repairer
        self._compute = compute

    def collect(self) -> Iterator[Metric]:
        yield from map(_create_gauge, self._list_gauges())
        yield CounterMetricFamily(
            "protoblend_repaired_records",
            "Records that this node lacked and fetched from another.",
            self._repairer.repaired_record_count,
        )
        yield self._collect_certificate_expiries()

    def _list_gauges(self) -> list[_Gauge]:
        status = self._status.read_status()
        aggregator_names = {summary.name for summary in status.nodes if summary.is_voter}
        ready_names = {summary.name for summary in status.nodes if summary.ready}
        gauges: list[_Gauge] = [
            ("ready", "1 if /readyz answers 200.", status.name in ready_names),
            ("commit_log", "1 if this node can read the commit log.", status.has_commit_log),
            ("quorum", "1 if, besides, a majority of aggregators is ready.", status.has_quorum),
            (
                "kernel_verified",
                "1 once the kernel has reproduced its golden digest.",
                self._compute.status.is_kernel_verified,
            ),
            ("etcd_leader", "1 if this node's etcd member leads.", self._role.is_etcd_leader()),
            ("aggregators", "Voting nodes.", len(aggregator_names)),
            (
                "ready_aggregators",
                "Voting nodes that are live and ready.",
                len(ready_names & aggregator_names),
            ),
            (
                "ready_workers",
                "Other nodes that are live and ready.",
                len(ready_names - aggregator_names),
            ),
            (
                "lost_segments",
                "Segments with a record that no aggregator holds.",
                len(self._repairer.lost_segments),
            ),
            (
                "disk_failing",
                "1 if the data directory fails its probe, or failed the last write.",
                bool(self._role.get_disk_failure() or self._replica.failure),
            ),
            (
                "disk_reserved_bytes",
                "The node stores no upload below this much free space.",
                self._bundle.config.min_free_disk_bytes,
            ),
        ]
        with contextlib.suppress(OSError):
            free_bytes = self._replica.store.get_free_bytes()
            gauges.append(("disk_free_bytes", "Free space in the data directory.", free_bytes))
        return gauges

    def _collect_certificate_expiries(self) -> Metric:
        family = GaugeMetricFamily(
            "protoblend_certificate_expiry_timestamp_seconds",
            "When the first certificate in the file expires.",
            labels=["certificate"],
        )
        for name, expires_at in read_certificate_expiries(self._bundle).items():
            family.add_metric([name], expires_at)
        return family


class RoundCollector(Collector):
    def __init__(
        self,
        follower: LogFollower,
        clock: RoundClock,
        compute: ComputeClient,
    ) -> None:
        self._follower = follower
        self._clock = clock
        self._compute = compute

    def collect(self) -> Iterator[Metric]:
        if self._follower.failure is None:
            yield from map(_create_gauge, self._list_gauges(self._follower.state))

    def _list_gauges(self, state: ClusterState) -> list[_Gauge]:
        receipts, closed_round = state.open_round, state.newest_closed_round
        pending_seconds = 0.0
        if closed_round is not None and self._compute.computed_round < closed_round:
            pending_seconds = self._clock.get_seconds_since_close(closed_round)
        backups = (entry for entry in reversed(state.audit_log) if entry.action == BACKUP_ACTION)
        return [
            (
                "last_backup_timestamp_seconds",
                "When the newest complete backup in the audit log ended, or 0.",
                next((entry.time for entry in backups), 0),
            ),
            ("open_round", "The open round.", state.round),
            ("open_round_sites", "Sites with an upload in the open round.", len(receipts.site_ids)),
            ("open_round_uploads", "Uploads in the open round.", receipts.upload_count),
            (
                "round_overdue_seconds",
                "Time since the open round should have closed.",
                self._clock.get_overdue_seconds(),
            ),
            (
                "computed_round",
                "The newest round whose shards this node has computed.",
                self._compute.computed_round,
            ),
            (
                "blends_pending_seconds",
                "Time since the newest close while this node has shards to compute, else 0.",
                pending_seconds,
            ),
            (
                "closed_round_sites",
                "Sites in the newest closed round.",
                state.closed_rounds[closed_round].site_count if closed_round else 0,
            ),
            ("enrolled_sites", "Enrolled sites, including revoked ones.", len(state.sites)),
            ("excluded_sites", "Sites that are nobody's peer.", len(state.excluded_sites)),
        ]


def _create_gauge(gauge: _Gauge) -> Metric:
    name, description, value = gauge
    return GaugeMetricFamily(f"protoblend_{name}", description, value)
