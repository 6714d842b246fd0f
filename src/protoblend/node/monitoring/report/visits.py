"""Ranks the sites where one labelling visit would help the fleet most.

A site's error on a count is modelled as 1 / (1 + n), where n is the number of sites in its cohort
that share labels of that count. A visit adds one such site, so it is worth most in a large cohort
with few labels. Visits are chosen greedily, each as if the earlier ones had been made.
journal/labelling-visits.md has the alternatives and their results.
"""

import heapq
from collections import Counter, defaultdict
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from protoblend.node.monitoring.site_tags import DEVICE_FAULTS
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.reports import LabellingVisit
from protoblend.protocol.uploads import MODE_TAG, Upload

VISIT_COUNT = 20
_MAX_COHORT_COUNT = 256
_MAX_COUNTS_PER_VISIT = 8
# The share of a site's error that only its own labels remove.
_OWN_ERROR = 0.25
# The prior for a room type's counts is worth one labelled site, and covers 0 up to this count.
_DEFAULT_MAX_COUNT = 4

_Floats = NDArray[np.float64]


@dataclass(slots=True)
class _Cohort:
    site_count: int = 0
    # The sites that share labels, by count.
    holder_counts: Counter[int] = field(default_factory=Counter)
    # A heap of the sites with the fewest labels: negated class count, site ID and classes.
    candidates: list[tuple[int, str, tuple[int, ...]]] = field(default_factory=list)


class VisitPlanner:
    """Call `add_site` for each site of a round, then `plan_visits`."""

    def __init__(self) -> None:
        # By space, `room_type` and `hardware`. Sites learn only within their space.
        self._cohorts: dict[tuple[str, str, str], _Cohort] = defaultdict(_Cohort)

    def add_site(
        self, site_id: str, cohort: tuple[str, str], upload: Upload, *, is_shared: bool = True
    ) -> None:
        """Unless `is_shared`, the site's labels reach no other site."""
        sites = self._cohorts[(upload.space, *cohort)]
        sites.site_count += 1
        if not is_shared:
            return
        sites.holder_counts.update(upload.classes)
        if upload.tags.get(MODE_TAG) not in DEVICE_FAULTS.keys() - {"moved"}:
            is_full = len(sites.candidates) >= VISIT_COUNT
            push = heapq.heappushpop if is_full else heapq.heappush
            push(sites.candidates, (-len(upload.classes), site_id, upload.classes))

    def plan_visits(self) -> list[LabellingVisit]:
        keys = heapq.nlargest(
            _MAX_COHORT_COUNT, sorted(self._cohorts), key=lambda key: self._cohorts[key].site_count
        )
        holders = {
            key: np.array([self._cohorts[key].holder_counts[n] for n in range(CLASS_COUNT)], float)
            for key in keys
        }
        room_holders: dict[str, _Floats] = defaultdict(lambda: np.zeros(CLASS_COUNT))
        for key in keys:
            room_holders[key[1]] += holders[key]
        frequencies = {name: _estimate_frequencies(counts) for name, counts in room_holders.items()}

        def find_best_visit(key: tuple[str, str, str]) -> LabellingVisit | None:
            sites = self._cohorts[key]
            visits = (
                _score_visit(site_id, key, classes, sites, holders[key], frequencies[key[1]])
                for _, site_id, classes in sorted(sites.candidates, reverse=True)
            )
            return max((v for v in visits if v.counts), key=lambda v: v.score, default=None)

        best_visits = {key: visit for key in keys if (visit := find_best_visit(key))}
        visits: list[LabellingVisit] = []
        while best_visits and len(visits) < VISIT_COUNT:
            key = max(best_visits, key=lambda key: best_visits[key].score)
            visits.append(best_visits.pop(key))
            sites = self._cohorts[key]
            sites.candidates = [site for site in sites.candidates if site[1] != visits[-1].site_id]
            holders[key][list(visits[-1].counts)] += 1
            if visit := find_best_visit(key):
                best_visits[key] = visit
        return visits


def _estimate_frequencies(holder_counts: _Floats) -> _Floats:
    """Return how often each count occurs in a room type, from how many sites have labelled it."""
    max_count = max(np.flatnonzero(holder_counts), default=_DEFAULT_MAX_COUNT)
    weights = holder_counts + (np.arange(CLASS_COUNT) <= max_count)
    frequencies: _Floats = weights / weights.sum()
    return frequencies


def _score_visit(
    site_id: str,
    key: tuple[str, str, str],
    classes: tuple[int, ...],
    sites: _Cohort,
    holders: _Floats,
    frequencies: _Floats,
) -> LabellingVisit:
    shared_gains = (sites.site_count - holders) / ((1 + holders) * (2 + holders))
    gains = frequencies * (shared_gains + _OWN_ERROR)
    gains[list(classes)] = 0
    ranked = np.argsort(-gains, kind="stable")[:_MAX_COUNTS_PER_VISIT]
    counts = sorted(int(count) for count in ranked if gains[count] > 0)
    fewest = min((sites.holder_counts[count] for count in counts), default=0)
    reason = (
        f"It has {'no labels of these counts' if classes else 'no labels'}. Of the "
        f"{sites.site_count:,} sites in its cohort, {fewest or 'none'} labelled the rarest of them"
    )
    score = round(float(gains[counts].sum()), 3)
    return LabellingVisit(site_id, key[1], key[2], tuple(counts), score, reason)
