"""The text that esp-csi and ESP32-CSI-Tool print on a serial port."""

import re
import struct
from collections.abc import Iterator

import msgspec
import numpy as np

from protoblend.site.csi.formats.framing import CUT_REASON, Chunks, SkipCounts
from protoblend.site.csi.packets import Packet, UptimeClock, compute_amplitudes

MARKER = b"CSI_DATA,"
_RADIO_COLUMNS = (
    "rssi rate sig_mode mcs bandwidth smoothing not_sounding aggregation stbc fec_coding sgi "
    "noise_floor ampdu_cnt channel secondary_channel local_timestamp ant sig_len rx_state"
)
# The columns between the MAC address and the array: of esp-csi, of esp-csi on the ESP32-C5 and
# ESP32-C6, and of ESP32-CSI-Tool.
ESP_CSI_COLUMNS = f"{_RADIO_COLUMNS} len first_word".split()
C6_COLUMNS = [
    *("rssi", "rate", "noise_floor", "fft_gain", "agc_gain", "channel", "local_timestamp"),
    *("sig_len", "rx_state", "len", "first_word"),
]
TOOL_COLUMNS = f"{_RADIO_COLUMNS} real_time_set real_timestamp len".split()
# By default, ESP32-CSI-Tool prints only this many values, but the `len` of all.
TOOL_VALUE_COUNT = 128

_LAYOUT_COLUMNS = ("sig_mode", "bandwidth", "stbc", "channel", "ant")
# By the number of columns: the indices of the time, the length and the layout.
_INDICES = {
    len(names): (
        names.index("local_timestamp"),
        names.index("len"),
        [names.index(name) for name in _LAYOUT_COLUMNS if name in names],
    )
    for names in (ESP_CSI_COLUMNS, C6_COLUMNS, TOOL_COLUMNS)
}
_METADATA = re.compile(rb',((?:[0-9A-Fa-f]{2}:){5}[0-9A-Fa-f]{2}),([-\d.,]+),"?\[')
_VALUES_DECODER = msgspec.json.Decoder(list[int])
_MAX_LINE_LENGTH, _MAX_METADATA_CELL_COUNT = 1 << 15, 64


def read_esp32_packets(chunks: Chunks, skip_counts: SkipCounts) -> Iterator[Packet]:
    """Log lines are ignored. One that interrupts a packet costs that packet."""
    clock, prints_all_values = UptimeClock(), False
    for line in _split_lines(chunks):
        # A line that has lost its end continues with the next packet.
        *cut_lines, line = line.split(MARKER)
        if len(cut_lines) > 1:
            skip_counts[CUT_REASON] += len(cut_lines) - 1
        if not cut_lines:
            continue
        if not (match := _METADATA.search(line)):
            # Other firmware prints its values without brackets.
            is_other_firmware = b"]" not in line and line.count(b",") > _MAX_METADATA_CELL_COUNT
            skip_counts["unknown columns" if is_other_firmware else CUT_REASON] += 1
            continue
        cells = match[2].split(b",")
        if len(cells) not in _INDICES:
            skip_counts["unknown columns"] += 1
            continue
        time_index, length_index, layout_indices = _INDICES[len(cells)]
        is_tool = len(cells) == len(TOOL_COLUMNS)
        try:
            text = line[match.end() : line.index(b"]", match.end())]
            text = text.strip().replace(b" ", b",") if is_tool else text
            values = _VALUES_DECODER.decode(b"[%b]" % text)
            components = np.frombuffer(struct.pack(f"{len(values)}h", *values), np.int16)
            counter, length = int(cells[time_index]), int(cells[length_index])
        except (ValueError, struct.error, msgspec.DecodeError):
            skip_counts[CUT_REASON] += 1
            continue
        prints_all_values |= length == len(values) > TOOL_VALUE_COUNT
        if is_tool and not prints_all_values:
            length = min(length, TOOL_VALUE_COUNT)
        if length != len(values) or length % 2 or not length:
            skip_counts[CUT_REASON] += 1
            continue
        # Each training field has 64 subcarriers for 20 MHz. That of WiFi 6 has more.
        is_wifi_6 = len(cells) == len(C6_COLUMNS) and length > 384
        yield Packet(
            clock.convert_counter(counter),
            compute_amplitudes(components)[None],
            match[1].decode().lower(),
            tuple(cells[index] for index in layout_indices),
            band_count=1 if is_wifi_6 else max(round(length / 128), 1),
            invalid_count=2,
        )


def _split_lines(chunks: Chunks) -> Iterator[bytes]:
    rest = b""
    for chunk in chunks:
        *lines, rest = (rest[-_MAX_LINE_LENGTH:] + chunk).splitlines(keepends=True)
        if rest.endswith((b"\n", b"\r")):
            lines, rest = [*lines, rest], b""
        yield from lines
    yield rest
