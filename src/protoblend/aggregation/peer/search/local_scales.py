"""Distance limits for a cohort whose sites differ more than those of the space's majority.

From algorithm version 4, a site whose peers are far by the fleet scale also gets the scale of the
nearest sites of its room type. Those of a one-of-a-kind site are much nearer to others than to it,
so it still abstains.
"""

from typing import NamedTuple

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.panels import Panels
from protoblend.aggregation.peer import rule
from protoblend.aggregation.peer.search.distances import NO_PEER_KEY, SITE_MASK, decode_distances
from protoblend.aggregation.peer.search.refinement import compute_refined_keys
from protoblend.aggregation.peer.search.selection import list_smallest_keys
from protoblend.aggregation.peer.search.signatures import Signatures
from protoblend.aggregation.peer.search.type_classifier import NO_TYPE, Flags
from protoblend.aggregation.peer.search.type_limits import limit_other_types
from protoblend.aggregation.peer.search.unlike_curves import remove_unlike_curves
from protoblend.aggregation.quantization import SiteRows
from protoblend.aggregation.sites import TILE_SIZE, split_evenly

# A site needs a local scale if its bandwidth exceeds this share of its distance limit.
_MAX_BANDWIDTH_SHARE = 0.5
_NEIGHBOR_COUNT = 5
# A neighbor is within this multiple of the nearest one's distance. The next sites of a cohort of
# two or three belong to another cohort, and must not set its scale.
_MAX_NEIGHBOR_RATIO = 4.0
# However uniform a room type is, its scale is at least this share of the squared distance that
# one person adds.
_MIN_SLOPE_SHARE = 1 / 32


class ScaleQueries(NamedTuple):
    """`[query]`: the sites whose limits may be raised."""

    rows: SiteRows
    types: Integers
    # The result of `compute_noise`.
    noise: Floats
    # The distance limits by the fleet scale.
    limits: Floats


class LocalScales:
    """`types`, `noise` and `slopes` have a value for each reference site. Thread-safe."""

    def __init__(
        self,
        signatures: Signatures,
        types: Integers,
        noise: Floats,
        slopes: Floats,
        parameters: rule.PeerParameters,
    ) -> None:
        self._signatures, self._parameters = signatures, parameters
        self._types, self._noise, self._slopes = types, noise, slopes
        # By cell and reference site: the site's bandwidth among the cell's candidates.
        self._bandwidths: dict[int, dict[int, float]] = {}

    def raise_limits(
        self, queries: ScaleQueries, keys: Integers, cell: int, panels: Panels
    ) -> Floats:
        """Return the distance limits of `queries`, which have `keys` to the `panels` of `cell`."""
        bandwidths = decode_distances(list_smallest_keys(keys, rule.BANDWIDTH_RANK)[:, -1])
        if not len(far := np.flatnonzero(bandwidths > _MAX_BANDWIDTH_SHARE * queries.limits)):
            return queries.limits
        keys, types, peer_types = (
            keys[far],
            queries.types[far],
            self._types[panels.group_sites.ravel()],
        )
        limit_other_types(keys, types, peer_types, np.zeros(len(far)), False)
        keys, is_neighbor = _find_neighbors(keys, _NEIGHBOR_COUNT)
        # Without a room type, only the curves tell a cohort from several one-of-a-kind sites.
        similar_keys, weights = keys.copy(), panels.rows.quantizer.feature_weights
        is_checked = is_neighbor & (types[:, None] == NO_TYPE)
        rows = queries.rows.select_sites(far)
        remove_unlike_curves(similar_keys, is_checked, rows, self._signatures.rows, weights)
        unlike_counts = (similar_keys != keys).sum(axis=1)
        is_neighbor[2 * unlike_counts > is_neighbor.sum(axis=1)] = False
        sites = keys[is_neighbor] & SITE_MASK
        scales = _compute_medians(self._measure_bandwidths(sites, cell, panels), is_neighbor, 0.0)
        slopes = _compute_medians(self._slopes[sites], is_neighbor, 0.0)
        # The slope of a sole neighbor may be faulty.
        slopes[(is_neighbor.sum(axis=1) < 2) | (types == NO_TYPE)] = 0.0
        scales = np.maximum(scales, _MIN_SLOPE_SHARE * slopes)
        noise = queries.noise[far] / _compute_medians(self._noise[sites], is_neighbor, 1.0)
        local_limits = np.zeros(len(queries.limits))
        local_limits[far] = rule.compute_distance_limits(scales, noise, self._parameters)
        return np.maximum(queries.limits, local_limits)

    def _measure_bandwidths(self, sites: Integers, cell: int, panels: Panels) -> Floats:
        known = self._bandwidths.setdefault(cell, {})
        missing = sorted({site for site in sites.tolist() if site not in known})
        for block in split_evenly(np.array(missing, np.int64), TILE_SIZE):
            queries = self._signatures.select_queries(block)
            keys = compute_refined_keys(self._signatures, panels, queries, block, self._parameters)
            keys, is_neighbor = _find_neighbors(keys, rule.BANDWIDTH_RANK)
            bandwidths = decode_distances((keys * is_neighbor).max(axis=1))
            known.update(zip(block.tolist(), bandwidths.tolist(), strict=True))
        return np.array([known[site] for site in sites.tolist()])


def _find_neighbors(keys: Integers, count: int) -> tuple[Integers, Flags]:
    """Return each row's `count` smallest keys, and mark the neighbors. Copies do not count."""
    keys = list_smallest_keys(np.where(keys > SITE_MASK, keys, NO_PEER_KEY), count)
    distances = decode_distances(keys)
    return keys, (keys < NO_PEER_KEY) & (distances <= _MAX_NEIGHBOR_RATIO * distances[:, :1])


def _compute_medians(values: Floats, is_present: Flags, default: float) -> Floats:
    """Return the lower median of each row of the matrix that has `values` where `is_present`."""
    rows, counts = np.full(is_present.shape, np.inf), is_present.sum(axis=1)
    rows[is_present] = values
    return np.where(counts > 0, np.sort(rows)[np.arange(len(rows)), (counts - 1) // 2], default)
