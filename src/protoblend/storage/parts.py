"""A large manifest or checkpoint as several records, format version 1. Feature level 2.

One record of 100 MB would hold up the event loops and upload writes of every aggregator. So its
payload is cut into parts, and the log refers to an index record that lists their digests.
"""

import math
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from protoblend.protocol.rounds import DIGEST_SIZE_BYTES, DeltaBase
from protoblend.protocol.uploads import compute_digest
from protoblend.storage.compression import decompress_payload, parse_base
from protoblend.storage.records import Records
from protoblend.storage.segments import (
    UNREADABLE_FILE_ERRNOS,
    SegmentKey,
    SegmentKind,
    SegmentStore,
    suppress_file_damage,
)

# Part of the format, because a restore cuts a manifest again.
_PART_SIZE_BYTES = 2 << 20
# No MessagePack document begins with 0xc1.
_INDEX_MAGIC, _PART_MAGIC = b"\xc1PBINDEX1", b"\xc1PBPART1"
# The base of a delta is stored twice, so that the loss of one file costs no other payload.
COPY_KINDS: dict[SegmentKind, SegmentKind] = {
    "manifest": "manifest-copy",
    "checkpoint": "checkpoint-copy",
}

# Returns those of the digests that the segment holds, as `SegmentStore.read` does.
ReadRecords = Callable[[SegmentKey, list[bytes]], Records]


class StoredCheckpoint(NamedTuple):
    log_index: int
    # The digest of the root record.
    digest: bytes
    payload: bytes


class PayloadSplitter:
    """Yields the records of one payload by digest: its parts, and last its root.

    The root is the index, or the payload itself if that fits into one part.
    """

    def __init__(self) -> None:
        self._pending = bytearray()
        self._digests: list[bytes] = []

    def add_chunk(self, chunk: bytes) -> Iterator[dict[bytes, bytes]]:
        for start in range(0, len(chunk), _PART_SIZE_BYTES):
            self._pending += chunk[start : start + _PART_SIZE_BYTES]
            if len(self._pending) > _PART_SIZE_BYTES:
                yield self._take_part()

    def finish(self) -> Iterator[dict[bytes, bytes]]:
        root = bytes(self._pending)
        if self._digests:
            yield self._take_part()
            root = b"".join([_INDEX_MAGIC, *self._digests])
        yield {compute_digest(root): root}

    def _take_part(self) -> dict[bytes, bytes]:
        part = _PART_MAGIC + self._pending[:_PART_SIZE_BYTES]
        del self._pending[:_PART_SIZE_BYTES]
        self._digests.append(compute_digest(part))
        return {self._digests[-1]: part}


def split_payload(payload: bytes) -> dict[bytes, bytes]:
    splitter = PayloadSplitter()
    batches = [*splitter.add_chunk(payload), *splitter.finish()]
    return {digest: record for batch in batches for digest, record in batch.items()}


def list_part_digests(root: bytes) -> list[bytes]:
    """Return no digest if `root` is the payload itself."""
    if not root.startswith(_INDEX_MAGIC):
        return []
    starts = range(len(_INDEX_MAGIC), len(root), DIGEST_SIZE_BYTES)
    return [root[start : start + DIGEST_SIZE_BYTES] for start in starts]


def join_parts(parts: Iterable[bytes]) -> bytes:
    return b"".join([part[len(_PART_MAGIC) :] for part in parts])


def list_base_segments(kind: SegmentKind, base: DeltaBase) -> tuple[SegmentKey, SegmentKey]:
    """Return the segment of the base of a delta of `kind`, and the segment of its copy."""
    return SegmentKey(kind, base.number), SegmentKey(COPY_KINDS[kind], base.number)


def get_other_copy(key: SegmentKey) -> SegmentKey | None:
    """Return the second segment with the records of `key`, which exists only for a base."""
    kinds = COPY_KINDS | {copy_kind: kind for kind, copy_kind in COPY_KINDS.items()}
    return SegmentKey(kinds[key.kind], key.number) if key.kind in kinds else None


