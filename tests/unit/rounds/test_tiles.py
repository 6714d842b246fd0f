"""The order of a job's tiles."""

from types import SimpleNamespace

import numpy as np

from protoblend.rounds.tiles import TileQueue

SITES = "abcdefghx"


def find_rows(sites):
    return np.array([SITES.index(site) for site in sites])


def create_tiles(*groups):
    return [SimpleNamespace(sites=sites, rows=find_rows(sites)) for sites in groups]


def create_queue():
    """Each letter is a site. `a` waits from the start, `c` later, and `x` is of another shard."""
    queue = TileQueue(len(SITES))
    queue.request_rows(find_rows("a"))
    queue.add_tiles(create_tiles("ef", "cd", "ab"), is_requested=False)
    queue.request_rows(find_rows("x"))
    assert queue.unplanned_rows == {*find_rows("x")}
    queue.add_tiles(create_tiles("x"), is_requested=True)
    queue.request_rows(find_rows("c"))
    return queue


def take_tiles(queue, only_if_awaited):
    return [
        tile.sites for tile in iter(lambda: queue.take_tile(only_if_awaited=only_if_awaited), None)
    ]


def test_own_waiting_sites_come_before_other_waiting_sites_and_the_rest():
    queue = create_queue()
    assert take_tiles(queue, only_if_awaited=True) == ["ab", "cd", "x"]
    assert take_tiles(queue, only_if_awaited=False) == ["ef"]


def test_the_shards_of_a_failed_node_come_after_the_own():
    queue = create_queue()
    queue.add_tiles(create_tiles("gh"), is_requested=False)
    assert take_tiles(queue, only_if_awaited=False)[-2:] == ["ef", "gh"]


def test_a_site_of_a_dropped_tile_is_planned_again_on_request():
    queue = create_queue()
    queue.drop_unawaited_tiles()
    assert take_tiles(queue, only_if_awaited=False) == ["ab", "cd", "x"]
    queue.request_rows(find_rows("be"))
    assert queue.unplanned_rows == {*find_rows("e")}
