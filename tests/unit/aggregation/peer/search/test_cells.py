"""The search by cells finds what all pairs find, with bounded lists. Cells are scaled down."""

import numpy as np
import pytest

from protoblend.aggregation import aggregate
from protoblend.aggregation.peer import blender, space
from tests.unit.aggregation.fleets import (
    build_uploads,
    format_site_id,
    generate_fleet,
    prepare_round,
)

CANDIDATE_COUNT = 128
CELLS = {"all_pairs_limit": 0, "candidate_count": CANDIDATE_COUNT}


@pytest.fixture
def compared_counts(monkeypatch):
    """The number of candidates with which each tile is compared."""
    counts, blend_tile = [], blender.blend_tile

    def record_tile(fleet, sites, peers, *arguments):
        counts.append(len(peers))
        return blend_tile(fleet, sites, peers, *arguments)

    monkeypatch.setattr(blender, "blend_tile", record_tile)
    return counts


@pytest.mark.parametrize(
    ("site_count", "options", "uses_cells"),
    [
        (16_384, {}, False),
        (16_385, {}, True),
        (16_385, {"parameters": {"all_pairs_limit": 2**31}}, False),
        (16_385, {"algorithm_version": 1}, False),
    ],
)
def test_cells_start_above_the_limit(compared_counts, site_count, options, uses_cells):
    rows = np.random.default_rng(0).normal(size=(site_count, 1, 2))
    prepared = prepare_round(build_uploads(rows, np.full((site_count, 1), 9)), **options)
    assert prepared.compute_blends([format_site_id(0)])[0].classes == (0,)
    assert (compared_counts[0] < site_count) == uses_cells


def test_blends_are_as_accurate_and_as_full_as_with_all_pairs():
    prototypes, sample_counts = generate_fleet(3000, 32, cohort_count=10)
    sample_counts[:, 20] = 30 * (np.arange(3000) % 97 == 0)
    expected = generate_fleet(3000, 32, cohort_count=10, noise=0)[0]
    exact, searched = (aggregate(prototypes, sample_counts, parameters=p) for p in ({}, CELLS))
    is_filled = exact.support > 0
    assert (searched.support > 0)[is_filled].mean() > 0.999
    errors = [np.abs(result.blends - expected)[is_filled].mean() for result in (exact, searched)]
    assert errors[1] < 1.02 * errors[0]


@pytest.mark.parametrize("faulty_share", [0, 0.1])
@pytest.mark.parametrize("separation", [0.4, 3])
def test_cohorts_of_five_keep_their_peers_and_classes(faulty_share, separation):
    prototypes, sample_counts = generate_fleet(4000, 64, cohort_count=4)
    rng = np.random.default_rng(1)
    is_faulty = rng.random(4000) < faulty_share
    prototypes[is_faulty] = rng.normal(size=prototypes[is_faulty].shape)
    cohorts = rng.choice(np.flatnonzero(~is_faulty), (8, 5), replace=False)
    for sites in cohorts:
        center = prototypes[sites[0]] + separation * rng.normal(size=(21, 64))
        prototypes[sites] = center + 0.2 * rng.normal(size=(5, 21, 64))
    uploads = build_uploads(prototypes, sample_counts)
    exact, searched = (prepare_round(uploads, parameters=p) for p in ({}, CELLS))
    for site_ids in [set(map(format_site_id, sites)) for sites in cohorts]:
        for site_id in site_ids:
            expected, actual = (
                {
                    (item.label, peer.site_id)
                    for item in prepared.explain_blend(site_id)
                    for peer in item.peers
                    if peer.site_id in site_ids
                }
                for prepared in (exact, searched)
            )
            assert actual >= expected != set()


@pytest.mark.parametrize(
    ("options", "unlabelled_share"),
    [
        ({"cohort_count": 1, "noise": 0}, 0),
        ({"cohort_count": 4000}, 0),
        ({"cohort_count": 1}, 0),
        ({"cohort_count": 800}, 0),
        ({}, 0.8),
    ],
    ids=["identical", "unrelated", "one-cohort", "small-cohorts", "mostly-unlabelled"],
)
def test_candidate_lists_are_bounded(compared_counts, options, unlabelled_share):
    prototypes, sample_counts = generate_fleet(4000, 16, **options)
    sample_counts[: int(4000 * unlabelled_share)] = 0
    means = dict(enumerate(prototypes.mean(axis=1)))
    uploads = build_uploads(prototypes, sample_counts, means=means)
    blends = prepare_round(uploads, parameters=CELLS).compute_blends(list(uploads))
    assert max(compared_counts) <= 8 * CANDIDATE_COUNT
    assert np.mean([len(blend.classes) > 0 for blend in blends]) > 0.95


def test_tiles_cover_the_sites_and_pack_one_cell_each(monkeypatch):
    uploads = build_uploads(*generate_fleet(1000, 8))
    prepared = prepare_round(uploads, parameters=CELLS)
    tiles = [tile.site_ids for tile in prepared.plan_tiles(dict(list(uploads.items())[::3]))]
    assert sorted(site_id for tile in tiles for site_id in tile) == list(uploads)[::3]
    calls, build_panels = [], space.build_panels
    monkeypatch.setattr(space, "build_panels", lambda *a: calls.append(a) or build_panels(*a))
    for tile in tiles:
        prepared.compute_blends(tile)
    assert len(calls) == len(tiles) < 70
