import numpy as np
import pytest

from protoblend.evaluation import SyntheticFleet, build_report
from protoblend.evaluation.label_curve import (
    CurvePoint,
    LabelCurve,
    find_label_count,
    limit_labels,
)
from protoblend.evaluation.results import Evaluation
from protoblend.evaluation.sources import SiteInfo
from protoblend.evaluation.verdict import LabelSaving
from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS


def create_evaluation(peer_errors):
    """Each site has one test row, on which the best baseline, ridge, is wrong by 2."""
    sites = [SiteInfo("", 1, room) for room, errors in peer_errors.items() for _ in errors]
    errors = {"constant": 4, "ridge": 2, "none": 9, "peer": np.concatenate([*peer_errors.values()])}
    return Evaluation(
        sites=sites,
        train_class_counts=np.ones((len(sites), 21), np.int64),
        blend_classes={},
        row_site_indices=np.arange(len(sites)),
        labels=np.zeros(len(sites), np.int8),
        predictions={name: np.full(len(sites), value, np.int8) for name, value in errors.items()},
        intervals={},
    )


def test_each_cohort_is_judged_against_its_best_baseline():
    errors = {"bus": [1] * 20, "hotel": [3] * 5, "shop": [0, 0, 0, 4, 4], "van": [2]}
    verdict = build_report(create_evaluation(errors)).verdict
    assert (verdict.overall.effect, verdict.overall.baseline) == ("helps", "ridge")
    effects = {name: cohort.effect for name, cohort in verdict.cohorts.items()}
    assert effects == {
        "bus/?": "helps",
        "hotel/?": "hurts",
        "shop/?": "unclear",
        "van/?": "unclear",
    }


def test_savings_leave_out_negligible_gains():
    points = [
        CurvePoint(count, {"constant": 3, "ridge": ridge, "none": 3, "peer": peer}, equivalent)
        for count, ridge, peer, equivalent in [
            (0, 3.0, 1.5, 7),
            (10, 1.3, 1.0, None),
            (30, 1.22, 1.2, 100),
            (100, 1.2, 0.9, None),
        ]
    ]
    report = build_report(create_evaluation({"bus": [1]}), "peer", LabelCurve(1, points))
    assert report.verdict.savings == [LabelSaving(0, 7, False), LabelSaving(10, 90, True)]


@pytest.mark.parametrize(("mae", "expected"), [(4, 0), (2, 3), (1.5, 7), (0.9, None)])
def test_label_count_is_interpolated_logarithmically(mae, expected):
    assert find_label_count([0, 3, 15], [3, 2, 1], mae) == expected


def test_limited_labels_cover_the_counts_and_the_rest_stay_unlabelled():
    site = SyntheticFleet(GENERATORS["motion"], SCENARIOS["many_samples"]).load_site(0)
    class_count = len(set(site.train_labels))
    limited = limit_labels(site, class_count, seed=0)
    assert sorted(limited.train_labels) == sorted(set(site.train_labels))
    removed_count = len(site.train_labels) - class_count
    assert len(limited.unlabelled_features) == len(site.unlabelled_features) + removed_count
