import numpy as np
import pytest

from protoblend.protocol.deltas import decode_delta, encode_delta
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.uploads import create_upload, encode_canonical, encode_upload

PROTOTYPES = np.random.default_rng(0).normal(size=(21, 256))
BASE = encode_canonical(create_upload("space", range(21), [3] * 21, PROTOTYPES))


def test_delta_holds_only_the_changed_class():
    prototypes = PROTOTYPES + (np.arange(21) == 7)[:, None]
    body = encode_upload(create_upload("space", range(21), [6] * 21, prototypes, {"a": "b"}))
    delta = encode_delta(body, BASE)
    assert decode_delta(delta, BASE) == body
    assert len(delta) < 2 * 4 * 256


@pytest.mark.parametrize(
    ("delta", "code"),
    [
        (encode_delta(b"body", b"another base"), "malformed_body"),
        (encode_delta(b"body", BASE)[:-1], "malformed_body"),
        (encode_delta(b"body", BASE) + b"x", "malformed_body"),
        (encode_delta(bytes(2**21), BASE), "body_too_large"),
    ],
    ids=["base", "truncated", "suffix", "size"],
)
def test_invalid_delta_is_refused(delta, code):
    with pytest.raises(ProblemError) as caught:
        decode_delta(delta, BASE)
    assert caught.value.code == code
