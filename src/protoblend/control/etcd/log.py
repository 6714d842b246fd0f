"""The order of the commit log, which etcd proposes to the commit record.

An entry's index is its etcd revision, and compaction is the only deletion. Each writer overwrites
a few keys in turn, so one range over all keys usually returns every new entry, and an append and
its read take one transaction. Entries that were overwritten meanwhile are read from history.
See journal/commit-log.md.

Before etcd 3.4.42, 3.5.28 and 3.6.9, a deposed leader and its followers can answer a linearizable
read with an old revision. Every majority includes a member that knows the newer term, so the
highest revision that a majority reads is current. See journal/stale-reads.md.
"""

import contextlib
import itertools
import struct
import zlib
from collections.abc import Callable, Iterable, Iterator

import msgspec

from protoblend.control.etcd.client import EtcdClient
from protoblend.control.log.interface import (
    Checkpoint,
    CompactedError,
    LogPage,
)
from protoblend.protocol.errors import UnavailableError
from protoblend.replication.voters import get_majority_size

# etcd allows 128 operations in a transaction.
_MAX_RANGE_COUNT = 120
# Every call reads all keys of all writers. With fewer, more entries come from history.
_KEYS_PER_WRITER = 4
# The number of entries that a page reads from history follows their size, which is 50 bytes to
# 400 kB. A page that is too large would time out in every attempt.
_PAGE_SIZE_BYTES = 2 << 20
_MIN_PAGE_LENGTH, _INITIAL_PAGE_LENGTH, _MAX_PAGE_LENGTH = 4, 128, 1024
# Big-endian, so that etcd's byte comparison orders checkpoints by index.
_CHECKPOINT_INDEX = struct.Struct(">Q")
_CHECKSUM_SIZE_BYTES = 4


class KeyValue(msgspec.Struct):
    key: bytes
    mod_revision: int
    value: bytes


class Header(msgspec.Struct):
    member_id: int
    revision: int


class _Status(msgspec.Struct, rename="camel"):
    header: Header
    raft_term: int
    raft_index: int


class _Range(msgspec.Struct):
    kvs: list[KeyValue] = []
    count: int = 0


class _RangeResponse(_Range, kw_only=True):
    header: Header


class _Operation(msgspec.Struct):
    response_range: _Range = msgspec.field(default_factory=_Range)


class _Transaction(msgspec.Struct):
    header: Header
    succeeded: bool = False
    responses: list[_Operation] = []

    def get_items(self) -> dict[int, KeyValue]:
        ranges = (operation.response_range for operation in self.responses)
        return {item.mod_revision: item for result in ranges for item in result.kvs}


def _append_checksum(key: bytes, data: bytes) -> bytes:
    return data + zlib.crc32(data, zlib.crc32(key)).to_bytes(_CHECKSUM_SIZE_BYTES)


def has_valid_checksum(key: bytes, value: bytes) -> bool:
    return _append_checksum(key, value[:-_CHECKSUM_SIZE_BYTES]) == value


def _verify_items(items: Iterable[KeyValue]) -> None:
    """etcd's database has no checksums, so a member can serve a damaged item."""
    for item in items:
        if not has_valid_checksum(item.key, item.value):
            raise UnavailableError(f"etcd revision {item.mod_revision} fails its checksum")


def get_key_prefix(cluster_id: str) -> bytes:
    return f"protoblend/1/{cluster_id}/".encode()


def decode_entry(cluster_id: str, key: bytes, value: bytes) -> bytes | None:
    """Return the log entry that an etcd item holds, if any. Raises `ValueError` for damage."""
    data = value[:-_CHECKSUM_SIZE_BYTES]
    if not has_valid_checksum(key, value):
        raise ValueError("an etcd item fails its checksum")
    return data if key.startswith(get_key_prefix(cluster_id) + b"entries/") else None


def _verify_member(header: Header, checkpoint_range: _Range, after_index: int) -> None:
    """`checkpoint_range` covers the checkpoint. Its count ignores any filter by revision."""
    if not checkpoint_range.count or header.revision < after_index:
        raise UnavailableError("the etcd member is damaged or belongs to another cluster")


def _create_put(key: bytes, data: bytes) -> dict[str, object]:
    return {"request_put": {"key": key, "value": _append_checksum(key, data)}}


