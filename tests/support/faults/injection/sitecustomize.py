"""Injects faults into a process that has this directory on its PYTHONPATH.

The test writes the active faults as JSON to the file FAULT_CONTROL_PATH. Whenever a fault takes
effect, this module creates a file with the fault's name in the directory FAULT_EVENT_DIRECTORY.
"""

import errno
import functools
import json
import os
import shutil
import sqlite3
import ssl
import sys
import threading
import time
from pathlib import Path

_POLL_INTERVAL_SECONDS = 0.02
_control_path = Path(os.environ["FAULT_CONTROL_PATH"])
_event_directory = Path(os.environ["FAULT_EVENT_DIRECTORY"])
_temporary_directory = os.environ["TMPDIR"]
_faults = json.loads(_control_path.read_text())
_synced_sizes = {}
# A slow disk serves one read at a time.
_disk_lock = threading.Lock()


def trigger_fault(name):
    """Return the fault's value, or None if it is inactive. Record that an active one was used."""
    value = _faults.get(name)
    if value is not None:
        (_event_directory / name).touch()
    return value


def _poll_control_file():
    global _faults
    while True:
        time.sleep(_POLL_INTERVAL_SECONDS)
        _faults = json.loads(_control_path.read_text())


def _raise_error(error_name):
    if error_name:
        error_number = getattr(errno, error_name)
        raise OSError(error_number, os.strerror(error_number))


def _fail_file_access(event, arguments):
    """The temporary directory shares the faults of the data directory, as on one partition."""
    if not _faults or event not in ("open", "os.listdir", "os.scandir"):
        return
    path = f"{arguments[0]}/"
    if path.startswith(_temporary_directory):
        while trigger_fault("fsync_stall"):
            time.sleep(_POLL_INTERVAL_SECONDS)
        _raise_error(trigger_fault("write_error") or trigger_fault("access_error"))
    elif "/data/" in path and "site-packages" not in path:
        _raise_error(trigger_fault("access_error"))


def _wrap_sync(sync):
    def sync_with_faults(descriptor):
        time.sleep(trigger_fault("fsync_delay_seconds") or 0)
        path = Path(f"/proc/self/fd/{descriptor}").readlink()
        is_segment = path.suffix == ".uploads"
        while trigger_fault("fsync_stall") or (is_segment and trigger_fault("upload_fsync_stall")):
            time.sleep(_POLL_INTERVAL_SECONDS)
        error_name = trigger_fault("fsync_error")
        if path.suffix == ".entries":
            error_name = error_name or trigger_fault("record_error")
        # A full disk still flushes a file that nothing was written to.
        if path.suffix in (".entries", ".protoblend-tmp", ".spare"):
            error_name = error_name or trigger_fault("write_error")
        if error_name:
            # Linux discards the dirty pages after a failed fsync.
            if is_segment and path.exists():
                os.truncate(path, _synced_sizes.get(path, path.stat().st_size))
            _raise_error(error_name)
        sync(descriptor)
        if is_segment:
            _synced_sizes[path] = os.fstat(descriptor).st_size

    return sync_with_faults


def _read_at_offset(descriptor, *arguments, read_at_offset=os.pread):
    path = os.readlink(f"/proc/self/fd/{descriptor}")
    # A board is in memory.
    if path.startswith("/memfd:"):
        return read_at_offset(descriptor, *arguments)
    is_segment = path.endswith(".uploads")
    while trigger_fault("read_stall") or (is_segment and trigger_fault("upload_read_stall")):
        time.sleep(_POLL_INTERVAL_SECONDS)
    if is_segment and (delay_seconds := trigger_fault("upload_read_delay_seconds")):
        with _disk_lock:
            time.sleep(delay_seconds)
    return read_at_offset(descriptor, *arguments)


def _connect_database(path, *arguments, connect=sqlite3.connect, **options):
    while str(path).endswith("blend-cache.sqlite") and trigger_fault("blend_cache_stall"):
        time.sleep(_POLL_INTERVAL_SECONDS)
    return connect(path, *arguments, **options)


def _get_disk_usage(path, get_real_usage=shutil.disk_usage):
    usage, free_bytes = get_real_usage(path), trigger_fault("free_disk_bytes")
    return usage if free_bytes is None else usage._replace(free=free_bytes)


def _get_time(get_real_time=time.time):
    return get_real_time() + (trigger_fault("clock_offset_seconds") or 0)


def _wrap_socket(*arguments, wrap_socket=ssl.SSLContext.wrap_socket, **options):
    time.sleep(trigger_fault("handshake_delay_seconds") or 0)
    return wrap_socket(*arguments, **options)


ssl.SSLContext.wrap_socket = _wrap_socket
os.fsync, os.fdatasync = _wrap_sync(os.fsync), _wrap_sync(os.fdatasync)
os.pread = _read_at_offset
sys.addaudithook(_fail_file_access)
sqlite3.connect = _connect_database
shutil.disk_usage = _get_disk_usage
time.time = _get_time
threading.Thread(target=_poll_control_file, daemon=True).start()

if source_host := os.environ.get("FAULT_SOURCE_HOST"):
    import aiofastnet
    from aiohttp import TCPConnector

    def _patch_loop(loop, patch_loop=aiofastnet.patch_loop):
        connect_socket = patch_loop(loop).sock_connect

        def connect_from_source_host(client_socket, address):
            if client_socket.getsockname() == ("0.0.0.0", 0):
                client_socket.bind((source_host, 0))
            return connect_socket(client_socket, address)

        loop.sock_connect = connect_from_source_host
        return loop

    aiofastnet.patch_loop = _patch_loop
    # Released nodes connect through aiohttp.
    TCPConnector.__init__ = functools.partialmethod(
        TCPConnector.__init__, local_addr=(source_host, 0)
    )

if defect_name := os.environ.get("FAULT_DEFECT"):
    import node_defects

    node_defects.INSTALLERS[defect_name](lambda: trigger_fault("defect"))

if os.environ.get("FAULT_WAL_AGE"):
    from protoblend.control.membership.disk.wal_rotation import WalRotator

    def _compute_newest_age(*arguments, compute_newest_age=WalRotator._compute_newest_age):
        return compute_newest_age(*arguments) + (trigger_fault("wal_age_seconds") or 0)

    WalRotator._compute_newest_age = _compute_newest_age

if os.environ.get("FAULT_LARGE_ROUNDS"):
    import large_rounds

    large_rounds.install_patches(trigger_fault)
