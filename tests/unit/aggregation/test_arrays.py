"""`aggregate` gives the cluster's bytes, and names what is wrong with bad arrays."""

from types import SimpleNamespace

import numpy as np
import pytest

from protoblend import aggregate
from protoblend.admin.exports import RoundExport
from protoblend.aggregation import SUPPORTED_ALGORITHM_VERSIONS
from protoblend.protocol.rounds import NEWEST_ALGORITHM_VERSION, RoundRecord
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


@pytest.mark.parametrize(
    ("version", "strategy", "parameters"),
    [(version, "peer", {}) for version in sorted(SUPPORTED_ALGORITHM_VERSIONS)]
    + [(NEWEST_ALGORITHM_VERSION, strategy, {"reference_count": 20}) for strategy in STRATEGIES],
)
def test_exported_round_is_reproduced(version, strategy, parameters):
    prototypes, sample_counts = generate_fleet(150, 12)
    sample_counts[::4] = 0
    tags = [{"room_type": f"type {site % 3}", "hardware": str(site % 2)} for site in range(150)]
    means = {site: prototypes[site, 1] for site in range(150) if site % 5 and version > 1}
    uploads = build_uploads(prototypes, sample_counts, tags=tags, means=means)
    fields = {"strategy": strategy, "parameters": parameters, "algorithm_version": version}
    fields["excluded_sites"] = "site-00001", "site-00008"
    manifest = SimpleNamespace(record=RoundRecord(round=7, **fields))
    site_ids, arguments = RoundExport(manifest, uploads, {}).build_arrays()
    blends, support = aggregate(**arguments)
    expected = compute_blends(uploads, **fields)
    assert site_ids == list(expected)
    assert support[::4].any(axis=1).mean() > 0.9 or strategy == "fedapa"
    for site, blend in enumerate(expected.values()):
        classes = np.flatnonzero(support[site])
        assert (tuple(classes), tuple(support[site, classes])) == (blend.classes, blend.support)
        assert blends[site, classes].tobytes() == blend.prototypes


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"tags": [{}]}, "tags has 1 entries"),
        ({"tags": [{}, {"room_type": 3}]}, r"tags\[1\] is"),
        ({"tags": ["bus", "bus"]}, r"tags\[0\] is 'bus'"),
        ({"unlabelled_means": np.ones((2, 3))}, r"unlabelled_means has shape \(2, 3\)"),
        ({"unlabelled_means": [[1, 2], [3, np.nan]]}, r"unlabelled_means\[1, 1\] is nan"),
        ({"excluded_sites": [-1]}, "excluded_sites has -1"),
        ({"excluded_sites": ["bus-1"]}, "excluded_sites has 'bus-1'"),
    ],
)
def test_invalid_options_are_named(options, message):
    with pytest.raises(ValueError, match=message):
        aggregate(np.ones((2, 1, 2)), [[3], [3]], **options)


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
