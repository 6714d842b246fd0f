"""Prometheus gauges, read from the node's state at each scrape. No label holds a site identifier.

A gauge that the node cannot know is left out, so that a stale value never hides or raises an alert.
"""

import contextlib
from collections.abc import Iterator

from cryptography import x509
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from protoblend.commit_log.state import ClusterState
from protoblend.node.monitoring.status import create_node_status
from protoblend.node.node import Node

_Gauge = tuple[str, str, float]


class GaugeCollector(Collector):
    def __init__(self, node: Node) -> None:
        self._node = node
        bundle, files = node.bundle, node.config.files
        self._certificate_paths = {
            "ca": bundle.resolve_path(files.ca_certificate),
            "node": bundle.resolve_path(files.node_certificate),
            "server": bundle.resolve_path(files.server_certificate),
        }

    def collect(self) -> Iterator[Metric]:
        gauges = self._list_node_gauges()
        if self._node.follower.failure is None:
            gauges += self._list_round_gauges(self._node.follower.state)
        for name, description, value in gauges:
            yield GaugeMetricFamily(f"protoblend_{name}", description, value)
        yield CounterMetricFamily(
            "protoblend_repaired_records",
            "Records that this node lacked and fetched from another.",
            self._node.repairer.repaired_record_count,
        )
        yield self._collect_certificate_expiries()

    def _list_node_gauges(self) -> list[_Gauge]:
        node = self._node
        status = create_node_status(node)
        aggregator_names = {summary.name for summary in status.nodes if summary.is_voter}
        ready_names = {summary.name for summary in status.nodes if summary.ready}
        gauges: list[_Gauge] = [
            ("ready", "1 if /readyz answers 200.", node.name in ready_names),
            ("commit_log", "1 if this node can read the commit log.", status.has_commit_log),
            ("quorum", "1 if, besides, a majority of aggregators is ready.", status.has_quorum),
            (
                "kernel_verified",
                "1 once the kernel has reproduced its golden digest.",
                node.is_kernel_verified.is_set(),
            ),
            ("etcd_leader", "1 if this node's etcd member leads.", node.role.is_etcd_leader()),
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
                len(node.repairer.lost_segments),
            ),
            (
                "disk_failing",
                "1 if the data directory fails its probe, or failed the last write.",
                bool(node.role.get_disk_failure() or node.replicator.replica.failure),
            ),
            (
                "disk_reserved_bytes",
                "The node stores no upload below this much free space.",
                node.config.min_free_disk_bytes,
            ),
        ]
        with contextlib.suppress(OSError):
            free_bytes = node.store.get_free_bytes()
            gauges.append(("disk_free_bytes", "Free space in the data directory.", free_bytes))
        return gauges

    def _list_round_gauges(self, state: ClusterState) -> list[_Gauge]:
        node, receipts, closed_round = self._node, state.open_round, state.newest_closed_round
        overdue_seconds = node.heartbeats.get_cluster_time() - receipts.record.closes_at
        pending_seconds = 0.0
        if closed_round is not None and node.scheduler.computed_round < closed_round:
            pending_seconds = node.clock.get_seconds_since_close(closed_round)
        return [
            ("open_round", "The open round.", state.round),
            ("open_round_sites", "Sites with an upload in the open round.", len(receipts.site_ids)),
            ("open_round_uploads", "Uploads in the open round.", receipts.upload_count),
            (
                "round_overdue_seconds",
                "Time since the open round should have closed.",
                max(0.0, overdue_seconds),
            ),
            (
                "computed_round",
                "The newest round whose shards this node has computed.",
                node.scheduler.computed_round,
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

    def _collect_certificate_expiries(self) -> Metric:
        family = GaugeMetricFamily(
            "protoblend_certificate_expiry_timestamp_seconds",
            "When the first certificate in the file expires.",
            labels=["certificate"],
        )
        for name, path in self._certificate_paths.items():
            # The certificate reload logs an unreadable file.
            with contextlib.suppress(OSError, ValueError):
                certificate = x509.load_pem_x509_certificates(path.read_bytes())[0]
                family.add_metric([name], certificate.not_valid_after_utc.timestamp())
        return family
