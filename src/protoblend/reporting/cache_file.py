"""Keeps a view's data across a restart of this node.

No promise depends on such a file. So a write takes no flush from uploads, a failed write raises
nothing, and a damaged file counts as missing. Only an optional backup copy is flushed.
"""

import contextlib
import zlib
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Generic, TypeVar

import msgspec

from protoblend.runtime.files import open_atomically, write_file

_Content = TypeVar("_Content")


def encode_cache_file(content: object) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(content), 1)


class CacheFile(Generic[_Content]):
    def __init__(self, path: Path, content_type: type[_Content]) -> None:
        self._path, self._backup_path = path, path.with_name(f"{path.name}.backup")
        self._content_type = content_type
        # One thread orders the writes, and a stalled disk then blocks no other work.
        self._executor = ThreadPoolExecutor(1, path.name)
        self._newest_content = b""
        # Whether the last finished write has failed, and so has kept the earlier content.
        self.has_failed_write = False

    def read_content(self) -> _Content | None:
        for path in (self._path, self._backup_path):
            with contextlib.suppress(OSError, zlib.error, ValueError):
                encoded = zlib.decompress(path.read_bytes())
                return msgspec.msgpack.decode(encoded, type=self._content_type)
        return None

    def start_write(self, content: _Content) -> Future[None]:
        """Queued writes share the newest content, so a stalled disk retains only one copy."""
        self._newest_content = msgspec.msgpack.encode(content)
        return self._executor.submit(self._write_file)

    def start_backup(self) -> Future[None]:
        """Flush a copy of the newest content, for a power failure that leaves the file empty."""
        content = zlib.compress(self._newest_content, 1)
        return self._executor.submit(write_file, self._backup_path, content)

    def _write_file(self) -> None:
        try:
            with open_atomically(self._path, is_durable=False) as file:
                file.write(zlib.compress(self._newest_content, 1))
        except OSError:
            self.has_failed_write = True
        else:
            self.has_failed_write = False
