"""The order in which a job computes its tiles. No I/O.

A tile's sites share their candidate peers, so a site costs far less with its tile than alone. A
waiting site therefore moves its whole tile forward. Sites are rows of the round's index.
"""

import collections
import itertools
from collections.abc import Iterable
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.encoded_blends import EncodedBlends
from protoblend.rounds.index import Rows

_NO_TILE = -1


class Tile(Protocol):
    @property
    def rows(self) -> Rows:
        """The tile's sites."""

    def encode_blends(self) -> EncodedBlends:
        """Return their blends. Blocking."""


class TileQueue:
    """Yields assigned tiles with a waiting site, then other waiting sites, then the oldest tile."""

    def __init__(self, site_count: int) -> None:
        # The waiting sites that are in no tile yet.
        self.unplanned_rows: set[int] = set()
        self._indexes = itertools.count()
        self._tiles: collections.OrderedDict[int, Tile] = collections.OrderedDict()
        # By row. It also has the sites of the tiles that have been taken.
        self._tile_indexes = np.full(site_count, _NO_TILE, np.int32)
        self._awaited_indexes: dict[int, None] = {}
        self._requested_indexes: collections.deque[int] = collections.deque()

    @property
    def has_tiles(self) -> bool:
        return bool(self._tiles)

    @property
    def has_awaited_tiles(self) -> bool:
        return bool(self._awaited_indexes or self._requested_indexes)

    def mark_planned(self, rows: Rows) -> NDArray[np.bool_]:
        return np.asarray(self._tile_indexes[rows] != _NO_TILE)

    def add_tiles(self, tiles: Iterable[Tile], *, is_requested: bool) -> None:
        """Requested tiles have only waiting sites of other nodes' shards."""
        for tile in tiles:
            self._tiles[index := next(self._indexes)] = tile
            self._tile_indexes[tile.rows] = index
            if is_requested:
                self._requested_indexes.append(index)
        rows = np.fromiter(self.unplanned_rows, np.intp)
        rows = rows[self.mark_planned(rows)]
        self.unplanned_rows.difference_update(rows.tolist())
        if not is_requested:
            self.request_rows(rows)

    def drop_unawaited_tiles(self) -> None:
        for index in self._tiles.keys() - {*self._awaited_indexes, *self._requested_indexes}:
            self._tile_indexes[self._tiles.pop(index).rows] = _NO_TILE

    def request_rows(self, rows: Rows) -> None:
        indexes = self._tile_indexes[rows]
        self.unplanned_rows.update(rows[indexes == _NO_TILE].tolist())
        awaited_indexes = filter(self._tiles.__contains__, np.unique(indexes).tolist())
        self._awaited_indexes.update(dict.fromkeys(awaited_indexes))

    def take_tile(self, *, only_if_awaited: bool) -> Tile | None:
        while self._awaited_indexes:
            del self._awaited_indexes[index := next(iter(self._awaited_indexes))]
            if index in self._tiles:
                return self._tiles.pop(index)
        while self._requested_indexes:
            if (index := self._requested_indexes.popleft()) in self._tiles:
                return self._tiles.pop(index)
        return self._tiles.popitem(last=False)[1] if self._tiles and not only_if_awaited else None
