import os
import signal
from dataclasses import replace

import numpy as np
import pytest

from protoblend.evaluation import (
    METHODS,
    SyntheticFleet,
    build_report,
    load_fleet_file,
    run_evaluation,
)
from protoblend.evaluation.parallel import map_batches
from protoblend.evaluation.sources import MemoryFleet
from protoblend.simulation.fleets.fleet import Scenario
from protoblend.simulation.fleets.latent import generate_site
from tests.support.fleet_files import create_fleet_arrays, save_fleet


def evaluate_arrays(directory, arrays, process_count=1):
    fleet = load_fleet_file(save_fleet(directory, arrays))
    return run_evaluation(fleet, process_count=process_count)


def assert_equal_predictions(actual, expected):
    assert actual.predictions.keys() == expected.predictions.keys()
    for method, predictions in expected.predictions.items():
        np.testing.assert_array_equal(actual.predictions[method], predictions, err_msg=method)


def test_sharing_fills_unseen_classes_and_predictions_are_in_row_order(tmp_path):
    arrays = create_fleet_arrays(site_count=24)
    evaluation = evaluate_arrays(tmp_path, arrays)
    labels = arrays["test_label"]
    is_seen = labels != arrays["test_site"] % 6
    assert set(evaluation.predictions) == set(METHODS) - {"oracle"}
    np.testing.assert_array_equal(evaluation.select_rows("seen"), is_seen)
    np.testing.assert_array_equal(evaluation.predictions["local"] == labels, is_seen)
    np.testing.assert_array_equal(evaluation.predictions["fedproto_uncalibrated"], labels)
    assert np.mean(evaluation.predictions["peer"] == labels) > 0.95
    assert evaluation.blend_classes["fedproto"].sum(axis=1).tolist() == [6] * 24


def test_predictions_depend_on_neither_test_labels_nor_process_count(tmp_path):
    arrays = create_fleet_arrays(site_count=24)
    arrays["test_features"] += np.random.default_rng(0).normal(size=arrays["test_features"].shape)
    expected = evaluate_arrays(tmp_path, arrays)
    for labels in (None, arrays["test_label"][::-1]):
        actual = evaluate_arrays(tmp_path, arrays | {"test_label": labels}, process_count=2)
        assert_equal_predictions(actual, expected)


def test_sites_may_appear_in_one_split_only(tmp_path):
    arrays = create_fleet_arrays()
    is_new = arrays["test_site"] == 5
    arrays["test_site"][is_new] = 77
    evaluation = evaluate_arrays(tmp_path, arrays)
    assert [site.site_id for site in evaluation.sites[-2:]] == ["5", "77"]
    assert np.isnan(evaluation.compute_site_mae("none")[-2])
    assert not evaluation.predictions["none"][is_new].any()
    assert evaluation.compute_site_mae("fedproto_uncalibrated")[-1] == 0
    groups = build_report(evaluation).groups
    assert (groups["labelled"].site_count, groups["unlabelled"].site_count) == (5, 1)


@pytest.mark.parametrize("feature_count", [1, 1100])
def test_two_sites_with_any_feature_count(tmp_path, feature_count):
    arrays = create_fleet_arrays(site_count=2, feature_count=feature_count)
    evaluation = evaluate_arrays(tmp_path, arrays)
    assert evaluation.compute_site_mae("peer", "seen").max() < 0.2


def test_built_in_fleet_has_an_oracle_and_separates_faulty_sites():
    scenario = Scenario(site_count=20, faulty_fraction=0.2, unique_fraction=0.1)
    fleet = SyntheticFleet(generate_site, scenario)
    report = build_report(run_evaluation(fleet, ["local", "oracle"], process_count=1))
    healthy = report.groups["healthy"]
    assert (healthy.site_count, report.groups["faulty"].site_count) == (16, 4)
    cohort_site_count = sum(cohort.site_count for cohort in report.cohorts.values())
    assert cohort_site_count == 16 - report.groups["unique"].site_count
    assert healthy.methods["oracle"].versus["local"].mae_reduction_interval[0] > 0.1
    assert healthy.methods["local"].unseen.accuracy == 0


def test_none_and_peer_both_adapt_to_the_test_rows():
    fleet = SyntheticFleet(generate_site, Scenario(site_count=20, drift=0.7))
    adapted, unadapted = (
        run_evaluation(fleet, ["none", "peer"], process_count=1, adapts=adapts)
        for adapts in (True, False)
    )
    for method in ("none", "peer"):
        maes = [item.compute_site_mae(method).mean() for item in (adapted, unadapted)]
        assert maes[0] < 0.8 * maes[1]


def test_count_depends_on_no_later_row_unless_all_rows_are_seen_at_once():
    source = SyntheticFleet(generate_site, Scenario(6, test_sample_count=1200, drift=0.7))
    first, *others = map(source.load_site, range(6))
    features = first.test_features.copy()
    features[600:] += 3
    fleets = [
        MemoryFleet([site, *others]) for site in (first, replace(first, test_features=features))
    ]
    for options, is_causal in (({}, True), ({"in_order": False}, False)):
        expected, actual = (
            run_evaluation(fleet, ["peer"], process_count=1, **options).predictions["peer"][:600]
            for fleet in fleets
        )
        assert np.array_equal(actual, expected) == is_causal


def test_rows_are_counted_in_the_order_of_test_time(tmp_path):
    arrays = create_fleet_arrays()
    arrays["test_time"] = -np.arange(len(arrays["test_site"]))
    site = load_fleet_file(save_fleet(tmp_path, arrays)).load_site(0)
    expected = np.flatnonzero(arrays["test_site"] == 0)[::-1]
    np.testing.assert_array_equal(site.test_row_indices, expected)
    np.testing.assert_array_equal(site.test_labels, arrays["test_label"][expected])


def test_killed_worker_is_a_clear_error():
    with pytest.raises(ChildProcessError, match="one of 2 worker processes was killed"):
        list(map_batches(lambda _: os.kill(os.getpid(), signal.SIGKILL), range(2), 2))


def test_unknown_method_is_refused():
    with pytest.raises(ValueError, match="method is 'best'"):
        run_evaluation(SyntheticFleet(generate_site, Scenario()), ["best"])
