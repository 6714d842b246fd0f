"""Settings of the node's process. journal/recovery.md has the reasons and measurements."""

import ctypes
import faulthandler
import gc
import os
import resource
import signal
import sys

from protoblend.runtime.memory import share_allocator_arenas

# A thread that leaves the kernel or a system call waits this long for the GIL (default 5 ms).
_GIL_SWITCH_INTERVAL_SECONDS = 0.0005
# With the default of 700, a close triggers hundreds of collections over live requests.
_GC_ALLOCATION_THRESHOLD = 50_000
_PR_SET_PDEATHSIG = 1


def end_with_parent(parent_pid: int) -> None:
    """Have the kernel kill this process, also while it is paused, when its parent ends."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_pid:
        sys.exit(1)


def configure_process() -> None:
    # Otherwise SIGABRT and SIGSEGV leave nothing in the log.
    faulthandler.enable(all_threads=False)
    os.umask(0o077)
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    sys.setswitchinterval(_GIL_SWITCH_INTERVAL_SECONDS)
    gc.set_threshold(_GC_ALLOCATION_THRESHOLD)
    share_allocator_arenas()
