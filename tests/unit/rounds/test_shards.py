import collections

from protoblend.rounds.shards import get_shard_map

SITE_IDS = [f"site-{index}" for index in range(30_000)]
NAMES = frozenset(f"node{index}" for index in range(15))


def test_sites_spread_evenly():
    counts = collections.Counter(get_shard_map(NAMES).get_owners(site)[0] for site in SITE_IDS)
    assert counts.keys() == NAMES
    assert max(counts.values()) < 1.2 * len(SITE_IDS) / len(NAMES)


def test_no_default_node_owns_much_more_than_a_third_of_the_shards():
    names = frozenset(["node1", "node2", "node3"])
    assert max(get_shard_map(names).select_shards(name).mean() for name in names) < 1.03 / 3


def test_only_a_lost_nodes_sites_move_and_they_move_to_their_standby():
    before, after = get_shard_map(NAMES), get_shard_map(NAMES - {"node3"})
    for site_id in SITE_IDS:
        owner, standby = before.get_owners(site_id)
        assert after.get_owners(site_id)[0] == (standby if owner == "node3" else owner)


def test_there_is_no_owner_without_a_ready_node():
    assert get_shard_map(frozenset()).get_owners("site") == ()
