"""The reference set is bounded, and a blend depends only on it and on the site's own upload."""

import itertools
import random

import msgspec
import numpy as np
import pytest

from protoblend.aggregation import (
    PreparedRound,
    aggregate,
    predict_references,
    select_references,
    validate_parameters,
)
from protoblend.aggregation.sites import NO_HOLDER_REASON
from protoblend.protocol.rounds import RoundRecord
from protoblend.protocol.sketches import compute_sketch
from protoblend.protocol.uploads import create_upload
from tests.support.promises import BrokenPromiseError, check_promise
from tests.unit.aggregation.fleets import (
    STRATEGIES,
    build_uploads,
    compute_blends,
    digest_blends,
    format_site_id,
    generate_fleet,
)
from tests.unit.aggregation.test_determinism import VARIANTS, build_round


def create_record(reference_count, parameters=(), **fields):
    parameters = dict(parameters, reference_count=reference_count)
    return RoundRecord(round=7, parameters=parameters, **fields)


def compute_sketches(uploads):
    return np.array([compute_sketch(uploads[site_id]) for site_id in sorted(uploads)], np.uint64)


def select_uploads(record, uploads):
    site_ids = sorted(uploads)
    is_reference = select_references(record, site_ids, compute_sketches(uploads))
    return {site_id: uploads[site_id] for site_id in itertools.compress(site_ids, is_reference)}


@pytest.fixture(scope="module")
def uploads():
    return build_round() | {"alone": create_upload("unused", [], [], [])}


@pytest.mark.parametrize("variant", ["peer", "cells", "fedapa", "fedproto"])
@pytest.mark.parametrize("reference_count", [1, 250, 1000])
def test_any_batches_from_the_reference_set_give_the_same_blends(uploads, variant, reference_count):
    excluded_sites = ("absent", "large-site-00003", "~absent")
    record = create_record(reference_count, **VARIANTS[variant], excluded_sites=excluded_sites)
    expected = digest_blends(PreparedRound(record, uploads, "").compute_blends(list(uploads)))
    for batch_count in 1, 3, 200:
        rng, references = random.Random(batch_count), select_uploads(record, uploads)
        references, items = (rng.sample([*d.items()], len(d)) for d in (references, uploads))
        prepared = PreparedRound.from_references(record, dict(references), "", 2)
        blends = [
            blend
            for batch in range(batch_count)
            for tile in prepared.plan_tiles(dict(items[batch::batch_count]), 2)
            for blend in tile.compute_blends()
        ]
        assert digest_blends(blends) == expected


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_only_reference_sites_are_peers(uploads, strategy):
    record = create_record(100, strategy=strategy)
    references = select_uploads(record, uploads)
    prepared, whole = (
        PreparedRound.from_references(record, references, ""),
        PreparedRound(record, uploads, ""),
    )
    for site_id in sorted(uploads.keys() - references.keys())[1::60]:
        explanations = prepared.explain_blend(site_id, upload=uploads[site_id])
        assert explanations == whole.explain_blend(site_id)
        assert {peer.site_id for item in explanations for peer in item.peers} <= references.keys()
        (blend,) = prepared.blend_uploads({site_id: uploads[site_id]})
        assert blend.classes == tuple(item.label for item in explanations if item.peers)


@pytest.mark.parametrize("strategy", STRATEGIES)
@pytest.mark.parametrize("space_count", [1, 40])
@pytest.mark.parametrize("noise", [0, 1], ids=["copies", "distinct"])
def test_set_is_bounded_and_covers_every_space(strategy, space_count, noise):
    fleet = build_uploads(*generate_fleet(600, 8, cohort_count=1, density=9, noise=noise))
    uploads = {
        site_id: msgspec.structs.replace(upload, space=f"space-{min(index, space_count - 1)}")
        for index, (site_id, upload) in enumerate(fleet.items())
    }
    assert select_uploads(create_record(300, strategy=strategy), uploads) == uploads
    references = select_uploads(create_record(299, strategy=strategy), uploads)
    assert len(references) == 299
    assert len({upload.space for upload in references.values()}) == space_count


def test_copies_of_one_upload_get_their_share_of_the_set():
    prototypes, sample_counts = generate_fleet(2000, 8)
    prototypes[:1000], sample_counts[:1000] = prototypes[0], sample_counts[0]
    record = create_record(400, strategy="fedproto")
    references = select_uploads(record, build_uploads(prototypes, sample_counts))
    assert 160 < sum(site_id < format_site_id(1000) for site_id in references) < 240


