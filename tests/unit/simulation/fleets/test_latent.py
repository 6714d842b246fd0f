from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.simulation.fleets.fleet import Scenario
from protoblend.simulation.fleets.latent import generate_site


def generate_fleet(site_count=60, seed=0, **fields):
    scenario = Scenario(site_count=site_count, **fields)
    return [generate_site(scenario, seed, index) for index in range(site_count)]


def estimate_class_means(site, time=0.0):
    features = site.draw_features(np.repeat(np.arange(CLASS_COUNT), 40), time)
    return features.reshape(CLASS_COUNT, 40, -1).mean(axis=1)


def compute_distances(sites):
    means = np.array([estimate_class_means(site).ravel() for site in sites])
    return np.linalg.norm(means[:, None] - means, axis=2) + np.diag([np.inf] * len(sites))


def test_site_depends_only_on_scenario_seed_and_index():
    site = generate_site(Scenario(site_count=60), 0, 7)
    np.testing.assert_array_equal(site.train.features, generate_fleet()[7].train.features)
    other = generate_site(Scenario(site_count=60), 1, 7)
    assert not np.array_equal(site.test.features, other.test.features)


def test_site_index_outside_the_fleet_is_refused():
    with pytest.raises(ValueError, match="site_index is 6"):
        generate_site(Scenario(site_count=6), 0, 6)


def test_samples_have_the_requested_counts_and_ascending_times():
    for site in generate_fleet(train_sample_range=(30, 50), test_sample_count=17):
        assert 30 <= len(site.train.labels) <= 50
        assert site.test.features.shape == (17, site.train.features.shape[1])
        assert site.test.features.dtype == np.float32
        times = [site.train.times, site.draw_samples(5, 0.0).times, site.test.times]
        assert (np.diff(np.concatenate(times)) > 0).all()


def test_true_class_means_are_far_from_perfect_and_classes_are_skewed():
    accuracies, class_counts = [], []
    for site in generate_fleet():
        distances = np.linalg.norm(site.test.features[:, None] - estimate_class_means(site), axis=2)
        accuracies.append(np.mean(distances.argmin(axis=1) == site.test.labels))
        class_counts.append(np.sum(np.bincount(site.train.labels) >= 3))
    assert 0.4 < np.mean(accuracies) < 0.7
    assert 7 < np.mean(class_counts) < 11


def test_signal_saturates_at_high_counts():
    means = np.array([estimate_class_means(site) for site in generate_fleet(10)])
    low_step = np.linalg.norm(means[:, 5] - means[:, 1], axis=1)
    high_step = np.linalg.norm(means[:, 20] - means[:, 16], axis=1)
    assert (high_step < 0.7 * low_step).all()


def test_nearest_site_is_of_the_same_cohort_and_unique_sites_have_none():
    sites = generate_fleet(120, unique_fraction=0.05)
    distances = compute_distances(sites)
    cohorts = np.array([site.room_type + site.hardware for site in sites])
    is_unique = np.array([site.is_unique for site in sites])
    assert is_unique.sum() == 6
    assert np.mean((cohorts[distances.argmin(axis=1)] == cohorts)[~is_unique]) > 0.9
    nearest = distances.min(axis=1)
    assert nearest[is_unique].min() > 2 * np.median(nearest)


def test_continuous_fleet_has_no_gap_between_cohorts():
    def compute_separation(structure):
        distances = compute_distances(generate_fleet(structure=structure))
        return np.median(distances) / np.median(distances.min(axis=1))

    assert compute_separation("continuous") < 0.6 * compute_separation("clustered")


def test_cohort_sizes_follow_the_structure():
    night = generate_fleet(structure="night")
    assert sum(site.room_type == "bus" for site in night) == 2
    sizes = Counter((s.room_type, s.hardware) for s in generate_fleet(200, structure="uneven"))
    assert max(sizes.values()) >= 30 * min(sizes.values())


def test_fractions_are_exact():
    sites = generate_fleet(unlabelled_fraction=0.8, wrong_tag_fraction=0.25)
    assert sum(len(site.train.labels) == 0 for site in sites) == 48
    assert sum(site.tags["room_type"] != site.room_type for site in sites) == 15
    assert sum(site.tags["hardware"] != site.hardware for site in sites) == 15


def test_faults_change_only_the_training_samples_of_faulty_sites():
    sites = generate_fleet(faulty_fraction=0.2)
    assert sorted(Counter(site.fault for site in sites).values()) == [3, 3, 3, 3, 48]
    for site, healthy in zip(sites, generate_fleet(), strict=True):
        np.testing.assert_array_equal(site.test.features, healthy.test.features)
        is_same_label = site.train.labels == healthy.train.labels
        is_same_row = (site.train.features == healthy.train.features).all(axis=1)
        assert is_same_label.all() == (site.fault != "shifted_labels")
        assert is_same_row.all() == (site.fault in (None, "shifted_labels"))
        if site.fault == "stuck_sensor":
            assert np.ptp(site.draw_samples(9, 2.0).features, axis=0).max() == 0
        if site.fault == "huge_magnitudes":
            assert site.train.features.min() > 1e5
        if site.fault == "wrong_rare_classes":
            assert is_same_row.mean() > 0.4


@pytest.mark.parametrize("time_correlation", [0.0, 0.8])
def test_labels_and_noise_persist_over_time(time_correlation):
    site = generate_site(Scenario(time_correlation=time_correlation), 0, 0)
    samples = site.draw_samples(4000, 0.0)
    noise = (samples.features - estimate_class_means(site)[samples.labels]).astype(float)
    label_correlation = np.corrcoef(samples.labels[1:], samples.labels[:-1])[0, 1]
    noise_correlation = np.sum(noise[1:] * noise[:-1]) / np.sum(noise**2)
    assert label_correlation == pytest.approx(time_correlation, abs=0.1)
    assert noise_correlation == pytest.approx(0.7 * time_correlation, abs=0.15)


def test_drift_moves_the_class_means():
    def measure_displacement(drift):
        site = generate_site(replace(Scenario(), drift=drift), 0, 0)
        shift = estimate_class_means(site, 1.0) - estimate_class_means(site, 0.0)
        return np.linalg.norm(shift.mean(axis=0))

    assert measure_displacement(0.7) > 5 * measure_displacement(0.0)
