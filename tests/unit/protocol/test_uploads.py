import json

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from protoblend.protocol import uploads
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.messages import JSON_MEDIA_TYPE, MSGPACK_MEDIA_TYPE

BODY = {
    "space": "encoder-1",
    "classes": [4, 0],
    "sample_counts": [5, 9],
    "prototypes": [[0.1, -0.0], [3, 4]],
    "tags": {"room_type": "bus", "hardware": "äp"},
}
NO_CLASSES = {"classes": [], "sample_counts": [], "prototypes": []}
MEAN = {"unlabelled_mean": [0.25, -0.0], "unlabelled_count": 256}


def decode_json(**changes):
    return uploads.decode_upload(json.dumps(BODY | changes).encode(), JSON_MEDIA_TYPE)


def test_encoding_and_order_do_not_change_the_digest():
    rows = np.array([[3, 4], [0.1, 0]], "<f4")
    reordered = BODY | {"classes": [0, 4], "sample_counts": [9, 5]}
    reordered["tags"] = dict(reversed(BODY["tags"].items()))
    for prototypes in (rows.tobytes(), [row.tobytes() for row in rows]):
        body = msgspec.msgpack.encode(reordered | {"prototypes": prototypes})
        upload = uploads.decode_upload(body, MSGPACK_MEDIA_TYPE)
        assert uploads.compute_upload_digest(upload) == uploads.compute_upload_digest(decode_json())


@pytest.mark.parametrize("media_type", [JSON_MEDIA_TYPE, MSGPACK_MEDIA_TYPE])
@pytest.mark.parametrize("changes", [{}, NO_CLASSES, MEAN, NO_CLASSES | MEAN])
def test_an_upload_survives_every_encoding(media_type, changes):
    upload = decode_json(**changes)
    assert uploads.decode_upload(uploads.encode_upload(upload, media_type), media_type) == upload
    assert uploads.decode_canonical(uploads.encode_canonical(upload)) == upload


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"classes": [4, 21]}, r"classes\[1\] is 21"),
        ({"classes": [4, 4]}, r"classes\[1\] repeats class 4"),
        ({"sample_counts": [5, 2]}, r"sample_counts\[1\] is 2"),
        ({"sample_counts": [5]}, "sample_counts has 1 entries"),
        ({"prototypes": [[1, 2], [3]]}, r"prototypes\[1\] has length 1"),
        ({"prototypes": [[1, 2]]}, "prototypes has 1 rows"),
        ({"prototypes": [[], []]}, "dimension 0"),
        ({"prototypes": [[]] * 300_000}, "about 300006 values; .* 21 rows of dimension 1024"),
        ({"classes": [0] * 22, "prototypes": [[1]] * 22}, "classes has 22 entries"),
        ({"prototypes": [[1, 2], [3, 1e39]]}, r"prototypes\[1\]\[1\] is 1e\+39"),
        ({"prototypes": [[1, 2], [float("nan"), 4]]}, r"prototypes\[1\]\[0\] is nan"),
        ({"prototypes": [[1, float("-inf")], [3, 4]]}, r"prototypes\[0\]\[1\] is -inf"),
        ({"space": "a b"}, "space 'a b'"),
        ({"tags": {"room_type": "x" * 129}}, "129"),
        ({"weights": []}, "weights"),
        ({"unlabelled_count": 256}, "both be present"),
        ({"unlabelled_mean": [1, 2]}, "both be present"),
        (MEAN | {"unlabelled_count": 255}, "unlabelled_count is 255; expected 256"),
        (MEAN | {"unlabelled_mean": [1]}, r"shape \(1,\); expected one row of dimension 2"),
        (MEAN | NO_CLASSES | {"unlabelled_mean": []}, "dimension 1 to 1024"),
        (MEAN | {"unlabelled_mean": [1, float("nan")]}, r"unlabelled_mean\[1\] is nan"),
    ],
)
def test_an_invalid_upload_names_the_field_and_value(changes, expected):
    with pytest.raises(ProblemError, match=expected) as error:
        decode_json(**changes)
    assert error.value.code.status == 422


@pytest.mark.parametrize("changes", [{}, NO_CLASSES])
def test_a_round_of_algorithm_version_1_gets_no_unlabelled_mean(changes):
    upload = decode_json(**changes, **MEAN)
    assert uploads.downgrade_upload(upload, 2) == upload
    assert uploads.downgrade_upload(upload, 1) == decode_json(**changes)
    assert b"unlabelled" not in uploads.encode_upload(uploads.downgrade_upload(upload, 1))
    uploads.validate_algorithm_version(upload, 2)
    with pytest.raises(ProblemError, match="algorithm_version 2 or later; this round has 1"):
        uploads.validate_algorithm_version(upload, 1)


def test_commas_in_tags_do_not_make_the_largest_upload_invalid():
    tags = {"abcdefghijklmnop"[index].ljust(128, ","): "," * 128 for index in range(16)}
    upload = uploads.create_upload("a", range(21), [3] * 21, np.ones((21, 1024)), tags)
    body = uploads.encode_upload(upload, JSON_MEDIA_TYPE)
    assert uploads.decode_upload(body, JSON_MEDIA_TYPE) == upload


@settings(derandomize=True, max_examples=600, deadline=None)
@given(st.sampled_from([JSON_MEDIA_TYPE, MSGPACK_MEDIA_TYPE]), st.data())
def test_a_damaged_body_is_refused_or_valid(media_type, data):
    body = bytearray(uploads.encode_upload(decode_json(**MEAN), media_type))
    start = data.draw(st.integers(0, len(body)))
    body[start : start + data.draw(st.integers(0, 4))] = data.draw(st.binary(max_size=4))
    try:
        upload = uploads.decode_upload(bytes(body), media_type)
    except ProblemError:
        return
    assert np.isfinite(upload.get_prototypes()).all()
    assert uploads.decode_canonical(uploads.encode_canonical(upload)) == upload


def test_numpy_strings_are_encoded_as_strings():
    tags = {np.str_(key): np.str_(value) for key, value in BODY["tags"].items()}
    upload = uploads.create_upload(**BODY | {"space": np.str_(BODY["space"]), "tags": tags})
    assert uploads.encode_upload(upload) == uploads.encode_upload(decode_json())


@pytest.mark.parametrize("tags", [{"floor": 3}, {3: "floor"}, {"floor": b"3"}, {"floor": None}])
def test_a_tag_that_is_no_string_is_refused(tags):
    with pytest.raises(ProblemError, match="must be strings"):
        uploads.create_upload(**BODY | {"tags": tags})


def test_a_tag_that_is_added_later_gives_the_digest_of_the_node():
    upload = decode_json()
    upload.tags["building"] = "north"
    received = uploads.decode_upload(uploads.encode_upload(upload), MSGPACK_MEDIA_TYPE)
    assert uploads.compute_upload_digest(upload) == uploads.compute_upload_digest(received)


@pytest.mark.parametrize("low_bits", [0, 1, 0x7FFFFF, 0x800000, 0xFFFFFF])
def test_float32_rows_with_any_high_byte_are_treated_as_float64_rows(low_bits):
    def convert_rows(rows):
        try:
            return uploads.create_upload("test", [3, 1], [9, 9], rows).prototypes
        except ProblemError as error:
            return error.detail

    for high_byte in range(256):
        rows = np.array([[1], [high_byte << 24 | low_bits]], "<u4").view("<f4")
        with np.errstate(invalid="ignore"):
            assert convert_rows(rows) == convert_rows(rows.astype(np.float64))
