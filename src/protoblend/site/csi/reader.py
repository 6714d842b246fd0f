"""Opens a capture, checks its format and reads its packets."""

import codecs
import collections
import contextlib
import io
import itertools
import logging
import os
import re
import socket
import time
import urllib.parse
from collections.abc import Iterator
from typing import BinaryIO, Self, TextIO, cast

from protoblend.csv_input.table import format_raw_csi_message
from protoblend.site.csi.formats import atheros, esp32, feitcsi, intel5300, nexmon
from protoblend.site.csi.formats.framing import CUT_REASON, NO_CSI_REASON, Chunks, SkipCounts
from protoblend.site.csi.packets import Packet

_PARSERS = {
    "esp32": esp32.read_esp32_packets,
    "nexmon": nexmon.read_nexmon_packets,
    "intel5300": intel5300.read_intel5300_packets,
    "atheros": atheros.read_atheros_packets,
    "feitcsi": feitcsi.read_feitcsi_packets,
}
FORMAT_NAMES = tuple(_PARSERS)
_UNSUPPORTED_CAPTURES = {
    rb"\n\r\r\n": "a pcapng file; convert it with `editcap -F pcap IN OUT`",
    rb"....\x15\x03\x15\x20": "a PicoScenes capture, which is not supported",
}
_UNSUPPORTED_FORMATS = _UNSUPPORTED_CAPTURES | {
    rb"\x1f\x8b\x08|PK\x03\x04|BZh\d1AY|\xfd7zXZ|\(\xb5/\xfd|7z\xbc\xaf": (
        "a compressed file or an archive; extract it first"
    ),
    rb"\x93NUMPY|MATLAB \d|\x89HDF": "a file of arrays; pass its amplitudes to `CsiExtractor`",
}
UDP_PREFIX = "udp://"
CHUNK_SIZE = 1 << 16
# The input is refused if its format is unknown after this many bytes.
_MAX_HEAD_SIZE = 1 << 18
_PCAP_HEADER_SIZE = 24
# Records without CSI identify a format if there are this many for each damaged one.
_MIN_INTACT_RATIO = 8
# A live input never ends, so this many consecutive skipped packets are logged.
_REPORTED_SKIP_COUNT = 500
# A byte order mark and an ASCII character, as in a serial log that PowerShell has redirected.
_UTF16_START = re.compile(rb"\xff\xfe.\0|\xfe\xff\0.", re.DOTALL)

_logger = logging.getLogger("protoblend.site")

Source = str | os.PathLike[str] | BinaryIO


class PacketReader:
    """An iterator of packets. `skip_counts` has the number of skipped ones, by reason.

    A `format` of None is detected from the first bytes.
    """

    def __init__(self, source: Source, format: str | None, transmitter: str | None = None) -> None:
        if format is not None and format not in _PARSERS:
            raise ValueError(f"format is {format!r}; expected one of {', '.join(FORMAT_NAMES)}")
        self.skip_counts: SkipCounts = collections.Counter()
        self._has_new_packets = False
        # The total of `skip_counts` at the last check after a packet. None after a warning.
        self._previous_skip_count: int | None = 0
        self.format, self._transmitter = format, transmitter and parse_mac_address(transmitter)
        if isinstance(source, str) and source.startswith(UDP_PREFIX):
            if format not in ("nexmon", None):
                raise ValueError(f"{source!r} needs the format nexmon, not {format}")
            self.format = "nexmon"
            self._packets = self._check_packets(self._receive_datagrams(source))
        else:
            chunks = self._watch_chunks(_decode_utf16(_read_chunks(source)))
            self._packets = self._check_packets(self._parse_chunks(chunks))

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Packet:
        return next(self._packets)

    def format_skip_counts(self) -> str:
        counts = self.skip_counts.most_common()
        return ", ".join(f"{count:,} ({reason})" for reason, count in counts) or "none"

    def _check_packets(self, packets: Iterator[Packet]) -> Iterator[Packet]:
        has_packets = False
        for packet in packets:
            if self._transmitter in (None, "", packet.transmitter):
                has_packets = self._has_new_packets = True
                yield packet
            else:
                self.skip_counts["other transmitter" if packet.transmitter else "no address"] += 1
        if not has_packets:
            sender = f" from {self._transmitter}" if self._transmitter else ""
            raise ValueError(
                f"the input has no {self.format} packet{sender}; "
                f"skipped packets: {self.format_skip_counts()}"
            )

    def _report_skipped_packets(self) -> None:
        if self._has_new_packets:
            self._has_new_packets, self._previous_skip_count = False, self.skip_counts.total()
        previous_count = self._previous_skip_count
        if previous_count is None:
            return
        if (count := self.skip_counts.total() - previous_count) >= _REPORTED_SKIP_COUNT:
            self._previous_skip_count = None
            counts = self.format_skip_counts()
            _logger.warning("skipped %d consecutive packets; in total: %s", count, counts)

    def _watch_chunks(self, chunks: Chunks) -> Chunks:
        for chunk in chunks:
            yield chunk
            self._report_skipped_packets()

    def _parse_chunks(self, chunks: Chunks) -> Iterator[Packet]:
        head, checked_size, detected_format = b"", 0, None
        while not detected_format and len(head) < _MAX_HEAD_SIZE and (chunk := next(chunks, b"")):
            head += chunk
            if len(head) >= 2 * checked_size:
                checked_size, detected_format = len(head), detect_format(head, self.format)
        if checked_size < len(head):
            detected_format = detect_format(head, self.format)
        if detected_format is None:
            raise ValueError(
                f"the first {len(head):,} bytes of the input have no packet of any known format "
                f"({', '.join(FORMAT_NAMES)})"
            )
        self.format = self.format or detected_format
        if detected_format != self.format:
            raise ValueError(f"the input has the format {detected_format}, not {self.format}")
        yield from _PARSERS[self.format](itertools.chain([head], chunks), self.skip_counts)

    def _receive_datagrams(self, url: str) -> Iterator[Packet]:
        address = urllib.parse.urlsplit(url)
        if not address.hostname or not address.port:
            raise ValueError(f"{url!r} is not udp://ADDRESS:PORT, such as udp://0.0.0.0:5500")
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as receiver:
            receiver.bind((address.hostname, address.port))
            while True:
                payload, (source_host, _) = receiver.recvfrom(CHUNK_SIZE)
                packet = nexmon.decode_datagram(payload, source_host, time.time(), self.skip_counts)
                if packet:
                    yield packet
                self._report_skipped_packets()


