"""Detects that etcd has lost a revision which this node has read.

Damage to the end of one member's log can undo a commit that is not witnessed yet, and a later
leader then reuses its revision. So the newest item is read again in each new Raft term.
See journal/bug-unwitnessed-entry-reuses-index.md.
"""

import logging
from collections.abc import Callable, Iterable

import msgspec

from protoblend.commit_log.etcd_client import EtcdClient
from protoblend.commit_log.interface import CompactedError
from protoblend.protocol.errors import UnavailableError

logger = logging.getLogger(__name__)


class KeyValue(msgspec.Struct):
    key: bytes
    mod_revision: int
    value: bytes


class Header(msgspec.Struct):
    member_id: int
    revision: int
    raft_term: int = 0


class _Range(msgspec.Struct):
    header: Header
    kvs: list[KeyValue] = []


class Continuity:
    def __init__(self, client: EtcdClient, verify_items: Callable[[list[KeyValue]], None]) -> None:
        # The newest verified Raft term.
        self.term = 0
        # A state at or below this index may hold an undone entry. A later one must replace it.
        self.suspect_index = -1
        self._client = client
        self._verify_items = verify_items
        self._newest_item: KeyValue | None = None

    def require_current_term(self, term: int) -> None:
        """A member in an earlier term may still hold an undone revision."""
        _require_term(term, self.term)

    async def verify_term(self, term: int) -> None:
        """Call this before using a revision of Raft term `term`. Raises `UnavailableError`."""
        while self.term < term:
            item, own_term = self._newest_item, self.term
            is_kept = item is None or await self._is_item_kept(item, term)
            # Otherwise another call has returned meanwhile.
            if self._newest_item is item and self.term == own_term:
                self.term = term
                if item is not None and not is_kept:
                    self.suspect_index = max(self.suspect_index, item.mod_revision)
                    self._newest_item = None
                    logger.warning(
                        "etcd no longer has revision %d; reloading the state",
                        item.mod_revision,
                    )

    async def accept_items(self, term: int, items: Iterable[KeyValue], after_index: int) -> bool:
        """Return False if the answer that holds `items` is from an earlier term.

        Raises `CompactedError` unless the state at `after_index` may be continued.
        """
        await self.verify_term(term)
        if after_index <= self.suspect_index:
            raise CompactedError
        if term == self.term:
            known = filter(None, [self._newest_item, *items])
            self._newest_item = max(known, key=lambda item: item.mod_revision, default=None)
        return term == self.term

    async def _is_item_kept(self, item: KeyValue, term: int) -> bool:
        def validate(result: _Range) -> None:
            _require_term(result.header.raft_term, term)
            self._verify_items(result.kvs)

        result = await self._client.call("kv/range", {"key": item.key}, _Range, validate)
        if any(current.mod_revision > item.mod_revision for current in result.kvs):
            request = {"key": item.key, "revision": item.mod_revision}
            try:
                result = await self._client.call("kv/range", request, _Range, validate)
            except CompactedError:
                return False
        return result.kvs == [item]


def _require_term(term: int, min_term: int) -> None:
    if term < min_term:
        raise UnavailableError(f"an etcd member is in Raft term {term}, before {min_term}")
