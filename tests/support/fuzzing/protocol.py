"""Fuzz targets for the messages between sites and nodes."""

from types import SimpleNamespace

import msgspec
import numpy as np

from protoblend.protocol import limits, tokens, uploads
from protoblend.protocol.blends import Blend, FleetDeviations, decode_blend, encode_blend
from protoblend.protocol.deltas import decode_delta, encode_delta
from protoblend.protocol.errors import ProblemError, decode_problem
from protoblend.protocol.messages import JSON_MEDIA_TYPE, MSGPACK_MEDIA_TYPE
from protoblend.protocol.scores import SCORED_LEVELS, parse_scores
from protoblend.protocol.sketches import compute_sketch
from protoblend.site.client.requests import AttemptFailedError, build_blend_request
from protoblend.site.encoder import create_encoder
from protoblend.site.model import SiteModel
from protoblend.site.spaces import apply_plan, plan_space
from tests.support.fuzzing.target import Target

MEDIA_TYPES = {"json": JSON_MEDIA_TYPE, "msgpack": MSGPACK_MEDIA_TYPE}
UPLOADS = [
    uploads.create_upload("a-1", [4, 0], [5, 9], [[0.1, -2], [3, 4e30]], {"hardware": "äp"}),
    uploads.create_upload("a-1", [], [], [], {"room_type": "bus"}),
    uploads.create_upload("a-1", [3], [5], [[1, 2]], unlabelled_mean=[3, 4], unlabelled_count=256),
    uploads.create_upload("a-1", [], [], [], unlabelled_mean=[3], unlabelled_count=999),
]
BLEND = Blend("bus-1", 7, "a-1", "0" * 64, (0, 4), UPLOADS[0].prototypes, (3.0, 9.5))
ENCODER = create_encoder(2)
DEVIATIONS = FleetDeviations(True, np.float32([0.5, 2]).tobytes(), bytes([1, 255, 7, 3]))
COMPACT_ROWS = np.float32([1, 2, 0.01, 0.02]).tobytes() + bytes([0, 0, 90, 70, 255, 255])
COMPACT_BLEND = Blend(
    "bus-1", 7, ENCODER.space, "0", (0, 2, 4), b"", (3.0, 4.0, 9.5), compact_prototypes=COMPACT_ROWS
)
BLEND_WITH_DEVIATIONS = Blend(
    "bus-1",
    7,
    ENCODER.space,
    "0",
    (0, 4),
    np.float32([1, 2, 3, 5]).tobytes(),
    (3.0, 9.5),
    "ab",
    DEVIATIONS,
)


def check_refusal(error):
    assert 400 <= error.code.status < 500
    assert len(msgspec.json.encode(error.detail)) < 4000


def create_upload_target(media_type):
    def check_upload(body):
        try:
            upload = uploads.decode_upload(body, media_type)
        except ProblemError as error:
            check_refusal(error)
            return False
        assert np.isfinite(upload.get_prototypes()).all()
        assert 0 <= compute_sketch(upload) < 2**64
        assert list(upload.classes) == sorted({*upload.classes} & {*range(limits.CLASS_COUNT)})
        assert all(count >= limits.MIN_SAMPLE_COUNT for count in upload.sample_counts)
        assert uploads.decode_canonical(uploads.encode_canonical(upload)) == upload
        for other in MEDIA_TYPES.values():
            assert uploads.decode_upload(uploads.encode_upload(upload, other), other) == upload
        return True

    return Target([uploads.encode_upload(upload, media_type) for upload in UPLOADS], check_upload)


def parse_blend_response(body):
    request = build_blend_request(BLEND.site_id, after=0, wait_seconds=0)
    try:
        return request.parse_response(SimpleNamespace(status=200, body=body))
    except AttemptFailedError:
        return None


def check_blend_response(body):
    """What the SDK accepts as a blend has one row and one support value for each class."""
    if (blend := parse_blend_response(body)) is None:
        return False
    assert len(blend.get_prototypes()) == len(blend.classes) == len(blend.support)
    return True


