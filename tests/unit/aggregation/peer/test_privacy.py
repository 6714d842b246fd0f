"""No `peer` blend returns another site's prototypes, or their differences, almost exactly."""

import numpy as np
import pytest

from protoblend.protocol.blends import PEERS_ONLY_TAG
from protoblend.protocol.uploads import create_upload
from tests.unit.aggregation.fleets import (
    STRATEGIES,
    build_uploads,
    compute_blends,
    format_site_id,
    generate_fleet,
    prepare_round,
)

# `generate_fleet` has a deviation of 0.2 between sites. Masking adds about 0.7 of that.
MIN_ERROR = 0.1


def compute_rms(values):
    return np.sqrt(np.mean(np.square(values, dtype=np.float64), axis=-1))


def build_tagged_fleet(first_tags):
    prototypes, sample_counts = generate_fleet(60, 128)
    tags = [{"room_type": f"room-{site % 3}", "hardware": "a"} for site in range(60)]
    tags[: len(first_tags)] = first_tags
    return prototypes, sample_counts, tags


def add_tags_only_site(prototypes, sample_counts, tags, new_tags):
    uploads = build_uploads(prototypes, sample_counts, tags=tags)
    return uploads | {"new": create_upload("encoder-1", [], [], [], new_tags)}


@pytest.mark.parametrize(
    "tags", [{"room_type": "lab", "hardware": "z"}, {"hardware": "z"}, {"serial": "1234"}]
)
def test_tags_of_one_site_give_no_blend(tags):
    uploads = add_tags_only_site(*build_tagged_fleet([tags]), tags)
    assert compute_blends(uploads)["new"].classes == ()
    assert "fewer than 2" in prepare_round(uploads).explain_blend("new")[0].unfilled_reason
    assert compute_blends(uploads, parameters={"min_cold_start_peers": 1})["new"].classes


def test_second_site_with_the_tags_must_contribute():
    tags = {"room_type": "lab"}
    prototypes, sample_counts, fleet_tags = build_tagged_fleet([tags, tags])
    sample_counts[0], sample_counts[1] = 50, 50 * np.eye(21)[0]
    prototypes[1] += 100
    uploads = add_tags_only_site(prototypes, sample_counts, fleet_tags, tags)
    assert compute_blends(uploads)["new"].classes == ()


@pytest.mark.parametrize("hardware", ["z", "unknown"])
def test_rare_hardware_falls_back_to_the_room_type(hardware):
    fleet = build_tagged_fleet([{"room_type": "room-0", "hardware": "z"}])
    blends = [
        compute_blends(add_tags_only_site(*fleet, {"room_type": "room-0"} | tags))["new"]
        for tags in ({"hardware": hardware}, {})
    ]
    assert blends[0] == blends[1]
    assert len(blends[0].classes) >= 19


@pytest.mark.parametrize("other_count", [0, 3], ids=["sole-holder", "dominant-holder"])
def test_cold_start_class_of_one_holder_is_masked(other_count):
    prototypes, sample_counts, tags = build_tagged_fleet([])
    sample_counts[:, 20] = 0
    sample_counts[0], sample_counts[3, 20] = 500, other_count
    uploads = add_tags_only_site(prototypes, sample_counts, tags, tags[0])
    rows = [
        compute_blends(uploads, parameters={"masking": masking})["new"].get_prototypes()[-1]
        for masking in (0, 1)
    ]
    assert compute_rms(rows[0] - prototypes[0, 20]) < MIN_ERROR
    assert MIN_ERROR < compute_rms(rows[1] - prototypes[0, 20]) < 2 * MIN_ERROR


@pytest.mark.parametrize("tags", [{}, {PEERS_ONLY_TAG: ""}])
@pytest.mark.parametrize("site_count", [2, 30])
def test_differences_between_classes_of_one_holder_are_masked(site_count, tags):
    prototypes, _ = generate_fleet(site_count, 128, cohort_count=1)
    sample_counts = np.full((site_count, 21), 50)
    sample_counts[1:, 1:] = 0
    uploads = build_uploads(prototypes, sample_counts, tags=[tags] * site_count)
    for masking in (0, 1):
        blend = compute_blends(uploads, parameters={"masking": masking})[format_site_id(1)]
        assert len(blend.classes) == 21
        errors = compute_rms(np.diff(blend.get_prototypes()[1:] - prototypes[0, 1:], axis=0))
        assert errors.min() > MIN_ERROR if masking else errors.max() < 1e-5


def test_noise_of_each_feature_follows_its_own_unit():
    prototypes, _ = generate_fleet(2, 16, cohort_count=1)
    units = np.logspace(-4, 4, 16, dtype=np.float32)
    sample_counts = np.full((2, 21), 50)
    sample_counts[1, 8:] = 0
    uploads = build_uploads(prototypes * units, sample_counts)
    exact, masked = (
        compute_blends(uploads, parameters={"masking": masking})[format_site_id(1)].get_prototypes()
        for masking in (0, 1)
    )
    errors = compute_rms(((masked - exact)[8:] / units).T)
    assert 0.01 < errors.min() <= errors.max() < 1


