import numba
import numpy as np
import pytest

from protoblend.aggregation.averaging import average_rows

MAX_FLOAT32 = np.finfo(np.float32).max


@numba.njit
def write_mean(addresses, weights, mean):
    average_rows(addresses, weights, len(weights), 0, mean)


def compute_mean(rows, weights):
    output = np.full(rows.shape[1] + 1, np.nan, np.float32)
    write_mean(rows.ctypes.data + np.arange(len(rows)) * rows.strides[0], weights, output[:-1])
    assert np.isnan(output[-1]), "average_rows wrote past the end of mean"
    return output[:-1]


def compute_expected_mean(rows, weights):
    total, start = np.zeros(rows.shape[1]), 0
    for batch_size, dtype in (8, np.float32), (4, np.float64), (1, np.float64):
        while start + batch_size <= len(rows):
            batch = slice(start, start + batch_size)
            terms = weights[batch, None].astype(dtype) * rows[batch]
            while len(terms) > 1:
                terms = terms[::2] + terms[1::2]
            total, start = total + terms[0], start + batch_size
    return total.astype(np.float32)


@pytest.mark.parametrize("dimension", [1, 15, 16, 63, 64, 83, 256])
@pytest.mark.parametrize("row_count", [1, 4, 7, 8, 31, 32])
def test_summation_order_is_the_same_at_every_vector_width(dimension, row_count):
    rng = np.random.default_rng(0)
    rows = rng.standard_normal((row_count, dimension), np.float32)
    weights = rng.dirichlet(np.ones(row_count))
    assert compute_mean(rows, weights).tobytes() == compute_expected_mean(rows, weights).tobytes()


@pytest.mark.parametrize("value", [MAX_FLOAT32, -MAX_FLOAT32])
def test_overflow_is_clamped(value):
    weights = np.full(8, np.nextafter(np.float32(0.125), np.float32(1)), np.float64)
    assert (compute_mean(np.full((8, 83), value, np.float32), weights) == value).all()
