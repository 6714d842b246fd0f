"""Reads the committed log entries from the files of a stopped etcd member.

etcd's database holds only committed entries, but is written twice a second. The write-ahead log
holds the later ones, and also those that a compaction has recently deleted from the database.
See journal/bug-recover-drops-open-round.md.
"""

from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from protoblend.commit_log.etcd_log import decode_entry
from protoblend.membership.etcd.comparison import ABSENT_KEY
from protoblend.membership.etcd.database import open_database
from protoblend.membership.etcd.protobuf import parse_message
from protoblend.membership.etcd.wal import (
    read_applied_requests,
    read_committed_requests,
    read_later_requests,
)
from protoblend.membership.etcd.witness import read_witnessed_index, read_witnessed_location

# Field numbers in etcd's `InternalRaftRequest`, `TxnRequest`, `RequestOp`, `PutRequest`,
# `AlarmRequest` and `KeyValue`.
_REQUEST_PUT, _REQUEST_TRANSACTION, _REQUEST_ALARM, _REQUEST_HEADER = 4, 6, 10, 100
_REQUEST_DELETE = 5
_ALARM_ACTION = 1
_COMPARE, _SUCCESS, _FAILURE = 1, 2, 3
_OPERATION_PUT = 2
_KEY, _PUT_VALUE, _ITEM_REVISION, _ITEM_VALUE = 1, 2, 3, 5
_REVISION_SIZE_BYTES = 8


class _Write(NamedTuple):
    revision: int
    key: bytes
    value: bytes


class _Put(NamedTuple):
    key: bytes
    value: bytes
    # Before 0.3.1, a failed comparison made no revision.
    may_lack_revision: bool


def iterate_committed_entries(
    member_directory: Path, cluster_id: str, after_index: int
) -> Iterator[tuple[int, bytes]]:
    """Yield each entry above `after_index` with its log index.

    Raises `ValueError` or `OSError` at the first one that is missing or damaged.
    """
    # Revision 1 is the empty store.
    after_index = max(after_index, 1)
    writes = _iterate_writes(member_directory, after_index)
    for revision, write in enumerate(writes, after_index + 1):
        if write.revision != revision:
            raise ValueError(f"etcd revision {revision} is missing")
        if (entry := decode_entry(cluster_id, write.key, write.value)) is not None:
            yield revision, entry


def _iterate_writes(member_directory: Path, after_index: int) -> Iterator[_Write]:
    revision, next_revision = 1, after_index + 1
    writes_after_gap = []
    with open_database(member_directory) as database:
        for key, value in database.iterate_items(b"key"):
            if (revision := int.from_bytes(key[:_REVISION_SIZE_BYTES])) > after_index:
                integers, strings = parse_message(value)
                item = strings.get(_KEY, b""), strings.get(_ITEM_VALUE, b"")
                write = _Write(integers.get(_ITEM_REVISION, 0), *item)
                if revision == next_revision:
                    yield write
                    next_revision += 1
                else:
                    writes_after_gap.append(write)
        # During an alarm, etcd refuses the writes that Raft has committed.
        if any(database.iterate_items(b"alarm")):
            yield from writes_after_gap
            return
        applied_index = database.read_applied_index()
    if writes_after_gap:
        requests = read_applied_requests(member_directory / "wal", applied_index)
        try:
            yield from _number_writes(
                requests, range(next_revision, revision + 1), writes_after_gap
            )
        except ValueError as error:
            raise ValueError(f"etcd revision {next_revision} is missing, and {error}") from None
    yield from _iterate_logged_writes(member_directory, applied_index, revision, after_index)


def _iterate_logged_writes(
    member_directory: Path, applied_index: int, revision: int, after_index: int
) -> Iterator[_Write]:
    """Continue a database that ends at Raft index `applied_index` and at `revision`."""

    def iterate_requests() -> Iterator[bytes]:
        yield from read_committed_requests(member_directory / "wal", applied_index)
        if max(revision, after_index) < (log_index := read_witnessed_index(member_directory)):
            location = read_witnessed_location(member_directory)
            requests = read_later_requests(member_directory / "wal", applied_index, location)
            while revision < log_index:
                yield next(requests)

    for data in iterate_requests():
        if put := _parse_put(data):
            if put.may_lack_revision and revision < after_index:
                raise ValueError(f"the etcd revisions after {revision} cannot be numbered")
            revision += 1
            if revision > after_index:
                yield _Write(revision, put.key, put.value)


def _number_writes(
    requests: Iterator[bytes], revisions: range, stored_writes: list[_Write]
) -> list[_Write]:
    """Return the writes of `revisions`, given `requests` from the last of them backward.

    `stored_writes` are those that the database still holds, which confirm the numbering.
    """
    writes = {write.revision: write for write in stored_writes}
    puts = ((put, data) for data in requests if (put := _parse_put(data)))
    for revision in reversed(revisions):
        put, data = next(puts, (None, b""))
        if put is None or put.may_lack_revision:
            raise ValueError(f"the revisions up to {revision} cannot be numbered")
        write = writes.setdefault(revision, _Write(revision, put.key, put.value))
        # Either branch of the transaction may have written it. A value ends with its checksum.
        if write.value not in data:
            raise ValueError(f"the write-ahead log differs at revision {revision}")
    return [writes[revision] for revision in revisions]


def _parse_put(data: bytes) -> _Put | None:
    request = parse_message(data).strings
    # A request without a header is for etcd's version 2 store.
    if _REQUEST_HEADER not in request:
        return None
    # The members' comparison deletes an absent key, which makes no revision.
    if parse_message(request.get(_REQUEST_DELETE, b"")).strings == {_KEY: ABSENT_KEY}:
        return None
    # Action 0 only lists the alarms.
    alarm_action = parse_message(request.get(_REQUEST_ALARM, b"")).integers.get(_ALARM_ACTION)
    if alarm_action or _REQUEST_PUT in request or _REQUEST_DELETE in request:
        raise ValueError("etcd's write-ahead log holds an alarm or another program's write")
    transaction = parse_message(request.get(_REQUEST_TRANSACTION, b"")).strings
    operation = parse_message(transaction.get(_SUCCESS, b"")).strings
    if not (put := parse_message(operation.get(_OPERATION_PUT, b"")).strings):
        return None
    may_lack_revision = _COMPARE in transaction and _FAILURE not in transaction
    return _Put(put.get(_KEY, b""), put.get(_PUT_VALUE, b""), may_lack_revision)
