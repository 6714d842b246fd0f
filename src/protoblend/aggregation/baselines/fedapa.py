"""The `fedapa` strategy (Guo, Mao and Ho, arXiv 2511.21048), implemented from summaries of it.

A class that the site holds is a softmax over the cosine similarity of its holders' prototypes
in the reference set, which may include the site's own. Any other class is the fleet mean.
"""

from typing import NamedTuple

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers, Rows, compute_decay
from protoblend.aggregation.baselines.fedproto import (
    ClassMeans,
    FedProtoBlender,
    FedProtoParameters,
)
from protoblend.aggregation.matrices import pad_to_lanes
from protoblend.aggregation.native.averaging import define_row_sums
from protoblend.aggregation.native.jit import compile_kernel, compile_subroutine
from protoblend.aggregation.native.products import (
    BLOCK_PANEL_COUNT,
    BLOCK_ROW_COUNT,
    multiply_block,
)
from protoblend.aggregation.native.simd import (
    LANE_COUNT,
    allocate_aligned,
    fill_lanes,
    get_address,
    load_lanes,
    store_lanes,
    sum_lanes,
    view_row,
)
from protoblend.aggregation.panels import Panels, build_panels
from protoblend.aggregation.quantization import (
    Queries,
    SiteRows,
    allocate_queries,
    create_quantizer,
    quantize_peers,
    quantize_queries,
)
from protoblend.aggregation.sites import (
    ClassPeers,
    Recipients,
    SiteTable,
    TileBlends,
    invert_shared_counts,
)
from protoblend.protocol.limits import CLASS_COUNT

_BLOCK_SIZE = BLOCK_PANEL_COUNT * LANE_COUNT
# This common factor keeps the square of the smallest weight, exp(-400), a normal number.
_WEIGHT_FACTOR = float(1 << 300)
_sum_block_rows = define_row_sums(BLOCK_ROW_COUNT)


class FedApaParameters(NamedTuple):
    """The parameters of `fedapa`, with their defaults."""

    temperature: float = 0.5


class _Workspace(NamedTuple):
    # `[column]`: one block's holders. All three are 0 for a lane that lacks the class.
    addresses: Integers
    inverse_norms: Floats
    inverse_counts: Floats
    # Their rows, which are read once for each block of queries. Uploads are not cache-aligned.
    rows: Rows
    # One query's cosine distance to each of them, and its weights before normalization.
    distances: Floats
    weights: Floats
    # For each query of the block: its weights' sum, their shares of it, and the weighted mean.
    block_totals: Floats
    block_shares: Rows
    block_means: Rows
    # Running sums for each query that holds the class.
    row_sums: Floats
    weight_sums: Floats
    variances: Floats
    # `[class, site]`: the cosine distances of a single query to explain. Otherwise it is empty.
    explained_distances: Floats


class FedApaSpace:
    """The class means and the packed prototypes of the reference sites in `table`."""

    def __init__(self, table: SiteTable, parameters: FedApaParameters, thread_count: int) -> None:
        self.table = table
        self.temperature = parameters.temperature
        self.means = ClassMeans(table, FedProtoParameters(), thread_count)
        centers = np.zeros((CLASS_COUNT, table.dimension))
        quantizer = create_quantizer(centers, np.ones(table.dimension), "fine")
        rows = SiteRows(table.addresses, invert_shared_counts(table), table.class_masks)
        peer_rows = quantize_peers(rows, quantizer, thread_count)
        self.panels = build_panels(peer_rows, np.flatnonzero(rows.masks), thread_count)


class FedApaBlender:
    """Replaces the fleet mean by the softmax blend for each class that a site holds."""

    def __init__(self, space: FedApaSpace, recipients: Recipients, cell: int) -> None:
        self._space = space
        self._table, self._reference_indices = recipients
        self._means = FedProtoBlender(space.means, recipients, cell)

    def compute_tile(self) -> TileBlends:
        sites = np.arange(len(self._reference_indices))
        return self._blend_sites(sites, np.empty((CLASS_COUNT, 0)))

    def explain_site(self, site: int) -> list[ClassPeers]:
        all_distances = np.empty((CLASS_COUNT, len(self._space.table.addresses)))
        self._blend_sites(np.array([site]), all_distances)
        explanations = self._means.explain_site(site)
        for label, peers in enumerate(explanations):
            if self._table.addresses[site, label] and len(peers.sites):
                distances = all_distances[label, peers.sites]
                weights = compute_decay(distances / self._space.temperature)
                weights /= weights.cumsum()[-1]
                explanations[label] = ClassPeers(peers.sites, weights, distances)
        return explanations

    def _blend_sites(self, sites: Integers, explained_distances: Floats) -> TileBlends:
        table, space = self._table, self._space
        workspace = _Workspace(
            addresses=np.empty(_BLOCK_SIZE, np.int64),
            inverse_norms=np.empty(_BLOCK_SIZE),
            inverse_counts=np.empty(_BLOCK_SIZE),
            rows=allocate_aligned(
                (_BLOCK_SIZE, pad_to_lanes(table.dimension) | LANE_COUNT), np.float32
            ),
            distances=np.empty(_BLOCK_SIZE),
            weights=np.empty(_BLOCK_SIZE),
            block_totals=np.empty(BLOCK_ROW_COUNT),
            block_shares=np.zeros((BLOCK_ROW_COUNT, _BLOCK_SIZE), np.float32),
            block_means=allocate_aligned((BLOCK_ROW_COUNT, table.dimension), np.float32),
            row_sums=allocate_aligned((len(sites), table.dimension), np.float64),
            weight_sums=np.empty(len(sites)),
            variances=np.empty(len(sites)),
            explained_distances=explained_distances,
        )
        blends = space.means.repeat_blend(len(sites))
        queries = allocate_queries(len(sites), space.panels.rows.quantizer)
        _blend_softmax(
            space.panels,
            space.table.addresses,
            table.addresses[sites],
            self._reference_indices[sites],
            queries,
            space.temperature,
            workspace,
            blends,
        )
        return blends


