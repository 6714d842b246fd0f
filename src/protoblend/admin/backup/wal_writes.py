"""Reads the writes that etcd has compacted from its write-ahead log, for `recover` below level 5.

The log is read backward, and only up to its first gap, damage or unknown request. So the result
may be short, but has no wrong write. See journal/bugs/bug-recover-lacks-compacted-commits.md.
"""

import itertools
import re
from collections.abc import Iterator
from pathlib import Path

from protoblend.control.etcd.comparison import ABSENT_KEY
from protoblend.control.etcd.wal import FRAME_HEADER_SIZE_BYTES, compute_crc32c

# The patterns match Protocol Buffers messages. No checksum covers a record's type, so it is unused.
_VARINT = rb"([\x80-\xff]{0,9}[\x00-\x7f])"
_RECORD = re.compile(rb"\x08.\x10%b(?:\x1a%b)?" % (_VARINT, _VARINT), re.DOTALL)
# The type, term, Raft index and size of the request. Types 1 and 2 change the membership.
_ENTRY = re.compile(rb"\x08([\x00-\x02])\x10%b\x18%b(?:\x22%b)?" % (_VARINT, _VARINT, _VARINT))
# The Raft index and term.
_SNAPSHOT = re.compile(rb"\x08%b\x10%b(?:\x1a|\Z)" % (_VARINT, _VARINT))
_TRANSACTION_TAG = b"\x32"
# These requests make no revision: one for the version 2 store, one with only a header and a field
# above 100, a compaction, a listing of the alarms, and the deletion of an absent key.
_NEUTRAL_PREFIXES = (
    *(b"\x08", b"\xa2\x06", b"\x3a", b"\x52\x00"),
    b"\x2a%c\x0a%c%b" % (len(ABSENT_KEY) + 2, len(ABSENT_KEY), ABSENT_KEY),
)

# The key and value of each put in a transaction's two branches, of which one has run.
Write = dict[bytes, bytes]


def iterate_writes_backward(wal_directory: Path, key_prefix: bytes) -> Iterator[Write]:
    """Yield a write for each revision, newest first. The first ones may be uncommitted."""
    for request in _iterate_requests_backward(wal_directory):
        if request and not request.startswith(_NEUTRAL_PREFIXES):
            write = dict(iterate_puts(request, key_prefix))
            # Before 0.3.1, a checkpoint had no filler, and a failed comparison made no revision.
            is_conditional = write.keys() == {key_prefix + b"checkpoint"}
            if not request.startswith(_TRANSACTION_TAG) or not write or is_conditional:
                return
            yield write


def iterate_puts(content: bytes, key_prefix: bytes) -> Iterator[tuple[bytes, bytes]]:
    """A put is its key, the tag of its value, the size of that, and the value."""
    keys = rb"(%b(?:entries/[^/]+/\d+|checkpoint|filler))" % re.escape(key_prefix)
    pattern, offset = re.compile(keys + rb"\x12" + _VARINT), 0
    while match := pattern.search(content, min(offset, len(content))):
        offset = match.end() + _decode_varint(match[2])
        yield match[1], content[match.end() : offset]


def _iterate_requests_backward(wal_directory: Path) -> Iterator[bytes]:
    """Yield the requests of consecutive Raft indexes, without those that a leader has replaced."""
    next_index, snapshot_terms = None, {}
    records = _iterate_records_backward(wal_directory)
    for (checksum, data), (previous_checksum, _) in itertools.pairwise(records):
        if compute_crc32c(data, previous_checksum) != checksum:
            # The last record may be torn.
            if next_index is not None:
                return
        elif snapshot := _SNAPSHOT.match(data):
            snapshot_terms[_decode_varint(snapshot[1])] = snapshot[2]
        # A Raft state of term 1 or 2 looks like a membership change without a request.
        elif (entry := _ENTRY.match(data)) and (entry[1] == b"\0" or entry[4]):
            index = _decode_varint(entry[3])
            if next_index is None or index < next_index:
                # A leader's snapshot replaces the whole log, unless that has its last entry.
                is_replaced = snapshot_terms.get(index, entry[2]) != entry[2]
                if is_replaced or next_index not in (None, index + 1):
                    return
                next_index = index
                yield data[entry.end() :] if entry[1] == b"\0" else b""


def _iterate_records_backward(wal_directory: Path) -> Iterator[tuple[int, bytes]]:
    """Yield each record's data, after the CRC-32C of all data up to it."""
    for path in sorted(wal_directory.glob("*.wal"), reverse=True):
        content, offset, records = path.read_bytes(), 0, []
        while header := int.from_bytes(
            content[offset : offset + FRAME_HEADER_SIZE_BYTES], "little"
        ):
            start = offset + FRAME_HEADER_SIZE_BYTES
            stop = start + header % 2**56
            if not (record := _RECORD.match(content, start, stop)):
                break
            records.append((_decode_varint(record[1]) % 2**32, content[record.end() : stop]))
            offset = stop + (header >> 56 & 7)
        yield from reversed(records)


def _decode_varint(content: bytes) -> int:
    return sum((byte & 0x7F) << 7 * index for index, byte in enumerate(content))
