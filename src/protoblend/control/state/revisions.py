"""Tells whether what an operator's command was prepared from has changed. Feature level 4.

See journal/admin-preconditions.md.
"""

import zlib
from collections.abc import Iterable

import msgspec

from protoblend.control.state import commands

# Sites share buckets, which bounds the table. A collision only costs another attempt.
_BUCKET_COUNT = 4096
_SETTINGS_BUCKET, _WORKERS_BUCKET = _BUCKET_COUNT, _BUCKET_COUNT + 1
_MAX_CHANGE_ID_COUNT = 1024
_MAX_JOIN_COUNT = 4096


class ChangeRevisions(msgspec.Struct):
    # Rises with every recorded change.
    current: int = 0
    # That of the latest change of the operators or the versions, on which every command depends.
    shared: int = 0
    by_bucket: dict[int, int] = {}
    # Of the latest commands that took effect. From level 6 on, `ChangeHashes` replaces it.
    change_ids: list[str] = []
    # Level 6: the latest joins, by the hash of their site, oldest first. In `by_bucket`, a stream
    # of joins would conflict with every attempt at a large change.
    by_join: dict[int, int] = {}

    def has_conflict(self, command: commands.AdminCommand, revision: int) -> bool:
        """Return whether a change after `revision` concerns `command` or its caller's token."""
        return (
            not self.shared <= revision <= self.current
            or any(self.by_bucket.get(bucket, 0) > revision for bucket in _get_buckets(command))
            or any(self.by_join.get(key, 0) > revision for key in _hash_sites(command))
        )

    def record_change_id(self, change_id: str) -> None:
        self.change_ids = [*self.change_ids, change_id][-_MAX_CHANGE_ID_COUNT:]

    def record_join(self, site_id: str) -> None:
        self.current += 1
        self.by_join.pop(key := zlib.crc32(site_id.encode()), None)
        self.by_join[key] = self.current
        if len(self.by_join) > _MAX_JOIN_COUNT:
            revision = self.by_join.pop(oldest_key := next(iter(self.by_join)))
            bucket = oldest_key % _BUCKET_COUNT
            self.by_bucket[bucket] = max(self.by_bucket.get(bucket, 0), revision)

    def record_change(self, command: commands.AdminCommand) -> None:
        if isinstance(command, commands.ChangeOperators):
            self.record_shared_change()
        elif buckets := _get_buckets(command):
            self.current += 1
            self.by_bucket |= dict.fromkeys(sorted(buckets), self.current)

    def record_shared_change(self) -> None:
        self.current += 1
        self.shared, self.by_bucket, self.by_join = self.current, {}, {}


def _get_buckets(command: commands.AdminCommand) -> set[int]:
    match command:
        case commands.ChangeSettings() | commands.ReplaceSpace():
            return {_SETTINGS_BUCKET}
        case commands.RemoveWorker():
            return {_WORKERS_BUCKET}
    return {key % _BUCKET_COUNT for key in _hash_sites(command)}


def _hash_sites(command: commands.AdminCommand) -> set[int]:
    site_ids: Iterable[str] = ()
    match command:
        case commands.ChangeSites() | commands.DeleteSites():
            site_ids = command.site_ids
        case commands.ConfigureSites():
            site_ids = (site_id for group in command.groups for site_id in group.site_ids)
        case commands.IssueTokens():
            issued_ids = (token.site_id for token in command.tokens)
            site_ids = {*issued_ids, *command.shown_site_ids, *command.cohorts}
    return {zlib.crc32(site_id.encode()) for site_id in site_ids}
