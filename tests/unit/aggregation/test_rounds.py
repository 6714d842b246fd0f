"""`PreparedRound`: spaces, exclusions, explanations and parameters."""

import math

import msgspec
import numpy as np
import pytest

from protoblend.aggregation import validate_parameters
from protoblend.protocol.uploads import create_upload
from tests.unit.aggregation.fleets import (
    STRATEGIES,
    build_uploads,
    compute_blends,
    format_site_id,
    generate_fleet,
    prepare_round,
)
from tests.unit.aggregation.reference import compute_support, round_support


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_spaces_do_not_affect_each_other(strategy):
    uploads, expected = {}, {}
    for seed, (space, dimension) in enumerate([("a", 8), ("b", 8), ("a", 9)]):
        group = build_uploads(*generate_fleet(25, dimension, seed=seed), space)
        group = {f"{site_id}-{seed}": upload for site_id, upload in group.items()}
        uploads |= group
        expected |= compute_blends(group, strategy=strategy)
    assert compute_blends(uploads, strategy=strategy) == expected


def test_tags_only_upload_joins_the_most_populated_dimension():
    uploads = {
        f"site-{index}": create_upload("a", [0], [5], [[1.0] * dimension])
        for index, dimension in enumerate([2, 5, 5, 3, 3])
    }
    uploads |= {space: create_upload(space, [], [], []) for space in ("a", "unused")}
    blends = compute_blends(uploads, strategy="fedproto")
    assert blends["a"].get_prototypes().shape == (1, 3)
    assert blends["unused"].classes == ()


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_excluded_site_gets_a_blend_and_changes_no_other(strategy):
    uploads = build_uploads(*generate_fleet(40, 8))
    excluded = format_site_id(6)
    blends = compute_blends(uploads, strategy=strategy, excluded_sites=(excluded, "offline"))
    assert blends.pop(excluded).classes
    del uploads[excluded]
    assert blends == compute_blends(uploads, strategy=strategy)


def test_blends_carry_the_round_and_follow_the_requested_order():
    prepared = prepare_round(build_uploads(*generate_fleet(10, 4)))
    site_ids = [format_site_id(site) for site in (8, 1, 8, 3)]
    fields = [(b.site_id, b.round, b.input_digest) for b in prepared.compute_blends(site_ids)]
    assert fields == [(site_id, 7, "digest") for site_id in site_ids]
    with pytest.raises(KeyError, match="absent"):
        prepared.compute_blends(["absent"])


@pytest.mark.parametrize("strategy", ["fedapa", "fedproto"])
def test_explained_weights_reproduce_the_blend(strategy):
    prototypes, sample_counts = generate_fleet(50, 8)
    prepared = prepare_round(build_uploads(prototypes, sample_counts), strategy=strategy)
    (blend,) = prepared.compute_blends([format_site_id(3)])
    explanations = prepared.explain_blend(blend.site_id)
    for label, row in zip(blend.classes, blend.get_prototypes(), strict=True):
        terms = [
            p.weight * prototypes[int(p.site_id[5:]), label] for p in explanations[label].peers
        ]
        np.testing.assert_allclose(sum(terms), row, atol=1e-5)


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_explained_weights_reproduce_the_support(strategy):
    prototypes, sample_counts = generate_fleet(50, 8)
    sample_counts[:, 20] = 0
    prepared = prepare_round(build_uploads(prototypes, sample_counts), strategy=strategy)
    (blend,) = prepared.compute_blends([format_site_id(3)])
    explanations = prepared.explain_blend(blend.site_id)
    assert explanations[20].unfilled_reason == "no peer in this space holds the class"
    for label, support in zip(blend.classes, blend.support, strict=True):
        peers = explanations[label].peers
        weights = np.array([peer.weight for peer in peers])
        expected = compute_support(weights, sample_counts[[int(p.site_id[5:]) for p in peers]])
        expected = round_support(expected) if strategy == "peer" else expected
        assert list(weights) == sorted(weights, reverse=True)
        assert weights.sum() == pytest.approx(1)
        assert explanations[label].support == support == pytest.approx(expected)


@pytest.mark.parametrize(
    ("strategy", "parameters", "message"),
    [
        ("median", {}, "strategy is 'median'"),
        ("peer", {"temperature": 1.0}, "'temperature' is unknown"),
        ("fedproto", {"temperature": 1.0}, "has reference_count"),
        ("fedapa", {"temperature": 0.0}, "'temperature' is 0.0"),
        ("peer", {"sharpness": math.nan}, "'sharpness' is nan"),
        ("peer", {"peer_count": 2.5}, "'peer_count' is 2.5; expected an integer"),
    ],
)
def test_invalid_parameters_are_named(strategy, parameters, message):
    with pytest.raises(ValueError, match=message):
        validate_parameters(strategy, parameters)


def test_version_1_refuses_the_parameters_of_version_2():
    with pytest.raises(ValueError, match="'all_pairs_limit' needs algorithm_version 2"):
        validate_parameters("peer", {"all_pairs_limit": 0}, 1)


@pytest.mark.parametrize(("version", "name"), [(1, "all_pairs_limit"), (2, "reference_count")])
def test_a_round_ignores_a_parameter_of_a_later_version(version, name):
    """Concurrent settings changes of release 0.3.0 can have opened such a round."""
    uploads = build_uploads(*generate_fleet(10, 4))
    blends = compute_blends(uploads, algorithm_version=version, parameters={name: 1})
    assert blends == compute_blends(uploads, algorithm_version=version)


def test_unknown_algorithm_version_is_refused():
    with pytest.raises(ValueError, match="algorithm_version is 99"):
        prepare_round({}, algorithm_version=99)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"prototypes": b"1234"}, "one row of 2"),
        ({"classes": (1, 1)}, "classes do not ascend"),
        ({"classes": (1, 0)}, "classes do not ascend"),
        ({"classes": (0, 21)}, "classes do not ascend"),
        ({"unlabelled_mean": b"1234", "unlabelled_count": 256}, "one row of 2"),
        ({"sample_counts": (5,)}, "one row of 2"),
        ({"sample_counts": (5, 0)}, "a sample count is not positive"),
    ],
)
def test_inconsistent_upload_is_refused(fields, message):
    upload = msgspec.structs.replace(create_upload("a", [0, 1], [5, 5], np.eye(2)), **fields)
    with pytest.raises(ValueError, match=message):
        prepare_round({"site": upload})
