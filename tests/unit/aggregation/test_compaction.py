"""Compact blends: their precision and size, and when they carry the fleet deviations."""

import msgspec
import numpy as np
import pytest

from protoblend.aggregation import PreparedRound
from protoblend.protocol import blends
from protoblend.protocol.limits import MAX_TAG_COUNT
from protoblend.protocol.messages import JSON_MEDIA_TYPE, MSGPACK_MEDIA_TYPE
from protoblend.protocol.rounds import RoundRecord
from protoblend.protocol.uploads import create_upload
from tests.unit.aggregation.fleets import build_uploads, format_site_id, generate_fleet

SITE_ID = format_site_id(0)


def compute_blend(uploads, last_blend=None, is_compact=True, round=7, **fields):
    if is_compact:
        uploads = uploads | {SITE_ID: blends.request_compact_blend(uploads[SITE_ID], last_blend)}
    prepared = PreparedRound(RoundRecord(round=round, **fields), uploads, "")
    return prepared.compute_blends(list(uploads))[0]


def compact_rows(rows, **fields):
    """With `fedproto`, the blend of a fleet of one site is that site's rows."""
    uploads = build_uploads(rows[None], np.full((1, len(rows)), 5))
    return compute_blend(uploads, strategy="fedproto", **fields)


def build_fleet(site_count):
    tags = [{blends.PEERS_ONLY_TAG: ""}] * site_count
    return build_uploads(*generate_fleet(site_count, 19, cohort_count=1), tags=tags)


@pytest.mark.parametrize("media_type", [MSGPACK_MEDIA_TYPE, JSON_MEDIA_TYPE])
@pytest.mark.parametrize(
    ("scale", "algorithm_version"), [(1e-30, 4), (1, 4), (1e38, 4), (np.finfo(np.float32).max, 3)]
)
def test_values_are_within_half_a_level(media_type, scale, algorithm_version):
    rows = np.random.default_rng(0).uniform(-1, 1, (21, 37))
    rows[:2, 0], rows[:, 1] = (-1, 1), 0.5
    blend = compact_rows(rows * scale, algorithm_version=algorithm_version)
    assert (len(blend.compact_prototypes), blend.prototypes) == (29 * 37, b"")
    assert blends.decode_blend(blends.encode_blend(blend, media_type), media_type) == blend
    errors = np.abs(blend.get_prototypes() / np.float64(scale) - rows)
    assert (errors <= np.ptp(rows, axis=0) / 510 + 1e-6).all()


def test_rows_stay_float32_if_a_level_would_overflow():
    rows = np.random.default_rng(0).uniform(-1, 1, (21, 37)) * np.finfo(np.float32).max
    blend = compact_rows(rows)
    assert blend.compact_prototypes == b""
    np.testing.assert_array_equal(blend.get_prototypes(), rows.astype(np.float32))


def test_rows_stay_float32_if_levels_are_larger_or_too_coarse():
    rows = np.random.default_rng(0).normal(size=(21, 16)).astype(np.float32)
    rows[20] *= 1e4
    for kept in rows, rows[:2]:
        blend = compact_rows(kept)
        assert (blend.prototypes, blend.compact_prototypes) == (kept.tobytes(), b"")


@pytest.mark.parametrize("wrong_classes", [[3], [1, 3], [2, 3, 4], [1, 2, 3, 4]])
@pytest.mark.parametrize("feature_count", [1, 16])
@pytest.mark.parametrize("value", [-1e12, 99999])
def test_huge_classes_cost_the_others_no_precision(wrong_classes, feature_count, value):
    rows = np.random.default_rng(0).normal(size=(5, 16)).astype(np.float32)
    rows[wrong_classes, :feature_count] = value * np.array(wrong_classes)[:, None]
    np.testing.assert_array_equal(compact_rows(rows).get_prototypes(), rows)


def test_version_2_ignores_the_request():
    uploads = build_fleet(20)
    expected = compute_blend(uploads, is_compact=False, algorithm_version=2)
    assert compute_blend(uploads, algorithm_version=2) == expected


def test_upload_with_every_tag_in_use_stays_valid():
    upload = create_upload("a", [], [], [], dict.fromkeys(map(str, range(MAX_TAG_COUNT)), ""))
    assert blends.request_compact_blend(upload, None) == upload


def test_site_always_holds_deviations_but_rarely_receives_them():
    uploads, blend, requests, received_count = build_fleet(20), None, [], 0
    for round_number in range(1, 14):
        requests.append(blends.request_compact_blend(uploads[SITE_ID], blend))
        received = compute_blend(uploads, blend, round=round_number)
        received_count += received.fleet_deviations is not None
        blend = blends.restore_deviations(received, blend)
        assert blend.fleet_deviations is not None
    assert blend.fleet_deviations == compute_blend(uploads, is_compact=False).fleet_deviations
    assert received_count == 3
    assert all(request == requests[1] for request in requests[2:])


def test_deviations_are_renewed_after_growth_or_a_withdrawal():
    uploads = build_fleet(20)
    held = compute_blend(uploads)
    for number in 8, 9:
        assert compute_blend(build_fleet(40), held, round=number).fleet_deviations
        assert compute_blend(uploads, held, round=number, first_valid_round=number).fleet_deviations
    later = [compute_blend(uploads, held, round=number, first_valid_round=8) for number in (9, 10)]
    missed = next(blend for blend in later if blend.fleet_deviations is None)
    assert blends.restore_deviations(missed, held) == missed
    assert blends.request_compact_blend(uploads[SITE_ID], missed).tags[blends.COMPACT_TAG] == ""


def test_truncated_levels_are_refused():
    fields = msgspec.msgpack.decode(blends.encode_blend(compute_blend(build_fleet(20))))
    fields["compact_prototypes"] = fields["compact_prototypes"][:-1]
    with pytest.raises(msgspec.DecodeError, match="bytes of compact_prototypes"):
        blends.decode_blend(msgspec.msgpack.encode(fields))
