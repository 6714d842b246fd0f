"""The `fedapa` strategy (Guo, Mao and Ho, arXiv 2511.21048), as we read its summaries.

A class that the site holds is a softmax over the cosine similarity of all holders' prototypes,
its own included. Any other class is the fleet mean.
"""

from typing import NamedTuple

import numpy as np

from protoblend.aggregation.arithmetic import (
    MAX_DECAY_EXPONENT,
    Floats,
    Integers,
    accumulate_rows,
    compute_decay,
)
from protoblend.aggregation.fedproto import FedProtoBlender, FedProtoParameters
from protoblend.aggregation.jit import compile_kernel, compile_subroutine
from protoblend.aggregation.panels import Panels, build_panels
from protoblend.aggregation.products import BLOCK_PANEL_COUNT, BLOCK_ROW_COUNT, multiply_block
from protoblend.aggregation.quantization import (
    Queries,
    allocate_queries,
    create_quantizer,
    quantize_queries,
)
from protoblend.aggregation.simd import LANE_COUNT
from protoblend.aggregation.sites import ClassPeers, SiteTable, TileBlends, invert_counts
from protoblend.protocol.limits import CLASS_COUNT

_BLOCK_SIZE = BLOCK_PANEL_COUNT * LANE_COUNT
# This common factor keeps the square of the smallest weight, exp(-400), a normal number.
_WEIGHT_FACTOR = float(1 << 300)


class FedApaParameters(NamedTuple):
    """The parameters of `fedapa`, with their defaults."""

    temperature: float = 0.5


PARAMETER_RANGES = {"temperature": (2 / MAX_DECAY_EXPONENT, 1e6)}


class _Workspace(NamedTuple):
    # One block's holders: their column in the block, site index, row address and norm.
    columns: Integers
    sites: Integers
    addresses: Integers
    inverse_norms: Floats
    inverse_counts: Floats
    # One query's cosine distance to each of them, and its weights before normalization.
    distances: Floats
    weights: Floats
    # Running sums for each query that holds the class.
    row_sums: Floats
    weight_sums: Floats
    variances: Floats
    # `[class, site]`: the cosine distances of a single query to explain. Otherwise it is empty.
    explained_distances: Floats


class FedApaBlender:
    """Replaces the fleet mean by the softmax blend for each class that a site holds."""

    def __init__(self, table: SiteTable, parameters: FedApaParameters, thread_count: int) -> None:
        self._table = table
        self._temperature = parameters.temperature
        self._means = FedProtoBlender(table, FedProtoParameters(), thread_count)
        self.sort_keys = self._means.sort_keys
        centers = np.zeros((CLASS_COUNT, table.dimension))
        quantizer = create_quantizer(centers, np.ones(table.dimension), is_coarse=False)
        inverse_counts = invert_counts(table.sample_counts)
        self._panels = build_panels(table, quantizer, inverse_counts, thread_count)

    def compute_tile(self, sites: Integers) -> TileBlends:
        return self._blend_sites(sites, np.empty((CLASS_COUNT, 0)))

    def explain_site(self, site: int) -> list[ClassPeers]:
        all_distances = np.empty((CLASS_COUNT, len(self._table.addresses)))
        self._blend_sites(np.array([site]), all_distances)
        explanations = self._means.explain_site(site)
        for label, peers in enumerate(explanations):
            if self._table.addresses[site, label] and len(peers.sites):
                distances = all_distances[label, peers.sites]
                weights = np.exp(-distances / self._temperature)
                explanations[label] = ClassPeers(peers.sites, weights / weights.sum(), distances)
        return explanations

    def _blend_sites(self, sites: Integers, explained_distances: Floats) -> TileBlends:
        table = self._table
        workspace = _Workspace(
            columns=np.empty(_BLOCK_SIZE, np.int64),
            sites=np.empty(_BLOCK_SIZE, np.int64),
            addresses=np.empty(_BLOCK_SIZE, np.int64),
            inverse_norms=np.empty(_BLOCK_SIZE),
            inverse_counts=np.empty(_BLOCK_SIZE),
            distances=np.empty(_BLOCK_SIZE),
            weights=np.empty(_BLOCK_SIZE),
            row_sums=np.empty((len(sites), table.dimension)),
            weight_sums=np.empty(len(sites)),
            variances=np.empty(len(sites)),
            explained_distances=explained_distances,
        )
        blends = self._means.compute_tile(sites)
        queries = allocate_queries(len(sites), self._panels.quantizer)
        _blend_softmax(
            self._panels, table.addresses, sites, queries, self._temperature, workspace, blends
        )
        return blends


@compile_kernel
def _blend_softmax(
    panels: Panels,
    addresses: Integers,
    sites: Integers,
    queries: Queries,
    temperature: float,
    work: _Workspace,
    blends: TileBlends,
) -> None:
    quantize_queries(queries, sites, addresses, panels.quantizer)
    row_index = 0
    for label in range(CLASS_COUNT):
        start_panel, stop_panel = panels.offsets[label, 0], panels.offsets[label, -1]
        if start_panel == stop_panel:
            continue
        row_count = queries.row_counts[label]
        work.row_sums[:] = 0.0
        work.weight_sums[:] = 0.0
        work.variances[:] = 0.0
        for first_panel in range(start_panel, stop_panel, BLOCK_PANEL_COUNT):
            block = panels.values[first_panel : min(first_panel + BLOCK_PANEL_COUNT, stop_panel)]
            holder_count = _list_holders(panels, addresses, label, first_panel, len(block), work)
            for row in range(row_count):
                if row % BLOCK_ROW_COUNT == 0:
                    rows, biases = queries.values[label, row:], queries.biases[label, row:]
                    multiply_block(rows, biases, block, queries.products, False)
                _add_holders(queries, label, row, holder_count, temperature, work)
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
) -> int:
    count = 0
    for column in range(panel_count * LANE_COUNT):
        panel, lane = first_panel + column // LANE_COUNT, column % LANE_COUNT
        inverse_count = panels.weights[panels.groups[panel], label, lane]
        if inverse_count > 0:
            site = panels.group_sites[panels.groups[panel], lane]
            work.columns[count] = column
            work.sites[count] = site
            work.addresses[count] = addresses[site, label]
            work.inverse_counts[count] = inverse_count
            work.inverse_norms[count] = _invert_norm(
                panels.scales[panel, lane], panels.squared_norms[panel, lane]
            )
            count += 1
    return count


@compile_subroutine
def _add_holders(
    queries: Queries, label: int, row: int, holder_count: int, temperature: float, work: _Workspace
) -> None:
    products = queries.products[row % BLOCK_ROW_COUNT]
    inverse_norm = _invert_norm(queries.scales[label, row], queries.squared_norms[label, row])
    for k in range(holder_count):
        cosine = products[work.columns[k]] * inverse_norm * work.inverse_norms[k]
        work.distances[k] = max(1.0 - cosine, 0.0)
    for k in range(holder_count):
        work.weights[k] = compute_decay(work.distances[k] / temperature) * _WEIGHT_FACTOR
    weight_sum = variance = 0.0
    for k in range(holder_count):
        weight_sum += work.weights[k]
        variance += work.weights[k] * work.weights[k] * work.inverse_counts[k]
    work.weight_sums[row] += weight_sum
    work.variances[row] += variance
    accumulate_rows(work.addresses, work.weights, holder_count, work.row_sums[row])
    if work.explained_distances.shape[1]:
        for k in range(holder_count):
            work.explained_distances[label, work.sites[k]] = work.distances[k]