def read_packets(source: Source, format: str, transmitter: str | None = None) -> PacketReader:
    """Read a capture from a path, a binary file or, for nexmon, `udp://ADDRESS:PORT`.

    With `transmitter`, a MAC address, the packets of all others are skipped. So is a cut or corrupt
    packet. Raises `ValueError` if the input has another format, or ends without a valid packet.
    """
    return PacketReader(source, format, transmitter)


def detect_format(head: bytes, expected_format: str | None = None) -> str | None:
    """Return the format of the input that starts with `head`.

    Raises `ValueError` for a known format that is not supported.
    """
    _refuse_formats(head, _UNSUPPORTED_FORMATS)
    if head[:4] in nexmon.PCAP_MAGICS:
        return "nexmon" if len(head) >= _PCAP_HEADER_SIZE else None
    if b"\0" not in head:
        # Each binary format has zeros in its headers.
        return "esp32" if esp32.MARKER in head else None
    format_without_csi = None
    for name in sorted(_PARSERS, key=lambda name: name != expected_format):
        counts: SkipCounts = collections.Counter()
        if name != "nexmon" and next(_PARSERS[name](iter([head]), counts), None):
            return name
        if counts[NO_CSI_REASON] >= _MIN_INTACT_RATIO * max(counts[CUT_REASON], 1):
            format_without_csi = format_without_csi or name
    return format_without_csi


def refuse_binary_capture(stream: TextIO) -> None:
    """Raise `ValueError` if `stream`, which was opened as CSV, starts with packets."""
    head, name = cast(io.BufferedReader, stream.buffer).peek(), None
    if b"\0" not in head:
        return
    _refuse_formats(head, _UNSUPPORTED_CAPTURES)
    with contextlib.suppress(ValueError):
        name = detect_format(head)
    if name:
        raise ValueError(format_raw_csi_message(name))


def parse_mac_address(text: str) -> str:
    if not re.fullmatch(r"([0-9a-f]{2}[:-]){5}[0-9a-f]{2}", text.lower()):
        raise ValueError(
            f"transmitter is {text!r}; expected a MAC address such as 02:00:00:ab:cd:ef"
        )
    return text.lower().replace("-", ":")


def _refuse_formats(head: bytes, descriptions: dict[bytes, str]) -> None:
    for pattern, description in descriptions.items():
        if re.match(pattern, head, re.DOTALL):
            raise ValueError(f"the input is {description}")


def _decode_utf16(chunks: Chunks) -> Chunks:
    """Convert UTF-16 to UTF-8, and pass any other input through."""
    head = b""
    while len(head) < 4 and (chunk := next(chunks, b"")):
        head += chunk
    chunks = itertools.chain([head], chunks)
    if _UTF16_START.match(head):
        chunks = (text.encode() for text in codecs.iterdecode(chunks, "utf-16", "replace"))
    yield from chunks


def _read_chunks(source: Source) -> Chunks:
    """Yield whatever bytes have arrived."""
    if isinstance(source, str | os.PathLike):
        # A serial port must not become a service's controlling terminal, which sends it signals.
        with open(source, "rb", opener=lambda path, x: os.open(path, x | os.O_NOCTTY)) as file:
            is_serial_port = file.isatty()
            yield from _read_chunks(file)
        if is_serial_port:
            raise ValueError(f"the serial port {source} was disconnected")
    else:
        read_chunk = getattr(source, "read1", source.read)
        while chunk := read_chunk(CHUNK_SIZE):
            yield chunk
