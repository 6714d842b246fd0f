"""Keeps the shards' owners current, and tells the other processes what only this one knows."""

import time

from protoblend.node.state.wiring import Node
from protoblend.rounds.messages import NodeConditions
from protoblend.rounds.owners import NodeProgress
from protoblend.serving.ipc.supervisor import PING_INTERVAL_SECONDS

_POLL_INTERVAL_SECONDS = 0.1


def is_following(node: Node) -> bool:
    replication = node.replication
    return replication.follower.failure is None and replication.role.get_waiting_reason() is None


def may_maintain(node: Node) -> bool:
    """During a delivery, maintenance would compete with the blends for CPU time."""
    return is_following(node) and not node.sites.lifecycle.should_defer_maintenance()


def may_repair(node: Node) -> bool:
    """A repair that has begun is not deferred, because the node is not ready until its end.

    The first one after a crash reads whole segments, so it waits for the blends that are due.
    """
    has_begun = bool(node.replication.replicator.replica.unrepaired_keys)
    return is_following(node) if has_begun else may_maintain(node)


class ConditionPublisher:
    def __init__(self, node: Node) -> None:
        self._node = node
        # What was last sent to the compute process, and when.
        self._sent_key: object = None
        self._sent_time = 0.0

    async def publish_conditions(self) -> None:
        """Wait for a close or a short interval, and publish any change."""
        node, follower, rounds = self._node, self._node.replication.follower, self._node.rounds
        await follower.round_signal.wait(_POLL_INTERVAL_SECONDS)
        rounds.owners.set_nodes(nodes := self._list_nodes())
        node.sites.delivery.send_status()
        state, now = follower.current_state, time.monotonic()
        flags = (
            follower.failure is None or follower.is_read_only,
            is_following(node),
            may_maintain(node),
            node.sites.lifecycle.is_close_near(),
        )
        key = state and state.round, flags, frozenset(nodes)
        if key != self._sent_key or now - self._sent_time >= PING_INTERVAL_SECONDS:
            self._sent_key, self._sent_time = key, now
            close_time = previous_close_time = 0.0
            if follower.failure is None:
                close_time = now + rounds.clock.get_seconds_until_close()
            if state and (number := state.newest_closed_round):
                previous_close_time = now - rounds.clock.get_seconds_since_close(number)
            conditions = NodeConditions(*flags, close_time, previous_close_time, nodes)
            rounds.compute.send_conditions(conditions)

    def _list_nodes(self) -> list[NodeProgress]:
        detector = self._node.replication.heartbeats
        others = detector.get_live_heartbeats()
        names = [address.name for address in detector.list_live_nodes() if address.name in others]
        return [
            NodeProgress(item.address, item.ready, item.is_serving, item.computed_round)
            for item in (self._node.readiness.create_heartbeat(), *map(others.__getitem__, names))
        ]
