"""A node with many sites measures them over several requests, and reuses unchanged ones."""

from types import SimpleNamespace

import numpy as np

from protoblend.protocol.uploads import create_upload
from protoblend.reporting.dashboard import measurer
from protoblend.reporting.dashboard.site_lists import SiteLists, merge_measures
from protoblend.rounds.shards import NO_SHARDS
from tests.support.site_tables import MemoryCluster


class ImmediateRunner:
    async def wait_until_idle(self, round_number):
        pass

    async def run_step(self, round_number, function, *arguments):
        return function(*arguments)


async def test_each_request_measures_a_bounded_number_of_sites_and_changed_ones_first(monkeypatch):
    monkeypatch.setattr(measurer, "_MAX_SITES_PER_REQUEST", 10)
    uploads = {f"site-{n:02}": create_upload("a", [0, 1], [5, 5], np.eye(2)) for n in range(25)}
    cluster = MemoryCluster()
    cluster.enroll_sites([*uploads, "silent"])
    node = cluster.start_node(~NO_SHARDS)
    node.results.find_computed_blend = lambda *_: SimpleNamespace(classes=(5,))
    site_measurer = measurer.SiteMeasurer(node.results, ImmediateRunner())

    async def read_suspects(number):
        table, index = await node.tables.load_table(number), await node.results.load_index(number)
        measures = merge_measures(table, index, [await site_measurer.measure_sites(number)])
        page = await SiteLists(table, measures).get_page(cluster.state, "suspect", slice(None))
        return page.unexamined_site_count, [site.site_id for site in page.sites]

    cluster.run_round(uploads)
    assert [await read_suspects(1) for _ in range(3)] == [(15, []), (5, []), (0, [])]
    huge_upload = create_upload("a", [0, 1], [5, 5], [[3e38, -3e38], [-3e38, 3e38]])
    cluster.run_round(uploads | {"site-24": huge_upload})
    assert await read_suspects(2) == (0, ["site-24"])
    for _ in range(13):
        number = cluster.run_round(uploads)
    assert await read_suspects(number) == (15, [])