def test_small_tagged_cohort_is_kept_whole():
    tags = [{"room_type": "ferry" if site % 100 == 0 else "bus"} for site in range(2000)]
    uploads = build_uploads(*generate_fleet(2000, 8), tags=tags)
    assert select_uploads(create_record(300), uploads).keys() >= set(list(uploads)[::100])


def test_small_untagged_cohorts_are_kept():
    prototypes, sample_counts = generate_fleet(5000, 64, density=0.6)
    prototypes[::100] = generate_fleet(50, 64, cohort_count=5, seed=1)[0]
    uploads = build_uploads(prototypes, sample_counts)
    assert select_uploads(create_record(500), uploads).keys() >= set(list(uploads)[::100])


def test_excluded_sites_do_not_affect_the_set(uploads):
    excluded_sites = tuple(select_uploads(create_record(100), uploads))[::2]
    remaining = {site_id: uploads[site_id] for site_id in uploads.keys() - set(excluded_sites)}
    record = create_record(100, excluded_sites=excluded_sites)
    assert select_uploads(record, uploads) == select_uploads(create_record(100), remaining)


def test_prediction_from_most_receipts_covers_their_part_of_the_set():
    uploads = build_uploads(*generate_fleet(4000, 64))
    record, sketches = create_record(500), compute_sketches(uploads)
    is_reference = select_references(record, sorted(uploads), sketches)
    arrived = np.random.default_rng(0).permutation(4000)[:3600]
    is_predicted = predict_references(record, sketches[arrived], 1.2 * 0.9)
    assert is_predicted.sum() == 540
    assert is_predicted[is_reference[arrived]].mean() > 0.95


def test_earlier_versions_use_every_site(uploads):
    assert select_uploads(RoundRecord(round=1, algorithm_version=2), uploads) == uploads
    with pytest.raises(ValueError, match="'reference_count' needs algorithm_version 3"):
        validate_parameters("fedproto", {"reference_count": 10}, 2)


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_aggregate_chooses_the_same_set(strategy):
    prototypes, sample_counts = generate_fleet(300, 8)
    sample_counts[::9] = 0
    fields = {"strategy": strategy, "parameters": {"reference_count": 60}}
    result = aggregate(prototypes, sample_counts, **fields)
    blends = compute_blends(build_uploads(prototypes, sample_counts), **fields)
    for rows, support, blend in zip(*result, blends.values(), strict=True):
        assert rows[support > 0].tobytes() == blend.prototypes


def create_rare_class_uploads(holder, common_classes, rare_class):
    """Only `holder` of 100 similar sites holds `rare_class`."""
    prototypes, _ = generate_fleet(100, 16, cohort_count=1)
    sample_counts = np.zeros(prototypes.shape[:2], int)
    sample_counts[:, common_classes] = sample_counts[holder, rare_class] = 30
    return build_uploads(prototypes, sample_counts)


@pytest.mark.parametrize(("class_count", "rare_class"), [(3, 3), (3, 20), (12, 12)])
def test_sampled_reference_set_fills_a_rare_class(class_count, rare_class):
    for holder in range(1, 100, 9):
        uploads = create_rare_class_uploads(holder, range(class_count), rare_class)
        blends = compute_blends(uploads, parameters={"reference_count": 10})
        assert sum(rare_class in blend.classes for blend in blends.values()) > 90


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="sample_misses_rare_low_class: a sketch has only the highest class of its site",
)
def test_sampled_reference_set_fills_a_rare_class_below_a_common_one():
    for holder in range(1, 100, 9):
        uploads = create_rare_class_uploads(holder, [0, 1, 5], 3)
        blends = compute_blends(uploads, parameters={"reference_count": 10})
        with check_promise():
            assert sum(3 in blend.classes for blend in blends.values()) > 90


def test_explanation_does_not_deny_an_unsampled_holder():
    fleets = ((holder, create_rare_class_uploads(holder, [0, 1, 5], 3)) for holder in range(1, 99))
    uploads = next(
        uploads
        for holder, uploads in fleets
        if format_site_id(holder) not in select_uploads(create_record(10), uploads)
    )

    def get_reason(reference_count, label):
        prepared = PreparedRound(create_record(reference_count), uploads, "")
        return prepared.explain_blend(format_site_id(0))[label].unfilled_reason

    assert get_reason(200, 4) == NO_HOLDER_REASON
    for label in (3, 4):
        assert get_reason(10, label) == "no peer in this space's reference set holds the class"
