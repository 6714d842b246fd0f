"""Fits the counters of a site."""

from typing import NamedTuple

import numpy as np

from protoblend.site.model.adaptation import AdaptedCounter, adapt_counter
from protoblend.site.model.arrays import ClassMeans, Floats, Integers
from protoblend.site.model.cold_start import fit_cold_start
from protoblend.site.model.counter import Counter, pool_probabilities
from protoblend.site.model.fitting import SampleStatistics
from protoblend.site.model.history import BlendHistory


class Fit(NamedTuple):
    counters: list[Counter | AdaptedCounter]
    local_weights: Floats | None
    capacity: int
    blend: ClassMeans | None
    gain: float | None
    is_fallback: bool
    is_moved: bool = False

    def estimate_counts(self, rows: Floats) -> Integers:
        posteriors = [counter.compute_probabilities(rows) for counter in self.counters]
        if self.local_weights is not None:
            posteriors[0] = pool_probabilities(posteriors[0], posteriors[1], self.local_weights)
        sums = posteriors[0].cumsum(axis=1)
        return np.minimum([(sums < level).sum(axis=1) for level in (0.5, 0.1, 0.9)], self.capacity)


def fit_site(
    rows: Floats,
    labels: Integers,
    times: Floats,
    unlabelled: Floats,
    history: BlendHistory | None,
    uses_blend: bool,
    capacity: int,
) -> Fit:
    times = np.arange(len(times), dtype=np.float64) if np.isnan(times).any() else times
    statistics = SampleStatistics(rows, labels, times) if len(labels) else None
    counters, weights = [statistics.local_counter] if statistics else [], None
    fit = None
    if history:
        fit = (statistics.fit_blends if statistics else fit_cold_start)(history.list_candidates())
        if uses_blend:
            weights = fit.local_weights
            counters = [fit.counter, *([] if weights is None else counters)]
    adapted = [adapt_counter(counter, unlabelled, len(unlabelled)) for counter in counters]
    if fit is None:
        return Fit(adapted, weights, capacity, None, None, False)
    return Fit(adapted, weights, capacity, fit.blend, fit.gain, fit.is_fallback)