class EtcdLog:
    def __init__(
        self,
        client: EtcdClient,
        cluster_id: str,
        writer_name: str,
        count_voters: Callable[[], int],
    ) -> None:
        self._client = client
        prefix = get_key_prefix(cluster_id)
        self._count_voters = count_voters
        self._writer_prefix = prefix + f"entries/{writer_name}/".encode()
        self._append_numbers = itertools.count()
        self._checkpoint_key = prefix + b"checkpoint"
        self._filler_key = prefix + b"filler"
        self._entry_prefix = prefix + b"entries/"
        self._key_range = {"key": prefix, "range_end": prefix + b"\xff"}
        # The members that have reported a revision that wrote none of these keys.
        self._gap_reporters: dict[int, set[int]] = {}
        # For each call in flight, the items that any call has received since it began.
        self._items_by_call: dict[object, dict[int, KeyValue]] = {}
        self._page_length = _INITIAL_PAGE_LENGTH

    async def append(self, entry: bytes, after_index: int) -> LogPage:
        """A transaction with a put goes through Raft, so one member's answer is current."""
        key = self._writer_prefix + b"%d" % (next(self._append_numbers) % _KEYS_PER_WRITER)
        tail = {"request_range": self._create_range(min_mod_revision=after_index + 1)}
        count = {"request_range": {"key": self._checkpoint_key, "count_only": True}}

        def validate(result: _Transaction) -> None:
            _verify_member(result.header, result.responses[-1].response_range, after_index)
            _verify_items(result.get_items().values())

        request = {"success": [_create_put(key, entry), tail, count]}
        with self._collect_items() as items:
            result = await self._client.call("kv/txn", request, _Transaction, validate)
            self._share_items(result.get_items())
        return await self._complete_page(after_index, items, result.header.revision)

    async def read(self, after_index: int) -> LogPage:
        return await self._read_page(after_index, 1)

    async def read_linearizable(self, after_index: int) -> LogPage:
        return await self._read_page(after_index, self._get_quorum_size())

    async def get_raft_position(self, index: int, min_term: int) -> tuple[int, int, int]:
        """Return a committed revision from `index` on, with a Raft term and index that cover it."""

        def validate(status: _Status) -> None:
            if status.header.revision < index or status.raft_term < min_term:
                raise UnavailableError(f"an etcd member lacks revision {index} or term {min_term}")

        status = await self._client.call("maintenance/status", {}, _Status, validate)
        return status.header.revision, status.raft_term, status.raft_index

    async def list_writers(self) -> set[str]:
        """Compaction keeps the newest value of each key, so a writer's keys are permanent."""
        results = await self._client.call_members(
            self._get_quorum_size(),
            "kv/range",
            self._key_range,
            _Range,
            lambda result: _verify_items(result.kvs),
        )
        keys = (item.key for result in results for item in result.kvs)
        return {key.split(b"/")[-2].decode() for key in keys if key.startswith(self._entry_prefix)}

    async def get_checkpoint(self, *, is_linearizable: bool = True) -> Checkpoint | None:
        def validate(result: _Range) -> None:
            # The checkpoint is the first key that a cluster writes, and the first in byte order.
            if result.count and [item.key for item in result.kvs] != [self._checkpoint_key]:
                raise UnavailableError("an etcd member lacks the checkpoint")
            _verify_items(result.kvs)

        request = {**self._key_range, "limit": 1}
        member_count = self._get_quorum_size() if is_linearizable else 1
        results = await self._client.call_members(
            member_count, "kv/range", request, _Range, validate
        )
        value = max((item.value for result in results for item in result.kvs), default=None)
        if value is None:
            return None
        (index,) = _CHECKPOINT_INDEX.unpack_from(value)
        return Checkpoint(index, value[_CHECKPOINT_INDEX.size : -_CHECKSUM_SIZE_BYTES])

    async def set_checkpoint(self, checkpoint: Checkpoint) -> None:
        index = _CHECKPOINT_INDEX.pack(checkpoint.log_index)
        key = self._checkpoint_key
        put = _create_put(key, index + checkpoint.digest)
        # Each member compares on its own database. Both branches write, so that a damaged member
        # keeps the same revisions as the others.
        filler = self._create_filler()
        # A comparison of values fails if the key does not exist.
        is_older = {"key": key, "target": "VALUE", "result": "LESS", "value": index}
        is_absent = {"key": key, "target": "VERSION", "result": "EQUAL", "version": 0}
        for condition in (is_older, is_absent) if checkpoint.log_index else (is_absent,):
            request = {"compare": [condition], "success": [put], "failure": [filler]}
            if (await self._client.call("kv/txn", request, _Transaction)).succeeded:
                return

    async def compact(self, index: int) -> None:
        if index > 0:
            with contextlib.suppress(CompactedError):
                request = {"revision": index, "physical": True}
                await self._client.call("kv/compaction", request, dict)

    async def write_filler(self) -> None:
        """Commit a revision that is not an entry."""
        await self._client.call("kv/txn", {"success": [self._create_filler()]}, dict)

    async def _read_page(self, after_index: int, member_count: int) -> LogPage:
        """Not a transaction, which etcd before 3.4.20 and 3.5.7 refuses above its quota."""
        revisions = []

        def validate(result: _RangeResponse) -> None:
            if result.count:
                revisions.append(result.header.revision)
            _verify_member(result.header, result, after_index)
            _verify_items(result.kvs)

        request = self._create_range(min_mod_revision=after_index + 1)
        with self._collect_items() as items:
            try:
                results = await self._client.call_members(
                    member_count, "kv/range", request, _RangeResponse, validate
                )
            except UnavailableError:
                # etcd has lost revisions that the reader has. New entries must follow those.
                for _ in range(max(revisions, default=after_index), after_index):
                    await self.write_filler()
                raise
            newest = max(results, key=lambda result: result.header.revision)
            self._share_items({item.mod_revision: item for item in newest.kvs})
        return await self._complete_page(after_index, items, newest.header.revision)

    @contextlib.contextmanager
    def _collect_items(self) -> Iterator[dict[int, KeyValue]]:
        """On a slow link, keys are overwritten during every call, but an overlapping call has
        usually read them. That saves the second round trip to etcd's history.
        """
        try:
            yield self._items_by_call.setdefault(token := object(), {})
        finally:
            del self._items_by_call[token]

    def _share_items(self, items: dict[int, KeyValue]) -> None:
        for collected in self._items_by_call.values():
            collected.update(items)

    async def _complete_page(
        self, after_index: int, items: dict[int, KeyValue], head_index: int
    ) -> LogPage:
        """Add the entries that were overwritten before `items` were read."""
        # Revision 1 is the empty store.
        revisions = range(max(after_index, 1) + 1, head_index + 1)
        remaining = itertools.filterfalse(items.__contains__, revisions)
        if overwritten := list(itertools.islice(remaining, self._page_length)):
            revisions = range(revisions.start, next(remaining, revisions.stop))
            items |= await self._read_history(overwritten, len(items))
        entries = {
            revision: items[revision].value[:-_CHECKSUM_SIZE_BYTES]
            for revision in revisions
            if revision in items and items[revision].key.startswith(self._entry_prefix)
        }
        return LogPage(entries, revisions.stop - 1, head_index)

    async def _read_history(self, revisions: list[int], key_count: int) -> dict[int, KeyValue]:
        """Return the items of `revisions`, since which about `key_count` keys have been written.

        A range costs etcd a read of every key. So wide windows come first, although they miss the
        entries that were overwritten within them.
        """
        page_length, items = self._page_length, {}
        try:
            if len(revisions) > key_count > 2 * _KEYS_PER_WRITER:
                items = await self._read_windows(revisions, key_count // 2)
            missing = [revision for revision in revisions if revision not in items]
            items |= await self._read_windows(missing, _KEYS_PER_WRITER)
            # A repeated append or a writer with fewer keys overwrites within such a window too.
            missing = [revision for revision in missing if revision not in items]
            for start in range(0, len(missing), _MAX_RANGE_COUNT):
                items |= await self._read_revisions(missing[start : start + _MAX_RANGE_COUNT])
        except UnavailableError:
            self._page_length = max(page_length // 4, _MIN_PAGE_LENGTH)
            raise
        if len(revisions) == page_length:
            size_bytes = sum(len(item.value) for item in items.values())
            fitting_length = page_length * _PAGE_SIZE_BYTES // max(size_bytes, 1)
            self._page_length = max(
                min(fitting_length, 2 * page_length, _MAX_PAGE_LENGTH), _MIN_PAGE_LENGTH
            )
        return items

    async def _read_windows(self, revisions: list[int], width: int) -> dict[int, KeyValue]:
        """Cover `revisions` with windows of `width`, and read each key's last item in each."""
        ranges, stop = [], 0
        for start in revisions:
            if start > stop:
                stop = min(start + width - 1, revisions[-1])
                ranges.append(self._create_range(revision=stop, min_mod_revision=start))

        def validate(result: _Transaction) -> None:
            _verify_items(result.get_items().values())

        items: dict[int, KeyValue] = {}
        for start in range(0, len(ranges), _MAX_RANGE_COUNT):
            batch = ranges[start : start + _MAX_RANGE_COUNT]
            items |= (await self._client.read_ranges(batch, _Transaction, validate)).get_items()
        return items

    async def _read_revisions(self, revisions: list[int]) -> dict[int, KeyValue]:
        """A revision without an item is skipped once two members agree: it is another program's."""

        def validate(result: _Transaction) -> None:
            _verify_items(result.get_items().values())
            gaps = set(revisions).difference(result.get_items())
            for revision in gaps:
                self._gap_reporters.setdefault(revision, set()).add(result.header.member_id)
            if unconfirmed := [gap for gap in gaps if len(self._gap_reporters[gap]) < 2]:
                raise UnavailableError(f"an etcd member lacks revision {unconfirmed[0]}")

        ranges = [self._create_range(revision=at, min_mod_revision=at) for at in revisions]
        result = await self._client.read_ranges(ranges, _Transaction, validate)
        return result.get_items()

    def _create_filler(self) -> dict[str, object]:
        return _create_put(self._filler_key, b"")

    def _get_quorum_size(self) -> int:
        return get_majority_size(self._count_voters())

    def _create_range(self, **options: int) -> dict[str, object]:
        return {**self._key_range, **options}
