"""Limits the freed memory that the C allocator keeps."""

import ctypes
import os

# Only glibc has it. musl returns large blocks at once.
_malloc_trim = getattr(ctypes.CDLL(None), "malloc_trim", None)
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_MAX_MMAP_THRESHOLD_BYTES = 32 << 20


def share_allocator_arenas() -> None:
    """Make later threads use an existing glibc arena, unless `MALLOC_ARENA_MAX` is set.

    An arena keeps its freed blocks, so the peaks of threads with their own arenas would add up.
    """
    if _malloc_trim and "MALLOC_ARENA_MAX" not in os.environ:
        ctypes.CDLL(None).mallopt(_M_ARENA_MAX, 1)


def keep_free_memory(max_size_bytes: int = -1) -> None:
    """Reuse freed blocks until `release_free_memory`. A page fault costs more than a copy.

    A `max_size_bytes` other than -1 limits the free memory at the end of the heap.
    """
    if _malloc_trim:
        ctypes.CDLL(None).mallopt(_M_MMAP_THRESHOLD, _MAX_MMAP_THRESHOLD_BYTES)
        ctypes.CDLL(None).mallopt(_M_TRIM_THRESHOLD, max_size_bytes)


def release_free_memory() -> None:
    """Return the free pages between allocated blocks to the operating system."""
    if _malloc_trim:
        _malloc_trim(0)
