"""Limits the freed memory that the C allocator keeps."""

import ctypes
import os

# Only glibc has it. musl returns large blocks at once.
_malloc_trim = getattr(ctypes.CDLL(None), "malloc_trim", None)
_M_ARENA_MAX = -8


def share_allocator_arenas() -> None:
    """Make later threads use an existing glibc arena, unless `MALLOC_ARENA_MAX` is set.

    An arena keeps its freed blocks, so the peaks of threads with their own arenas would add up.
    """
    if _malloc_trim and "MALLOC_ARENA_MAX" not in os.environ:
        ctypes.CDLL(None).mallopt(_M_ARENA_MAX, 1)


def release_free_memory() -> None:
    """Return the free pages between allocated blocks to the operating system."""
    if _malloc_trim:
        _malloc_trim(0)
