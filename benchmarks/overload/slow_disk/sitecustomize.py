"""On a node's PYTHONPATH, gives its storage process a device that does one operation at a time."""

import os
import sys
import threading
import time

_device_lock = threading.Lock()
_synced_sizes = {}
_fdatasync, _pread = os.fdatasync, os.pread


def occupy_device(seconds):
    with _device_lock:
        time.sleep(seconds)


def sync_slowly(descriptor):
    status = os.fstat(descriptor)
    size_bytes = status.st_size - _synced_sizes.get(status.st_ino, 0)
    _synced_sizes[status.st_ino] = status.st_size
    occupy_device(max(size_bytes, 0) / float(os.environ["DISK_BYTES_PER_SECOND"]))
    _fdatasync(descriptor)


def read_slowly(descriptor, size_bytes, offset):
    occupy_device(size_bytes / float(os.environ["DISK_READ_BYTES_PER_SECOND"]))
    return _pread(descriptor, size_bytes, offset)


if "protoblend.node.storage.main" in sys.orig_argv:
    os.fdatasync, os.pread = sync_slowly, read_slowly
