"""Keeps the files that root writes into a cluster directory readable for that directory's owner."""

import os
from pathlib import Path

from protoblend.runtime.files import SECRET_MODE, open_atomically


def copy_owner(target: Path | int, path: Path) -> None:
    """As root, give `target` the first owner other than root of `path` and its parent."""
    if os.geteuid() == 0:
        statuses = (item.stat() for item in (path, path.parent) if item.exists())
        if status := next((item for item in statuses if item.st_uid), None):
            os.chown(target, status.st_uid, status.st_gid)


def write_owned_file(
    path: Path, content: bytes, mode: int = SECRET_MODE, replaced_path: Path | None = None
) -> None:
    """Write atomically, with the owner that `copy_owner` takes from `replaced_path` or `path`."""
    with open_atomically(path, mode) as file:
        copy_owner(file.fileno(), replaced_path or path)
        file.write(content)
