"""The lists of a view, which may be older than the replicated state."""

from protoblend.control.state.commands import ChangeSites
from protoblend.reporting.dashboard.site_lists import SiteLists, merge_measures
from protoblend.rounds.shards import NO_SHARDS
from tests.support.site_tables import MemoryCluster


async def test_exclusion_is_listed_before_the_next_view_is_built():
    cluster = MemoryCluster()
    cluster.enroll_sites(["a", "b"])
    node, number = cluster.start_node(~NO_SHARDS), cluster.run_round({})
    table, index = await node.tables.load_table(number), await node.results.load_index(number)
    lists = SiteLists(table, merge_measures(table, index, []))
    for action, expected in ("exclude", ["b"]), ("include", []):
        cluster.state.apply(ChangeSites(action=action, site_ids=["b"]))
        page = await lists.get_page(cluster.state, "excluded", slice(None))
        assert [site.site_id for site in page.sites] == expected
