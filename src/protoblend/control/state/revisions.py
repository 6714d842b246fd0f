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


class ChangeRevisions(msgspec.Struct):
    # Rises with every recorded change.
    current: int = 0
    # That of the latest change of the operators or the versions, on which every command depends.
    shared: int = 0
    by_bucket: dict[int, int] = {}
    # Of the latest commands that took effect.
    change_ids: list[str] = []

    def has_conflict(self, command: commands.AdminCommand, revision: int) -> bool:
        """Return whether a change after `revision` concerns `command` or its caller's token."""
        return not self.shared <= revision <= self.current or any(
            self.by_bucket.get(bucket, 0) > revision for bucket in _get_buckets(command)
        )

    def record_change(self, command: commands.AdminCommand) -> None:
        if command.change_id is not None:
            self.change_ids = [*self.change_ids, command.change_id][-_MAX_CHANGE_ID_COUNT:]
        if isinstance(command, commands.ChangeOperators):
            self.record_shared_change()
        elif buckets := _get_buckets(command):
            self.current += 1
            self.by_bucket |= dict.fromkeys(sorted(buckets), self.current)

    def record_shared_change(self) -> None:
        self.current += 1
        self.shared, self.by_bucket = self.current, {}


def _get_buckets(command: commands.AdminCommand) -> set[int]:
    site_ids: Iterable[str] = ()
    match command:
        case commands.ChangeSettings() | commands.ReplaceSpace():
            return {_SETTINGS_BUCKET}
        case commands.RemoveWorker():
            return {_WORKERS_BUCKET}
        case commands.ChangeSites() | commands.DeleteSites():
            site_ids = command.site_ids
        case commands.ConfigureSites():
            site_ids = (site_id for group in command.groups for site_id in group.site_ids)
        case commands.IssueTokens():
            issued_ids = (token.site_id for token in command.tokens)
            site_ids = {*issued_ids, *command.shown_site_ids, *command.cohorts}
    return {zlib.crc32(site_id.encode()) % _BUCKET_COUNT for site_id in site_ids}
