"""Writes the write-ahead log that a new etcd member creates once it has learned its identifiers.

See journal/bugs/bug-stale-member-blocks-rejoin.md.
"""

import os
from collections.abc import Iterable, Iterator
from pathlib import Path

from protoblend.control.etcd.wal import FRAME_HEADER_SIZE_BYTES, compute_crc32c
from protoblend.runtime.files import create_directory, open_atomically

_FILE_SIZE_BYTES = 64_000_000
_METADATA_RECORD, _CRC_RECORD, _SNAPSHOT_RECORD = 1, 4, 5
_VARINT, _LENGTH_DELIMITED = 0, 2


def create_empty_wal(directory: Path, member_id: int, cluster_id: int) -> None:
    records = {
        _CRC_RECORD: b"",
        _METADATA_RECORD: encode_message(member_id, cluster_id),
        _SNAPSHOT_RECORD: encode_message(0, 0),
    }
    create_directory(directory)
    with open_atomically(directory / f"{0:016x}-{0:016x}.wal") as file:
        os.posix_fallocate(file.fileno(), 0, _FILE_SIZE_BYTES)
        file.writelines(encode_frames(records.items()))


def encode_frames(records: Iterable[tuple[int, bytes]]) -> Iterator[bytes]:
    """Each of `records` is a type and its data."""
    checksum = 0
    for record_type, data in records:
        checksum = compute_crc32c(data, checksum)
        record = encode_message(record_type, checksum, data)
        padding = -len(record) % FRAME_HEADER_SIZE_BYTES
        header = len(record) | (padding and 0x80 | padding) << 56
        yield header.to_bytes(FRAME_HEADER_SIZE_BYTES, "little") + record + bytes(padding)


def encode_message(*fields: int | bytes) -> bytes:
    """Return a Protocol Buffers message, whose fields are numbered from 1."""
    return b"".join(
        bytes([8 * number + _VARINT]) + _encode_varint(value)
        if isinstance(value, int)
        else bytes([8 * number + _LENGTH_DELIMITED]) + _encode_varint(len(value)) + value
        for number, value in enumerate(fields, 1)
    )


def _encode_varint(value: int) -> bytes:
    rest, low_bits = divmod(value, 0x80)
    return bytes([0x80 | low_bits]) + _encode_varint(rest) if rest else bytes([low_bits])
