"""The order in which a job computes its tiles. No I/O.

A tile's sites share their candidate peers, so a site costs far less with its tile than alone. A
waiting site therefore moves its whole tile forward.
"""

import collections
import itertools
from collections.abc import Iterable

from protoblend.aggregation import BlendTile


class TileQueue:
    """Yields assigned tiles with a waiting site, then other waiting sites, then the rest."""

    def __init__(self) -> None:
        # The waiting sites that are in no tile yet.
        self.unplanned_site_ids: set[str] = set()
        self._indexes = itertools.count()
        self._tiles: dict[int, BlendTile] = {}
        # Also has the sites of the tiles that have been taken.
        self._tile_indexes: dict[str, int] = {}
        self._awaited_indexes: dict[int, None] = {}
        self._requested_indexes: collections.deque[int] = collections.deque()

    @property
    def has_tiles(self) -> bool:
        return bool(self._tiles)

    @property
    def has_awaited_tiles(self) -> bool:
        return bool(self._awaited_indexes or self._requested_indexes)

    def is_planned(self, site_id: str) -> bool:
        return site_id in self._tile_indexes

    def add_tiles(self, tiles: Iterable[BlendTile], *, is_requested: bool) -> None:
        """Requested tiles have only waiting sites of other nodes' shards."""
        for tile in tiles:
            self._tiles[index := next(self._indexes)] = tile
            self._tile_indexes.update(dict.fromkeys(tile.site_ids, index))
            if is_requested:
                self._requested_indexes.append(index)
            elif not self.unplanned_site_ids.isdisjoint(tile.site_ids):
                self._awaited_indexes[index] = None
            self.unplanned_site_ids.difference_update(tile.site_ids)

    def drop_unawaited_tiles(self) -> None:
        for index in self._tiles.keys() - {*self._awaited_indexes, *self._requested_indexes}:
            for site_id in self._tiles.pop(index).site_ids:
                self._tile_indexes.pop(site_id, None)

    def request_site(self, site_id: str) -> None:
        if (index := self._tile_indexes.get(site_id)) is None:
            self.unplanned_site_ids.add(site_id)
        elif index in self._tiles:
            self._awaited_indexes[index] = None

    def take_tile(self, *, only_if_awaited: bool) -> BlendTile | None:
        while self._awaited_indexes:
            del self._awaited_indexes[index := next(iter(self._awaited_indexes))]
            if index in self._tiles:
                return self._tiles.pop(index)
        while self._requested_indexes:
            if (index := self._requested_indexes.popleft()) in self._tiles:
                return self._tiles.pop(index)
        return self._tiles.popitem()[1] if self._tiles and not only_if_awaited else None