@compile_kernel
def _blend_softmax(
    panels: Panels,
    addresses: Integers,
    own_addresses: Integers,
    reference_indices: Integers,
    queries: Queries,
    temperature: float,
    work: _Workspace,
    blends: TileBlends,
) -> None:
    quantize_queries(queries, own_addresses, reference_indices, panels.rows)
    row_index = 0
    for label in range(CLASS_COUNT):
        start_panel, stop_panel = panels.offsets[label, 0], panels.offsets[label, -1]
        if start_panel == stop_panel:
            continue
        row_count = queries.row_counts[label]
        work.row_sums[:row_count] = 0.0
        work.weight_sums[:] = 0.0
        work.variances[:] = 0.0
        for first_panel in range(start_panel, stop_panel if row_count else 0, BLOCK_PANEL_COUNT):
            block = panels.values[first_panel : min(first_panel + BLOCK_PANEL_COUNT, stop_panel)]
            _list_holders(panels, addresses, label, first_panel, len(block), work)
            for first_row in range(0, row_count, BLOCK_ROW_COUNT):
                rows, biases = queries.values[label, first_row:], queries.biases[label, first_row:]
                multiply_block(rows, biases, block, queries.products, panels.rows.quantizer.layout)
                _add_block(queries, label, first_row, temperature, work)
            if work.explained_distances.shape[1]:
                for column in range(_BLOCK_SIZE):
                    if work.addresses[column] != 0:
                        group = panels.groups[first_panel + column // LANE_COUNT]
                        site = panels.group_sites[group, column % LANE_COUNT]
                        work.explained_distances[label, site] = work.distances[column]
        for row in range(row_count):
            query = queries.members[label, row]
            for index in range(work.row_sums.shape[1]):
                mean = work.row_sums[row, index] / work.weight_sums[row]
                blends.rows[query, row_index, index] = mean
            total = work.weight_sums[row]
            blends.support[query, label] = total * total / work.variances[row]
        row_index += 1


@compile_subroutine
def _invert_norm(scale: float, squared_norm: float) -> float:
    """Return 1 over the norm of a row's integer levels, or 0 for a zero row."""
    return scale / np.sqrt(squared_norm) if squared_norm > 0 else 0.0


@compile_subroutine
def _list_holders(
    panels: Panels,
    addresses: Integers,
    label: int,
    first_panel: int,
    panel_count: int,
    work: _Workspace,
) -> None:
    work.addresses[:], work.inverse_counts[:], work.inverse_norms[:] = 0, 0.0, 0.0
    for column in range(panel_count * LANE_COUNT):
        panel, lane = first_panel + column // LANE_COUNT, column % LANE_COUNT
        inverse_count = panels.weights[panels.groups[panel], label, lane]
        if inverse_count > 0:
            site, row = panels.group_sites[panels.groups[panel], lane], work.rows[column]
            prototype = view_row(addresses[site, label], work.row_sums.shape[1])
            for index in range(len(prototype)):
                row[index] = prototype[index]
            work.addresses[column] = get_address(row)
            work.inverse_counts[column] = inverse_count
            work.inverse_norms[column] = _invert_norm(
                panels.scales[panel, lane], panels.squared_norms[panel, lane]
            )


@compile_subroutine
def _add_block(
    queries: Queries, label: int, first_row: int, temperature: float, work: _Workspace
) -> None:
    """Add one block of holders to the running sums of the queries from `first_row` on.

    A block's mean is summed in float32 and the blocks in float64, so the error does not grow with
    the fleet.
    """
    row_count = min(queries.row_counts[label] - first_row, BLOCK_ROW_COUNT)
    for offset in range(row_count):
        row, products = first_row + offset, queries.products[offset]
        inverse_norm = _invert_norm(queries.scales[label, row], queries.squared_norms[label, row])
        for column in range(len(products)):
            cosine = products[column] * inverse_norm * work.inverse_norms[column]
            work.distances[column] = distance = max(1.0 - cosine, 0.0)
            weight = compute_decay(distance * (1.0 / temperature)) * _WEIGHT_FACTOR
            work.weights[column] = weight if work.inverse_counts[column] > 0 else 0.0
        totals = variances = fill_lanes(0.0)
        for column in range(0, _BLOCK_SIZE, LANE_COUNT):
            weights = load_lanes(work.weights, column)
            totals = totals + weights
            variances = variances + weights * weights * load_lanes(work.inverse_counts, column)
        work.block_totals[offset] = total = sum_lanes(totals)
        work.weight_sums[row] += total
        work.variances[row] += sum_lanes(variances)
        for column in range(0, _BLOCK_SIZE, LANE_COUNT):
            shares = load_lanes(work.weights, column) * (1.0 / total)
            store_lanes(work.block_shares, offset * _BLOCK_SIZE + column, shares)
    _sum_block_rows(work.addresses, work.block_shares, work.block_means)
    for offset in range(row_count):
        sums, mean = work.row_sums[first_row + offset], work.block_means[offset]
        total = work.block_totals[offset]
        for index in range(len(sums)):
            sums[index] += total * mean[index]
