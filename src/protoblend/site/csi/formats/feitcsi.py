"""The file that FeitCSI writes, for the Intel AX200 and AX210."""

import struct
from collections.abc import Iterator

import numpy as np

from protoblend.site.csi.formats.framing import Chunks, SkipCounts, split_records
from protoblend.site.csi.packets import Packet, UptimeClock, compute_amplitudes

# The CSI's size, the numbers of receiving antennas, sending antennas and subcarriers, the
# transmitter, the time and the rate flags.
HEADER = struct.Struct("<I42xBB4xI12x6s14xII176x")
# In the rate flags: three bits of modulation, and three of the width as 20 MHz times a power of 2.
MODULATION_SHIFT, WIDTH_SHIFT = 8, 11
# The rate flags of the modulation, width, antennas, STBC, beamforming and WiFi 6 frame type.
_LAYOUT_MASK = 7 << MODULATION_SHIFT | 7 << WIDTH_SHIFT | 3 << 14 | 1 << 17 | 1 << 19 | 3 << 23
# By the number of subcarriers: the firmware's padding at 160 MHz, unless FeitCSI has removed it.
_PADDING_INDICES = {498: tuple(range(242, 256)), 2020: tuple(range(996, 1024))}


def read_feitcsi_packets(chunks: Chunks, skip_counts: SkipCounts) -> Iterator[Packet]:
    clock = UptimeClock()
    for record in split_records(chunks, HEADER.size, _measure_record, skip_counts):
        _, rx_count, tx_count, subcarrier_count, address, counter, flags = HEADER.unpack_from(
            record
        )
        components = np.frombuffer(record, "<i2", offset=HEADER.size)
        yield Packet(
            clock.convert_counter(counter),
            compute_amplitudes(components).reshape(rx_count * tx_count, -1),
            address.hex(":"),
            (rx_count, flags & _LAYOUT_MASK),
            1 << (flags >> WIDTH_SHIFT & 7),
            _PADDING_INDICES.get(subcarrier_count, ()),
        )


def _measure_record(buffer: bytes, offset: int) -> int:
    csi_size, rx_count, tx_count, subcarrier_count, *_ = HEADER.unpack_from(buffer, offset)
    has_shape = 1 <= rx_count <= 2 and 1 <= tx_count <= 2 and 48 <= subcarrier_count <= 4096
    is_valid = has_shape and csi_size == 4 * rx_count * tx_count * subcarrier_count
    return HEADER.size + csi_size if is_valid else 0
