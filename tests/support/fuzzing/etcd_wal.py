"""A fuzz target for the reader of etcd's write-ahead log, and a writer of such logs."""

import tempfile
from pathlib import Path

from protoblend.admin.backup.wal_writes import iterate_writes_backward
from protoblend.control.etcd.empty_wal import encode_frames, encode_message
from protoblend.control.etcd.wal import WalPosition, advance_wal_position, verify_wal_position
from tests.support.fuzzing.target import Target

KEY_PREFIX = b"protoblend/1/test/"
ENTRY_KEY = KEY_PREFIX + b"entries/node1/0"


def encode_transaction(*puts):
    """Each of `puts` is a key and a value."""
    operations = b"".join(b"\x12" + encode_message(encode_message(*put))[1:] for put in puts)
    return b"\x32" + encode_message(operations)[1:]


def create_entry(term, index, value=None, request=None):
    """Return a record: by default the empty entry of a new leader."""
    request = encode_transaction((ENTRY_KEY, value)) if value else request
    return 2, encode_message(0, term, index, *filter(None, [request]))


def encode_wal(*records):
    return b"".join(encode_frames([(4, b""), (5, encode_message(0, 0)), *records]))


def read_values(*contents):
    """Return the value of each write in the files `contents`, oldest first."""
    with tempfile.TemporaryDirectory() as directory:
        for number, content in enumerate(contents):
            Path(directory, f"{number}.wal").write_bytes(content)
        writes = list(iterate_writes_backward(Path(directory), KEY_PREFIX))
    return [value for write in reversed(writes) for value in write.values()]


# The log before and after a new leader has replaced `lost`.
HISTORIES = b"first,second,lost", b"first,second,third,fourth"
WAL = encode_wal(
    *(create_entry(1, 1, b"first"), (3, encode_message(1, 9, 1)), create_entry(1, 2, b"second")),
    *(create_entry(1, 3, b"lost"), create_entry(2, 3), create_entry(2, 4, b"third")),
    *(create_entry(2, 5, request=b"\x3a\x02\x08\x02"), create_entry(2, 6, b"fourth")),
)


def check_wal(content):
    """The writes are consecutive in a log that the member has had, and the guard accepts it."""
    with tempfile.TemporaryDirectory() as name:
        (path := Path(name, "0.wal")).write_bytes(content)
        position = advance_wal_position(path.parent, WalPosition(path.name))
        assert position.offset <= len(content)
        assert verify_wal_position(path.parent, position)
    values = b",".join(read_values(content))
    assert any(b",%b," % values in b",%b," % history for history in HISTORIES) or not values
    return bool(values)


TARGETS = {"etcd-wal": Target([WAL], check_wal, 1000)}
