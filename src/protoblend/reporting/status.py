"""This node's view of the nodes and the rounds."""

import time
from collections.abc import Callable

from msgspec.structs import replace

from protoblend.config.node import NodeConfig
from protoblend.config.tls import NodeTls
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.membership.heartbeats import FailureDetector, Heartbeat
from protoblend.control.membership.roles import Role
from protoblend.control.state.commands import FEATURE_LEVEL_0_3_1
from protoblend.control.state.machine import ClusterState
from protoblend.protocol.admin import NodeAddress, NodeStatus, NodeSummary, RoundSummary
from protoblend.replication.voters import get_majority_size


class StatusReader:
    def __init__(
        self,
        config: NodeConfig,
        follower: LogFollower,
        heartbeats: FailureDetector,
        role: Role,
        create_heartbeat: Callable[[], Heartbeat],
        tls: NodeTls,
    ) -> None:
        self._config = config
        self._follower = follower
        self._heartbeats = heartbeats
        self._role = role
        self._tls = tls
        self._create_heartbeat = create_heartbeat
        self._name = config.node.name
        self._started_at = time.time()

    def read_status(self) -> NodeStatus:
        state = self._follower.current_state
        heartbeats = self._heartbeats.get_live_heartbeats() | {self._name: self._create_heartbeat()}
        voters = {address.name: address for address in self._role.list_aggregators()}
        addresses = {address.name: address for address in self.list_addresses()}
        removed_names = state.membership.removed_names if state else ()
        summaries = []
        for name, address in sorted((voters | addresses).items()):
            heartbeat = heartbeats.get(name)
            if heartbeat and heartbeat.versions.feature_level < FEATURE_LEVEL_0_3_1:
                detail = "runs a release before 0.3.1, which this cluster does not support"
                heartbeat = replace(heartbeat, ready=False, detail=detail)
            if heartbeat is not None or name not in removed_names:
                summaries.append(
                    NodeSummary(
                        name=name,
                        url=address.url,
                        role=address.role,
                        pid=heartbeat.pid if heartbeat else None,
                        ready=heartbeat is not None and heartbeat.ready,
                        detail=heartbeat.detail if heartbeat else f"does not answer {self._name}",
                        is_voter=name in voters,
                        disk_failure=heartbeat.disk_failure if heartbeat else None,
                        is_etcd_leader=heartbeat is not None and heartbeat.is_etcd_leader,
                        certificate_expiries=heartbeat.certificate_expiries if heartbeat else {},
                    )
                )
        has_commit_log = self._follower.failure is None
        ready_count = sum(summary.is_voter and summary.ready for summary in summaries)
        return NodeStatus(
            name=self._name,
            cluster_id=self._config.cluster_id,
            round=state.round if state else None,
            closes_at=state.open_round.record.closes_at if state else None,
            has_quorum=has_commit_log and ready_count >= get_majority_size(len(voters)),
            has_commit_log=has_commit_log,
            nodes=summaries,
            started_at=self._started_at,
            removed_names=list(removed_names),
            pending_removal_names=self._role.list_pending_removals(),
            unix_time=time.time(),
            has_unfinished_rotation=self._tls.has_unfinished_rotation
            or (state is not None and _has_removal_without_rotation(state))
            or any(
                item.has_unfinished_rotation
                for name, item in heartbeats.items()
                if name not in removed_names
            ),
            certificate_expiries=self._tls.certificate_expiries,
        )

    def list_addresses(self) -> list[NodeAddress]:
        """Return every known node, including this one."""
        return [*(other.address for other in self._heartbeats.nodes.values()), self._config.node]


def _has_removal_without_rotation(state: ClusterState) -> bool:
    return not set(state.membership.removed_names) <= set(state.get_key_record().refused_node_names)


def list_round_summaries(state: ClusterState) -> list[RoundSummary]:
    closed_summaries = [
        RoundSummary(
            round=round_number,
            state="closed" if round_number >= state.oldest_upload_round else "expired",
            strategy=closed.strategy,
            closes_at=closed.closes_at,
            closed_at=closed.closed_at,
            site_count=closed.site_count,
            upload_count=closed.upload_count,
        )
        for round_number, closed in state.closed_rounds.items()
    ]
    open_summary = RoundSummary(
        round=state.round,
        state="open",
        strategy=state.open_round.record.strategy,
        closes_at=state.open_round.record.closes_at,
        closed_at=None,
        site_count=len(state.open_round.site_ids),
        upload_count=state.open_round.upload_count,
    )
    return [*closed_summaries, open_summary]
