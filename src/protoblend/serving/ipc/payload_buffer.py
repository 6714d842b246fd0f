"""Shared memory in which a front end keeps an upload's payload until its call has ended.

Only a `PayloadHandle` passes through the state process, which gives it to the storage process once
the token and the rate limit are checked. See journal/upload-path.md.

A front end reuses the slot of a cancelled call while the storage process may still copy it. So each
slot is a sequence lock: a writer changes the version before the payload, and a reader compares the
version after its copy.
"""

import itertools
import logging
import mmap
import os
import struct
import threading
import time
from collections.abc import Iterable

import msgspec

from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.uploads import MAX_CANONICAL_SIZE_BYTES
from protoblend.runtime.memory import create_memory_file

logger = logging.getLogger(__name__)

SLOT_COUNT = 1024
_VERSION = struct.Struct("Q")
# A page takes memory only once a payload has used it.
_SLOT_SIZE_BYTES = MAX_CANONICAL_SIZE_BYTES + mmap.PAGESIZE
_barrier_lock = threading.Lock()
_barrier_lock.acquire()


class PayloadHandle(msgspec.Struct, array_like=True, frozen=True, gc=False):
    # The front end, and its descriptor of the buffer.
    pid: int
    descriptor: int
    offset: int
    size_bytes: int
    version: int


def _order_memory_accesses() -> None:
    """Python has no memory barrier, but a release followed by an acquisition is one."""
    _barrier_lock.release()
    _barrier_lock.acquire()


class PayloadBuffer:
    def __init__(self) -> None:
        self._pid, self._descriptor = os.getpid(), create_memory_file("payloads")
        os.ftruncate(self._descriptor, SLOT_COUNT * _SLOT_SIZE_BYTES)
        self._memory = mmap.mmap(self._descriptor, 0)
        # A stack, so that few slots take memory and those stay in the processor's cache.
        self._free_offsets: list[int] = []
        self._slot_count = 0
        # Unique among the processes that have had this process ID.
        self._versions = itertools.count(time.monotonic_ns())
        self._is_idle = True

    def add_payload(self, payload: bytes) -> PayloadHandle:
        """Raises `ProblemError` if every slot is in use."""
        if self._free_offsets:
            offset = self._free_offsets.pop()
        elif self._slot_count < SLOT_COUNT:
            offset, self._slot_count = self._slot_count * _SLOT_SIZE_BYTES, self._slot_count + 1
        else:
            raise ProblemError(ErrorCode.OVERLOADED, "too many uploads are queued")
        start, version, self._is_idle = offset + _VERSION.size, next(self._versions), False
        _VERSION.pack_into(self._memory, offset, version)
        _order_memory_accesses()
        self._memory[start : start + len(payload)] = payload
        return PayloadHandle(self._pid, self._descriptor, offset, len(payload), version)

    def release_payload(self, handle: PayloadHandle) -> None:
        self._free_offsets.append(handle.offset)

    def release_idle_memory(self) -> None:
        """Free all pages if no slot has been in use since the previous call."""
        if self._is_idle and self._slot_count:
            for offset in self._free_offsets:
                _VERSION.pack_into(self._memory, offset, 0)
            _order_memory_accesses()
            self._memory.madvise(mmap.MADV_REMOVE)
            self._free_offsets, self._slot_count = [], 0
        self._is_idle = len(self._free_offsets) == self._slot_count


class PayloadReader:
    """Reads the buffers of this node's front ends, which it opens through `/proc`."""

    def __init__(self) -> None:
        self._buffers: dict[tuple[int, int], mmap.mmap] = {}

    def read_payloads(self, handles: Iterable[tuple[bytes, PayloadHandle]]) -> dict[bytes, bytes]:
        """`handles` has each payload's digest. Leave out a payload whose slot has been reused."""
        payloads = {}
        for digest, handle in handles:
            key, start = (handle.pid, handle.descriptor), handle.offset + _VERSION.size
            if (memory := self._buffers.get(key) or self._map_buffer(key)) is None:
                continue
            payload = memory[start : start + handle.size_bytes]
            _order_memory_accesses()
            if _VERSION.unpack_from(memory, handle.offset)[0] == handle.version:
                payloads[digest] = payload
            else:
                # The mapping may be that of an earlier process with the same ID.
                del self._buffers[key]
        return payloads

    def _map_buffer(self, key: tuple[int, int]) -> mmap.mmap | None:
        """Return None if the front end has ended. A mapping would keep its memory in use."""
        paths = {each: "/proc/{}/fd/{}".format(*each) for each in (*self._buffers, key)}
        self._buffers = {k: v for k, v in self._buffers.items() if os.path.exists(paths[k])}
        try:
            with open(paths[key], "rb", 0) as file:
                size_bytes = SLOT_COUNT * _SLOT_SIZE_BYTES
                self._buffers[key] = mmap.mmap(file.fileno(), size_bytes, prot=mmap.PROT_READ)
        except (OSError, ValueError) as error:
            logger.warning("cannot read the uploads of front end %d: %s", key[0], error)
        return self._buffers.get(key)
