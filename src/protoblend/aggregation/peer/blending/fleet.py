"""The arrays of a space's reference sites from which the kernels compute blends."""

import functools
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Floats, Integers, Rows
from protoblend.aggregation.native.averaging import MAX_FLOAT32
from protoblend.aggregation.native.jit import compile_kernel, map_ranges
from protoblend.aggregation.native.simd import allocate_aligned
from protoblend.aggregation.peer.blending.alignment import summarize_sites
from protoblend.aggregation.peer.blending.curves import (
    Curves,
    is_distant_pair,
    is_faulty_pair,
    measure_curves,
)
from protoblend.aggregation.peer.rule import PeerParameters, widen_cutoff
from protoblend.aggregation.peer.search.space_statistics import SpaceStatistics
from protoblend.aggregation.quantization import PeerRows
from protoblend.aggregation.sites import BATCH_SIZE, SiteTable, invert_shared_counts
from protoblend.aggregation.versions import Stages
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.room_types import compute_room_type_bucket

# All inputs for one holder of one class, which fill one cache line. `index` and `scale` are as in
# `PeerRows`, and `slope` and `step` as in `Curves`.
_HOLDER_DTYPE = np.dtype(
    [("address", "i8"), ("index", "i8")]
    + [
        (name, "f8")
        for name in ("reliability", "inverse_count", "squared_norm", "scale", "slope", "step")
    ]
)


class Fleet(NamedTuple):
    stages: Stages
    parameters: PeerParameters
    scale: float
    feature_weights: Rows
    noise_weights: Rows
    class_masks: NDArray[np.int32]
    # `[class, site]` of _HOLDER_DTYPE.
    holders: NDArray[np.void]
    peer_rows: PeerRows
    # `[site, ...]`
    summaries: Rows
    curves: Curves
    # `[site]`: see `CohortRanges`. They need `checks_cohort_ranges`.
    outside_masks: Integers
    max_scales: Floats
    # `[site]`: see `SmallCohorts`. They need `separates_small_cohorts`.
    small_cohorts: Integers
    # `[site]`: from the uploaded tag, by which a withdrawal finds it, and not the inferred type.
    room_type_buckets: Integers


def describe_fleet(
    table: SiteTable, statistics: SpaceStatistics, parameters: PeerParameters, thread_count: int
) -> Fleet:
    site_count, rows = len(table.addresses), statistics.peer_rows
    holders = allocate_aligned((CLASS_COUNT, site_count), _HOLDER_DTYPE)
    curves = measure_curves(table, rows.quantizer.feature_weights, thread_count)
    fill_range = functools.partial(
        _fill_holders, rows, curves, invert_shared_counts(table), holders
    )
    map_ranges(fill_range, site_count, BATCH_SIZE, thread_count)
    # The scale of two peers is their distance, which would admit a faulty one.
    has_scale = not table.stages.screens_holders or not is_faulty_pair(curves, statistics.sample)
    has_scale &= not (
        table.stages.bounds_pair_scales and is_distant_pair(curves, statistics.sample)
    )
    name_indices, names = table.room_type_tags
    return Fleet(
        table.stages,
        widen_cutoff(parameters, statistics.fleet_scale, statistics.typical_distance),
        statistics.fleet_scale if has_scale else 0.0,
        np.minimum(rows.quantizer.feature_weights, MAX_FLOAT32).astype(np.float32),
        np.minimum(statistics.noise_weights, MAX_FLOAT32).astype(np.float32),
        table.class_masks.astype(np.int32),
        holders,
        rows,
        summarize_sites(table, rows.weights, rows.quantizer, parameters.alignment, thread_count),
        curves,
        np.zeros(site_count, np.int64),
        np.full(site_count, np.inf),
        np.zeros(site_count, np.int64),
        np.array(list(map(compute_room_type_bucket, names)), np.int64)[name_indices],
    )


@compile_kernel
def _fill_holders(
    rows: PeerRows,
    curves: Curves,
    inverse_counts: Floats,
    holders: NDArray[np.void],
    start: int,
    stop: int,
) -> None:
    for site in range(start, stop):
        index = rows.starts[site]
        for label in range(CLASS_COUNT):
            record = holders[label, site]
            record["address"], record["index"] = curves.addresses[site, label], index
            record["reliability"] = rows.weights[site, label]
            record["inverse_count"] = inverse_counts[site, label]
            record["squared_norm"] = rows.squared_norms[site, label]
            record["scale"] = rows.scales[site, label]
            record["slope"], record["step"] = curves.slopes[site], curves.steps[site]
            index += rows.masks[site] >> label & 1
