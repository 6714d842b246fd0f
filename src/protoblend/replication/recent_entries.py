"""The newest log entries that a node has read, for nodes that can no longer read them from etcd."""

import collections

from protoblend.commit_log.interface import LogPage

_MAX_SIZE_BYTES = 8 << 20
_MAX_ENTRY_COUNT = 4096


class RecentEntries:
    def __init__(self) -> None:
        # Every entry above `_after_index`, up to `_last_index`.
        self._entries: collections.deque[tuple[int, bytes]] = collections.deque()
        self._after_index = self._last_index = self._size_bytes = 0

    def add_page(self, after_index: int, page: LogPage) -> None:
        """`page` must start at or below `after_index`."""
        if after_index > self._last_index:
            self._entries.clear()
            self._after_index, self._last_index, self._size_bytes = after_index, after_index, 0
        for index, entry in page.entries.items():
            if index > self._last_index:
                self._entries.append((index, entry))
                self._size_bytes += len(entry)
        self._last_index = max(self._last_index, page.last_index)
        while self._size_bytes > _MAX_SIZE_BYTES or len(self._entries) > _MAX_ENTRY_COUNT:
            self._after_index, entry = self._entries.popleft()
            self._size_bytes -= len(entry)

    def get_page(self, after_index: int) -> LogPage | None:
        """Return None unless the entries that directly follow `after_index` are here."""
        if not self._after_index <= after_index < self._last_index:
            return None
        entries = {index: entry for index, entry in self._entries if index > after_index}
        return LogPage(entries, self._last_index, self._last_index)

    def get_overlap_index(self) -> int:
        """Return the index after which a page must start for `is_continued_by`."""
        return self._entries[-1][0] - 1 if self._entries else self._after_index

    def is_continued_by(self, after_index: int, page: LogPage | None) -> bool:
        """Return whether another node's `page` starts with all entries above `after_index`."""
        if (own := self.get_page(after_index)) is None:
            return after_index >= self._last_index
        if page is None or page.last_index < own.last_index:
            return False
        indexes = range(after_index + 1, own.last_index + 1)
        return own.entries == {key: entry for key, entry in page.entries.items() if key in indexes}
