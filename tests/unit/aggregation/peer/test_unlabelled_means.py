"""A site with few labels or none finds its peers by its unlabelled mean."""

import numpy as np
import pytest

from protoblend.protocol.uploads import create_upload
from tests.unit.aggregation.fleets import (
    build_uploads,
    compute_blends,
    format_site_id,
    generate_fleet,
    list_peers,
    prepare_round,
)

SITE_ID = format_site_id(0)


def build_fleet():
    """Return prototypes, sample counts and unlabelled means. Site i is in cohort i % 3."""
    prototypes, sample_counts = generate_fleet(120, 32)
    prototypes += np.random.default_rng(1).normal(size=(3, 1, 32))[np.arange(120) % 3]
    return prototypes, sample_counts, dict(enumerate(prototypes[:, :10].mean(axis=1)))


@pytest.mark.parametrize("parameters", [{}, {"all_pairs_limit": 0, "candidate_count": 64}])
@pytest.mark.parametrize("peers_have_means", [True, False])
@pytest.mark.parametrize("own_tags", [{}, {"room_type": "0"}, {"room_type": "1"}])
def test_site_without_labels_finds_its_cohort(own_tags, peers_have_means, parameters):
    prototypes, sample_counts, means = build_fleet()
    sample_counts[0] = 0
    tags = [own_tags] + [{"room_type": str(site % 3)} for site in range(1, 120)]
    means = means if peers_have_means else {0: means[0]}
    uploads = build_uploads(prototypes, sample_counts, tags=tags, means=means)
    prepared = prepare_round(uploads, parameters=parameters)
    assert {peer % 3 for peer in list_peers(prepared, SITE_ID)} == {0}
    (blend,) = prepared.compute_blends([SITE_ID])
    assert len(blend.classes) >= 19
    expected = prototypes[3::3].mean(axis=0)[list(blend.classes)]
    assert np.abs(blend.get_prototypes() - expected).mean() < 0.15


def test_mean_separates_cohorts_whose_empty_rooms_look_alike():
    prototypes, sample_counts, means = build_fleet()
    prototypes[:, 0] = 0.2 * np.random.default_rng(2).normal(size=(120, 32))
    sample_counts[:, 0], sample_counts[0, 1:] = 100, 0
    for site_means, expected in (None, {0, 1, 2}), (means, {0}):
        prepared = prepare_round(build_uploads(prototypes, sample_counts, means=site_means))
        assert {peer % 3 for peer in list_peers(prepared, SITE_ID)} == expected


def test_sites_without_labels_are_no_peers():
    prototypes, sample_counts, means = build_fleet()
    sample_counts[:60] = 0
    uploads = build_uploads(prototypes, sample_counts, means=means)
    labelled = dict(list(uploads.items())[60:])
    assert compute_blends(uploads).items() >= compute_blends(labelled).items()


@pytest.mark.parametrize("tags", [{}, {"room_type": "1"}])
def test_site_unlike_every_peer_falls_back_to_its_tags(tags):
    prototypes, sample_counts, means = build_fleet()
    sample_counts[0], means[0] = 0, means[0] + 100
    fleet_tags = [tags] + [{"room_type": str(site % 3)} for site in range(1, 120)]
    prepared = prepare_round(build_uploads(prototypes, sample_counts, tags=fleet_tags, means=means))
    assert {peer % 3 for peer in list_peers(prepared, SITE_ID)} == ({1} if tags else set())
    assert bool(prepared.compute_blends([SITE_ID])[0].classes) == bool(tags)


@pytest.mark.parametrize("classes", [[], [9]])
def test_mean_of_one_site_gives_no_blend(classes):
    fields = {"unlabelled_mean": [1.0, 2.0], "unlabelled_count": 256}
    uploads = {
        "holder": create_upload("a", [0, 1], [9, 9], [[1, 1], [1, 3]], **fields),
        "reader": create_upload(
            "a", classes, [9] * len(classes), [[0, 0]] * len(classes), **fields
        ),
    }
    assert compute_blends(uploads)["reader"].classes == ()
    assert "fewer than 2" in prepare_round(uploads).explain_blend("reader")[0].unfilled_reason
    assert compute_blends(uploads, parameters={"min_cold_start_peers": 1})["reader"].classes


