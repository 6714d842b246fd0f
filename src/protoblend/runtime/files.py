"""Atomic, durable file operations."""

import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO

SECRET_MODE = 0o600
PUBLIC_MODE = 0o644


def sync_path(path: Path) -> None:
    """Flush a file, or a directory's entries, to disk."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(path: Path) -> None:
    """Create a private directory and its parents, durably."""
    if not path.is_dir():
        create_directory(path.parent)
        path.mkdir(mode=0o700, exist_ok=True)
        sync_path(path.parent)


@contextmanager
def open_atomically(path: Path, mode: int = SECRET_MODE) -> Iterator[IO[bytes]]:
    """Yield a file that replaces `path` once it is complete and on disk."""
    try:
        descriptor, temporary_name = tempfile.mkstemp(prefix=f".{path.name}.", dir=path.parent)
    except OSError as error:
        raise OSError(error.errno, error.strerror, str(path)) from None
    try:
        with open(descriptor, "w+b") as file:
            yield file
            file.flush()
            os.fchmod(descriptor, mode)
            os.fsync(descriptor)
        os.replace(temporary_name, path)
    finally:
        Path(temporary_name).unlink(missing_ok=True)
    sync_path(path.parent)


def write_file(path: Path, content: bytes, mode: int = SECRET_MODE) -> None:
    with open_atomically(path, mode) as file:
        file.write(content)
