"""The order in which a job computes its tiles. No I/O.

A tile's sites share their candidate peers, so a site costs far less with its tile than alone. A
waiting site therefore moves its whole tile forward.
"""

import collections
from collections.abc import Callable, Iterable
from typing import NamedTuple

# Smaller tiles are limited by memory bandwidth, so splitting them further gains nothing.
_MIN_TILE_SIZE = 16

Tile = list[str]
TileSplitter = Callable[[Iterable[str]], list[Tile]]


class TilePlan(NamedTuple):
    tiles: dict[int, Tile]
    tile_indexes: dict[str, int]


def plan_tiles(site_ids: Iterable[str], split_tiles: TileSplitter, thread_count: int) -> TilePlan:
    """Halve the tiles until every thread has one. Blocking."""
    tiles = split_tiles(site_ids)
    while (
        0 < len(tiles) < thread_count and len(largest := max(tiles, key=len)) >= 2 * _MIN_TILE_SIZE
    ):
        tiles.remove(largest)
        tiles += largest[: len(largest) // 2], largest[len(largest) // 2 :]
    indexes = {site_id: index for index, tile in enumerate(tiles) for site_id in tile}
    return TilePlan(dict(enumerate(tiles)), indexes)


class TileQueue:
    """Yields assigned tiles with a waiting site, then other waiting sites, then the rest."""

    def __init__(
        self, split_tiles: TileSplitter, is_awaited: Callable[[str], bool], thread_count: int
    ) -> None:
        # The sites of every tile that has been taken.
        self.claimed: set[str] = set()
        self._split_tiles = split_tiles
        self._is_awaited = is_awaited
        self._thread_count = thread_count
        self._plan = TilePlan({}, {})
        self._urgent_indexes: dict[int, None] = {}
        # Waiting sites of other nodes' shards: before and after they are split into tiles.
        self._requested: set[str] = set()
        self._requested_tiles: collections.deque[Tile] = collections.deque()

    @property
    def has_assigned_tiles(self) -> bool:
        return bool(self._plan.tiles)

    def assign_tiles(self, plan: TilePlan, waiting_site_ids: Iterable[str]) -> None:
        self._plan, self._urgent_indexes, self._requested = plan, {}, set()
        self._requested_tiles.clear()
        for site_id in waiting_site_ids:
            self.request_site(site_id)

    def request_site(self, site_id: str) -> None:
        if site_id in self.claimed:
            return
        if (index := self._plan.tile_indexes.get(site_id)) is None:
            self._requested.add(site_id)
        else:
            self._urgent_indexes[index] = None

    def take_tile(self, *, only_if_awaited: bool) -> Tile:
        """Return an empty tile if there is none."""
        while (tile := self._pop_tile(only_if_awaited)) is not None:
            if tile := [site_id for site_id in tile if site_id not in self.claimed]:
                self.claimed.update(tile)
                return tile
        return []

    def _pop_tile(self, only_if_awaited: bool) -> Tile | None:
        if self._urgent_indexes:
            del self._urgent_indexes[index := next(iter(self._urgent_indexes))]
            return self._plan.tiles.pop(index, [])
        if self._requested and not self._requested_tiles:
            plan = plan_tiles(
                filter(self._is_awaited, self._requested), self._split_tiles, self._thread_count
            )
            self._requested_tiles.extend(plan.tiles.values())
            self._requested = set()
        if self._requested_tiles:
            return self._requested_tiles.popleft()
        if self._plan.tiles and not only_if_awaited:
            return self._plan.tiles.popitem()[1]
        return None
