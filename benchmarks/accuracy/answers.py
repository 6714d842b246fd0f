"""The samples that a site gets from true answers to its label requests."""

import tempfile
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from protoblend.site.encoder import create_encoder
from protoblend.site.label_requests import PERIOD_SECONDS
from protoblend.site.labels import create_periods
from protoblend.site.state.label_import import import_labels
from protoblend.site.state.open_requests import RequestQuery, issue_requests
from protoblend.site.state.store import SiteStore

_START_SECONDS, _DAY_SECONDS = 1_800_000_000, 86400


class Answers(NamedTuple):
    # The number of answers after each day.
    counts: Sequence[int]
    # Whether the periods are random ones, of which the first shows the empty room.
    is_random: bool = False


def answer_requests(
    rng: np.random.Generator, answers: Answers, days: Sequence[tuple[np.ndarray, np.ndarray]]
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return features, labels and times. Each of `days` has its rows and their true counts.

    An answer is the median count of its period.
    """
    with tempfile.TemporaryDirectory() as directory, SiteStore(directory) as store:
        store.set_encoder(create_encoder(days[0][0].shape[1]))
        all_times, all_counts = np.empty(0), np.empty(0)
        for day, ((rows, counts), count) in enumerate(zip(days, answers.counts, strict=False)):
            times = _START_SECONDS + _DAY_SECONDS * (day + np.arange(len(rows)) / len(rows))
            all_times, all_counts = np.append(all_times, times), np.append(all_counts, counts)
            store.row_history.add_rows(rows, times)
            if not count:
                continue
            if answers.is_random:
                moments = [rng.choice(times[counts == counts.min()])]
                moments += [*rng.choice(times[counts > 0], count - 1)]
                starts = np.unique(np.floor_divide(moments, PERIOD_SECONDS)) * PERIOD_SECONDS
            else:
                starts = np.array(issue_requests(store, RequestQuery(count)).requests)[:, 0]
            numbers = all_times // PERIOD_SECONDS
            labels = [round(np.median(all_counts[numbers == x])) for x in starts // PERIOD_SECONDS]
            import_labels(store, create_periods(starts, labels, starts + PERIOD_SECONDS, 1))
        return store.model.get_samples()
