"""Each strategy agrees with its float64 reference."""

import numpy as np
import pytest

from protoblend.aggregation import aggregate
from tests.unit.aggregation import reference
from tests.unit.aggregation.fleets import generate_fleet

FLEETS = {
    "clustered": {"site_count": 330, "dimension": 33},
    "unclustered": {"site_count": 420, "dimension": 16, "cohort_count": 1},
    "six-sites": {"site_count": 6, "dimension": 256, "cohort_count": 1},
    "max-dimension": {"site_count": 20, "dimension": 1024, "cohort_count": 2},
}


@pytest.mark.parametrize("fleet", FLEETS)
@pytest.mark.parametrize(
    "parameters", [{}, {"peer_count": 256, "sharpness": 9.0, "half_weight_samples": 2.0}]
)
def test_peer_matches_reference(fleet, parameters):
    prototypes, sample_counts = generate_fleet(**FLEETS[fleet])
    prototypes += 100
    blends, support = aggregate(prototypes, sample_counts, parameters=parameters, thread_count=2)
    expected_blends, expected_support = reference.blend_peer(
        prototypes, sample_counts, **parameters
    )
    np.testing.assert_array_equal(support > 0, expected_support > 0)
    # Quantization can swap a class's last holder with the next, which moves a few blends more.
    errors = np.abs(blends - expected_blends).max(axis=2)[support > 0]
    assert np.quantile(errors, 0.95) < 1e-3
    assert errors.max() < 0.03
    assert (
        np.quantile(np.abs(support[support > 0] / expected_support[support > 0] - 1), 0.95) < 0.01
    )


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
