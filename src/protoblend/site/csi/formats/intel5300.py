"""The log of the Linux 802.11n CSI Tool, for the Intel 5300."""

import functools
import struct
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from protoblend.site.csi.formats.framing import NO_CSI_REASON, Chunks, SkipCounts, split_records
from protoblend.site.csi.packets import Packet, UptimeClock, compute_amplitudes

# The size of the rest of the record, and its code.
PREFIX = struct.Struct(">HB")
CSI_CODE, FRAME_CODE = 0xBB, 0xC1
# The time, the receiving and the sending antennas, their permutation, the CSI's size and the rate.
HEADER = struct.Struct("<I4xBB5xBHH")
SUBCARRIER_COUNT = 30
_HEADER_SIZE = PREFIX.size + HEADER.size
# From an acknowledgement to the largest aggregate.
_FRAME_SIZES = range(11, 8192)
# By code: the sizes of the other records that `connector_log` can enable. They have a frame with
# its reception's details, those details alone, noise, packet numbers, or a transmission's result.
_OTHER_SIZES = {0xC3: _FRAME_SIZES} | dict.fromkeys(
    [0xC0, 0xD0, 0xD1, 0xD2, 0x1C, 0xC5], range(2, 512)
)
_TRANSMITTER_OFFSET = PREFIX.size + 10
# The rate flags of 802.11n, its greenfield preamble, 40 MHz, and a duplicate on both halves.
_LAYOUT_MASK = 0x100 | 0x400 | 0x800 | 0x1000


def read_intel5300_packets(chunks: Chunks, skip_counts: SkipCounts) -> Iterator[Packet]:
    """Antenna pairs are ordered by receiving antenna (A, B, C), and then by spatial stream.

    If the log has frames, each precedes its CSI, and names the transmitter.
    """
    clock, frame = UptimeClock(), b""
    for record in split_records(chunks, _HEADER_SIZE, _measure_record, skip_counts, _lacks_csi):
        if _lacks_csi(record, 0):
            is_frame = record[2] == FRAME_CODE
            if frame or not is_frame:
                skip_counts[NO_CSI_REASON] += 1
            frame = record if is_frame else frame
            continue
        counter, rx_count, tx_count, permutation, _, rate = HEADER.unpack_from(record, PREFIX.size)
        antennas, indices, shifts = _locate_components(rx_count, tx_count, permutation)
        words = np.ndarray(len(record) - 1, "<u2", record, strides=(1,))
        address, frame = frame[_TRANSMITTER_OFFSET : _TRANSMITTER_OFFSET + 6], b""
        yield Packet(
            clock.convert_counter(counter),
            compute_amplitudes((words.take(indices) >> shifts).astype(np.int8)),
            address.hex(":") if len(address) == 6 and any(address) else "",
            (antennas, rate & _LAYOUT_MASK),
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


def _lacks_csi(buffer: bytes, offset: int) -> bool:
    return buffer[offset + 2] != CSI_CODE


def _measure_record(buffer: bytes, offset: int) -> int:
    size, code = PREFIX.unpack_from(buffer, offset)
    if code == CSI_CODE:
        _, rx_count, tx_count, _, csi_size, _ = HEADER.unpack_from(buffer, offset + PREFIX.size)
        is_valid = (
            1 <= rx_count <= 3
            and 1 <= tx_count <= 3
            and csi_size == (SUBCARRIER_COUNT * (3 + 16 * rx_count * tx_count) + 7) // 8
            and size == 1 + HEADER.size + csi_size
        )
    elif code == FRAME_CODE:
        # An 802.11 frame, of protocol version 0.
        is_valid = size in _FRAME_SIZES and not buffer[offset + PREFIX.size] & 3
    else:
        is_valid = size in _OTHER_SIZES.get(code, ())
    return 2 + size if is_valid else 0