def build_offset_fleet(site_count):
    """Site i has room type i % 3. Large offsets along 8 directions dominate the distances."""
    rng = np.random.default_rng(3)
    prototypes, sample_counts = generate_fleet(site_count, 32, noise=0.05)
    prototypes += rng.normal(size=(site_count, 1, 8)) @ rng.normal(size=(8, 32))
    sample_counts[: site_count // 2] = 0
    return prototypes, sample_counts, dict(enumerate(prototypes.mean(axis=1)))


def compute_own_type_share(prepared, sites):
    peers = [prepared.explain_blend(format_site_id(site))[0].peers for site in sites]
    return np.mean(
        [
            sum(peer.weight for peer in site_peers if int(peer.site_id[-5:]) % 3 == site % 3)
            for site, site_peers in zip(sites, peers, strict=True)
        ]
    )


@pytest.mark.parametrize("site_count", [150, 900])
@pytest.mark.parametrize(
    ("kind", "version"), [("right", 4), ("wrong", 4), ("missing", 4), ("misspelled", 3)]
)
def test_room_type_is_inferred_from_the_means_of_the_fleet(site_count, kind, version):
    prototypes, sample_counts, means = build_offset_fleet(site_count)
    types = "bus", "classroom", "hotel_room"
    tags = [{"room_type": types[site % 3]} for site in range(site_count)]
    for site in range(0, site_count, 5):
        misspelled = ("buss", "clasrom", "hotle_room")[site % 3]
        names = {"right": types[site % 3], "wrong": types[(site + 1) % 3], "misspelled": misspelled}
        tags[site] = {"room_type": names[kind]} if kind in names else {}
    uploads, sites = build_uploads(prototypes, sample_counts, "a", tags, means), range(0, 75, 5)
    assert compute_own_type_share(prepare_round(uploads, algorithm_version=version), sites) > 0.95
    unaided = prepare_round(uploads, parameters={"room_type_penalty": 0})
    assert compute_own_type_share(unaided, sites) < 0.6


@pytest.mark.parametrize("site_count", [150, 900])
def test_arbitrary_names_get_no_blend_and_do_not_mislead_other_sites(site_count):
    prototypes, sample_counts, means = build_offset_fleet(site_count)
    tags = [{"room_type": str(site % 3) if site % 5 else f"x{site}"} for site in range(site_count)]
    prepared = prepare_round(build_uploads(prototypes, sample_counts, "a", tags, means))
    for site in range(0, 75, 5):
        explanations = prepared.explain_blend(format_site_id(site))
        assert not any(item.peers for item in explanations)
        assert f"room type 'x{site}'" in explanations[0].unfilled_reason
    assert compute_own_type_share(prepared, range(1, 75, 5)) > 0.95


def test_tags_that_the_means_do_not_confirm_exclude_no_peer():
    prototypes, sample_counts, means = build_fleet()
    sample_counts[0] = 0
    tags = [{"room_type": str(value)} for value in np.random.default_rng(4).integers(4, size=120)]
    prepared = prepare_round(build_uploads(prototypes, sample_counts, "a", tags, means))
    peers = list_peers(prepared, SITE_ID)
    assert {peer % 3 for peer in peers} == {0}
    assert len({tags[peer]["room_type"] for peer in peers}) == 4


def test_excluded_sites_do_not_train_the_room_types():
    prototypes, sample_counts, means = build_offset_fleet(300)
    tags = [{"room_type": str(site % 3 if site >= 100 else site % 2)} for site in range(300)]
    uploads = build_uploads(prototypes, sample_counts, "a", tags, means)
    blends = compute_blends(uploads, excluded_sites=tuple(uploads)[:100])
    assert blends.items() >= compute_blends(dict(list(uploads.items())[100:])).items()


@pytest.mark.parametrize(("own_classes", "max_class"), [([], 5), ([0, 2], 5), ([1, 7], 7)])
def test_small_room_gets_no_class_that_only_large_rooms_hold(own_classes, max_class):
    prototypes, _ = generate_fleet(8, 32, cohort_count=1)
    sample_counts = np.zeros((8, 21), int)
    sample_counts[0, own_classes] = sample_counts[1:4, :6] = sample_counts[4:, :11] = 30
    tags = [{"room_type": "small"}] * 4 + [{"room_type": "large"}] * 4
    means = dict(enumerate(prototypes[:, :6].mean(axis=1)))
    prepared = prepare_round(build_uploads(prototypes, sample_counts, "a", tags, means))
    small, large = prepared.compute_blends([SITE_ID, format_site_id(7)])
    assert (small.classes, large.classes) == (tuple(range(max_class + 1)), tuple(range(11)))
    assert "other room types" in prepared.explain_blend(SITE_ID)[10].unfilled_reason


def test_nearer_sites_with_only_an_empty_room_do_not_hide_well_labelled_ones():
    prototypes, _ = generate_fleet(30, 32, cohort_count=1)
    prototypes[10:] += 0.45 * np.random.default_rng(5).normal(size=(20, 1, 32))
    sample_counts = np.zeros((30, 21), int)
    sample_counts[1:, 0] = sample_counts[10:] = 50
    means = dict(enumerate(prototypes[:, 0]))
    blends = compute_blends(build_uploads(prototypes, sample_counts, means=means))
    assert len(blends[SITE_ID].classes) == 21


@pytest.mark.parametrize("own_class_count", [0, 3])
def test_site_whose_room_type_has_no_near_peer_uses_other_types(own_class_count):
    prototypes, sample_counts, means = build_fleet()
    sample_counts[0] = 30 * (np.arange(21) < own_class_count)
    tags = [{"room_type": "lab" if site < 3 else str(site % 3)} for site in range(120)]
    prepared = prepare_round(build_uploads(prototypes, sample_counts, "a", tags, means))
    assert {peer % 3 for peer in list_peers(prepared, SITE_ID)} == {0}
