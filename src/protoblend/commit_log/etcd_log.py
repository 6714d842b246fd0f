"""The commit log in etcd.

The log is the revision history of one key, and an entry's index is its revision. So a read costs
time in proportion to the new entries alone, and etcd's compaction is the only deletion.
See journal/commit-log.md.
"""

import contextlib
import struct
import zlib
from collections.abc import Iterable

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
    key: bytes
    mod_revision: int
    value: bytes


class _Header(msgspec.Struct):
    member_id: int
    revision: int


class _Range(msgspec.Struct):
    kvs: list[_KeyValue] = []
    # The number of keys before the `min_mod_revision` filter.
    count: int = 0


class _RangeResponse(_Range, kw_only=True):
    header: _Header


class _Operation(msgspec.Struct):
    response_range: _Range = msgspec.field(default_factory=_Range)


class _Transaction(msgspec.Struct):
    header: _Header
    succeeded: bool = False
    responses: list[_Operation] = []

    def list_items(self) -> list[_KeyValue]:
        return [item for operation in self.responses for item in operation.response_range.kvs]


def _append_checksum(key: bytes, data: bytes) -> bytes:
    return data + zlib.crc32(data, zlib.crc32(key)).to_bytes(_CHECKSUM_SIZE_BYTES)


class EtcdLog:
    def __init__(self, client: EtcdClient, cluster_id: str) -> None:
        self._client = client
        prefix = f"protoblend/1/{cluster_id}/".encode()
        self._head_key = prefix + b"head"
        self._checkpoint_key = prefix + b"checkpoint"
        self._key_range = {"key": prefix, "range_end": prefix + b"\xff"}
        # The members that have reported a revision that wrote neither key.
        self._gap_witnesses: dict[int, set[int]] = {}

    async def append(self, entry: bytes) -> None:
        request = {"key": self._head_key, "value": _append_checksum(self._head_key, entry)}
        await self._client.call("kv/put", request, dict)

    async def read(self, after_index: int) -> LogPage:
        head = await self._read_key(self._head_key, after_index)
        if head is None:
            return LogPage([], after_index, after_index)
        last_index = min(head.mod_revision, after_index + _PAGE_SIZE)
        revisions = range(after_index + 1, min(last_index + 1, head.mod_revision))
        items = await self._read_revisions(revisions) if revisions else []
        if last_index == head.mod_revision:
            items.append(head)
        entries = [item.value[:-_CHECKSUM_SIZE_BYTES] for item in items if item.key == head.key]
        return LogPage(entries, last_index, head.mod_revision)

    async def get_checkpoint(self) -> Checkpoint | None:
        item = await self._read_key(self._checkpoint_key, 0)
        if item is None:
            return None
        (index,) = _CHECKPOINT_INDEX.unpack_from(item.value)
        return Checkpoint(index, item.value[_CHECKPOINT_INDEX.size : -_CHECKSUM_SIZE_BYTES])

    async def set_checkpoint(self, checkpoint: Checkpoint) -> None:
        index = _CHECKPOINT_INDEX.pack(checkpoint.log_index)
        key = self._checkpoint_key
        value = _append_checksum(key, index + checkpoint.digest)
        put = {"request_put": {"key": key, "value": value}}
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

        def validate(result: _RangeResponse) -> None:
            if after_index and not result.count:
                raise UnavailableError("the etcd member belongs to another cluster")
            newest = result.header.revision
            is_known = newest == after_index or not result.count
            self._verify_items(result.header, result.kvs, [] if is_known else [newest])

        request = self._key_range | {"min_mod_revision": after_index + 1}
        result = await self._client.call("kv/range", request, _RangeResponse, validate)
        return next((item for item in result.kvs if item.key == key), None)

    async def _read_revisions(self, revisions: range) -> list[_KeyValue]:
        def validate(result: _Transaction) -> None:
            self._verify_items(result.header, result.list_items(), revisions)

        ranges = [self._key_range | {"revision": at, "min_mod_revision": at} for at in revisions]
        request = {"success": [{"request_range": item} for item in ranges]}
        return (await self._client.call("kv/txn", request, _Transaction, validate)).list_items()

    def _verify_items(
        self, header: _Header, items: list[_KeyValue], revisions: Iterable[int]
    ) -> None:
        """etcd's database has no checksums, so a member can serve a damaged item or omit one.

        A revision without an item is accepted once two members agree: another program wrote it.
        """
        for item in items:
            if _append_checksum(item.key, item.value[:-_CHECKSUM_SIZE_BYTES]) != item.value:
                raise UnavailableError(f"etcd revision {item.mod_revision} fails its checksum")
        # Revision 1 is the empty store.
        gaps = set(revisions).difference([1], (item.mod_revision for item in items))
        for revision in gaps:
            self._gap_witnesses.setdefault(revision, set()).add(header.member_id)
        if unconfirmed := [revision for revision in gaps if len(self._gap_witnesses[revision]) < 2]:
            raise UnavailableError(f"an etcd member lacks revision {unconfirmed[0]}")
