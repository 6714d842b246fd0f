"""Each strategy agrees with its float64 reference."""

import numpy as np
import pytest

from protoblend.aggregation import aggregate
from protoblend.protocol.blends import PEERS_ONLY_TAG
from tests.unit.aggregation import reference
from tests.unit.aggregation.fleets import build_uploads, compute_blends, generate_fleet

UNMASKED = {"masking": 0}
FLEETS = {
    "clustered": {"site_count": 330, "dimension": 33},
    "unclustered": {"site_count": 420, "dimension": 16, "cohort_count": 1},
    "six-sites": {"site_count": 6, "dimension": 256, "cohort_count": 1},
    "max-dimension": {"site_count": 20, "dimension": 1024, "cohort_count": 2},
}


def blend_with_tags(prototypes, sample_counts, tags, parameters):
    blends, support = np.zeros(prototypes.shape), np.zeros(sample_counts.shape)
    uploads = build_uploads(prototypes, sample_counts, tags=[tags] * len(prototypes))
    for site, blend in enumerate(compute_blends(uploads, parameters=parameters).values()):
        if blend.classes:
            blends[site, blend.classes] = blend.get_prototypes()
            support[site, blend.classes] = blend.support
    return blends, support


def check_peer(actual, expected, median_error):
    """Quantization can move a peer across a threshold, so a few blends differ by more."""
    (blends, support), (expected_blends, expected_support, _) = actual, expected
    is_filled = support > 0
    np.testing.assert_array_equal(is_filled, expected_support > 0)
    errors = np.abs(blends - expected_blends).max(axis=2)[is_filled]
    assert np.median(errors) < median_error
    assert np.quantile(errors, 0.99) < 0.04
    assert (
        np.median(np.abs(support[is_filled] / expected_support[is_filled] - 1)) < 2 * median_error
    )


@pytest.mark.parametrize("fleet", FLEETS)
@pytest.mark.parametrize(
    "parameters",
    [{}, {"peer_count": 256, "sharpness": 9.0, "half_weight_samples": 2.0, "alignment": 0.3}],
)
def test_peer_matches_reference(fleet, parameters):
    prototypes, sample_counts = generate_fleet(**FLEETS[fleet])
    prototypes += 100
    actual = aggregate(prototypes, sample_counts, parameters=parameters | UNMASKED, thread_count=2)
    check_peer(actual, reference.blend_peer(prototypes, sample_counts, **parameters), 5e-4)


def test_peer_with_8_bit_levels_matches_reference():
    """Rounding errors change the trend variance of 3 sites, which hold 0.5% of the rows.

    For each, the two best variances differ by under 1% in likelihood.
    """
    prototypes, sample_counts = generate_fleet(600, 24)
    expected = reference.blend_peer(prototypes, sample_counts)
    check_peer(aggregate(prototypes, sample_counts, parameters=UNMASKED), expected, 0.01)


def test_offset_only_peer_with_8_bit_levels_matches_reference():
    prototypes, sample_counts = generate_fleet(600, 24)
    actual = blend_with_tags(prototypes, sample_counts, {PEERS_ONLY_TAG: ""}, UNMASKED)
    check_peer(actual, reference.blend_peer(prototypes, sample_counts, is_offset_only=True), 0.01)


@pytest.mark.parametrize("tags", [{}, {PEERS_ONLY_TAG: ""}])
def test_peer_matches_reference_with_mixed_units_and_site_trends(tags):
    prototypes, sample_counts = generate_fleet(120, 20, cohort_count=1)
    rng = np.random.default_rng(1)
    slopes = rng.normal(size=(120, 1, 20)) * rng.choice([0, 0.02, 0.1], (120, 1, 1))
    prototypes += slopes * np.arange(21)[:, None]
    prototypes *= np.geomspace(0.05, 2, 20)
    blends, support = blend_with_tags(prototypes, sample_counts, tags, UNMASKED)
    expected = reference.blend_peer(prototypes, sample_counts, is_offset_only=bool(tags))
    check_peer((blends, support), expected, 5e-4)


@pytest.mark.parametrize("class_spread", [1.0, 0.03])
def test_masking_noise_has_the_variance_of_the_reference(class_spread):
    """The fleet scale bounds the noise if `class_spread` is large, and otherwise the class step."""
    prototypes, sample_counts = generate_fleet(24, 512, noise=0.2 * class_spread)
    prototypes += np.random.default_rng(1).normal(size=(24, 1, 512)) * 0.2 / class_spread
    prototypes *= np.geomspace(0.05, 2, 512)
    blends, support = blend_with_tags(prototypes, sample_counts, {PEERS_ONLY_TAG: ""}, {})
    expected, _, variances = reference.blend_peer(prototypes, sample_counts, is_offset_only=True)
    ratios = []
    for errors, site_variances, is_filled in zip(
        blends - expected, variances, support > 0, strict=True
    ):
        is_masked = site_variances.any(axis=1)
        # The shift to the site's mean carries some noise to every class.
        noise = errors - np.median(errors[is_filled & ~is_masked], axis=0)
        assert np.abs(noise[is_filled & ~is_masked]).max() < 0.01
        is_checked = site_variances.sum(axis=1) > 0.1 * site_variances.sum(axis=1).max()
        ratios += (noise[is_checked] ** 2 / site_variances[is_checked]).mean(axis=1).tolist()
    assert len(ratios) > 20
    np.testing.assert_allclose(ratios, 1, atol=0.2)


@pytest.mark.parametrize("fleet", FLEETS)
@pytest.mark.parametrize("temperature", [0.5, 0.05])
def test_fedapa_matches_reference(fleet, temperature):
    prototypes, sample_counts = generate_fleet(**FLEETS[fleet])
    parameters = {"temperature": temperature}
    blends, support = aggregate(prototypes, sample_counts, "fedapa", parameters=parameters)
    expected_blends, expected_support = reference.blend_fedapa(
        prototypes, sample_counts, temperature
    )
    np.testing.assert_allclose(blends, expected_blends, atol=1e-3)
    np.testing.assert_allclose(support, expected_support, rtol=1e-2)


@pytest.mark.parametrize("fleet", FLEETS)
def test_fedproto_matches_reference(fleet):
    prototypes, sample_counts = generate_fleet(**FLEETS[fleet])
    blends, support = aggregate(prototypes, sample_counts, "fedproto")
    expected_blends, expected_support = reference.blend_fedproto(prototypes, sample_counts)
    np.testing.assert_allclose(blends, expected_blends, atol=1e-6)
    np.testing.assert_allclose(support, expected_support, rtol=1e-12)
