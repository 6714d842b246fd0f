"""The commit log in etcd.

The log is the revision history of one key, and an entry's index is its revision. So a read costs
time in proportion to the new entries alone, and etcd's compaction is the only deletion.
See journal/commit-log.md.
"""

import contextlib
import struct
import zlib

import msgspec

from protoblend.commit_log.etcd_client import EtcdClient
from protoblend.commit_log.interface import Checkpoint, CompactedError, LogPage
from protoblend.protocol.errors import UnavailableError

# etcd allows 128 operations in a transaction.
_PAGE_SIZE = 120
# Big-endian, so that etcd's byte comparison orders checkpoints by index.
_CHECKPOINT_INDEX = struct.Struct(">Q")
_CHECKSUM_SIZE_BYTES = 4


class _KeyValue(msgspec.Struct):
    mod_revision: int
    value: bytes


class _Range(msgspec.Struct):
    kvs: list[_KeyValue] = []
    # The number of keys before the `min_mod_revision` filter.
    count: int = 0


class _Operation(msgspec.Struct):
    response_range: _Range = msgspec.field(default_factory=_Range)


class _Transaction(msgspec.Struct):
    succeeded: bool = False
    responses: list[_Operation] = []


def _append_checksum(data: bytes) -> bytes:
    return data + zlib.crc32(data).to_bytes(_CHECKSUM_SIZE_BYTES)


def _strip_checksum(item: _KeyValue) -> bytes:
    """etcd's database file has no checksums, so a member can serve a damaged value."""
    data = item.value[:-_CHECKSUM_SIZE_BYTES]
    if _append_checksum(data) != item.value:
        raise UnavailableError(f"etcd revision {item.mod_revision} fails its checksum")
    return data


def _get_entries(transaction: _Transaction) -> list[bytes]:
    ranges = [operation.response_range for operation in transaction.responses]
    return [_strip_checksum(item) for result in ranges for item in result.kvs]


class EtcdLog:
    def __init__(self, client: EtcdClient, cluster_id: str) -> None:
        self._client = client
        self._head_key = f"protoblend/1/{cluster_id}/head".encode()
        self._checkpoint_key = f"protoblend/1/{cluster_id}/checkpoint".encode()

    async def append(self, entry: bytes) -> None:
        request = {"key": self._head_key, "value": _append_checksum(entry)}
        await self._client.call("kv/put", request, dict)

    async def read(self, after_index: int) -> LogPage:
        head = await self._read_key(self._head_key, after_index)
        if head is None:
            return LogPage([], after_index, after_index)
        last_index = min(head.mod_revision, after_index + _PAGE_SIZE)
        entries = []
        if revisions := range(after_index + 1, min(last_index + 1, head.mod_revision)):
            # The filter drops revisions that wrote another key.
            ranges = [
                {"request_range": {"key": self._head_key, "revision": at, "min_mod_revision": at}}
                for at in revisions
            ]
            request = {"success": ranges}
            entries = _get_entries(
                await self._client.call("kv/txn", request, _Transaction, _get_entries)
            )
        if last_index == head.mod_revision:
            entries.append(_strip_checksum(head))
        return LogPage(entries, last_index, head.mod_revision)

    async def get_checkpoint(self) -> Checkpoint | None:
        item = await self._read_key(self._checkpoint_key, 0)
        if item is None:
            return None
        data = _strip_checksum(item)
        return Checkpoint(_CHECKPOINT_INDEX.unpack_from(data)[0], data[_CHECKPOINT_INDEX.size :])

    async def set_checkpoint(self, checkpoint: Checkpoint) -> None:
        index = _CHECKPOINT_INDEX.pack(checkpoint.log_index)
        key = self._checkpoint_key
        put = {"request_put": {"key": key, "value": _append_checksum(index + checkpoint.digest)}}
        # A comparison of values fails if the key does not exist.
        is_older = {"key": key, "target": "VALUE", "result": "LESS", "value": index}
        is_absent = {"key": key, "target": "VERSION", "result": "EQUAL", "version": 0}
        for condition in (is_older, is_absent):
            request = {"compare": [condition], "success": [put]}
            if (await self._client.call("kv/txn", request, _Transaction)).succeeded:
                return

    async def compact(self, index: int) -> None:
        if index > 0:
            with contextlib.suppress(CompactedError):
                await self._client.call("kv/compaction", {"revision": index}, dict)

    async def _read_key(self, key: bytes, after_index: int) -> _KeyValue | None:
        """Make a linearizable read. Return None unless `key` changed after `after_index`."""

        def validate(result: _Range) -> None:
            if after_index and not result.count:
                raise UnavailableError("the etcd member belongs to another cluster")
            for item in result.kvs:
                _strip_checksum(item)

        request = {"key": key, "min_mod_revision": after_index + 1}
        result = await self._client.call("kv/range", request, _Range, validate)
        return result.kvs[0] if result.kvs else None
