"""The log of the Linux 802.11n CSI Tool, for the Intel 5300."""

import functools
import struct
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from protoblend.site.csi.formats.framing import Chunks, SkipCounts, split_records
from protoblend.site.csi.packets import Packet, UptimeClock, compute_amplitudes

# The size of the rest of the record, and its code.
PREFIX = struct.Struct(">HB")
CSI_CODE, FRAME_CODE = 0xBB, 0xC1
# The time, the receiving and the sending antennas, their permutation, the CSI's size and the rate.
HEADER = struct.Struct("<I4xBB5xBHH")
SUBCARRIER_COUNT = 30
_HEADER_SIZE = PREFIX.size + HEADER.size
_MAX_FRAME_SIZE = 2400
_RATE_40_MHZ = 0x800


def read_intel5300_packets(chunks: Chunks, skip_counts: SkipCounts) -> Iterator[Packet]:
    """Antenna pairs are ordered by receiving antenna (A, B, C), and then by spatial stream."""
    clock = UptimeClock()
    for record in split_records(chunks, _HEADER_SIZE, _measure_record, skip_counts, _is_frame):
        if _is_frame(record, 0):
            continue
        counter, rx_count, tx_count, permutation, _, rate = HEADER.unpack_from(record, PREFIX.size)
        antennas, indices, shifts = _locate_components(rx_count, tx_count, permutation)
        words = np.ndarray(len(record) - 1, "<u2", record, strides=(1,))
        amplitudes = compute_amplitudes((words.take(indices) >> shifts).astype(np.int8))
        yield Packet(
            clock.convert_counter(counter), amplitudes, "", (antennas, rate & _RATE_40_MHZ)
        )


def compute_bit_offsets(pair_count: int) -> NDArray[np.int64]:
    """Return the offset of each 8-bit component, as `[subcarrier, 2 * antenna pair]`."""
    starts = np.arange(SUBCARRIER_COUNT)[:, None] * (3 + 16 * pair_count) + 3
    return starts + 8 * np.arange(2 * pair_count)


@functools.cache
def _locate_components(
    rx_count: int, tx_count: int, permutation: int
) -> tuple[tuple[int, ...], NDArray[np.int64], NDArray[np.uint16]]:
    antennas = [permutation >> 2 * index & 3 for index in range(rx_count)]
    offsets: NDArray[np.int64]
    offsets = compute_bit_offsets(rx_count * tx_count).reshape(SUBCARRIER_COUNT, rx_count, -1, 2)
    offsets = offsets[:, np.argsort(antennas)].transpose(1, 2, 0, 3)
    offsets = offsets.reshape(-1, 2 * SUBCARRIER_COUNT).copy()
    return tuple(sorted(antennas)), _HEADER_SIZE + offsets // 8, (offsets % 8).astype(np.uint16)


def _is_frame(buffer: bytes, offset: int) -> bool:
    return buffer[offset + 2] == FRAME_CODE


def _measure_record(buffer: bytes, offset: int) -> int:
    size, code = PREFIX.unpack_from(buffer, offset)
    if code == FRAME_CODE:
        # An 802.11 frame, of protocol version 0.
        is_valid = HEADER.size < size < _MAX_FRAME_SIZE and not buffer[offset + PREFIX.size] & 3
    else:
        _, rx_count, tx_count, _, csi_size, _ = HEADER.unpack_from(buffer, offset + PREFIX.size)
        is_valid = (
            code == CSI_CODE
            and 1 <= rx_count <= 3
            and 1 <= tx_count <= 3
            and csi_size == (SUBCARRIER_COUNT * (3 + 16 * rx_count * tx_count) + 7) // 8
            and size == 1 + HEADER.size + csi_size
        )
    return 2 + size if is_valid else 0
