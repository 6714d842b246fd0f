"""The writes that `recover` reads from etcd's write-ahead log are consecutive and not replaced."""

import pytest

from protoblend.control.etcd.empty_wal import encode_frames, encode_message
from tests.support.fuzzing.etcd_wal import (
    ENTRY_KEY,
    KEY_PREFIX,
    WAL,
    check_wal,
    create_entry,
    encode_transaction,
    encode_wal,
    read_values,
)

CHECKPOINT, FILLER = (
    (KEY_PREFIX + b"checkpoint", b"checkpoint"),
    (KEY_PREFIX + b"filler", b"filler"),
)


def test_an_entry_that_a_leader_has_replaced_is_skipped():
    assert read_values(WAL) == [b"first", b"second", b"third", b"fourth"]


def test_no_flipped_bit_or_truncation_gives_a_wrong_write():
    for offset, byte in enumerate(WAL):
        check_wal(WAL[:offset])
        check_wal(WAL[:offset] + bytes([byte ^ 1 << offset % 8]) + WAL[offset + 1 :])
    assert read_values(WAL[:-10]) == [b"first", b"second", b"third"]


@pytest.mark.parametrize(
    ("request_content", "expected_values"),
    [
        (b"\x52\x00", [b"a"]),
        (b"\x2a\x0c\x0a\x0aprotoblend", [b"a"]),
        (encode_transaction(CHECKPOINT, FILLER), [b"a", b"checkpoint", b"filler"]),
        (b"\x52\x04\x08\x02\x18\x01", []),
        (b"\x2a\x03\x0a\x01x", []),
        (encode_transaction(CHECKPOINT), []),
        (encode_transaction((b"other", b"program")), []),
    ],
    ids=["alarms", "absent", "checkpoint", "disarm", "deletion", "conditional", "foreign"],
)
def test_reading_stops_at_a_request_whose_revisions_are_unknown(request_content, expected_values):
    middle = create_entry(1, 2, request=request_content)
    content = encode_wal(create_entry(1, 1, b"a"), middle, create_entry(1, 3, b"b"))
    assert read_values(content) == [*expected_values, b"b"]


@pytest.mark.parametrize(("term", "index", "is_kept"), [(1, 1, True), (2, 1, False), (1, 2, False)])
def test_a_leader_s_snapshot_replaces_the_earlier_log(term, index, is_kept):
    snapshot = 5, encode_message(index, term)
    content = encode_wal(create_entry(1, 1, b"a"), snapshot, create_entry(2, index + 1, b"b"))
    assert read_values(content) == [b"a"] * is_kept + [b"b"]


def test_a_value_that_looks_like_a_put_is_one_write():
    value = encode_transaction((ENTRY_KEY, b"inner"), FILLER)
    assert read_values(encode_wal(create_entry(1, 1, value))) == [value]


def test_a_file_continues_only_the_whole_previous_one():
    records = [(4, b""), create_entry(1, 1, b"a"), create_entry(1, 2, b"lost")]
    records += [create_entry(2, 2, b"b"), (4, b""), create_entry(2, 3, b"c")]
    frames = list(encode_frames(records))
    assert read_values(b"".join(frames[:4]), b"".join(frames[4:])) == [b"a", b"b", b"c"]
    assert read_values(b"".join(frames[:3]), b"".join(frames[4:])) == [b"c"]
