"""Remembers the records that every aggregator has reported as absent, also across a restart.

No backfill waits for an absent node because of them. Without the file, a backfill only waits
longer, so a failed read or write raises nothing.
"""

import contextlib
from collections.abc import Collection
from pathlib import Path
from typing import Literal

import msgspec

from protoblend.replication.replicator import MissingRecordsError
from protoblend.runtime.files import write_file
from protoblend.runtime.threads import run_disk_call
from protoblend.storage.segments import SegmentKey

LOST_RECORDS_FILE = "lost-records"


class SavedLosses(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    segments: list[tuple[SegmentKey, frozenset[bytes]]] = []


class LostRecords:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._digests: dict[SegmentKey, frozenset[bytes]] = {}
        with contextlib.suppress(OSError, ValueError):
            content = msgspec.msgpack.decode(path.read_bytes(), type=SavedLosses)
            self._digests = dict(content.segments)
        self._saved_digests = self._digests.copy()

    def has_records(self, error: MissingRecordsError) -> bool:
        return error.digests <= self._digests.get(error.key, frozenset())

    def add_records(self, error: MissingRecordsError) -> None:
        if not self.has_records(error):
            self._digests[error.key] = self._digests.get(error.key, frozenset()) | error.digests

    def retain_digests(self, key: SegmentKey, missing: Collection[bytes]) -> None:
        """Remove the segment's records that are not in `missing`, because they have reappeared."""
        if digests := self._digests.pop(key, frozenset()).intersection(missing):
            self._digests[key] = digests

    def retain_segments(self, keys: Collection[SegmentKey]) -> None:
        self._digests = {key: item for key, item in self._digests.items() if key in keys}

    async def save_changes(self) -> None:
        if (digests := self._digests.copy()) != self._saved_digests:
            content = msgspec.msgpack.encode(SavedLosses(segments=list(digests.items())))
            with contextlib.suppress(OSError):
                await run_disk_call(write_file, self._path, content)
                self._saved_digests = digests
