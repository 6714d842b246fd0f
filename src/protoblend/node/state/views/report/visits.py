"""Ranks the sites where one labelling visit would help the fleet most.

A site's error on a count is modelled as 1 / (1 + n), where n sums its similarity to the sites that
share labels of that count. A visit adds one such site, so it is worth most among many similar sites
with few labels. Visits are chosen greedily, each as if the earlier ones had been made.
journal/labelling-visits.md has the alternatives and their results.
"""

import heapq
import zlib
from collections import defaultdict
from collections.abc import Hashable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.reports import LabellingVisit
from protoblend.protocol.uploads import MODE_TAG, Upload

VISIT_COUNT = 20
# For labelled and for unlabelled sites each, so that a few labelled ones are never missed.
_MAX_SAMPLE_SIZE = 2048
# Similarity is exp(-cost). The cost of a tag that differs:
_TAG_COST = 1.5
# The cost of each multiple of the typical squared distance within a cohort, beyond the first.
_DISTANCE_COST = 1.5
_MAX_DEVIATION_COUNT = 10.0
# The worth of a site's own labels to itself. Its first similar site with labels is worth 0.5.
_OWN_GAIN = 2.0
# A visit labels the counts whose gain is at least this share of the largest.
_MIN_GAIN_SHARE = 0.1
# A count with under this share of the most common one's holders may come from wrong tags.
_MIN_HOLDER_SHARE = 0.25
# A room type without labels is assumed to hold up to this count.
_DEFAULT_MAX_COUNT = 4
# Labels from these devices would be wrong.
_UNUSABLE_MODES = ("duplicate", "stuck")

_Floats = NDArray[np.float32]


class _Site(NamedTuple):
    # A hash of `site_id`, so that the sample and the list stay the same from round to round.
    priority: int
    site_id: str
    cohort: tuple[str, str]
    upload: Upload
    is_shared: bool


class VisitPlanner:
    """Call `add_site` for each site of a round, then `plan_visits`."""

    def __init__(self) -> None:
        # Heaps of unlabelled and of labelled sites, and how many of each were added.
        self._samples: tuple[list[_Site], list[_Site]] = ([], [])
        self._site_counts = [0, 0]

    def add_site(
        self, site_id: str, cohort: tuple[str, str], upload: Upload, *, is_shared: bool = True
    ) -> None:
        """Unless `is_shared`, the site's labels reach no other site."""
        index, priority = bool(upload.classes), zlib.crc32(site_id.encode())
        self._site_counts[index] += 1
        sample = self._samples[index]
        if len(sample) < _MAX_SAMPLE_SIZE:
            heapq.heappush(sample, _Site(priority, site_id, cohort, upload, is_shared))
        elif priority > sample[0].priority:
            heapq.heapreplace(sample, _Site(priority, site_id, cohort, upload, is_shared))

    def plan_visits(self) -> list[LabellingVisit]:
        sites = [site for sample in self._samples for site in sorted(sample)]
        if not sites:
            return []
        # The number of sites that each sampled one stands for.
        sizes = [len(sample) for sample in self._samples]
        weights = np.repeat(self._site_counts / np.maximum(sizes, 1), sizes).astype(np.float32)
        is_labelled = np.zeros((len(sites), CLASS_COUNT), np.bool_)
        for index, site in enumerate(sites):
            is_labelled[index, list(site.upload.classes)] = site.is_shared
        similarities = _compute_similarities(sites)
        frequencies = _estimate_frequencies(sites, is_labelled)
        coverage = similarities @ (weights[:, None] * is_labelled)
        initial_coverage = coverage.copy()
        is_open = (frequencies > 0) & ~is_labelled
        is_open[[not _can_visit(site) for site in sites]] = False

        visits: list[LabellingVisit] = []
        while len(visits) < VISIT_COUNT and is_open.any():
            needs = weights[:, None] * frequencies / ((1 + coverage) * (2 + coverage))
            gains = is_open * (similarities @ needs + _OWN_GAIN * frequencies)
            index = int(gains.sum(axis=1).argmax())
            counts = np.flatnonzero(gains[index] >= _MIN_GAIN_SHARE * gains[index].max())
            site = sites[index]
            reason = _describe_visit(
                site, similarities[index] @ weights - 1, initial_coverage[index, counts].mean()
            )
            score = round(float(gains[index, counts].sum()), 3)
            visits.append(
                LabellingVisit(site.site_id, *site.cohort, tuple(counts.tolist()), score, reason)
            )
            coverage[:, counts] += similarities[index, :, None]
            is_open[index] = False
        return visits


