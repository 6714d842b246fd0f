"""Divides the recipients of a space into tiles, whose sites have the same candidate peers."""

import numpy as np

from protoblend.aggregation.arithmetic import Integers
from protoblend.aggregation.native.jit import map_ranges
from protoblend.aggregation.peer.search.signatures import list_uploaded_rows
from protoblend.aggregation.peer.space import PeerSpace, compute_noise
from protoblend.aggregation.sites import Batch, PlannedTile, invert_counts, split_evenly

# The cell of a site that has no row to search with.
TAGS_ONLY_CELL = -1
# A cell's tile may have this many times `tile_size` sites, which share the packing of its rows.
# At dimension 256, its blends then stay below the 32 MiB up to which glibc reuses a block.
_CELL_TILE_FACTOR = 7
_BLOCK_SIZE = 3072
# Smaller tiles spread a small batch evenly over the threads, and need less scratch space.
_MIN_TILES_PER_THREAD = 4
_MAX_TILE_DIVISOR = 3


def plan_peer_tiles(
    space: PeerSpace, batch: Batch, tile_size: int, thread_count: int
) -> list[PlannedTile]:
    # A search for links packs each cell's list, which only a whole batch amortizes.
    block_size = batch.site_count if space.cells and space.cells.has_links else _BLOCK_SIZE
    block_thread_count = thread_count if batch.site_count <= block_size else 1
    if not space.cells and thread_count > 1:
        even_size = -(-batch.site_count // (_MIN_TILES_PER_THREAD * thread_count))
        tile_size = min(tile_size, max(even_size, tile_size // _MAX_TILE_DIVISOR))
    cells, sort_keys = np.zeros((2, batch.site_count), np.int64)

    def locate_block(start: int, stop: int) -> None:
        table, indices = batch.build_recipients(block := slice(start, stop))
        rows = list_uploaded_rows(table, space.fleet.parameters)
        noise = compute_noise(rows.weights, invert_counts(table.sample_counts))
        if space.cells:
            relative_noise = noise / space.typical_noise
            cells[block] = space.cells.find_cells(rows, indices, relative_noise, block_thread_count)
            # Sites without classes are compared by one row, and prefer the same peers.
            sort_keys[block] = noise > 0
        elif batch.site_count > tile_size:
            sort_keys[block] = space.find_nearest_samples(rows, indices, block_thread_count)
        cells[block][(noise == 0) & (table.mean_addresses == 0)] = TAGS_ONLY_CELL

    map_ranges(locate_block, batch.site_count, block_size, thread_count)
    sites: Integers = np.lexsort((sort_keys, cells))
    max_size = tile_size * (_CELL_TILE_FACTOR if space.cells else 1)
    return [
        (int(cells[tile[0]]), tile)
        for group in np.split(sites, np.flatnonzero(np.diff(cells[sites])) + 1)
        for tile in split_evenly(group, max_size)
    ]
