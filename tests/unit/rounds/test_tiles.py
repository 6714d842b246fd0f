"""The order of a job's tiles."""

from types import SimpleNamespace

from protoblend.rounds.tiles import TileQueue


def create_queue():
    """Each letter is a site. `a` waits from the start, `c` later, and `x` is of another shard."""
    queue = TileQueue()
    queue.request_site("a")
    queue.add_tiles(
        [SimpleNamespace(site_ids=ids) for ids in ("ab", "cd", "ef")], is_requested=False
    )
    queue.request_site("x")
    assert queue.unplanned_site_ids == {"x"}
    queue.add_tiles([SimpleNamespace(site_ids="x")], is_requested=True)
    queue.request_site("c")
    return queue


def take_tiles(queue, only_if_awaited):
    return [
        tile.site_ids
        for tile in iter(lambda: queue.take_tile(only_if_awaited=only_if_awaited), None)
    ]


def test_own_waiting_sites_come_before_other_waiting_sites_and_the_rest():
    queue = create_queue()
    assert take_tiles(queue, only_if_awaited=True) == ["ab", "cd", "x"]
    assert take_tiles(queue, only_if_awaited=False) == ["ef"]


def test_a_site_of_a_dropped_tile_is_planned_again_on_request():
    queue = create_queue()
    queue.drop_unawaited_tiles()
    assert take_tiles(queue, only_if_awaited=False) == ["ab", "cd", "x"]
    for site_id in "be":
        queue.request_site(site_id)
    assert queue.unplanned_site_ids == {"e"}
