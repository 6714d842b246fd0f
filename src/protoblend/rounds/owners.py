"""Which serving nodes own a site's shard, by this node's heartbeats."""

from collections.abc import Sequence

import msgspec

from protoblend.protocol.admin import NodeAddress
from protoblend.rounds.shards import ShardRanks, get_shard_map


class NodeProgress(msgspec.Struct, frozen=True):
    """The fields of a live node's `Heartbeat` that decide its shards."""

    address: NodeAddress
    ready: bool
    is_serving: bool
    computed_round: int


class Owners:
    """A snapshot, so that a lookup costs one hash."""

    def __init__(self) -> None:
        self.serving_nodes: dict[str, NodeProgress] = {}
        # Also those that do not serve, as while they start.
        self.live_nodes: dict[str, NodeProgress] = {}
        self._shard_map = get_shard_map(frozenset())
        # The results of `format_owners` since the last change, by the owners' names.
        self._headers: dict[tuple[str, ...], str] = {}

    def set_nodes(self, nodes: Sequence[NodeProgress]) -> None:
        self.live_nodes = {node.address.name: node for node in nodes}
        self.serving_nodes = {
            node.address.name: node for node in nodes if node.ready or node.is_serving
        }
        self._shard_map = get_shard_map(frozenset(self.serving_nodes))
        self._headers = {}

    def get_owners(self, site_id: str) -> list[NodeProgress]:
        """Return the owner and then the standby, as far as nodes are ready."""
        return [self.serving_nodes[name] for name in self._shard_map.get_owners(site_id)]

    def get_owner_name(self, site_id: str) -> str | None:
        return next(iter(self._shard_map.get_owners(site_id)), None)

    def format_owners(self, site_id: str) -> str:
        """Return the distinct URLs of `get_owners`, as the value of the owners header."""
        names = self._shard_map.get_owners(site_id)
        if (header := self._headers.get(names)) is None:
            urls = {self.serving_nodes[name].address.url: None for name in names}
            header = self._headers[names] = ", ".join(urls)
        return header

    def rank_shards(self, node_name: str) -> ShardRanks:
        return self._shard_map.rank_shards(node_name)

    def is_first_aggregator(self, node_name: str) -> bool:
        """Whether no serving aggregator sorts before `node_name`. Ready ones come first.

        A node that serves but is not ready may be unable to reach the others.
        """
        nodes = [node for node in self.serving_nodes.values() if node.address.role == "aggregator"]
        if ready_names := [node.address.name for node in nodes if node.ready]:
            return node_name == min(ready_names)
        return node_name <= min((node.address.name for node in nodes), default=node_name)
