"""Settings of the node's process. journal/node-speed.md has the reasons and measurements."""

import ctypes
import gc
import os
import resource
import signal
import sys

# A thread that leaves the kernel or a system call waits this long for the GIL (default 5 ms).
_GIL_SWITCH_INTERVAL_SECONDS = 0.0005
# With the default of 700, a close triggers hundreds of collections over live requests.
_GC_ALLOCATION_THRESHOLD = 50_000
# glibc returns large blocks to the kernel at once, and in a VM a page fault costs up to 20 us.
_MALLOC_OPTIONS = {
    -1: 128 << 20,  # M_TRIM_THRESHOLD
    -3: 32 << 20,  # M_MMAP_THRESHOLD
    -8: 1,  # M_ARENA_MAX: one thread reuses what another has freed.
}
_PR_SET_PDEATHSIG = 1


def end_with_parent(parent_pid: int) -> None:
    """Have the kernel kill this process, also while it is paused, when its parent ends."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_pid:
        sys.exit(1)


def configure_process() -> None:
    os.umask(0o077)
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    sys.setswitchinterval(_GIL_SWITCH_INTERVAL_SECONDS)
    gc.set_threshold(_GC_ALLOCATION_THRESHOLD)
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        for option, value in _MALLOC_OPTIONS.items():
            mallopt(option, value)
