"""Distance limits for a cohort whose sites differ more than those of the space's majority.

From algorithm version 4, a site whose peers are far by the fleet scale also gets the scale of its
nearest sites. Those of a one-of-a-kind site are much nearer to others than to it, so it abstains.
"""

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.panels import Panels
from protoblend.aggregation.peer import rule
from protoblend.aggregation.peer.search.distances import NO_PEER_KEY, SITE_MASK, decode_distances
from protoblend.aggregation.peer.search.refinement import compute_refined_keys
from protoblend.aggregation.peer.search.selection import list_smallest_keys
from protoblend.aggregation.peer.search.signatures import Signatures
from protoblend.aggregation.peer.search.type_classifier import Flags
from protoblend.aggregation.sites import TILE_SIZE, split_evenly

# A site needs a local scale if its bandwidth exceeds this share of its distance limit.
_MAX_BANDWIDTH_SHARE = 0.5
_NEIGHBOR_COUNT = 5
# A neighbor is within this multiple of the nearest one's distance. The next sites of a cohort of
# two or three belong to another cohort, and must not set its scale.
_MAX_NEIGHBOR_RATIO = 4.0


class LocalScales:
    """`noise` is the result of `compute_noise` for each reference site. Thread-safe."""

    def __init__(
        self, signatures: Signatures, noise: Floats, parameters: rule.PeerParameters
    ) -> None:
        self._signatures, self._noise, self._parameters = signatures, noise, parameters
        # By cell and reference site: the site's bandwidth among the cell's candidates.
        self._bandwidths: dict[int, dict[int, float]] = {}

    def raise_limits(
        self, limits: Floats, keys: Integers, noise: Floats, cell: int, panels: Panels
    ) -> Floats:
        """Return the `limits` of the sites that have `noise`, and `keys` to `panels` of `cell`."""
        nearest_keys = list_smallest_keys(keys, rule.BANDWIDTH_RANK)
        is_far = decode_distances(nearest_keys[:, -1]) > _MAX_BANDWIDTH_SHARE * limits
        if not len(queries := np.flatnonzero(is_far)):
            return limits
        neighbor_keys, is_neighbor = _find_neighbors(keys[queries], _NEIGHBOR_COUNT)
        sites = neighbor_keys[is_neighbor] & SITE_MASK
        scales = _compute_medians(self._measure_bandwidths(sites, cell, panels), is_neighbor, 0.0)
        typical_noise = _compute_medians(self._noise[sites], is_neighbor, 1.0)
        local_limits = np.zeros(len(limits))
        local_limits[queries] = rule.compute_distance_limits(
            scales, noise[queries] / typical_noise, self._parameters
        )
        return np.maximum(limits, local_limits)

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
