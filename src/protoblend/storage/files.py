"""Durable file operations."""

import os
from pathlib import Path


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


def replace_file(path: Path, content: bytes) -> None:
    """Replace the file's content, atomically and durably."""
    temporary_path = path.with_name(path.name + ".tmp")
    temporary_path.write_bytes(content)
    sync_path(temporary_path)
    temporary_path.replace(path)
    sync_path(path.parent)
