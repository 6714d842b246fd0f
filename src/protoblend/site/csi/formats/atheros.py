"""The log of the Atheros CSI Tool, in the byte order of the machine that wrote it."""

import functools
import struct
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from protoblend.site.csi.formats.framing import NO_CSI_REASON, Chunks, SkipCounts, split_records
from protoblend.site.csi.packets import Packet, UptimeClock, compute_amplitudes

# The size of the rest of the record, the time, the CSI's size, the channel in MHz, an error code,
# the numbers of subcarriers, receiving antennas and sending antennas, and the frame's size.
HEADERS = [struct.Struct(f"{byte_order}HQHHB3xBBB4xH") for byte_order in "<>"]
COMPONENT_BITS = 10
# Where the 802.11 frame after the CSI names its transmitter.
TRANSMITTER_OFFSET = 10
_HEADER_SIZE = HEADERS[0].size
_BAND_COUNTS = {56: 1, 114: 2}


def read_atheros_packets(chunks: Chunks, skip_counts: SkipCounts) -> Iterator[Packet]:
    clock = UptimeClock()
    for record in split_records(chunks, _HEADER_SIZE, _measure_record, skip_counts):
        header = _parse_header(record, 0)
        _, counter, csi_size, channel, error, subcarrier_count, rx_count, tx_count, _ = header
        if not csi_size or error:
            skip_counts["reception error" if csi_size else NO_CSI_REASON] += 1
            continue
        indices, shifts = _locate_components(subcarrier_count, rx_count * tx_count)
        words = np.ndarray(len(record) - 1, "<i2", record, strides=(1,))
        address = record[_HEADER_SIZE + csi_size + TRANSMITTER_OFFSET :][:6]
        yield Packet(
            clock.convert_counter(counter),
            compute_amplitudes(words.take(indices) << shifts >> 16 - COMPONENT_BITS),
            address.hex(":") if len(address) == 6 else "",
            (channel, rx_count),
            _BAND_COUNTS[subcarrier_count],
        )


@functools.cache
def _locate_components(
    subcarrier_count: int, pair_count: int
) -> tuple[NDArray[np.int64], NDArray[np.int16]]:
    """Return each component's first byte, and the shift that moves its sign to bit 15."""
    offsets: NDArray[np.int64] = COMPONENT_BITS * np.arange(2 * subcarrier_count * pair_count)
    offsets = offsets.reshape(-1, pair_count, 2).swapaxes(0, 1).reshape(pair_count, -1).copy()
    return _HEADER_SIZE + offsets // 8, (16 - COMPONENT_BITS - offsets % 8).astype(np.int16)


def _parse_header(buffer: bytes, offset: int) -> tuple[int, ...]:
    """Return an empty tuple unless the header is consistent in one of the byte orders."""
    for layout in HEADERS:
        header = layout.unpack_from(buffer, offset)
        size, _, csi_size, channel, _, subcarrier_count, rx_count, tx_count, frame_size = header
        if size != _HEADER_SIZE - 2 + csi_size + frame_size or not 2300 <= channel <= 6200:
            continue
        padding_bits = 8 * csi_size - 2 * COMPONENT_BITS * subcarrier_count * rx_count * tx_count
        has_shape = subcarrier_count in _BAND_COUNTS and 1 <= rx_count <= 3 and 1 <= tx_count <= 3
        if not csi_size or (has_shape and 0 <= padding_bits < 32):
            return header
    return ()


def _measure_record(buffer: bytes, offset: int) -> int:
    return 2 + header[0] if (header := _parse_header(buffer, offset)) else 0
