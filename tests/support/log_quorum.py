"""The `LogQuorum` of several aggregators and the worker "w", connected in memory."""

from types import SimpleNamespace

from protoblend.commit_log.continuity import Continuity
from protoblend.commit_log.etcd_log import CommitPosition, RaftPosition
from protoblend.commit_log.interface import LogPage
from protoblend.protocol.errors import UnavailableError
from protoblend.replication.log_quorum import LogQuorum
from tests.unit.commit_log.test_state import create_address


class Network:
    """Also each node's client. Every node has read log index 1."""

    def __init__(self, aggregator_names="abc"):
        self.reachable_names = self._aggregator_names = aggregator_names
        # The nodes whose disks fail, and those that have recorded a position.
        self.failing_names, self.witness_names = "", set()
        self.nodes, self.cut_links = {}, []
        for name in f"{aggregator_names}w":
            self.restart_node(name).record_linearizable_read(1)
            self.nodes[name].recent_entries.add_page(1, LogPage({}, 1, 1))

    def restart_node(self, name):
        def list_live_nodes():
            return [create_address(other) for other in self.nodes if other != name]

        async def record_position(position):
            if name in self.failing_names:
                raise UnavailableError("the disk fails")
            self.witness_names.add(name)

        aggregators = list(map(create_address, self._aggregator_names))
        log = SimpleNamespace(
            continuity=Continuity(None, None), get_commit_position=self.get_commit_position
        )
        self.nodes[name] = LogQuorum(
            create_address(name), self, log, aggregators.copy, list_live_nodes, record_position
        )
        return self.nodes[name]

    async def get_commit_position(self, index):
        return CommitPosition(index, RaftPosition(1, index))

    async def call(self, address, method, request, response_type, timeout_seconds):
        link = {address.name, request.progress.node_name} if method == "witness-log" else None
        if address.name not in self.reachable_names or link in self.cut_links:
            raise UnavailableError("timeout")
        node = self.nodes[address.name]
        methods = {"witness-log": node.answer_request, "read-published-log": node.get_published_log}
        return await methods[method](request)
