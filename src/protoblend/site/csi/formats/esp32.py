"""The text that esp-csi and ESP32-CSI-Tool print on a serial port."""

import base64
import re
import struct
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.site.csi.formats.framing import CUT_REASON, NO_CSI_REASON, Chunks, SkipCounts
from protoblend.site.csi.packets import Packet, UptimeClock, compute_amplitudes

MARKER = b"CSI_DATA,"
_RADIO_COLUMNS = (
    "rssi rate sig_mode mcs bandwidth smoothing not_sounding aggregation stbc fec_coding sgi "
    "noise_floor ampdu_cnt channel secondary_channel local_timestamp ant sig_len rx_state"
)
# The columns between the MAC address and the array: of esp-csi, of esp-csi on the ESP32-C5 and
# ESP32-C6, of its example esp-radar, and of ESP32-CSI-Tool.
ESP_CSI_COLUMNS = f"{_RADIO_COLUMNS} len first_word".split()
C6_COLUMNS = [
    *("rssi", "rate", "noise_floor", "fft_gain", "agc_gain", "channel", "local_timestamp"),
    *("sig_len", "rx_format", "len", "first_word"),
]
RADAR_COLUMNS = f"{_RADIO_COLUMNS} agc_gain fft_gain len first_word".split()
TOOL_COLUMNS = f"{_RADIO_COLUMNS} real_time_set real_timestamp len".split()
# By default, ESP32-CSI-Tool prints only this many values, but the `len` of all.
TOOL_VALUE_COUNT = 128

_LAYOUT_COLUMNS = (
    *("sig_mode", "rx_format", "bandwidth", "stbc"),
    *("channel", "secondary_channel", "ant"),
)
_HEADER = re.compile(rb"type,(?:\w+,){,8}mac,((?:\w+,){1,64})(?:data|CSI_DATA)\s*$")
# ESP32-CSI-Tool prints a large uptime with an exponent. esp-radar can print the array in Base64.
_METADATA = re.compile(
    rb',((?:[0-9A-Fa-f]{2}:){5}[0-9A-Fa-f]{2}),([-+\d.,e]+),(?:"?\[|([A-Za-z\d+/]{32,}=*)\s*$)'
)
_VALUES_DECODER = msgspec.json.Decoder(list[int])
_MAX_LINE_LENGTH, _MAX_METADATA_CELL_COUNT = 1 << 15, 64
# The hardware may leave the first four bytes invalid.
_INVALID_INDICES = (0, 1)
# The `len` of a legacy frame on the ESP32-C5 and ESP32-C61, whose last two bytes are padding.
_LEGACY_LENGTH = 106
_SCALED_REASON = "12-bit values that gain control has garbled; build with CSI_FORCE_LLTF"


class _Columns(NamedTuple):
    time_index: int
    length_index: int
    layout_indices: list[int]
    is_tool: bool
    has_wifi_6: bool


def _locate_columns(names: list[str]) -> _Columns:
    return _Columns(
        names.index("local_timestamp"),
        names.index("len"),
        [names.index(name) for name in _LAYOUT_COLUMNS if name in names],
        "real_timestamp" in names,
        "sig_mode" not in names,
    )


def read_esp32_packets(chunks: Chunks, skip_counts: SkipCounts) -> Iterator[Packet]:
    """Log lines are ignored. One that interrupts a packet costs that packet."""
    clock, prints_all_values = UptimeClock(), False
    # The firmware prints its header only once, so most logs lack it.
    columns_by_count = {
        len(names): _locate_columns(names)
        for names in (ESP_CSI_COLUMNS, C6_COLUMNS, RADAR_COLUMNS, TOOL_COLUMNS)
    }
    for line in _split_lines(chunks):
        # A line that has lost its end continues with the next packet.
        *cut_lines, line = line.split(MARKER)
        if len(cut_lines) > 1:
            skip_counts[CUT_REASON] += len(cut_lines) - 1
        if not cut_lines:
            names = match[1].decode().split(",")[:-1] if (match := _HEADER.search(line)) else []
            if "local_timestamp" in names and "len" in names:
                columns_by_count[len(names)] = _locate_columns(names)
            continue
        if not (match := _METADATA.search(line)):
            # Other firmware prints its values without brackets.
            is_other_firmware = b"]" not in line and line.count(b",") > _MAX_METADATA_CELL_COUNT
            skip_counts["unknown columns" if is_other_firmware else CUT_REASON] += 1
            continue
        cells = match[2].split(b",")
        if not (columns := columns_by_count.get(len(cells))):
            skip_counts["unknown columns"] += 1
            continue
        time_index, length_index, layout_indices, is_tool, has_wifi_6 = columns
        try:
            counter, length = int(cells[time_index]), int(cells[length_index])
            values = _decode_array(match, is_tool)
        except (ValueError, struct.error, msgspec.DecodeError):
            skip_counts[CUT_REASON] += 1
            continue
        prints_all_values |= length == len(values) > TOOL_VALUE_COUNT
        if is_tool and not prints_all_values:
            length = min(length, TOOL_VALUE_COUNT)
        if length != len(values) or length % 2 or not length:
            skip_counts[CUT_REASON if length else NO_CSI_REASON] += 1
            continue
        components = _join_bytes(values) if has_wifi_6 and length == _LEGACY_LENGTH else values
        if components is None:
            skip_counts[_SCALED_REASON] += 1
            continue
        yield Packet(
            clock.convert_counter(counter),
            compute_amplitudes(components)[None],
            match[1].decode().lower(),
            tuple([cells[index] for index in layout_indices]),
            # Each training field has 64 subcarriers for 20 MHz. That of WiFi 6 has more.
            1 if has_wifi_6 and length > 384 else max(round(length / 128), 1),
            _INVALID_INDICES,
        )


def _decode_array(match: re.Match[bytes], is_tool: bool) -> NDArray[np.int16]:
    if match[3]:
        return np.frombuffer(base64.b64decode(match[3]), np.int8).astype(np.int16)
    text = match.string[match.end() : match.string.index(b"]", match.end())]
    values = _VALUES_DECODER.decode(
        b"[%b]" % (text.strip().replace(b" ", b",") if is_tool else text)
    )
    return np.frombuffer(struct.pack(f"{len(values)}h", *values), np.int16)


def _join_bytes(values: NDArray[np.int16]) -> NDArray[np.int16] | None:
    """Return the components of a legacy frame, or None if a gain has scaled their single bytes.

    They have 8 bits, or 12 bits in a low and a high byte. No column says which.
    """
    low, high = values[:-2:2], values[1:-2:2]
    high_values = set(high.tolist())
    max_high, low_range = max(high_values), int(low.max()) - int(low.min())
    if min(high_values) < 0 or (len(high_values) > 4 and 4 * max_high > low_range):
        return values
    # Unscaled, a small negative component has the high byte 15.
    if max_high == 15 or (max_high < 8 and np.abs(low).max() > 64):
        return (high << 12 | (low & 255) << 4) >> 4
    return None


def _split_lines(chunks: Chunks) -> Iterator[bytes]:
    rest = b""
    for chunk in chunks:
        *lines, rest = (rest[-_MAX_LINE_LENGTH:] + chunk).splitlines(keepends=True)
        if rest.endswith((b"\n", b"\r")):
            lines, rest = [*lines, rest], b""
        yield from lines
    yield rest
