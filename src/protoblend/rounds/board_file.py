"""The memory file of a board, whose pages can be allocated before the close.

In a virtual machine that returns free pages to its host, new pages cost a fifth as much CPU time
as computing the blends that fill them. See journal/compute-process.md.
"""

import os
import threading
import weakref
from collections.abc import Sequence

from protoblend.runtime.memory import create_memory_file

# Not `fallocate`, which need not touch the pages.
_ZEROS_SIZE_BYTES = 1 << 20


class BoardFile:
    """Thread-safe. Its methods raise `OSError` without free memory."""

    def __init__(self) -> None:
        self.descriptor = create_memory_file("blends-of-a-round")
        weakref.finalize(self, os.close, self.descriptor)
        self.used_size_bytes = self.reserved_size_bytes = 0
        self._lock = threading.Lock()

    def reserve_pages(self, size_bytes: int) -> None:
        """Grow the file to `size_bytes`, but stop once it is in use. Blocking."""
        zeros = bytes(_ZEROS_SIZE_BYTES)
        while True:
            with self._lock:
                if self.used_size_bytes or self.reserved_size_bytes >= size_bytes:
                    return
                self.reserved_size_bytes += os.pwrite(
                    self.descriptor, zeros, self.reserved_size_bytes
                )

    def release_unused_pages(self) -> None:
        with self._lock:
            if self.reserved_size_bytes > self.used_size_bytes:
                os.ftruncate(self.descriptor, self.used_size_bytes)
                self.reserved_size_bytes = 0

    def allocate_range(self, size_bytes: int) -> int:
        """Return the offset of the next `size_bytes` unused bytes."""
        with self._lock:
            self.used_size_bytes += size_bytes
            return self.used_size_bytes - size_bytes

    def append_parts(self, parts: Sequence[bytes | memoryview]) -> int:
        """Write `parts` consecutively, and return the offset of the first."""
        offset = self.allocate_range(size_bytes := sum(map(len, parts)))
        if os.pwritev(self.descriptor, parts, offset) != size_bytes:
            raise OSError(f"no memory is left for {size_bytes} bytes of blends")
        return offset
