"""Atomic, durable file writes."""

import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO

import msgspec
import tomli_w

from protoblend.storage.files import sync_path

SECRET_MODE = 0o600
PUBLIC_MODE = 0o644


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


def write_toml(path: Path, config: msgspec.Struct) -> None:
    write_file(path, tomli_w.dumps(_drop_nulls(msgspec.to_builtins(config))).encode(), PUBLIC_MODE)


def _drop_nulls(table: dict[str, object]) -> dict[str, object]:
    """TOML has no null: an absent key stands for it."""

    def convert_value(value: object) -> object:
        if isinstance(value, list):
            return [convert_value(item) for item in value]
        return _drop_nulls(value) if isinstance(value, dict) else value

    return {key: convert_value(value) for key, value in table.items() if value is not None}
