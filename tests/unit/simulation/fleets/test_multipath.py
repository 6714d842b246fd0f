from collections import Counter
from typing import get_args

import numpy as np
import pytest

from protoblend.protocol.limits import CLASS_COUNT, MIN_SAMPLE_COUNT
from protoblend.simulation.fleets.fleet import Fault, Scenario
from protoblend.simulation.fleets.multipath import generate_site
from protoblend.simulation.fleets.multipath_channel import FEATURE_COUNT

SEED = 7


def generate_fleet(**fields):
    scenario = Scenario(**{"site_count": 40, "test_sample_count": 50} | fields)
    return [generate_site(scenario, SEED, index) for index in range(scenario.site_count)]


def estimate_class_means(site, time=0.0, sample_count=40):
    features = site.draw_features(np.repeat(np.arange(CLASS_COUNT), sample_count), time)
    return features.reshape(CLASS_COUNT, sample_count, -1).mean(1)


def compute_distances(first, second):
    return np.linalg.norm(first[:, None] - second, axis=2)


def compute_site_distances(sites):
    means = np.array([estimate_class_means(site, sample_count=10).mean(0) for site in sites])
    return compute_distances(means, means) + np.diag(np.full(len(sites), np.inf))


def generate_fault_pair(fault):
    """Return one site without and with `fault`."""
    fields = {"site_count": 4, "train_sample_range": (500, 500)}
    pairs = zip(generate_fleet(**fields), generate_fleet(faulty_fraction=1, **fields), strict=True)
    return next(pair for pair in pairs if pair[1].fault == fault)


def test_site_depends_only_on_its_arguments():
    scenario = Scenario()
    first, other_seed, second = (generate_site(scenario, seed, 3) for seed in (1, 2, 1))
    np.testing.assert_array_equal(first.train.features, second.train.features)
    np.testing.assert_array_equal(first.test.features, second.test.features)
    assert not np.array_equal(first.test.features, other_seed.test.features)


@pytest.mark.parametrize("site_index", [-1, 200])
def test_site_index_outside_the_fleet_is_rejected(site_index):
    with pytest.raises(ValueError, match=f"site_index is {site_index}; expected 0 to 199"):
        generate_site(Scenario(), SEED, site_index)


@pytest.mark.parametrize("structure", ["clustered", "uneven", "continuous", "night"])
@pytest.mark.parametrize("level", [0, 1])
def test_samples_are_well_formed(structure, level):
    for site in generate_fleet(
        structure=structure,
        unique_fraction=0.5,
        faulty_fraction=0.5,
        time_correlation=level,
        drift=level,
    ):
        assert 20 <= len(site.train.labels) <= 200
        assert len(site.test.labels) == 50
        for samples in (site.train, site.test, site.draw_samples(30, 50.0)):
            assert samples.features.shape == (len(samples.labels), FEATURE_COUNT)
            assert (samples.features.dtype, samples.labels.dtype) == (np.float32, np.int64)
            assert np.isfinite(samples.features).all()
            assert set(samples.labels) <= set(range(CLASS_COUNT))
            assert (np.diff(samples.times) > 0).all()


def test_later_draws_are_fresh_and_continue_in_time():
    site = generate_site(Scenario(), SEED, 0)
    first, second = site.draw_samples(10, 0.0), site.draw_samples(10, 0.0)
    times = np.concatenate([site.train.times, first.times, second.times, site.test.times])
    assert (np.diff(times) > 0).all()
    assert not np.array_equal(first.features, second.features)


def test_fractions_are_exact():
    sites = generate_fleet(
        unique_fraction=0.1, unlabelled_fraction=0.8, wrong_tag_fraction=0.25, faulty_fraction=0.2
    )
    assert sum(site.is_unique for site in sites) == 4
    assert sum(site.train.features.shape == (0, FEATURE_COUNT) for site in sites) == 32
    true_tags = [{"room_type": site.room_type, "hardware": site.hardware} for site in sites]
    assert sum(site.tags != tags for site, tags in zip(sites, true_tags, strict=True)) == 10
    assert Counter(site.fault for site in sites) == {None: 32} | dict.fromkeys(get_args(Fault), 2)


@pytest.mark.parametrize("site_count", [2, 6, 60])
def test_night_fleet_has_two_buses(site_count):
    sites = generate_fleet(structure="night", site_count=site_count)
    assert sum(site.room_type == "bus" for site in sites) == 2


def test_uneven_cohort_sizes_span_two_orders_of_magnitude():
    sites = generate_fleet(structure="uneven", site_count=400)
    sizes = Counter((site.room_type, site.hardware) for site in sites).values()
    assert max(sizes) >= 100 * min(sizes)


