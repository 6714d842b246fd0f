"""A manifest or checkpoint compressed whole, or as a delta. Format version 1, feature level 3.

Both are Zstandard frames. A delta's prefix dictionary is an earlier payload of the same kind, its
base, which is never a delta itself. See journal/unchanged-uploads.md.
"""

import struct
import sys

from protoblend.protocol.rounds import DeltaBase

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

# No MessagePack document begins with 0xc1.
_WHOLE_MAGIC, _DELTA_MAGIC = b"\xc1PBWHOLE1", b"\xc1PBDELTA1"
_DELTA_HEADER = struct.Struct("<9sQ32s")
# The window covers the base and the payload. Zstandard reduces it to their size.
_WINDOW_LOG = 30
_WHOLE_OPTIONS: dict[int, int] = {zstd.CompressionParameter.checksum_flag: 1}
_DELTA_OPTIONS = _WHOLE_OPTIONS | {
    zstd.CompressionParameter.window_log: _WINDOW_LOG,
    zstd.CompressionParameter.enable_long_distance_matching: 1,
    # Short and frequent enough to find a single digest.
    zstd.CompressionParameter.ldm_min_match: 16,
    zstd.CompressionParameter.ldm_hash_rate_log: 4,
}
# Zstandard refuses a shorter dictionary.
_MIN_BASE_SIZE_BYTES = 8


def compress_whole(payload: bytes) -> bytes:
    return _WHOLE_MAGIC + zstd.compress(payload, options=_WHOLE_OPTIONS)


def compress_delta(payload: bytes, base: DeltaBase, base_payload: bytes) -> bytes:
    frame = zstd.compress(payload, options=_DELTA_OPTIONS, zstd_dict=_create_prefix(base_payload))
    return _DELTA_HEADER.pack(_DELTA_MAGIC, *base) + frame


def parse_base(stored: bytes) -> DeltaBase | None:
    """Return the base of `stored`, or None if it is not a delta."""
    if not stored.startswith(_DELTA_MAGIC) or len(stored) < _DELTA_HEADER.size:
        return None
    return DeltaBase(*_DELTA_HEADER.unpack_from(stored)[1:])


def decompress_payload(stored: bytes, base_payload: bytes = b"") -> bytes:
    """Invert either compression. Return a payload of feature level 2 as it is.

    Raises `ValueError`.
    """
    if stored.startswith(_WHOLE_MAGIC):
        frame, prefix = memoryview(stored)[len(_WHOLE_MAGIC) :], None
    elif stored.startswith(_DELTA_MAGIC):
        frame, prefix = memoryview(stored)[_DELTA_HEADER.size :], _create_prefix(base_payload)
    else:
        return stored
    try:
        return zstd.decompress(
            frame, prefix, {zstd.DecompressionParameter.window_log_max: _WINDOW_LOG}
        )
    except zstd.ZstdError as error:
        raise ValueError(f"invalid compressed payload of {len(stored)} bytes: {error}") from None


def _create_prefix(base_payload: bytes) -> tuple[zstd.ZstdDict, int]:
    return zstd.ZstdDict(base_payload.ljust(_MIN_BASE_SIZE_BYTES), is_raw=True).as_prefix
