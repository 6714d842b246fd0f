"""Decodes the requests in etcd's write-ahead log as writes, for `recover` below feature level 5.

The log is read backward, and only up to its first gap, damage or unknown request. So the result
may be short, but has no wrong write. See journal/bugs/bug-recover-lacks-compacted-commits.md.
"""

import re
from collections.abc import Iterator
from pathlib import Path

from protoblend.control.etcd.comparison import ABSENT_KEY
from protoblend.control.etcd.wal import VARINT, decode_varint, iterate_requests_backward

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
    for request in iterate_requests_backward(wal_directory):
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
    pattern, offset = re.compile(keys + rb"\x12" + VARINT), 0
    while match := pattern.search(content, min(offset, len(content))):
        offset = match.end() + decode_varint(match[2])
        yield match[1], content[match.end() : offset]