def check_applied_blend(body):
    """After any blend that the SDK accepts, the model counts and can be restored."""
    if (blend := parse_blend_response(body)) is None:
        return False
    rows = np.float32([[1, 2], [1.1, 2], [1, 2.2], [3, 5], [3.1, 5], [3, 4.9]])
    model = SiteModel(ENCODER)
    model.add_samples(rows, [0, 0, 0, 4, 4, 4])
    model.apply_blend(blend)
    counts = SiteModel.from_records(dict(model.export_records()), None).predict(rows)
    assert ((counts >= 0) & (counts < limits.CLASS_COUNT)).all()
    return True


def check_json_blend(body):
    """Only the simulator reads these. NumPy raises ValueError for rows of different lengths."""
    try:
        with np.errstate(over="ignore"):
            decode_blend(body, JSON_MEDIA_TYPE)
    except (msgspec.DecodeError, ValueError, RecursionError):
        return False
    return True


def check_canonical_upload(payload):
    try:
        upload = uploads.decode_canonical(payload)
    except ValueError:
        return False
    assert upload.get_prototypes().shape == (len(upload.sample_counts), upload.dimension)
    return True


PAYLOADS = {uploads.compute_digest(data): data for data in map(uploads.encode_canonical, UPLOADS)}
BASE = uploads.encode_canonical(UPLOADS[0])


def check_site_token(token):
    try:
        site_id, generation = tokens.parse_site_token(token)
    except ValueError:
        return False
    canonical_token = tokens.create_site_token(b"key", site_id, generation)
    assert tokens.parse_site_token(canonical_token) == (site_id, generation)
    return True


def check_delta(content):
    """Checksums refuse nearly every mutated delta, so `content` is also tried as a body."""
    try:
        assert len(decode_delta(content, BASE)) <= limits.MAX_BODY_SIZE_BYTES
    except ProblemError as error:
        check_refusal(error)
    return decode_delta(encode_delta(content, BASE), BASE) == content


def check_problem(body):
    return decode_problem(body) is not None


def plan_columns(values):
    return plan_space(create_encoder(3), ["c", "a", "b"], values)


COLUMNS = plan_columns({})[1][0]


def check_space_definition(content):
    """Another site wrote the definition. Whatever it is, each feature stays in the embedding."""
    plan = plan_columns({COLUMNS.key: content.decode(errors="replace")})[0]
    assert sorted(apply_plan(create_encoder(3), plan).encode([[1, 2, 3]])[0]) == [1, 2, 3]
    return True


def check_scores(content):
    if (scores := parse_scores(content.decode(errors="replace"))) is None:
        return False
    assert 0 <= scores.level < limits.CLASS_COUNT
    assert len(scores.errors) == len(scores.gains) in (0, len(SCORED_LEVELS))
    assert (np.abs(scores.errors + scores.gains) < limits.CLASS_COUNT).all()
    return True


TARGETS = {
    "scores": Target([b"3", b"3 pending", b"12 1.5 2 0.4 0.3 2.5 -1 0.1 0.0"], check_scores),
    "space-definition": Target([COLUMNS.value.encode()], check_space_definition, 300),
    "delta": Target([encode_delta(BASE[1:], BASE)], check_delta),
    "problem": Target([b'{"title":"a","status":409,"code":"b","detail":"c"}'], check_problem),
    "site-token": Target([tokens.create_site_token(b"key", "bus-1", 7)], check_site_token),
    **{f"upload-{name}": create_upload_target(media) for name, media in MEDIA_TYPES.items()},
    "blend-json": Target(
        [encode_blend(blend, JSON_MEDIA_TYPE) for blend in (BLEND, BLEND_WITH_DEVIATIONS)],
        check_json_blend,
    ),
    "blend-msgpack": Target(
        [encode_blend(BLEND), encode_blend(COMPACT_BLEND)], check_blend_response
    ),
    "applied-blend": Target(
        [encode_blend(BLEND_WITH_DEVIATIONS), encode_blend(COMPACT_BLEND)], check_applied_blend, 150
    ),
    "canonical-upload": Target(list(PAYLOADS.values()), check_canonical_upload),
}