@pytest.mark.parametrize("empty_room_factor", [0, 1e-6])
def test_features_that_agree_in_the_shared_class_are_masked_in_other_classes(empty_room_factor):
    prototypes, _ = generate_fleet(2, 16, cohort_count=1)
    prototypes[:, 0, 12:] *= empty_room_factor
    sample_counts = np.full((2, 21), 50)
    sample_counts[1, 1:] = 0
    uploads = build_uploads(prototypes, sample_counts)
    blend = compute_blends(uploads)[format_site_id(1)].get_prototypes()
    assert (blend - prototypes[0])[1:].std(axis=0).min() > 0.01


def test_noise_is_the_same_for_every_site_and_independent_for_another_amplitude():
    prototypes, sample_counts = generate_fleet(30, 512, cohort_count=1)
    sample_counts[:, :20], sample_counts[:, 20] = 50, 50 * np.eye(30)[0]
    uploads = build_uploads(prototypes, sample_counts, tags=[{PEERS_ONLY_TAG: ""}] * 30)
    unmasked, masked, doubled = (
        np.array([blend.get_prototypes()[-1] for blend in blends.values()][1:])
        for blends in (compute_blends(uploads, parameters={"masking": m}) for m in (0, 1, 2))
    )
    noise = masked - unmasked
    assert np.abs(noise - noise[0]).max() < 1e-5
    assert abs(np.corrcoef(noise[0], (doubled - unmasked)[0])[0, 1]) < 0.2


def test_averaging_many_rounds_does_not_remove_the_noise():
    prototypes, sample_counts, tags = build_tagged_fleet([])
    sample_counts[:, 20] = 500 * np.eye(60)[0]
    rng, rows = np.random.default_rng(1), []
    for _ in range(40):
        prototypes[1:] += 0.01 * rng.normal(size=prototypes[1:].shape)
        uploads = add_tags_only_site(prototypes, sample_counts, tags, tags[0])
        rows.append(prepare_round(uploads).compute_blends(["new"])[0].get_prototypes()[-1])
    assert compute_rms(np.mean(rows, axis=0) - prototypes[0, 20]) > MIN_ERROR


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_support_does_not_depend_on_the_histogram_of_a_sole_holder(strategy):
    prototypes, _ = generate_fleet(2, 32, cohort_count=1)
    sample_counts = np.zeros((2, 21), int)
    sample_counts[:, 0] = 50
    for histogram in ([3, 9, 27, 81], [60, 40, 15, 5], [30, 30, 30, 31]):
        sample_counts[0, 1:5] = histogram
        blends = compute_blends(build_uploads(prototypes, sample_counts), strategy=strategy)
        assert blends[format_site_id(1)].support[1:] == (32,) * 4


def test_support_of_two_holders_does_not_identify_their_sample_counts():
    prototypes, _ = generate_fleet(3, 32, cohort_count=1)
    sample_counts = np.full((3, 21), 20)
    sample_counts[0] = 10 + np.arange(21)
    blend = compute_blends(build_uploads(prototypes, sample_counts))[format_site_id(2)]
    assert len(blend.support) == 21
    assert len(set(blend.support)) <= 2


def build_bus(classes, rows):
    return create_upload("a", classes, [50] * len(classes), rows, {"room_type": "bus"})


ROWS = 10 + np.random.default_rng(0).normal(size=(6, 64))
LOW_BUS, HIGH_BUS = build_bus([0, 1, 2], ROWS[:3]), build_bus([7, 8, 9], ROWS[3:])
# In each fleet, the distance between neighboring sites or between a site's classes is about 0.
DEGENERATE_FLEETS = {
    "no-shared-class": [LOW_BUS, HIGH_BUS],
    "one-class-each": [build_bus([0], ROWS[:1]), build_bus([7], ROWS[3:4])],
    "equal-classes": [build_bus([0, 1], ROWS[[0, 0]]), build_bus([0, 7, 8], ROWS[[1, 3, 3]])],
    "nearly-equal-classes": [
        build_bus([0, 1, 2], [ROWS[0], ROWS[0] + 1e-5, ROWS[2]]),
        build_bus([7, 8, 9], ROWS[3:]),
    ],
    "copies": [LOW_BUS, LOW_BUS],
    "mostly-copies": [HIGH_BUS] + [LOW_BUS] * 9,
}


@pytest.mark.parametrize("name", DEGENERATE_FLEETS)
def test_cold_start_is_masked_in_a_degenerate_fleet(name):
    peers = DEGENERATE_FLEETS[name]
    uploads = {f"bus-{index}": upload for index, upload in enumerate(peers)}
    blend = compute_blends(uploads | {"new": build_bus([], [])})["new"]
    assert blend.classes
    rows = blend.get_prototypes()
    for peer in peers:
        assert compute_rms(rows[:, None] - peer.get_prototypes()).min() > 0.01


@pytest.mark.parametrize("shift", [0, 1e-5])
def test_site_that_copies_one_class_gets_the_others_masked(shift):
    uploads = {"holder": LOW_BUS, "reader": build_bus([0], ROWS[:1] + shift)}
    rows = compute_blends(uploads)["reader"].get_prototypes()
    assert compute_rms(rows[1] - rows[2] - (ROWS[1] - ROWS[2])) > 0.01
