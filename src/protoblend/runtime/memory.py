"""Returns freed memory to the operating system."""

import ctypes

# Only glibc has it. musl returns large blocks at once.
_malloc_trim = getattr(ctypes.CDLL(None), "malloc_trim", None)


def release_free_memory() -> None:
    """glibc keeps each thread's freed blocks, so the peaks of several threads would add up."""
    if _malloc_trim:
        _malloc_trim(0)
