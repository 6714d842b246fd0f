"""Reads the committed log entries from the files of a stopped etcd member.

etcd's database holds only committed entries, but is written twice a second. The write-ahead log
holds the later ones. See journal/bug-recover-drops-open-round.md.
"""

from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from protoblend.commit_log.etcd_log import decode_entry
from protoblend.membership.etcd.database import open_database
from protoblend.membership.etcd.protobuf import parse_message
from protoblend.membership.etcd.wal import read_committed_requests

# Field numbers in etcd's `InternalRaftRequest`, `TxnRequest`, `RequestOp`, `PutRequest` and
# `KeyValue`.
_REQUEST_PUT, _REQUEST_TRANSACTION, _REQUEST_ALARM, _REQUEST_HEADER = 4, 6, 10, 100
_COMPARE, _SUCCESS, _FAILURE = 1, 2, 3
_OPERATION_PUT = 2
_KEY, _PUT_VALUE, _ITEM_REVISION, _ITEM_VALUE = 1, 2, 3, 5
_REVISION_SIZE_BYTES = 8


class _Write(NamedTuple):
    revision: int
    key: bytes
    value: bytes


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
    revision = 1
    with open_database(member_directory) as database:
        for key, value in database.iterate_items(b"key"):
            if (revision := int.from_bytes(key[:_REVISION_SIZE_BYTES])) > after_index:
                integers, strings = parse_message(value)
                item = strings.get(_KEY, b""), strings.get(_ITEM_VALUE, b"")
                yield _Write(integers.get(_ITEM_REVISION, 0), *item)
        # During an alarm, etcd refuses the writes that Raft has committed.
        if any(database.iterate_items(b"alarm")):
            return
        applied_index = database.read_applied_index()
    for data in read_committed_requests(member_directory / "wal", applied_index):
        request = parse_message(data).strings
        # A request without a header is for etcd's version 2 store.
        if _REQUEST_HEADER not in request:
            continue
        if _REQUEST_ALARM in request or _REQUEST_PUT in request:
            raise ValueError(f"an alarm or another program's write follows revision {revision}")
        transaction = parse_message(request.get(_REQUEST_TRANSACTION, b"")).strings
        operation = parse_message(transaction.get(_SUCCESS, b"")).strings
        if put := parse_message(operation.get(_OPERATION_PUT, b"")).strings:
            # Before 0.3.1, a failed comparison made no revision.
            if _COMPARE in transaction and _FAILURE not in transaction and revision < after_index:
                raise ValueError(f"the etcd revisions after {revision} cannot be numbered")
            revision += 1
            if revision > after_index:
                yield _Write(revision, put.get(_KEY, b""), put.get(_PUT_VALUE, b""))
