"""Runs a child's module: `python -m protoblend.serving.ipc.launcher MODULE DESCRIPTOR ARGUMENT`.

If the installation or the platform makes the module fail, its cause is written to DESCRIPTOR.
"""

import os
import runpy
import sys

from protoblend.errors import ExpectedError, get_first_error

# Far below the capacity of a pipe.
MAX_CAUSE_SIZE_BYTES = 1000
# A disk, the memory, the descriptors or a key file may be usable at the next attempt.
_TRANSIENT_ERRORS = OSError, MemoryError, ExpectedError


def _run_module() -> None:
    module, descriptor = sys.argv.pop(1), int(sys.argv.pop(1))
    try:
        runpy.run_module(module, run_name="__main__", alter_sys=True)
    except Exception as error:
        if not isinstance(cause := get_first_error(error), _TRANSIENT_ERRORS):
            text = f"{type(cause).__name__}: {cause}"
            os.write(descriptor, text.encode(errors="replace")[:MAX_CAUSE_SIZE_BYTES])
        raise


if __name__ == "__main__":
    _run_module()
