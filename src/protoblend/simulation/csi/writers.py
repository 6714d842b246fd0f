"""Encodes simulated channels in each wire format, with the quirks of real captures."""

import functools
import struct
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.simulation.csi.room import Channels, Period, Room
from protoblend.site.csi.formats import atheros, esp32, feitcsi, intel5300, nexmon
from protoblend.site.csi.packets import COUNTER_PERIOD_MICROSECONDS

TRANSMITTER, FOREIGN_TRANSMITTER = "02:00:00:00:00:01", "02:00:00:00:00:02"
START_TIME = 1_800_000_000
# The sensors' counters overflow after this many microseconds of a capture.
_TIME_TO_OVERFLOW = 5 * 10**6
# The shares of packets that are lost, cut, or followed by one from another transmitter.
_LOSS_SHARE, _CUT_SHARE, _FOREIGN_SHARE = 0.05, 0.005, 0.1
_NULL_SUBCARRIERS = [0, *range(27, 38)]
# Little-endian Ethernet frames with times in microseconds.
PCAP_HEADER = struct.pack("<" + nexmon.PCAP_FILE_FORMAT, 0xA1B2C3D4, 2, 4, 65535, 1)


def _quantize(channel: Channels, bit_count: int) -> NDArray[np.int64]:
    """Return `[antenna pair, subcarrier, 2]` components."""
    limit = 2 ** (bit_count - 1) - 1
    components = np.stack([channel.real, channel.imag], axis=-1) * limit / 4
    return np.asarray(np.clip(components.round(), -limit, limit), np.int64)


def _convert_time(seconds: float) -> int:
    return (round(seconds * 1e6) - _TIME_TO_OVERFLOW) % COUNTER_PERIOD_MICROSECONDS


def _pack_bits(values: NDArray[np.int64], offsets: NDArray[np.int64], bit_count: int) -> bytes:
    bits, indices = np.zeros(offsets.max() + bit_count, np.uint8), np.arange(bit_count)
    bits[offsets.reshape(-1, 1) + indices] = values.reshape(-1, 1) >> indices & 1
    return np.packbits(bits, bitorder="little").tobytes()


def encode_esp32(columns: list[str], seconds: float, channel: Channels, address: bytes) -> bytes:
    values, is_tool = _quantize(channel, 8)[0], columns == esp32.TOOL_COLUMNS
    values[_NULL_SUBCARRIERS], values[:2] = 0, [[38, 96], [2, 0]]
    cells = {"rssi": -50, "channel": 6, "local_timestamp": _convert_time(seconds), "first_word": 1}
    cells["len"] = 384 if is_tool else values.size
    metadata = ",".join(str(cells.get(name, 0)) for name in columns)
    text = (" " if is_tool else ",").join(map(str, values.ravel().tolist()))
    role, array = ("STA", f"[{text} ]") if is_tool else ("1", f'"[{text}]"')
    return esp32.MARKER + f"{role},{address.hex(':')},{metadata},{array}\r\n".encode()


