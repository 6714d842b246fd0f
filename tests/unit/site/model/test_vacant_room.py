"""The count of a room that is always empty and has no labels."""

from functools import partial

import numpy as np
import pytest

from protoblend.site.model.adaptation.alignment import Sample, align_curve, estimate_curve_error
from protoblend.site.model.fit.curve import LabelledCurve
from protoblend.site.model.fit.metric import Metric
from protoblend.site.model.parameters import Parameters
from protoblend.site.model.unlabelled import split_runs
from tests.unit.site.model.test_wrong_counts import (
    assert_marked,
    create_saturating_rows,
    create_unlabelled_model,
)


def test_vacant_room_without_labels_is_marked():
    mean_counts = []
    for offset_seed in range(8):
        generator = np.random.default_rng(0)
        model = create_unlabelled_model(partial(create_saturating_rows, generator=generator))
        days = [create_saturating_rows(np.zeros(300), generator, seed, 1.0) for seed in (2, 12, 22)]
        offset = 4 * np.random.default_rng(offset_seed).normal(size=64)
        model.add_unlabelled_rows(np.concatenate(days[:2]) + offset)
        estimates = model.count_rows(days[2] + offset)
        assert_marked(estimates, 0)
        mean_counts.append(estimates.counts.mean())
    assert min(mean_counts) < 0.5


@pytest.mark.parametrize(("vacancy_log_odds", "is_mobile"), [(-2.0, False), (2.0, True)])
def test_steady_rows_move_an_unlabelled_curve_only_if_they_look_vacant(vacancy_log_odds, is_mobile):
    means, parameters = np.outer(np.arange(12), np.ones(16)), Parameters()
    curve = LabelledCurve(means, np.zeros((12, 12)), np.full(12, 1 / 12), 1.0, False)
    metric = Metric(np.eye(16), 0.0, np.ones(16), np.zeros((0, 16)), 1.0)
    rows = np.random.default_rng(0).normal(means[5], 1, (256, 16))
    sample = Sample(rows, np.zeros(256, bool), split_runs(rows).mean(1), True, vacancy_log_odds)
    error = estimate_curve_error(curve, metric, sample, parameters)
    assert (align_curve(curve, error, metric, sample, parameters).mobility > 0.5) == is_mobile
