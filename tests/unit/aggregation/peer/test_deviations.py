import msgspec
import numpy as np
import pytest

from protoblend.aggregation import PreparedRound
from protoblend.protocol.blends import PEERS_ONLY_TAG, decode_blend, encode_blend
from protoblend.protocol.messages import JSON_MEDIA_TYPE, MSGPACK_MEDIA_TYPE
from protoblend.protocol.rounds import RoundRecord
from protoblend.protocol.uploads import create_upload

DIMENSION = 32
CLASSES = np.arange(6)


def compute_blend(site_count=12, level=0.0, tags=(PEERS_ONLY_TAG,), fault_scale=1.0, **settings):
    """Sites differ by an offset, and in the slope of their first four features."""
    rng, uploads = np.random.default_rng(0), {}
    for index in range(site_count):
        slopes = 1 + (np.arange(DIMENSION) < 4) * rng.normal(0, 0.5, DIMENSION)
        rows = level + np.outer(CLASSES - 3, slopes) + rng.normal(0, 0.3, DIMENSION)
        rows += rng.normal(0, 0.02, rows.shape)
        rows *= fault_scale if index == 1 else 1
        uploads[f"site-{index}"] = create_upload(
            "space", CLASSES.tolist(), [300] * 6, rows, dict.fromkeys(tags, "true")
        )
    return PreparedRound(RoundRecord(round=1, **settings), uploads, "").compute_blends(["site-0"])[
        0
    ]


@pytest.mark.parametrize(("level", "fault_scale"), [(0.0, 1.0), (100.0, 1.0), (0.0, 1e15)])
def test_deviations_measure_how_curves_differ(level, fault_scale):
    deviations = compute_blend(level=level, fault_scale=fault_scale).fleet_deviations
    assert deviations.is_logarithmic == (level > 0)
    sizes = np.linalg.norm(deviations.compute_rows(np.full(DIMENSION, level)), axis=0)
    assert sizes[:4] == pytest.approx(0.5 * CLASSES.std(), rel=0.5)
    assert sizes[4:].max() < 0.15


def test_small_fleets_plain_clients_and_version_1_get_no_deviations():
    assert compute_blend(site_count=3).fleet_deviations is None
    for blend in (compute_blend(tags=()), compute_blend(algorithm_version=1)):
        assert len(msgspec.msgpack.decode(encode_blend(blend))) == 7


def test_settings_digest_changes_with_what_an_operator_can_correct():
    variants = [{}, {"first_valid_round": 3}, {"parameters": {"sharpness": 2.0}}]
    variants.append({"strategy": "fedproto"})
    assert len({compute_blend(**settings).settings_digest for settings in variants}) == 4
    assert compute_blend(site_count=5).settings_digest == compute_blend().settings_digest


@pytest.mark.parametrize(("version", "digest_count"), [(2, 2), (3, 1), (4, 1)])
def test_excluded_sites_change_the_settings_digest_only_in_version_2(version, digest_count):
    """From version 3 on, `first_valid_round` marks a withdrawal."""
    blends = (
        compute_blend(algorithm_version=version, excluded_sites=site_ids)
        for site_ids in ((), ("site-3",))
    )
    assert len({blend.settings_digest for blend in blends}) == digest_count


@pytest.mark.parametrize("media_type", [JSON_MEDIA_TYPE, MSGPACK_MEDIA_TYPE])
def test_optional_fields_survive_both_encodings(media_type):
    blend = compute_blend()
    assert decode_blend(encode_blend(blend, media_type), media_type) == blend
