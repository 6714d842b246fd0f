"""Seeded properties: neither a distant cohort nor a faulty site spoils a cohort's blends."""

import numpy as np
import pytest

from protoblend.protocol.blends import COMPACT_TAG, PEERS_ONLY_TAG
from protoblend.protocol.limits import CLASS_COUNT, MAX_SAMPLE_COUNT
from protoblend.protocol.uploads import create_upload
from tests.unit.aggregation.fleets import prepare_round

CASES_PER_SEED = 25


def create_site(rows, classes, sample_count, tags, mean):
    return create_upload(
        "default",
        list(map(int, classes)),
        [int(sample_count)] * len(classes),
        rows[classes],
        tags,
        unlabelled_mean=mean,
        unlabelled_count=None if mean is None else 300,
    )


def draw_curve(rng, dimension, offset):
    """Each person adds about 1 to each feature, or subtracts it."""
    step = rng.choice([-1, 1], dimension) * rng.uniform(0.5, 1.5, dimension)
    return offset + np.arange(CLASS_COUNT)[:, None] * step


def draw_site(rng, curve, spread, classes, tags, has_mean, sample_count=30):
    rows = curve + spread * rng.normal(size=curve.shape)
    mean = curve[1] + spread * rng.normal(size=curve.shape[1]) if has_mean else None
    return create_site(rows, list(classes), sample_count, tags, mean)


def list_lost_classes(rng, **record_fields):
    """Return the buses whose blends lose a class when a distant cohort joins their space."""
    dimension, has_tags, has_means = rng.choice([16, 40, 64]), *(rng.random(2) < 0.5)
    bus_tags, hotel_tags = ({"room_type": name} if has_tags else {} for name in ("bus", "hotel"))
    curve, spread = draw_curve(rng, dimension, rng.choice([0, -60])), rng.choice([0.02, 0.1, 0.3])
    buses = {
        f"bus-{index}": draw_site(
            rng, curve, spread, range(4 if index % 3 == 2 else 8), bus_tags, has_means
        )
        for index in range(rng.choice([2, 3, 5, 20, 40]))
    }
    buses["bus-new"] = draw_site(rng, curve, spread, [], bus_tags, has_means)
    curve, spread = (
        draw_curve(rng, dimension, rng.choice([30, 1e3, 1e5])),
        rng.choice([0, 0.002, 0.1, 2]),
    )
    hotel = range(rng.choice([1, 4, 12])), hotel_tags, rng.random() < 0.5, rng.choice([3, 30, 900])
    hotels = {
        f"hotel-{index}": draw_site(rng, curve, spread, *hotel)
        for index in range(rng.choice([1, 3, 20, 60, 600]))
    }
    expected, actual = (
        prepare_round(uploads, **record_fields).compute_blends(list(buses))
        for uploads in (buses, buses | hotels)
    )
    assert all(blend.classes for blend in expected[:-1])
    pairs = zip(expected, actual, strict=True)
    return [alone.site_id for alone, joined in pairs if set(alone.classes) - set(joined.classes)]


def draw_faulty_site(rng, curve, tags, has_mean):
    """Its correct rows have no noise, so it is the nearest site to those that share only these."""
    rows, value = (
        curve.copy(),
        rng.choice([-1, 1]) * 10 ** rng.choice([rng.uniform(0, 4), rng.uniform(4, 38)]),
    )
    classes = np.flatnonzero(
        rng.random(CLASS_COUNT) < np.where(np.arange(CLASS_COUNT) < 6, 0.8, rng.random())
    )
    label = rng.integers(6)
    labels = [[label], slice(label, None), slice(label, None, 2)][rng.integers(3)]
    features = slice(rng.choice([1, curve.shape[1]]))
    part = rows[labels, features]
    faults = [value, part + value, part * value, value * rng.normal(size=part.shape), part[::-1]]
    rows[labels, features] = np.clip(faults[rng.integers(len(faults))], -3e38, 3e38)
    mean = [curve[1], rows[label]][rng.integers(2)] if has_mean else None
    return create_site(rows, classes, rng.choice([3, 30, MAX_SAMPLE_COUNT]), tags, mean)


def measure_fault_error(rng, **record_fields):
    """Return the largest error in classes 0 to 3, which three healthy peers of each site hold."""
    curve, has_means = (
        draw_curve(rng, rng.choice([8, 16, 40]), rng.choice([0, -60])),
        rng.random() < 0.5,
    )
    tags = {"room_type": "bus"} | {
        tag: "" for tag in (PEERS_ONLY_TAG, COMPACT_TAG) if rng.random() < 0.5
    }
    class_lists = [range(4)] * rng.choice([3, 4, 8, 40, 520], p=[0.3, 0.2, 0.2, 0.25, 0.05])
    class_lists += [
        classes for classes in ([], [0], [0, 1], [0, 2, 4], [1, 3, 5, 9]) if rng.random() < 0.6
    ]
    uploads = {
        f"bus-{index}": draw_site(rng, curve, 0.05, classes, tags, has_means)
        for index, classes in enumerate(class_lists)
    }
    site_ids, hotel_curve = list(uploads), draw_curve(rng, curve.shape[1], 500)
    for index in range(rng.choice([0, 50])):
        uploads[f"hotel-{index}"] = draw_site(
            rng, hotel_curve, 0.05, range(6), {"room_type": "hotel"}, has_means
        )
    uploads["bus-faulty"] = draw_faulty_site(rng, curve, tags, has_means)
    blends = prepare_round(uploads, **record_fields).compute_blends(site_ids)
    assert all(blend.classes for blend in blends[:3])
    return max(
        np.abs(row - curve[label]).max()
        for blend in blends
        for label, row in zip(blend.classes, blend.get_prototypes(), strict=True)
        if label < 4
    )


@pytest.mark.parametrize("seed", range(6))
def test_distant_cohort_of_any_size_or_spread_takes_no_class_away(seed):
    for case in range(CASES_PER_SEED):
        assert list_lost_classes(np.random.default_rng([seed, case])) == [], case


@pytest.mark.parametrize("seed", range(16))
def test_any_upload_moves_a_class_of_three_healthy_peers_by_less_than_one_person(seed):
    for case in range(CASES_PER_SEED):
        assert measure_fault_error(np.random.default_rng([seed, case])) < 1, case
