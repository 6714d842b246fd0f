"""What the `peer` rule promises: similar peers only, bounded influence, and cold start."""

import numpy as np
import pytest

from protoblend.aggregation import aggregate
from protoblend.protocol.blends import PEERS_ONLY_TAG
from protoblend.protocol.uploads import MODE_TAG, create_upload
from tests.unit.aggregation.fleets import (
    build_uploads,
    compute_blends,
    format_site_id,
    generate_fleet,
    list_peers,
    prepare_round,
)


def test_peers_are_other_sites_of_the_same_cohort():
    prepared = prepare_round(build_uploads(*generate_fleet(600, 32)))
    for site in range(0, 600, 37):
        peers = list_peers(prepared, format_site_id(site))
        assert {peer % 3 for peer in peers} == {site % 3}
        assert site not in peers


def test_unseen_class_is_filled_only_from_similar_holders():
    prototypes, sample_counts = generate_fleet(90, 32)
    sample_counts[:, 20] = 0
    sample_counts[3::3, 20] = 30
    blends, support = aggregate(prototypes, sample_counts)
    assert np.abs(blends[0, 20] - prototypes[3::3, 20].mean(axis=0)).mean() < 0.2
    np.testing.assert_array_equal(support[:, 20] > 0, np.arange(90) % 3 == 0)


def test_one_of_a_kind_site_abstains():
    prototypes, sample_counts = generate_fleet(90, 32)
    prototypes[4], sample_counts[4] = np.random.default_rng(9).normal(size=(21, 32)), 30
    prepared = prepare_round(build_uploads(prototypes, sample_counts))
    assert prepared.compute_blends([format_site_id(4)])[0].classes == ()
    assert (
        "no site is similar enough" in prepared.explain_blend(format_site_id(4))[0].unfilled_reason
    )


def test_site_with_few_samples_still_gets_a_blend():
    sample_counts = np.full((60, 8), 300)
    sample_counts[0] = 3
    noise = np.random.default_rng(0).normal(size=(60, 8, 64))
    assert aggregate(noise / np.sqrt(sample_counts[..., None]), sample_counts).support[0].all()


def test_ties_go_to_the_smallest_site_ids():
    sample_counts = np.full((900, 3), 9)
    sample_counts[::2, 2] = 0
    prepared = prepare_round(build_uploads(np.ones((900, 3, 4)), sample_counts))
    assert list_peers(prepared, format_site_id(0)) == set(range(1, 33)) | set(range(1, 64, 2))


@pytest.mark.parametrize("magnitude", [1e3, 3e38])
@pytest.mark.parametrize("holder_count", [1, 5])
def test_peer_with_a_wrong_rare_class_has_bounded_influence(magnitude, holder_count):
    prototypes, sample_counts = generate_fleet(30, 32, cohort_count=1)
    sample_counts[:, 20] = 0
    sample_counts[1 : 1 + holder_count, 20] = 500
    prototypes[1, :20], sample_counts[1, :20] = prototypes[0, :20], sample_counts[0, :20]
    expected = aggregate(prototypes, sample_counts).blends[0]
    prototypes[1, 20] = magnitude
    errors = np.abs(aggregate(prototypes, sample_counts).blends[0] - expected).mean(1, float)
    # Nothing can contradict a class's only holder, but the other classes must not move.
    assert errors[: 20 if holder_count == 1 else 21].max() < 0.3


def test_huge_upload_costs_other_sites_no_precision():
    prototypes, sample_counts = generate_fleet(60, 32)
    prototypes[59] *= 100
    expected = aggregate(prototypes, sample_counts).blends[:59]
    prototypes[59] *= 1e30
    errors = np.abs(aggregate(prototypes, sample_counts).blends[:59] - expected)
    assert np.quantile(errors, 0.9) < 2e-3


@pytest.mark.parametrize("scale", [2.0**-60, 2.0**60])
def test_scale_of_the_features_changes_nothing(scale):
    prototypes, sample_counts = generate_fleet(90, 16)
    expected = aggregate(prototypes, sample_counts)
    actual = aggregate(prototypes * np.float32(scale), sample_counts)
    np.testing.assert_array_equal(actual.blends, expected.blends * np.float32(scale))
    np.testing.assert_array_equal(actual.support, expected.support)


@pytest.mark.parametrize("key", ["room_type", "vendor_model"])
def test_tags_only_site_learns_from_typical_sites_with_its_tags(key):
    prototypes, sample_counts = generate_fleet(120, 32)
    tags = [{key: f"kind-{site % 3}"} for site in range(120)]
    tags[0] = tags[2] = tags[1]
    uploads = build_uploads(prototypes, sample_counts, tags=tags)
    new_tags = {key: "kind-1", MODE_TAG: "shadow", PEERS_ONLY_TAG: "1"}
    uploads["new"] = create_upload("encoder-1", [], [], [], new_tags)
    prepared = prepare_round(uploads)
    assert {peer % 3 for peer in list_peers(prepared, "new")} == {1}
    (blend,) = prepared.compute_blends(["new"])
    expected = prototypes[1::3].mean(axis=0)[list(blend.classes)]
    assert len(blend.classes) >= 19
    assert np.abs(blend.get_prototypes() - expected).mean() < 0.1


@pytest.mark.parametrize(
    "tags",
    [{}, {MODE_TAG: "shadow"}, {"room_type": "hotel"}, {"room_type": "hotel", "hardware": "a"}],
)
def test_tags_only_site_without_a_match_gets_no_class(tags):
    fleet_tags = [{"room_type": "bus", "hardware": "a", MODE_TAG: "shadow"}] * 20
    uploads = build_uploads(*generate_fleet(20, 8), tags=fleet_tags)
    uploads["new"] = create_upload("encoder-1", [], [], [], tags)
    assert compute_blends(uploads)["new"].classes == ()
    assert "only tags" in prepare_round(uploads).explain_blend("new")[0].unfilled_reason


def test_well_separated_cohort_fills_a_class_from_its_noisiest_site():
    rng = np.random.default_rng(0)
    prototypes = np.tile(10 * rng.normal(size=(4, 21, 64)), (10, 1, 1))
    noise = rng.normal(size=prototypes.shape)
    # Site 0 is about 2.5 times as far from its cohort as the others are from each other.
    noise[0] *= 2
    sample_counts = np.full((40, 21), 100)
    sample_counts[1:, 20] = 0
    _, support = aggregate(prototypes + noise, sample_counts)
    assert np.flatnonzero(support[:, 20]).tolist() == list(range(4, 40, 4))
