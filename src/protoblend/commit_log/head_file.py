"""A number that says how far a log must reach, format version 1. Blocking.

SQLite and etcd take a damaged frame of their write-ahead logs for a torn write, and silently drop
every transaction from there on. Only a record outside their files shows that.
"""

import errno
import os
import struct
import zlib
from pathlib import Path

from protoblend.runtime.files import write_file

_MAGIC = b"PBHEAD01"
# The magic bytes, the index, and the CRC-32 of the index in decimal.
_CONTENT = struct.Struct("<8sQI")


def read_head_index(path: Path) -> int:
    """Return 0 if the file is missing or damaged. The log beside it is then trusted."""
    try:
        content = path.read_bytes()
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.EIO):
            raise
        return 0
    index: int = _CONTENT.unpack(content)[1] if len(content) == _CONTENT.size else 0
    return index if content == _encode_index(index) else 0


def create_head_file(path: Path, index: int) -> None:
    write_file(path, _encode_index(index))


def write_head_index(path: Path, index: int) -> None:
    """Overwrite the file in place, which needs one flush and no free space."""
    try:
        descriptor = os.open(path, os.O_WRONLY)
    except FileNotFoundError:
        return create_head_file(path, index)
    try:
        os.pwrite(descriptor, _encode_index(index), 0)
    except OSError as error:
        # A write to part of a block first reads it.
        if error.errno != errno.EIO:
            raise
        create_head_file(path, index)
    else:
        os.fdatasync(descriptor)
    finally:
        os.close(descriptor)


def _encode_index(index: int) -> bytes:
    return _CONTENT.pack(_MAGIC, index, zlib.crc32(b"%d" % index))
