import numpy as np
import pytest

from protoblend.site.model.noise import compute_contrasts, estimate_noise


def test_contrasts_are_orthonormal_and_free_of_group_means():
    groups = np.array([2, 0, 2, 5, 2, 0, 2])
    weights = compute_contrasts(np.eye(7), groups)
    np.testing.assert_allclose(weights @ weights.T, np.eye(4), atol=1e-12)
    np.testing.assert_allclose(weights @ (groups[:, None] == np.arange(6)), 0, atol=1e-12)


@pytest.mark.parametrize("row_count", [20, 50, 500])
def test_new_rows_are_white_even_with_fewer_rows_than_dimensions(row_count):
    rng = np.random.default_rng(0)
    mixing = np.vstack([np.eye(50), 3 * rng.normal(size=(2, 50))])
    noise = estimate_noise(rng.normal(size=(row_count, 52)) @ mixing, 1.0)
    whitened = noise.whiten(mixing)
    variances = np.linalg.eigvalsh(whitened.T @ whitened)
    # The raw variances run from 1 to about 500.
    assert 0.6 < variances.mean() < 1.6
    assert variances.max() < 12