def read_stored_payload(read: ReadRecords, key: SegmentKey, digest: bytes) -> bytes | None:
    """Return the payload whose root has `digest`, or None if a record is absent. Blocking."""
    if (stored := _read_parts(read, key, digest)) is None:
        return None
    if (base := parse_base(stored)) is None:
        return decompress_payload(stored)
    failures = []
    for base_key in list_base_segments(key.kind, base):
        try:
            if (stored_base := _read_parts(read, base_key, base.digest)) is not None:
                return decompress_payload(stored, decompress_payload(stored_base))
        except OSError as error:
            failures.append(error)
    if failures:
        raise failures[0]
    return None


def _read_parts(read: ReadRecords, key: SegmentKey, digest: bytes) -> bytes | None:
    root = read(key, [digest]).get(digest)
    if root is None or root.startswith(_PART_MAGIC):
        return None
    if not (digests := list_part_digests(root)):
        return root
    parts = read(key, digests)
    return join_parts(map(parts.__getitem__, digests)) if parts.keys() >= set(digests) else None


def find_newest_checkpoint(store: SegmentStore) -> tuple[int, bytes] | None:
    """Return the log index and payload of the newest intact checkpoint in `store`. Blocking."""
    found = next(_iterate_checkpoints(store, math.inf), None)
    return None if found is None else (found.log_index, found.payload)


def has_payload(store: SegmentStore, key: SegmentKey, digest: bytes) -> bool:
    """Return whether the root with `digest` is intact, and its parts are indexed. Blocking."""
    with suppress_file_damage():
        if (root := store.read_durable(key, [digest]).get(digest)) is not None:
            return not store.find_missing(key, list_part_digests(root))
    return False


def list_newest_checkpoint_numbers(store: SegmentStore, max_index: int) -> set[int]:
    """Return the number of the newest intact checkpoint up to `max_index`, and its base's."""
    if (found := next(_iterate_checkpoints(store, max_index), None)) is None:
        return set()
    stored = _read_parts(store.read, SegmentKey("checkpoint", found.log_index), found.digest)
    base = parse_base(stored or b"")
    return {found.log_index, base.number} if base else {found.log_index}


def find_fallback_checkpoint(
    store: SegmentStore, max_index: float = math.inf, *, is_durable: bool = True
) -> StoredCheckpoint | None:
    """Return the newest intact checkpoint that is sure to be a state of the log. Blocking.

    Nodes that found a cluster concurrently store different states at index 0, and only the digest
    in the log selects one of them. Without `is_durable`, it may be in the page cache alone.
    """
    checkpoints = _iterate_checkpoints(store, max_index, is_durable=is_durable)
    found = next(checkpoints, None)
    is_ambiguous = found and found.log_index == 0 and next(checkpoints, None)
    return None if is_ambiguous else found


def iterate_stored_checkpoints(
    store: SegmentStore, index: int, *, is_durable: bool = True
) -> Iterator[StoredCheckpoint]:
    """Yield the intact checkpoints at `index`. Blocking."""
    key = SegmentKey("checkpoint", index)
    read = store.read_durable if is_durable else store.read_unflushed
    with suppress_file_damage(UNREADABLE_FILE_ERRNOS):
        for digest in store.list_digests(key):
            if (payload := read_stored_payload(read, key, digest)) is not None:
                yield StoredCheckpoint(index, digest, payload)


def _iterate_checkpoints(
    store: SegmentStore, max_index: float, *, is_durable: bool = True
) -> Iterator[StoredCheckpoint]:
    """Yield the intact checkpoints up to `max_index`, newest first."""
    for index in reversed(store.list_numbers("checkpoint")):
        if index <= max_index:
            yield from iterate_stored_checkpoints(store, index, is_durable=is_durable)
