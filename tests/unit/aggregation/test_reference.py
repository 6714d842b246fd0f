"""Each strategy agrees with its float64 reference."""

import numpy as np
import pytest

from protoblend.aggregation import aggregate
from protoblend.protocol.blends import PEERS_ONLY_TAG
from tests.unit.aggregation import reference
from tests.unit.aggregation.fleets import build_uploads, compute_blends, generate_fleet

FLEETS = {
    "clustered": {"site_count": 330, "dimension": 33},
    "unclustered": {"site_count": 420, "dimension": 16, "cohort_count": 1},
    "six-sites": {"site_count": 6, "dimension": 256, "cohort_count": 1},
    "max-dimension": {"site_count": 20, "dimension": 1024, "cohort_count": 2},
}


def check_peer(actual, expected, median_error):
    """Quantization can move a peer across a threshold, so a few blends differ by more."""
    (blends, support), (expected_blends, expected_support) = actual, expected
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
    actual = aggregate(prototypes, sample_counts, parameters=parameters, thread_count=2)
    check_peer(actual, reference.blend_peer(prototypes, sample_counts, **parameters), 5e-4)


def test_peer_with_8_bit_levels_matches_reference():
    prototypes, sample_counts = generate_fleet(600, 24)
    expected = reference.blend_peer(prototypes, sample_counts)
    check_peer(aggregate(prototypes, sample_counts), expected, 0.01)


@pytest.mark.parametrize("tags", [{}, {PEERS_ONLY_TAG: ""}])
def test_peer_matches_reference_with_mixed_units_and_site_trends(tags):
    prototypes, sample_counts = generate_fleet(120, 20, cohort_count=1)
    rng = np.random.default_rng(1)
    slopes = rng.normal(size=(120, 1, 20)) * rng.choice([0, 0.02, 0.1], (120, 1, 1))
    prototypes += slopes * np.arange(21)[:, None]
    prototypes *= np.geomspace(0.05, 2, 20)
    blends, support = np.zeros(prototypes.shape), np.zeros(sample_counts.shape)
    uploads = build_uploads(prototypes, sample_counts, tags=[tags] * 120)
    for site, blend in enumerate(compute_blends(uploads).values()):
        if blend.classes:
            blends[site, blend.classes] = blend.get_prototypes()
            support[site, blend.classes] = blend.support
    expected = reference.blend_peer(prototypes, sample_counts, is_offset_only=bool(tags))
    check_peer((blends, support), expected, 5e-4)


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
