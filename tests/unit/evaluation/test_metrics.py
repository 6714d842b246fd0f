import numpy as np
import pytest

from protoblend.evaluation.metrics import compare_errors, compute_scores


def test_scores_match_a_worked_example():
    scores = compute_scores(np.int8([0, 0, 20, 20]), np.int8([0, 20, 20, 18]))
    assert (scores.row_count, scores.mae, scores.accuracy) == (4, 5.5, 0.5)
    # The F1 of the classes 0, 18 and 20.
    assert scores.macro_f1 == pytest.approx((2 / 3 + 0 + 1 / 2) / 3)


def test_no_rows_give_no_scores():
    assert compute_scores(np.int8([]), np.int8([])) is None


def test_harm_counts_sites_beyond_the_threshold():
    errors = np.array([20.0, 105.0, 106.0, 89.0])
    comparison = compare_errors(errors, np.full(4, 100.0), np.full(4, 100))
    assert comparison.harmed_site_fraction == 0.25
    assert comparison.mae_reduction == pytest.approx(0.2)
    assert comparison.mae_reduction_interval is None


def test_perfect_baseline_has_no_relative_reduction():
    comparison = compare_errors(np.ones(6), np.zeros(6), np.full(6, 10))
    assert (comparison.mae_reduction, comparison.harmed_site_fraction) == (None, 1.0)


@pytest.mark.parametrize("site_count", [6, 200])
def test_interval_covers_the_true_reduction_at_its_nominal_rate(site_count):
    rng = np.random.default_rng(0)
    covered_count = 0
    for _ in range(2000):
        baseline = rng.uniform(100, 400, site_count)
        errors = 0.7 * baseline + rng.normal(0, 15, site_count)
        comparison = compare_errors(errors, baseline, np.full(site_count, 300))
        lower, upper = comparison.mae_reduction_interval
        covered_count += lower < 0.3 < upper
    assert covered_count / 2000 == pytest.approx(0.95, abs=0.015)
