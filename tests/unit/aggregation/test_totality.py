"""No accepted upload or parameter can crash the kernel or yield a non-finite blend."""

import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from protoblend.protocol import limits
from protoblend.protocol.blends import PEERS_ONLY_TAG
from protoblend.protocol.parameters import PARAMETER_RANGES
from protoblend.protocol.uploads import create_upload
from tests.unit.aggregation.fleets import (
    STRATEGIES,
    build_uploads,
    compute_blends,
    generate_fleet,
    prepare_round,
)

MAX_FLOAT32 = float(np.finfo(np.float32).max)
MAGNITUDES = [0.0, 1.4e-45, 1e-38, 1e-20, 1.0, 1e20, MAX_FLOAT32]


def check_round(uploads, **record_fields):
    prepared = prepare_round(uploads, **record_fields)
    blends = prepared.compute_blends(list(uploads))
    assert [blend.site_id for blend in blends] == list(uploads)
    for blend, upload in zip(blends, uploads.values(), strict=True):
        assert blend.space == upload.space
        assert list(blend.classes) == sorted(set(blend.classes))
        assert len(blend.support) == len(blend.classes)
        assert all(0 < support < math.inf for support in blend.support)
        assert np.isfinite(blend.get_prototypes()).all()
        if upload.classes:
            assert len(blend.prototypes) == 4 * upload.dimension * len(blend.classes)
    for blend in blends[:3]:
        assert prepared.compute_blends([blend.site_id]) == [blend]
        explanations = prepared.explain_blend(blend.site_id)
        assert tuple(item.label for item in explanations if item.peers) == blend.classes
        assert all(item.peers or item.unfilled_reason for item in explanations)
    return blends


@st.composite
def draw_uploads(draw):
    """Sites copy a few templates, so that ties and near ties are common."""
    rng = np.random.default_rng(draw(st.integers(0, 2**32)))
    uploads = {}
    for template in range(draw(st.integers(0, 6))):
        space, dimension = draw(st.sampled_from([("a", 3), ("a", 3), ("a", 1), ("b", 3)]))
        classes = draw(st.lists(st.sampled_from([0, 1, 2, 9, 20]), unique=True))
        shape = (len(classes), dimension)
        magnitudes = rng.choice(draw(st.lists(st.sampled_from(MAGNITUDES), min_size=1)), shape)
        rows = magnitudes * rng.choice([-1, 1], shape)
        jitter = draw(st.sampled_from([0, 1e-7, 0.5]))
        tags = draw(st.sampled_from([{}, {"room_type": "bus"}, {PEERS_ONLY_TAG: ""}]))
        mean = draw(st.sampled_from([None, *MAGNITUDES[::2]]))
        mean_fields = {"unlabelled_mean": [mean] * dimension, "unlabelled_count": 256}
        for copy in range(draw(st.sampled_from([1, 1, 2, 5, 40]))):
            counts = rng.choice(
                [limits.MIN_SAMPLE_COUNT, 50, limits.MAX_SAMPLE_COUNT], len(classes)
            )
            uploads[f"site-{copy}-{template}"] = create_upload(
                space,
                classes,
                counts.tolist(),
                rows * (1 - jitter * rng.random(shape)),
                tags,
                **({} if mean is None else mean_fields),
            )
    return uploads


@pytest.mark.parametrize("strategy", STRATEGIES)
@settings(derandomize=True, deadline=None, database=None, max_examples=300)
@given(uploads=draw_uploads(), data=st.data())
def test_any_round(strategy, uploads, data):
    ranges = PARAMETER_RANGES.get(strategy, {})
    bounds = {key: st.sampled_from(values) for key, values in ranges.items()}
    parameters = data.draw(st.fixed_dictionaries({}, optional=bounds))
    if strategy == "peer" and data.draw(st.booleans()):
        parameters |= {"all_pairs_limit": 0, "candidate_count": 32}
    excluded_sites = tuple(uploads)[:: data.draw(st.sampled_from([1, 3, 1000]))][1:]
    check_round(uploads, strategy=strategy, parameters=parameters, excluded_sites=excluded_sites)


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_empty_round(strategy):
    assert check_round({}, strategy=strategy) == []


@pytest.mark.parametrize(("strategy", "classes"), [("peer", ()), ("fedapa", (4,))])
def test_one_site(strategy, classes):
    (blend,) = check_round({"only": create_upload("a", [4], [3], [[1, 2]])}, strategy=strategy)
    assert blend.classes == classes


@pytest.mark.parametrize("strategy", STRATEGIES)
@pytest.mark.parametrize("value", [0.0, 1.4e-45, -2.5, MAX_FLOAT32])
def test_identical_sites_get_their_own_prototypes(strategy, value):
    uploads = build_uploads(np.full((600, 2, 5), value), np.full((600, 2), 9))
    for blend in check_round(uploads, strategy=strategy):
        expected = np.full((2, 5), value, np.float32)
        np.testing.assert_allclose(blend.get_prototypes(), expected, rtol=1e-6, atol=1e-43)


def test_sites_without_a_shared_class_are_not_peers():
    uploads = build_uploads(np.ones((21, 21, 4)), 5 * np.eye(21, dtype=int))
    assert all(blend.classes == () for blend in check_round(uploads))


@pytest.mark.parametrize("dimension", [1, 2, 255, limits.MAX_DIMENSION])
def test_largest_dot_products_do_not_overflow(dimension):
    """Every coordinate is at the maximum level, and the two cohorts point opposite ways."""
    signs = np.array([1.0, -1.0] * 4)[:, None, None]
    uploads = build_uploads(signs * np.ones((8, 1, dimension)), np.full((8, 1), 9))
    blends = compute_blends(uploads, strategy="fedapa").values()
    values = [blend.get_prototypes()[0, -1] for blend in blends]
    np.testing.assert_allclose(values, signs.ravel() * math.tanh(2), rtol=1e-6)


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_extreme_magnitudes_in_a_large_fleet(strategy):
    prototypes, sample_counts = generate_fleet(700, 8)
    rng = np.random.default_rng(0)
    for site in range(0, 700, 41):
        prototypes[site] = rng.choice(MAGNITUDES, (21, 1)) * rng.uniform(-1, 1, (21, 8))
    check_round(build_uploads(prototypes, sample_counts), strategy=strategy)
