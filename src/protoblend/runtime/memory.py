"""Memory calls of the C library: memory files, and limits on what its allocator keeps."""

import ctypes
import os

# Only glibc has it. musl returns large blocks at once.
_malloc_trim = getattr(ctypes.CDLL(None), "malloc_trim", None)
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_MAX_MMAP_THRESHOLD_BYTES = 32 << 20
_MFD_CLOEXEC = 1


def create_memory_file(name: str) -> int:
    """Return the descriptor of a new anonymous file. Raises `OSError`.

    Python builds that target an old glibc, such as conda-forge's, lack `os.memfd_create`.
    """
    descriptor: int = ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return descriptor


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
