"""The UDP datagrams of Nexmon CSI, from a socket or a pcap file."""

import struct
from collections.abc import Iterator

import numpy as np

from protoblend.site.csi.formats.framing import CUT_REASON, Chunks, SkipCounts, split_records
from protoblend.site.csi.packets import Packet, compute_amplitudes

PORT, MAGIC = 5500, b"\x11\x11"
# The magic number, the transmitter, the core and spatial stream, the chanspec and the chip.
HEADER = struct.Struct("<2s2x6s2xHHH")
# By chip identifier: the bits of a mantissa with its sign, and of the exponent. None for int16.
FLOAT_BITS = {
    **dict.fromkeys([0x0001, 0x0065, 0xA6DC]),  # BCM4339 and BCM43455c0
    **dict.fromkeys([0x0003, 0xDEAD], (9, 5)),  # BCM4358
    **dict.fromkeys([0x006A, 0xE834], (12, 6)),  # BCM4366c0
}
# By the file's first bytes: its byte order, and its time units in a second.
PCAP_MAGICS = {
    struct.pack(f"{byte_order}I", magic): (byte_order, units)
    for byte_order in "<>"
    for magic, units in ((0xA1B2C3D4, 10**6), (0xA1B23C4D, 10**9))
}
PCAP_FILE_FORMAT, PCAP_RECORD_FORMAT = "IHH8xII", "4I"
# By link type (Ethernet, and two of `tcpdump -i any`): the EtherType's offset, and the header size.
_LINK_LAYOUTS = {1: (12, 14), 113: (14, 16), 276: (0, 20)}
_IPV4 = b"\x08\x00"
# The default snapshot size of tcpdump.
_MAX_FRAME_SIZE = 1 << 18
# The version with the header's size, the protocol, the source, the port and the datagram's size.
_IP_UDP_HEADER = struct.Struct(">B8xB2x4s4x2xHH2x")
# By the chanspec's bits 11 to 13. It describes the receiver, which also gets narrower frames.
_BAND_COUNTS = {2: 1, 3: 2, 4: 4, 5: 8}
# By the number of bands: the null and guard subcarriers, whose values are arbitrary, and three that
# the firmware of every chip overwrites with the PHY's status: from 28 at 20 MHz, and else from 0.
_INVALID_INDICES = {1: (0, *range(28, 36))} | {
    count: (0, 1, 2, *range(32 * count - 5, 32 * count + 6), 64 * count - 1) for count in (2, 4, 8)
}


def decode_datagram(
    payload: bytes, source_host: str | bytes, time: float, skip_counts: SkipCounts
) -> Packet | None:
    """`source_host` identifies the receiver only behind a relay: the firmware's is constant."""
    if len(payload) < HEADER.size or not payload.startswith(MAGIC):
        skip_counts["other traffic"] += 1
        return None
    _, address, core_and_stream, chanspec, chip = HEADER.unpack_from(payload)
    band_count = _BAND_COUNTS.get(chanspec >> 11 & 7, 0)
    # Some firmware appends a few bytes.
    if not band_count or not 0 <= len(payload) - HEADER.size - 256 * band_count < 64:
        skip_counts[CUT_REASON] += 1
        return None
    if chip not in FLOAT_BITS:
        skip_counts["unknown chip"] += 1
        return None
    words = np.frombuffer(payload, "<i4", 64 * band_count, HEADER.size)
    if bits := FLOAT_BITS[chip]:
        mantissa_bits, exponent_bits = bits
        mask, shift = (1 << mantissa_bits - 1) - 1, 32 - exponent_bits
        real, imaginary = (
            words >> exponent_bits + mantissa_bits & mask,
            words >> exponent_bits & mask,
        )
        magnitudes = np.sqrt(real * real + imaginary * imaginary, dtype=np.float32)
        amplitudes = np.ldexp(magnitudes, words << shift >> shift)
    else:
        amplitudes = compute_amplitudes(words.view("<i2"))
    layout, invalid_indices = (
        (source_host, chip, core_and_stream, chanspec),
        _INVALID_INDICES[band_count],
    )
    return Packet(time, amplitudes[None], address.hex(":"), layout, band_count, invalid_indices)


def _check_appended_header(first_header: bytes, header: bytes) -> None:
    """Raise `ValueError` if `header` starts a pcap file whose records have another layout."""
    byte_order, _ = PCAP_MAGICS[header[:4]]
    _, *version, _, _ = struct.unpack(byte_order + PCAP_FILE_FORMAT, header)
    has_same_layout = (header[:4], header[20:24]) == (first_header[:4], first_header[20:24])
    if version == [2, 4] and not has_same_layout:
        raise ValueError(
            "the input concatenates pcap files with different link types, time units or byte "
            "orders; read them separately"
        )


def read_nexmon_packets(chunks: Chunks, skip_counts: SkipCounts) -> Iterator[Packet]:
    """Read a pcap file. The first chunk must start with its whole header."""
    head = next(chunks)
    byte_order, units_per_second = PCAP_MAGICS[head[:4]]
    file_header = struct.Struct(byte_order + PCAP_FILE_FORMAT)
    record_header = struct.Struct(byte_order + PCAP_RECORD_FORMAT)
    *_, snapshot_size, link_type = file_header.unpack_from(head)
    if link_type not in _LINK_LAYOUTS:
        raise ValueError(
            f"the pcap file has link type {link_type}; expected the Ethernet frames of "
            f"`tcpdump -i wlan0 dst port {PORT}`"
        )
    type_offset, ip_offset = (record_header.size + size for size in _LINK_LAYOUTS[link_type])
    payload_offset = ip_offset + _IP_UDP_HEADER.size

    def measure_record(buffer: bytes, offset: int) -> int:
        _, fraction, size, original_size = record_header.unpack_from(buffer, offset)
        is_valid = (
            fraction < units_per_second
            and ip_offset - record_header.size <= size <= _MAX_FRAME_SIZE
            and (size == original_size or size == snapshot_size < original_size)
        )
        if not is_valid and buffer[offset : offset + 4] in PCAP_MAGICS:
            _check_appended_header(head, buffer[offset : offset + file_header.size])
        return record_header.size + size if is_valid else 0

    def is_other_protocol(buffer: bytes, offset: int) -> bool:
        return not buffer.startswith(_IPV4, offset + type_offset)

    def list_chunks() -> Chunks:
        yield from filter(None, [head[file_header.size :]])
        yield from chunks

    records = split_records(
        list_chunks(), ip_offset, measure_record, skip_counts, is_other_protocol
    )
    for record in records:
        if len(record) < payload_offset or is_other_protocol(record, 0):
            skip_counts["other traffic"] += 1
            continue
        seconds, fraction, _, _ = record_header.unpack_from(record)
        version, protocol, host, port, udp_size = _IP_UDP_HEADER.unpack_from(record, ip_offset)
        if (version, protocol, port) != (0x45, 17, PORT):
            skip_counts["other traffic"] += 1
        elif packet := decode_datagram(
            record[payload_offset : payload_offset + udp_size - 8],
            host,
            seconds + fraction / units_per_second,
            skip_counts,
        ):
            yield packet
