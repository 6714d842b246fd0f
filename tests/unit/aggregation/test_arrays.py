"""`aggregate` gives the cluster's bytes, and names what is wrong with bad arrays."""

import numpy as np
import pytest

from protoblend import aggregate
from tests.unit.aggregation.fleets import STRATEGIES, build_uploads, compute_blends, generate_fleet


@pytest.mark.parametrize("strategy", STRATEGIES)
@pytest.mark.parametrize("class_count", [6, 21])
def test_same_bytes_as_the_cluster(strategy, class_count):
    prototypes, sample_counts = (array[:, :class_count] for array in generate_fleet(560, 12))
    sample_counts[::50] = 0
    sample_counts[:, 2] = 0
    prototypes[sample_counts == 0] = np.nan
    blends, support = aggregate(prototypes, sample_counts, strategy, thread_count=3)
    expected = compute_blends(build_uploads(prototypes, sample_counts), strategy=strategy)
    for site, blend in enumerate(expected.values()):
        classes = np.flatnonzero(support[site])
        assert tuple(classes) == blend.classes
        assert tuple(support[site, classes]) == blend.support
        assert blends[site, classes].tobytes() == blend.prototypes
    assert not blends[support == 0].any()


def test_dtype_and_layout_change_nothing():
    prototypes, sample_counts = generate_fleet(20, 5)
    expected = aggregate(prototypes, sample_counts).blends
    for values in prototypes.tolist(), np.asfortranarray(prototypes), prototypes.astype(">f4"):
        np.testing.assert_array_equal(aggregate(values, sample_counts * 1.0).blends, expected)


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_no_sites(strategy):
    blends, support = aggregate(np.empty((0, 21, 4)), np.empty((0, 21)), strategy)
    assert (blends.shape, support.shape) == ((0, 21, 4), (0, 21))


@pytest.mark.parametrize(
    ("prototypes", "sample_counts", "message"),
    [
        (np.ones((2, 3)), np.ones((2, 3)), r"prototypes has shape \(2, 3\)"),
        (np.ones((2, 3, 4)), np.ones((3, 2)), r"sample_counts has shape \(3, 2\)"),
        (np.ones((2, 22, 4)), np.ones((2, 22)), "22 classes"),
        (np.ones((2, 3, 0)), np.ones((2, 3)), "dimension 0"),
        ([[[1.0]], [[1.0, 2.0]]], [[3], [3]], "prototypes is not a rectangular array"),
        ([[["1"]]], [[3]], "prototypes has dtype"),
        ([[[1.0, np.nan]]], [[3]], r"prototypes\[0, 0, 1\] is nan"),
        ([[[1e39]]], [[3]], r"prototypes\[0, 0, 0\] is 1e\+39"),
        ([[[1.0]]], [[-1]], r"sample_counts\[0, 0\] is -1"),
        ([[[1.0]]], [[2.5]], r"sample_counts\[0, 0\] is 2.5"),
        ([[[1.0]]], [[np.nan]], r"sample_counts\[0, 0\] is nan"),
    ],
)
def test_invalid_arrays_are_named(prototypes, sample_counts, message):
    with pytest.raises(ValueError, match=message):
        aggregate(prototypes, sample_counts)
