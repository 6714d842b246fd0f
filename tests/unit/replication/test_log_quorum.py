"""What a node learns from the memory of the others while etcd cannot be read."""

import pytest

from protoblend.commit_log.interface import LogPage
from protoblend.protocol.errors import UnavailableError
from protoblend.replication import log_quorum, recent_entries
from protoblend.replication.log_quorum import LogQuorum
from tests.unit.commit_log.test_state import create_address

PAGE = LogPage({2: b"close"}, 2, 2)


class Network:
    def __init__(self):
        self.reachable_names = "abc"
        self.nodes = {}
        for name in "abcw":
            self.restart_node(name).record_linearizable_read(1)

    def restart_node(self, name):
        def list_live_nodes():
            return [create_address(other) for other in "abcw" if other != name]

        aggregators = list(map(create_address, "abc"))
        node = LogQuorum(create_address(name), self, None, aggregators.copy, list_live_nodes, None)
        self.nodes[name] = node
        return node

    async def call(self, address, method, request, response_type, timeout_seconds):
        if address.name not in self.reachable_names:
            raise UnavailableError("timeout")
        node = self.nodes[address.name]
        methods = {"publish-log": node.record_index, "read-published-log": node.get_published_log}
        return await methods[method](request)


async def test_every_majority_knows_of_a_published_entry():
    network = Network()
    reader = network.nodes["c"]
    assert await reader.read_published_page(1) is None
    network.reachable_names = "ab"
    network.nodes["a"].recent_entries.add_page(1, PAGE)
    await network.nodes["a"].publish_index(2)
    assert await reader.read_published_page(1) == PAGE
    # The worker has not heard of the entry, and must not count.
    network.reachable_names = "bcw"
    assert await reader.read_published_page(2) is None
    with pytest.raises(UnavailableError):
        await reader.read_published_page(1)
    await network.restart_node("b").record_index(1)
    with pytest.raises(UnavailableError):
        await reader.read_published_page(1)


async def test_a_minority_publishes_nothing(monkeypatch):
    monkeypatch.setattr(log_quorum, "_TIMEOUT_SECONDS", 0.2)
    network = Network()
    network.reachable_names = "aw"
    with pytest.raises(UnavailableError, match="b, c"):
        await network.nodes["a"].publish_index(2)
    network.reachable_names = "abc"
    assert await network.nodes["a"].read_published_page(1) is None


def test_recent_entries_have_no_gap(monkeypatch):
    monkeypatch.setattr(recent_entries, "_MAX_ENTRY_COUNT", 2)
    entries = recent_entries.RecentEntries()
    entries.add_page(1, PAGE)
    entries.add_page(1, LogPage({2: b"close", 3: b"x", 5: b"y"}, 6, 9))
    assert [entries.get_page(index) for index in (1, 2, 6)] == [
        None,
        LogPage({3: b"x", 5: b"y"}, 6, 6),
        None,
    ]
    entries.add_page(8, LogPage({9: b"z"}, 9, 9))
    assert (entries.get_page(6), entries.get_page(8)) == (None, LogPage({9: b"z"}, 9, 9))
