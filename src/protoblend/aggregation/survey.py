"""What `peer` learns about a whole space from a sample of its sites, before any blend."""

from typing import NamedTuple

import numpy as np

from protoblend.aggregation import rule
from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.distances import NO_PEER_KEY, SITE_MASK, compute_keys, decode_distances
from protoblend.aggregation.jit import map_ranges
from protoblend.aggregation.panels import Panels, build_panels
from protoblend.aggregation.quantization import create_quantizer
from protoblend.aggregation.sites import SiteTable, compute_class_medians, sample_evenly

# Below this many peers, 8-bit levels would save a few milliseconds at most.
MIN_COARSE_PEER_COUNT = 512
# 8-bit levels are kept only if, for 95% of the sampled sites, the squared rounding error of every
# class is below this share of the site's bandwidth. See journal/exact-arithmetic.md.
_MAX_COARSE_ERROR = 0.01
_COARSE_SITE_SHARE = 0.95


class Survey(NamedTuple):
    panels: Panels
    # A site farther than this is not a peer.
    distance_limit: float
    # `[site]`: the nearest sampled site. Sites with equal keys have many peers in common.
    sort_keys: Integers


def survey_space(
    table: SiteTable, reliabilities: Floats, parameters: rule.PeerParameters, thread_count: int
) -> Survey:
    """Quantize the space with as few bits as resolve its distances, and measure its scale."""
    peers = np.flatnonzero(table.is_shared.any(axis=1))
    sample = sample_evenly(peers, rule.SCALE_SAMPLE_SIZE)
    centers = compute_class_medians(table, peers).astype(np.float64)

    def build_survey(is_coarse: bool) -> tuple[Survey, Floats]:
        quantizer = create_quantizer(centers, is_coarse)
        panels = build_panels(table, quantizer, reliabilities, thread_count)

        def measure_range(start: int, stop: int) -> tuple[Floats, Integers]:
            sites = sample[start:stop]
            keys = compute_keys(
                panels, sites, table.addresses[sites], reliabilities[sites], parameters
            )
            labelled_keys = keys & ~SITE_MASK | np.arange(start, stop)[:, None]
            return compute_bandwidths(keys), labelled_keys.min(axis=0)

        range_size = -(-len(sample) // thread_count)
        results = map_ranges(measure_range, len(sample), range_size, thread_count)
        bandwidths = np.concatenate([np.empty(0), *(result[0] for result in results)])
        sort_keys = np.zeros(len(table.addresses), np.int64)
        if results:
            nearest = np.min([result[1] for result in results], axis=0)[: len(peers)]
            sort_keys[panels.group_sites.ravel()[: len(peers)]] = nearest & SITE_MASK
        distance_limit = rule.compute_distance_limit(bandwidths, parameters)
        return Survey(panels, distance_limit, sort_keys), bandwidths

    if len(peers) >= MIN_COARSE_PEER_COUNT:
        survey, bandwidths = build_survey(is_coarse=True)
        # Rounding to a step of `scale` has variance scale^2 / 12 in each coordinate.
        scales = survey.panels.site_scales[sample].max(axis=1)
        is_resolved = scales * scales * (table.dimension / 12) <= _MAX_COARSE_ERROR * bandwidths
        if is_resolved.sum() >= _COARSE_SITE_SHARE * len(sample):
            return survey
        del survey
    return build_survey(is_coarse=False)[0]


def compute_bandwidths(keys: Integers) -> Floats:
    """Return each row's distance of rank BANDWIDTH_RANK, its largest of fewer, or infinity."""
    nearest = np.partition(keys, rule.BANDWIDTH_RANK - 1)[:, : rule.BANDWIDTH_RANK]
    bandwidth_keys = np.where(nearest < NO_PEER_KEY, nearest, -1).max(axis=1)
    return decode_distances(np.where(bandwidth_keys < 0, NO_PEER_KEY, bandwidth_keys))