def encode_intel5300(seconds: float, channel: Channels, address: bytes) -> bytes:
    # The card orders its three antennas by their signal strength, which varies.
    antennas = np.roll(np.arange(3), round(seconds * 1000))
    values = _quantize(channel, 8).reshape(3, -1, intel5300.SUBCARRIER_COUNT, 2)[antennas]
    csi = _pack_bits(values.transpose(2, 0, 1, 3), intel5300.compute_bit_offsets(len(channel)), 8)
    permutation = int(antennas @ [1, 4, 16])
    fields = (_convert_time(seconds), 3, len(channel) // 3, permutation, len(csi), 0x101)
    body = intel5300.HEADER.pack(*fields) + csi
    return intel5300.PREFIX.pack(1 + len(body), intel5300.CSI_CODE) + body


def encode_atheros(
    header: struct.Struct, seconds: float, channel: Channels, address: bytes
) -> bytes:
    values, bit_count = _quantize(channel, atheros.COMPONENT_BITS), atheros.COMPONENT_BITS
    csi = _pack_bits(values.swapaxes(0, 1), bit_count * np.arange(values.size), bit_count)
    frame = bytes(atheros.TRANSMITTER_OFFSET) + address + bytes(16)
    size, shape = header.size - 2 + len(csi) + len(frame), (channel.shape[1], 2, len(channel) // 2)
    fields = (size, _convert_time(seconds), len(csi), 2437, 0, *shape, len(frame))
    return header.pack(*fields) + csi + frame


def encode_feitcsi(seconds: float, channel: Channels, address: bytes) -> bytes:
    csi = _quantize(channel, 11).astype("<i2").tobytes()
    flags = 3 << feitcsi.MODULATION_SHIFT | 1 << feitcsi.WIDTH_SHIFT
    fields = (len(csi), len(channel), 1, channel.shape[1], address, _convert_time(seconds), flags)
    return feitcsi.HEADER.pack(*fields) + csi


def encode_datagram(chip: int, channel: Channels, address: bytes) -> bytes:
    """Return Nexmon's UDP payload for 20 MHz. Its guard subcarriers are large and constant."""
    channel = channel.copy()
    channel[:, _NULL_SUBCARRIERS] = 1000
    csi: bytes
    if bits := nexmon.FLOAT_BITS[chip]:
        mantissa_bits, exponent_bits = bits
        exponents = np.ceil(np.log2(np.abs(channel[0]) / 4 + 1e-3)).astype(int)
        values = _quantize(channel / 2.0**exponents, mantissa_bits)[0]
        real, imaginary = (np.abs(values) | (values < 0) << mantissa_bits - 1).T
        words = (real << mantissa_bits | imaginary) << exponent_bits
        csi = (words | exponents % 2**exponent_bits).astype("<u4").tobytes()
    else:
        values = _quantize(channel, 13)
        values[:, _NULL_SUBCARRIERS] = -32640
        csi = values.astype("<i2").tobytes()
    return nexmon.HEADER.pack(nexmon.MAGIC, address, 0, 0xD024, chip) + csi


def encode_nexmon(chip: int, seconds: float, channel: Channels, address: bytes) -> bytes:
    payload = encode_datagram(chip, channel, address)
    frame = b"\xff" * 6 + b"NEXMON\x08\x00"
    frame += struct.pack(">BxH5xB10x", 0x45, 28 + len(payload), 17)
    frame += struct.pack(">HHH2x", nexmon.PORT, nexmon.PORT, 8 + len(payload)) + payload
    time = divmod(START_TIME * 10**6 + round(seconds * 1e6), 10**6)
    return struct.pack("<" + nexmon.PCAP_RECORD_FORMAT, *time, len(frame), len(frame)) + frame


class Device(NamedTuple):
    format: str
    # `[antenna pair, subcarrier]`.
    shape: tuple[int, int]
    encode_packet: Callable[[float, Channels, bytes], bytes]
    bandwidth_mhz: int = 20
    preamble: bytes = b""


DEVICES = {
    **{
        name: Device(
            "esp32", (1, 64), functools.partial(encode_esp32, columns), 20, b"I (9) boot\n"
        )
        for name, columns in (
            ("esp32", esp32.ESP_CSI_COLUMNS),
            ("esp32-c6", esp32.C6_COLUMNS),
            ("esp32-csi-tool", esp32.TOOL_COLUMNS),
        )
    },
    **{
        name: Device("nexmon", (1, 64), functools.partial(encode_nexmon, chip), 20, PCAP_HEADER)
        for name, chip in (
            ("nexmon", 0x0065),
            ("nexmon-4339", 0x0001),
            ("nexmon-4358", 0xDEAD),
            ("nexmon-4366c0", 0x006A),
        )
    },
    "intel5300": Device("intel5300", (6, 30), encode_intel5300),
    "atheros": Device("atheros", (4, 56), functools.partial(encode_atheros, atheros.HEADERS[0])),
    "atheros-big-endian": Device(
        "atheros", (2, 114), functools.partial(encode_atheros, atheros.HEADERS[1]), 40
    ),
    "feitcsi": Device("feitcsi", (2, 114), encode_feitcsi, 40),
}


def generate_capture(
    device_name: str, room: Room, periods: Sequence[Period], *, has_faults: bool = True
) -> Iterator[bytes]:
    """Yield the preamble of one of `DEVICES`, and then each packet.

    With `has_faults`, some packets are lost or cut, and others come from a foreign transmitter.
    """
    device, rng = DEVICES[device_name], np.random.default_rng([room.seed, room.day, 1])
    own, foreign = (bytes.fromhex(x.replace(":", "")) for x in (TRANSMITTER, FOREIGN_TRANSMITTER))
    yield device.preamble
    for seconds, channel in room.generate_channels(periods, device.shape, device.bandwidth_mhz):
        packet = device.encode_packet(seconds, channel, own)
        loss, cut, foreign_packet = rng.random(3) if has_faults else np.ones(3)
        if loss > _LOSS_SHARE:
            yield packet[: rng.integers(1, len(packet) - 3)] if cut < _CUT_SHARE else packet
        if foreign_packet < _FOREIGN_SHARE:
            yield device.encode_packet(seconds + 0.001, channel * rng.random(device.shape), foreign)