def test_only_clustered_fleets_have_nearest_sites_in_the_same_cohort():
    agreement = {}
    for structure in ("clustered", "continuous"):
        sites = generate_fleet(structure=structure, site_count=100)
        cohorts = np.array([site.room_type + site.hardware for site in sites])
        agreement[structure] = (cohorts[compute_site_distances(sites).argmin(1)] == cohorts).mean()
    assert agreement["continuous"] < 0.6 < 0.9 < agreement["clustered"]


def test_unique_sites_are_far_from_every_other_site():
    sites = generate_fleet(site_count=100, unique_fraction=0.1)
    nearest_distances = compute_site_distances(sites).min(1)
    is_unique = np.array([site.is_unique for site in sites])
    assert np.median(nearest_distances[is_unique]) > 1.5 * np.median(nearest_distances[~is_unique])


def test_classes_are_skewed_by_room_type():
    sites = generate_fleet(site_count=100)
    class_counts = [(np.bincount(site.train.labels) >= MIN_SAMPLE_COUNT).sum() for site in sites]
    assert 7 <= np.mean(class_counts) <= 11
    mean_counts = {
        room_type: np.mean([site.test.labels for site in sites if site.room_type == room_type])
        for room_type in ("hotel_room", "classroom")
    }
    assert mean_counts["classroom"] > 3 * mean_counts["hotel_room"]


def test_true_class_means_are_far_from_perfect():
    accuracies = [
        compute_distances(site.test.features, estimate_class_means(site, 1.0)).argmin(1)
        == site.test.labels
        for site in generate_fleet()
    ]
    assert 0.4 < np.mean(accuracies) < 0.65


def test_signal_saturates_at_high_counts():
    for site in generate_fleet(site_count=10):
        means = estimate_class_means(site)
        assert np.linalg.norm(means[20] - means[15]) < 0.5 * np.linalg.norm(means[6] - means[1])


@pytest.mark.parametrize("correlation", [0.0, 0.8])
def test_labels_and_noise_follow_time_correlation(correlation):
    (site,) = generate_fleet(site_count=1, time_correlation=correlation, test_sample_count=3000)
    labels = site.test.labels
    residuals = site.test.features - estimate_class_means(site, 1.0, 400)[labels]
    for series in (labels, residuals[:, -1]):
        assert np.corrcoef(series[1:], series[:-1])[0, 1] == pytest.approx(correlation, abs=0.07)


def test_drift_moves_class_means_and_continues_after_the_test_period():
    def measure_shift(drift, time):
        shifts = [
            (estimate_class_means(site, time) - estimate_class_means(site)).mean(0)
            for site in generate_fleet(site_count=5, drift=drift)
        ]
        return np.linalg.norm(shifts)

    assert 3 * measure_shift(0, 1) < measure_shift(1, 1) < measure_shift(1, 3)


@pytest.mark.parametrize("fault", get_args(Fault))
def test_fault_leaves_test_samples_and_drawn_features_unchanged(fault):
    healthy, faulty = generate_fault_pair(fault)
    np.testing.assert_array_equal(faulty.test.features, healthy.test.features)
    np.testing.assert_array_equal(faulty.test.labels, healthy.test.labels)
    np.testing.assert_array_equal(estimate_class_means(faulty), estimate_class_means(healthy))


def test_stuck_sensor_repeats_one_row():
    _, site = generate_fault_pair("stuck_sensor")
    assert (site.train.features == site.draw_samples(1, 2.0).features).all()


def test_huge_magnitudes_scale_the_features():
    healthy, faulty = generate_fault_pair("huge_magnitudes")
    np.testing.assert_array_equal(faulty.train.features, healthy.train.features * 1e6)


def test_shifted_labels_keep_the_features():
    healthy, faulty = generate_fault_pair("shifted_labels")
    np.testing.assert_array_equal(faulty.train.features, healthy.train.features)
    is_unclipped = (healthy.train.labels >= 3) & (healthy.train.labels <= 17)
    (shift,) = set((faulty.train.labels - healthy.train.labels)[is_unclipped])
    assert abs(shift) >= 2


def test_wrong_rare_classes_keep_the_common_classes():
    healthy, faulty = generate_fault_pair("wrong_rare_classes")
    labels = faulty.train.labels
    is_changed = abs(faulty.train.features - healthy.train.features).max(1) > 0.01
    assert 0.1 < is_changed.mean() < 0.4
    assert not is_changed[labels == np.bincount(labels).argmax()].any()
