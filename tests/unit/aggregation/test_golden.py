"""The golden round reaches every part of the rule, so its digest depends on each of them."""

import numpy as np
import pytest

from protoblend.aggregation import columns, golden, references, sites, verify_golden_digest
from protoblend.aggregation.peer import blender, cold_start, rule, space
from protoblend.aggregation.peer.blending import cohort_ranges, curves, tiles
from protoblend.aggregation.peer.cold_start import list_required_tags
from protoblend.aggregation.peer.search import (
    cells,
    local_scales,
    pair_variances,
    refinement,
    room_types,
    small_cohorts,
    space_statistics,
    type_classifier,
)
from protoblend.aggregation.versions import STAGES
from protoblend.protocol.parameters import PARAMETER_RANGES
from protoblend.protocol.rounds import RoundRecord


def test_other_bytes_are_rejected(monkeypatch):
    verify_golden_digest()
    monkeypatch.setattr(golden, "encode_blend", lambda blend: blend.prototypes)
    with pytest.raises(RuntimeError, match=f"expected {golden.GOLDEN_DIGESTS[1]}"):
        verify_golden_digest()


@pytest.mark.parametrize("name", rule.PeerParameters._fields)
def test_digest_depends_on_parameter(monkeypatch, name):
    value = rule.PeerParameters._field_defaults[name]
    value = value + 1 if isinstance(PARAMETER_RANGES["peer"][name][0], int) else 1.2 * value

    def create_record(strategy, parameters, **fields):
        changes = {name: value} if strategy == "peer" else {}
        return RoundRecord(strategy=strategy, parameters=parameters | changes, **fields)

    monkeypatch.setattr(golden, "RoundRecord", create_record)
    assert golden.compute_golden_digest(2) != golden.GOLDEN_DIGESTS[2]


@pytest.mark.parametrize(
    ("module", "name", "replacement"),
    [
        (rule, "_WIDE_CUTOFF_SHARE", 0.3),
        (rule, "_MAX_WIDENING", 3.0),
        (rule, "compute_distance_limits", lambda scale, noise, _: np.full(len(noise), 4 * scale)),
        (space_statistics, "_MIN_COARSE_PEER_COUNT", 10_000),
        (space_statistics, "_COARSE_SITE_SHARE", 0.0),
        (columns, "PEERS_ONLY_TAG", "unused"),
        (cold_start, "list_required_tags", lambda tags, f=list_required_tags: f(tags)[:1]),
        (rule, "_BANDWIDTH_GROWTH", 1.0),
        (rule, "_SUFFICIENT_EVIDENCE", 5.0),
        (rule, "_FEW_LABELS_PENALTY", 1.0),
        (type_classifier, "_MIN_STANDARD_SCORE", 100.0),
        (cells, "_CELL_SHARE", 0.3),
        (cells, "_CLASS_SHARE", 0.3),
        (cells, "_MAX_OUTLIER_SHARE", 0),
        (cells, "_LISTS_PER_REMOTE_SITE", 1),
        (cells, "_ITERATION_COUNT", 1),
        (cells, "_OUTLIER_RATIO", 3.0),
        (sites, "invert_counts", lambda counts: 1 / np.maximum(counts, 1)),
        (golden, "RoundRecord", lambda excluded_sites, **fields: RoundRecord(**fields)),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_digest_depends_on_branch(monkeypatch, module, name, replacement):
    monkeypatch.setattr(module, name, replacement)
    assert golden.compute_golden_digest(2) != golden.GOLDEN_DIGESTS[2]


@pytest.mark.parametrize(
    ("module", "name", "replacement"),
    [(type_classifier, "_MAX_LEVERAGE_RATIO", 0.5), (room_types, "_SPELLED_TYPE_COUNT", 0)],
    ids=["typical-means", "spellings"],
)
def test_digest_of_version_3_depends_on_room_types(monkeypatch, module, name, replacement):
    monkeypatch.setattr(module, name, replacement)
    assert golden.compute_golden_digest(3) != golden.GOLDEN_DIGESTS[3]


@pytest.mark.parametrize(
    ("module", "name", "replacement"),
    [
        (tiles, "screen_holders", lambda *arguments: None),
        (local_scales, "_MAX_BANDWIDTH_SHARE", 1e30),
        (refinement, "_MAX_ERROR_SHARE", 1e30),
        (space, "is_scale_between_types", lambda types: False),
        (blender, "TYPE_SAMPLE_SIZE", 1),
    ],
    ids=["screening", "local-scales", "refinement", "unlike-curves", "unlike-types"],
)
def test_digest_of_version_4_depends_on_step(monkeypatch, module, name, replacement):
    monkeypatch.setattr(module, name, replacement)
    assert golden.compute_golden_digest(4) != golden.GOLDEN_DIGESTS[4]


@pytest.mark.parametrize(
    ("owner", "name", "replacement"),
    [
        (cohort_ranges, "_MAX_DISTANCE_RATIO", 1e30),
        (cohort_ranges, "_INSIDE_SHARE", 1e-30),
        (local_scales.LocalScales, "measure_scale", lambda *arguments: 0.0),
        (cold_start, "_MIN_OCCUPIED_SHARE", 0.0),
        (cells, "_find_components", lambda *arguments: None),
        (references, "_CLASS_SHARE", 0.0),
    ],
    ids=["ranges", "inside", "wider-search", "majority", "links", "classes"],
)
def test_digest_of_version_5_depends_on_step(monkeypatch, owner, name, replacement):
    monkeypatch.setattr(owner, name, replacement)
    assert golden.compute_golden_digest(5) != golden.GOLDEN_DIGESTS[5]


@pytest.mark.parametrize(
    ("owner", "name", "replacement"),
    [
        (small_cohorts, "MIN_GAP_RATIO", 1e30),
        (small_cohorts, "is_scale_between_types", lambda *arguments, max_size: False),
        (small_cohorts.SmallCohorts, "find_indices", lambda _, table, sites, *rest: sites * 0 - 1),
        (pair_variances, "_MAX_SQUARE_RATIO", 1e30),
        (curves, "_MAX_LIMIT_STEP_RATIO", 1e30),
    ],
    ids=["gaps", "singletons", "bandwidths", "pair-variances", "limits"],
)
def test_digest_of_version_6_depends_on_step(monkeypatch, owner, name, replacement):
    monkeypatch.setattr(owner, name, replacement)
    assert golden.compute_golden_digest(6) != golden.GOLDEN_DIGESTS[6]


@pytest.mark.parametrize("stage", ["excludes_other_types", "masks_in_own_units"])
def test_digest_of_version_6_depends_on_stage(monkeypatch, stage):
    monkeypatch.setitem(STAGES, 6, STAGES[6]._replace(**{stage: False}))
    assert golden.compute_golden_digest(6) != golden.GOLDEN_DIGESTS[6]
