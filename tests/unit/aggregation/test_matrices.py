import numpy as np
import pytest

from protoblend.aggregation.matrices import invert_positive_definite, multiply_exactly


@pytest.mark.parametrize("size", [1, 33, 1025])
def test_product_is_accurate_and_independent_of_the_order_of_terms(size):
    rng = np.random.default_rng(0)
    left, right = 1e9 * rng.uniform(0.5, 1, (5, size)), 1e-3 * rng.uniform(0.5, 1, (size, 7))
    product, order = multiply_exactly(left, right), rng.permutation(size)
    np.testing.assert_allclose(product, left @ right, rtol=1e-5)
    np.testing.assert_array_equal(multiply_exactly(left[:, order], right[order]), product)


def test_inverse():
    rows = np.random.default_rng(0).normal(size=(37, 50))
    matrix = rows @ rows.T
    np.testing.assert_allclose(invert_positive_definite(matrix) @ matrix, np.eye(37), atol=1e-9)
