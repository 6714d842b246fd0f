"""An empty file whose name shows that a commit record was restored from a copy. Blocking.

`LOCATION.INODE-BIRTH.end` is renamed before each vote. A restore that deletes nothing leaves the
newer LOCATION beside the older frames. One that deletes it must create the copy's name again, and
that file has another INODE or BIRTH than its name says. See journal/disk-guard.md.
"""

import os
import re
from pathlib import Path

from protoblend.runtime.files import (
    create_directory,
    is_path_present,
    read_birth_time_ns,
    sync_path,
)

_NAME_PATTERN = re.compile(r"([0-9]+)\.([0-9]+-[0-9]+)\.end")


def read_end_location(directory: Path) -> int:
    return max((int(match[1]) for match in _list_names(directory)), default=0)


def is_end_file_copied(directory: Path, location: int) -> bool:
    """A record that ends at `location` 0 needs no end file."""
    if not (matches := _list_names(directory)):
        return location > 0
    return any(match[2] != _read_identity(directory / match[0]) for match in matches)


def rename_end_file(directory: Path, location: int) -> None:
    """This needs no flush, because a power failure leaves an earlier name of the same file."""
    if matches := _list_names(directory):
        (directory / matches[0][0]).rename(directory / f"{location}.{matches[0][2]}.end")
    else:
        renew_end_file(directory, location)


def renew_end_file(directory: Path, location: int) -> None:
    """Replace an end file that is absent or copied, durably."""
    matches = _list_names(directory)
    if matches and not is_end_file_copied(directory, location):
        return
    create_directory(directory)
    (path := directory / "new-end").touch(0o600)
    path = path.rename(directory / f"{location}.{_read_identity(path)}.end")
    for name in {match[0] for match in matches} - {path.name}:
        (directory / name).unlink()
    sync_path(path)
    sync_path(directory)


def _read_identity(path: Path) -> str:
    return f"{path.stat().st_ino}-{read_birth_time_ns(path)}"


def _list_names(directory: Path) -> list[re.Match[str]]:
    names = os.listdir(directory) if is_path_present(directory) else []
    return list(filter(None, map(_NAME_PATTERN.fullmatch, names)))
