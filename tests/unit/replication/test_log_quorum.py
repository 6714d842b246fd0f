"""What a node learns from the memory of the others while etcd cannot be read."""

import pytest

from protoblend.commit_log.interface import LogPage
from protoblend.protocol.errors import UnavailableError
from protoblend.replication import log_quorum, recent_entries
from tests.support.log_quorum import Network

PAGE = LogPage({2: b"close"}, 2, 2)


async def test_every_majority_knows_of_a_published_entry():
    network = Network()
    reader = network.nodes["c"]
    assert await reader.read_published_page(1) is None
    network.reachable_names = "ab"
    network.nodes["a"].recent_entries.add_page(1, PAGE)
    await network.nodes["a"].publish_index(2, 2)
    assert await reader.read_published_page(1) == PAGE
    # The worker has not heard of the entry, and must not count.
    network.reachable_names = "bcw"
    assert await reader.read_published_page(2) is None
    with pytest.raises(UnavailableError):
        await reader.read_published_page(1)
    await network.restart_node("b").publish_index(1, 1)
    with pytest.raises(UnavailableError):
        await reader.read_published_page(1)


@pytest.mark.parametrize(("reachable_names", "failing_names"), [("aw", ""), ("abcw", "bc")])
async def test_a_minority_publishes_nothing(monkeypatch, reachable_names, failing_names):
    monkeypatch.setattr(log_quorum, "_TIMEOUT_SECONDS", 0.2)
    network = Network()
    network.reachable_names, network.failing_names = reachable_names, failing_names
    with pytest.raises(UnavailableError, match="b, c"):
        await network.nodes["a"].publish_index(2, 2)
    for names in ("abc", "ab", "ac"):
        network.reachable_names = names
        assert await network.nodes["a"].read_published_page(1) is None


@pytest.mark.parametrize("publisher_name", ["a", "e", "w"])
async def test_five_aggregators_publish_with_two_failing_disks(publisher_name):
    network = Network("abcde")
    network.failing_names = "de"
    await network.nodes[publisher_name].publish_index(2, 2)
    answers = [await network.nodes[name].get_published_log(1) for name in "abcde"]
    assert sum(answer.published_index == 2 for answer in answers) >= 3
    assert network.witness_names == set("abc")


async def test_a_published_page_ends_before_an_unwitnessed_entry():
    network = Network()
    network.reachable_names = "ab"
    await network.nodes["a"].publish_index(2, 2)
    network.nodes["a"].recent_entries.add_page(1, LogPage({2: b"close", 3: b"revocation"}, 3, 3))
    network.failing_names = "abc"
    assert await network.nodes["c"].read_published_page(1) == LogPage({2: b"close"}, 2, 3)
    await network.nodes["c"].publish_index(2, 2)


async def test_a_node_without_a_working_member_is_helped_across_a_cut_link():
    network = Network()
    network.failing_names, network.cut_links = "a", [{"a", "c"}]
    await network.nodes["a"].publish_index(2, 2)
    assert network.witness_names == set("bc")


@pytest.mark.parametrize("own_entries", [{2: b"seal"}, {2: b"undone"}, {}])
async def test_only_a_log_that_a_later_term_has_kept_is_continued(own_entries):
    network = Network()
    network.reachable_names, page = "ab", LogPage({2: b"seal", 3: b"close"}, 3, 3)
    for name in "ab":
        await network.nodes[name]._continuity.verify_term(1)
        network.nodes[name].recent_entries.add_page(1, page)
    await network.nodes["a"].publish_index(3, 3)
    (reader := network.nodes["c"]).recent_entries.add_page(1, LogPage(own_entries, 2, 2))
    if own_entries == {2: b"seal"}:
        assert await reader.read_published_page(2) == page
    else:
        with pytest.raises(UnavailableError):
            await reader.read_published_page(2)
        assert not reader.is_witnessed(2)


async def test_a_node_does_not_serve_an_entry_that_etcd_has_undone():
    network = Network()
    network.reachable_names = "ab"
    for node in network.nodes.values():
        await node._continuity.verify_term(1)
    network.nodes["a"].recent_entries.add_page(1, LogPage({2: b"undone"}, 2, 2))
    network.nodes["a"]._continuity.suspect_index = 2
    await network.nodes["b"].publish_index(2, 2)
    with pytest.raises(UnavailableError):
        await network.nodes["c"].read_published_page(1)
    network.nodes["b"].recent_entries.add_page(1, PAGE)
    assert await network.nodes["c"].read_published_page(1) == PAGE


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
