"""Days of timed rows from a generated room, and the true answers to label requests."""

import numpy as np

from protoblend.simulation.fleets.fleet import Scenario
from protoblend.simulation.fleets.scenarios import GENERATORS
from protoblend.simulation.fleets.schedules import SCHEDULES, draw_day

START = 1_800_000_000
ROWS_PER_HOUR = 180


class RecordedRoom:
    def __init__(self, generator="motion", schedule="shop", capacity=10, site_index=0):
        self._site = GENERATORS[generator](Scenario(8, (1, 1), 1), 7, site_index)
        self._schedule, self._capacity = SCHEDULES[schedule], capacity
        self._rng = np.random.default_rng(site_index)
        self.times, self.counts = np.empty(0), np.empty(0, int)
        self.feature_count = self._site.train.features.shape[1]

    def draw_day(self, day):
        """Return the rows, times and counts of day number `day`."""
        counts = draw_day(self._rng, self._schedule, self._capacity, ROWS_PER_HOUR)
        times = START + 86400 * (day + np.arange(len(counts)) / len(counts))
        self.times, self.counts = np.append(self.times, times), np.append(self.counts, counts)
        return self._site.draw_features(counts, day / 7), times, counts

    def get_usual_count(self, start, end):
        return round(np.median(self.counts[(start <= self.times) & (self.times < end)]))