def _can_visit(site: _Site) -> bool:
    return site.is_shared and site.upload.tags.get(MODE_TAG) not in _UNUSABLE_MODES


def _compare_values(values: Sequence[Hashable]) -> NDArray[np.bool_]:
    """Return whether each pair of `values` is equal."""
    codes_by_value: dict[Hashable, int] = {}
    codes = np.array([codes_by_value.setdefault(value, len(codes_by_value)) for value in values])
    is_equal: NDArray[np.bool_] = codes[:, None] == codes
    return is_equal


def _compute_similarities(sites: Sequence[_Site]) -> _Floats:
    """Compare tags and, where both sites have one, unlabelled means. Spaces share nothing."""
    costs = np.zeros((len(sites), len(sites)), np.float32)
    for tags in zip(*(site.cohort for site in sites), strict=True):
        costs += np.float32(_TAG_COST) * ~_compare_values(tags)
    groups: dict[tuple[str, int], list[int]] = defaultdict(list)
    for index, site in enumerate(sites):
        if site.upload.unlabelled_count:
            groups[site.upload.space, len(site.upload.unlabelled_mean)].append(index)
    for indices in groups.values():
        block = np.ix_(indices, indices)
        distances = _compute_distances([sites[index].upload for index in indices])
        cohort_distances = distances[np.triu(costs[block] == 0, 1)]
        if cohort_distances.size and (typical := np.median(cohort_distances)) > 0:
            costs[block] += np.float32(_DISTANCE_COST) * np.maximum(distances / typical - 1, 0)
    similarities: _Floats = np.exp(-np.minimum(costs, 20))
    return similarities * _compare_values([site.upload.space for site in sites])


def _compute_distances(uploads: Sequence[Upload]) -> _Floats:
    """Return squared distances between unlabelled means, which no outlier can dominate."""
    means = np.array([upload.get_unlabelled_mean() for upload in uploads], np.float64)
    means -= np.median(means, axis=0)
    deviations = np.median(np.abs(means), axis=0)
    means /= np.where(deviations > 0, deviations, np.inf)
    rows = means.clip(-_MAX_DEVIATION_COUNT, _MAX_DEVIATION_COUNT).astype(np.float32)
    norms = np.square(rows).sum(axis=1)
    distances: _Floats = np.maximum(norms[:, None] + norms - 2 * (rows @ rows.T), 0)
    return distances


def _estimate_frequencies(sites: Sequence[_Site], is_labelled: NDArray[np.bool_]) -> _Floats:
    """Return how often each site sees each count, from the labels of its room type."""
    _, rooms = np.unique([site.cohort[0] for site in sites], return_inverse=True)
    holder_counts = np.zeros((rooms.max() + 1, CLASS_COUNT), np.float32)
    np.add.at(holder_counts, rooms, is_labelled)
    counts = np.arange(CLASS_COUNT)
    is_common = holder_counts > _MIN_HOLDER_SHARE * holder_counts[:, 1:].max(axis=1, keepdims=True)
    max_counts = np.maximum((counts * is_common).max(axis=1), _DEFAULT_MAX_COUNT)
    holder_counts = (holder_counts + 1) * (counts <= max_counts[:, None])
    frequencies: _Floats = holder_counts / holder_counts.sum(axis=1, keepdims=True)
    return frequencies[rooms]


def _describe_visit(site: _Site, similar_count: float, holder_count: float) -> str:
    state = "It lacks these counts" if site.upload.classes else "It has no labels"
    if round(similar_count) < 1:
        return f"{state}, and no similar site"
    holders = f"about {holder_count:,.0f}" if holder_count >= 0.5 else "almost none"
    return f"{state}. Similar sites: about {similar_count:,.0f}; with these counts: {holders}"
