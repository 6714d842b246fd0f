import pytest

from protoblend.serving.http.responses import choose_media_type

JSON, MSGPACK = "application/json", "application/msgpack"


@pytest.mark.parametrize(
    ("accept", "expected"),
    [
        ("", JSON),
        ("*/*", JSON),
        ("text/html", JSON),
        (MSGPACK, MSGPACK),
        ("Application/MsgPack", MSGPACK),
        (f"{MSGPACK}, */*", MSGPACK),
        (f"{JSON}, {MSGPACK}", MSGPACK),
        (f"{JSON}, {MSGPACK};q=0", JSON),
        (f"{MSGPACK} ; Q=0.0", JSON),
        (f"{MSGPACK};q=0.5, {JSON}", JSON),
        (f"{MSGPACK};q=0.5, */*", JSON),
        (f"{MSGPACK};q=0.5, {JSON};q=0.4", MSGPACK),
        (f"{JSON};q=0, application/*", MSGPACK),
        (f"{MSGPACK};q=nan", JSON),
        (f"{MSGPACK}-extended", JSON),
    ],
)
def test_the_encoding_with_the_highest_quality_is_chosen(accept, expected):
    assert choose_media_type(accept) == expected
