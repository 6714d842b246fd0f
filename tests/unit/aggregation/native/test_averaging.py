import numba
import numpy as np
import pytest

from protoblend.aggregation.native.averaging import define_row_sums

MAX_FLOAT32 = np.finfo(np.float32).max


@pytest.fixture(scope="module", params=[1, 6])
def compute_sums(request):
    sum_rows = define_row_sums(request.param)
    write_sums = numba.njit(lambda *arrays: sum_rows(arrays[0], arrays[1], arrays[2]))

    def compute(rows, weights, is_present=True):
        addresses = (rows.ctypes.data + np.arange(len(rows)) * rows.strides[0]) * is_present
        outputs = np.full((7, rows.shape[1] + 1), np.nan, np.float32)
        write_sums(addresses, weights, outputs[:, :-1])
        assert np.isnan(outputs[request.param :]).all(), "sum_rows wrote past the last output"
        assert np.isnan(outputs[:, -1]).all(), "sum_rows wrote past the last column"
        return outputs[: request.param, :-1]

    return compute


@pytest.mark.parametrize("dimension", [1, 15, 16, 63, 64, 83, 256, 337])
@pytest.mark.parametrize("row_count", [0, 1, 33])
def test_rows_are_added_in_order_at_every_vector_width(compute_sums, dimension, row_count):
    rng = np.random.default_rng(0)
    rows = rng.standard_normal((row_count, dimension), np.float32)
    weights, is_present = rng.random((6, row_count), np.float32), np.arange(row_count) % 5 != 2
    expected = np.zeros((6, dimension), np.float32)
    for row in np.flatnonzero(is_present):
        expected += weights[:, row, None] * rows[row]
    sums = compute_sums(rows, weights, is_present)
    assert sums.tobytes() == expected[: len(sums)].tobytes()


@pytest.mark.parametrize(
    ("weights", "expected"),
    [([1, 1], MAX_FLOAT32), ([-1, -1], -MAX_FLOAT32), ([2, -2], MAX_FLOAT32)],
    ids=["infinity", "negative-infinity", "nan"],
)
def test_overflow_is_clamped(compute_sums, weights, expected):
    rows = np.full((2, 83), MAX_FLOAT32, np.float32)
    assert (compute_sums(rows, np.tile(np.float32(weights), (6, 1))) == expected).all()
