"""The site model and the kernel together, through whole days of generated rows."""

import functools

import numpy as np
import pytest

from benchmarks.accuracy.day_fleets import (
    DayCase,
    create_fleet,
    create_generated_fleet,
    generate_rooms,
)
from benchmarks.accuracy.targets import MAX_ADAPTATION_LOSS, MIN_COVERAGE
from benchmarks.accuracy.whole_days import MAIN_SCHEDULES, score_fleet
from protoblend.evaluation.methods import SiteRunner
from protoblend.protocol.uploads import MODE_TAG
from protoblend.simulation.fleets.fleet import ROOM_TYPES
from protoblend.site.encoder import create_encoder
from protoblend.site.model.estimator import SiteModel

ROWS_PER_HOUR = 300


def create_day_fleet(source, schedule, labelling, condition="plain", rows_per_hour=ROWS_PER_HOUR):
    """The targets are shop floors, which hold up to 10 people."""
    case = DayCase(source, schedule, labelling, condition, rows_per_hour)
    return create_generated_fleet(case, ROOM_TYPES.index("shop_floor"))


@functools.cache
def measure_figures(*case):
    sites = score_fleet(create_day_fleet(*case), ["constant", "local", "none", "unadapted", "peer"])
    return {name: np.mean([site[name] for site in sites]) for name in sites[0]}


@pytest.mark.parametrize("schedule", MAIN_SCHEDULES)
def test_labelled_site_counts_right_through_the_day(schedule):
    figures = measure_figures("motion", schedule, "100")
    assert figures["peer occupied"] <= figures["unadapted occupied"] + MAX_ADAPTATION_LOSS
    assert figures["peer occupied"] < figures["local occupied"]
    assert figures["peer empty"] <= 0.15
    assert figures["peer coverage"] >= MIN_COVERAGE


@pytest.mark.parametrize("schedule", ["shop", "hotel", "full"])
def test_site_without_labels_finds_the_empty_room_and_covers_the_count(schedule):
    figures = measure_figures("motion", schedule, "0")
    assert figures["peer empty"] <= 0.3
    assert figures["peer coverage"] >= MIN_COVERAGE


def test_site_without_labels_that_has_always_been_vacant_counts_0():
    figures = measure_figures("motion", "vacant", "0")
    assert figures["has blend"] == 1
    assert figures["peer empty"] <= 0.3
    assert figures["peer empty coverage"] >= 0.9


def test_site_without_labels_that_is_always_crowded_covers_the_count():
    assert measure_figures("motion", "crowded", "0")["peer coverage"] >= MIN_COVERAGE


@pytest.mark.parametrize("source", ["motion", "latent"])
def test_noise_bursts_in_a_room_that_is_never_empty_change_little(source):
    plain, noisy = (measure_figures(source, "lobby", "30", name) for name in ("plain", "bursts"))
    assert noisy["peer occupied"] <= 1.1 * plain["peer occupied"] + 0.05
    assert noisy["peer occupied"] < 0.8 * noisy["local occupied"]


def test_gain_change_changes_little():
    plain, changed = (measure_figures("motion", "shop", "100", name) for name in ("plain", "gain"))
    assert changed["peer occupied"] <= 1.25 * plain["peer occupied"]
    assert changed["peer empty"] <= 0.15


@pytest.mark.parametrize("source", ["motion", "latent"])
def test_bus_without_labels_gets_no_blend_from_hotel_rooms(source):
    rooms = generate_rooms(source, 80, 0)
    buses, hotel_rooms = (
        [room for room in rooms if room.tags["room_type"] == name] for name in ("bus", "hotel_room")
    )
    case, rng = DayCase(source, "bus", "0", rows_per_hour=50), np.random.default_rng(0)
    sites = score_fleet(create_fleet(case, buses, hotel_rooms, rng), ["peer"])
    assert [site["has blend"] for site in sites] == [0] * len(buses)


def test_well_labelled_small_room_among_larger_ones_is_not_harmed():
    figures = measure_figures("motion", "shop", "100", "small_room")
    assert figures["has blend"] == 1
    assert figures["harmed"] == 0


@pytest.mark.parametrize("source", ["motion", "latent"])
def test_empty_night_keeps_the_adaptation_and_reports_no_move(source):
    maes = []
    for site in create_day_fleet(source, "shop", "100", rows_per_hour=1200).sites[:4]:
        runner = SiteRunner(create_encoder(site.train_features.shape[1]), True, True, True)
        model = runner.train_model(site)
        (night, day), labels = np.split(site.test_features, 2), np.split(site.test_labels, 2)[1]
        evening_counts = model.predict(day)
        model.add_unlabelled_rows(night)
        maes.append(np.abs([evening_counts, model.predict(day)] - labels).mean(axis=1))
        upload = model.build_upload()
        assert (upload.tags[MODE_TAG], len(upload.classes)) == ("sharing", 11)
    evening_mae, morning_mae = np.mean(maes, axis=0)
    assert morning_mae <= 1.1 * evening_mae + 0.02


def test_40_people_in_a_bus_with_labels_up_to_20_are_out_of_range():
    bus = next(room for room in generate_rooms("latent", 8, 0) if room.tags["room_type"] == "bus")
    labels = np.repeat(np.arange(21), 20)
    rows = bus.draw_rows(None, labels, 0)
    model = SiteModel(create_encoder(rows.shape[1]))
    model.add_samples(rows, labels)
    usual, crowded = (
        np.mean(model.count_rows(bus.draw_rows(None, counts, 0)).status == "out_of_range")
        for counts in (np.tile(labels, 3), np.full(200, 40))
    )
    assert usual < 0.05
    assert crowded > 0.7
