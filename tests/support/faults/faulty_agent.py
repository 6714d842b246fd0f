"""Runs `protoblend` on a faulty device: `python -m MODULE FAULT ARGUMENT...`.

FAULT is `none`, `full`, `read-only`, or `kill-N` for SIGKILL at the Nth sync or rename. SIGUSR1
repairs the disk. Memory is limited to 1 GiB.
"""

import errno
import itertools
import os
import resource
import signal
import sys

from protoblend.cli.main import main

fault = sys.argv.pop(1)
call_indices = itertools.count()


def repair_disk(*arguments):
    global fault
    fault = "none"
    resource.setrlimit(resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)


def refuse_writes(event, arguments):
    """Wrapping an open descriptor, such as the pipe of stdout, opens no file."""
    is_path = event == "open" and not isinstance(arguments[0], int)
    if fault == "read-only" and is_path and arguments[2] & (os.O_WRONLY | os.O_RDWR):
        raise OSError(errno.EROFS, os.strerror(errno.EROFS))


def wrap_with_kill(function):
    def call_function(*arguments):
        if fault == f"kill-{next(call_indices)}":
            os.kill(os.getpid(), signal.SIGKILL)
        return function(*arguments)

    return call_function


sys.dont_write_bytecode = True
os.fsync, os.replace, os.rename = map(wrap_with_kill, (os.fsync, os.replace, os.rename))
sys.addaudithook(refuse_writes)
signal.signal(signal.SIGUSR1, repair_disk)
resource.setrlimit(resource.RLIMIT_DATA, (1 << 30,) * 2)
if fault == "full":
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
main()
