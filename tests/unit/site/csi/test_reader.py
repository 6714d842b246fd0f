"""The parsers, on generated captures. benchmarks/csi/oracles.py checks them on real ones."""

import bz2
import gzip
import io
import itertools
import lzma
import socket
import struct
import threading

import numpy as np
import pytest

from protoblend import read_packets
from protoblend.simulation.csi import writers
from protoblend.simulation.csi.room import Period, Room
from protoblend.simulation.csi.writers import DEVICES, generate_capture
from protoblend.site.csi.reader import FORMAT_NAMES


def generate_parts(name, seconds=0.1):
    return list(generate_capture(name, Room(), [Period(seconds, 2)], has_faults=False))


def read_bytes(name, data, transmitter=None):
    reader = read_packets(io.BytesIO(data), DEVICES[name].format, transmitter)
    return list(reader), reader.skip_counts


def describe_packets(packets):
    return [(x.time, x.transmitter, x.amplitudes.tobytes()) for x in packets]


@pytest.mark.parametrize("name", DEVICES)
def test_amplitudes_and_times_are_those_of_the_channel_across_a_counter_overflow(name):
    device = DEVICES[name]
    packets, skip_counts = read_bytes(name, b"".join(generate_parts(name, 6)))
    channels = Room().generate_channels([Period(6, 2)], device.shape, device.bandwidth_mhz)
    times, channels = map(np.array, zip(*channels, strict=True))
    actual, expected = np.array([x.amplitudes for x in packets]), np.abs(channels)
    if device.shape[1] == 64:
        actual, expected = actual[..., np.r_[2:27, 38:64]], expected[..., np.r_[2:27, 38:64]]
    assert np.abs(actual / actual.mean() - expected / expected.mean()).max() < 0.04
    assert np.allclose([x.time - packets[0].time for x in packets], times - times[0], atol=1e-5)
    assert {x.transmitter for x in packets} == {"" if name == "intel5300" else writers.TRANSMITTER}
    assert not skip_counts


@pytest.mark.parametrize("name", DEVICES)
def test_a_cut_packet_is_skipped_and_counted_and_never_misread(name):
    preamble, *parts = generate_parts(name)
    expected = describe_packets(read_bytes(name, b"".join([preamble, *parts]))[0])
    # The last three bytes of an ESP32's line follow its values.
    for size in range(10, len(parts[2]) - 3, 7):
        for damaged in parts[2][:size], parts[2][: size // 2] + parts[2][size:]:
            data = b"".join([preamble, *parts[:2], damaged, *parts[3:]])
            packets, skip_counts = read_bytes(name, data)
            actual = describe_packets(packets)
            if DEVICES[name].format == "esp32" and actual[2:] != expected[3:]:
                # Text that has lost only a digit of its metadata still has the right values.
                assert [x[2] for x in actual] == [x[2] for x in expected]
                continue
            # A binary packet is also skipped if the header after it is damaged.
            assert actual in (expected[:2] + expected[3:], expected[:1] + expected[3:])
            assert skip_counts.total() == 1 or (len(actual) == 4 and b"CSI_DATA," not in damaged)
        packets, skip_counts = read_bytes(name, b"".join([preamble, *parts[:4], parts[4][:size]]))
        if size < len(parts[4]) - 3:
            assert (describe_packets(packets), skip_counts.total()) == (expected[:4], 1)


def test_a_shorter_record_that_fills_the_gap_of_a_cut_one_is_not_read_as_csi():
    _, *parts = generate_parts("intel5300")
    frame = struct.pack(">HB", 129, 0xC1) + b"\x08" + bytes(127)
    cut_part = parts[1][: -len(frame)]
    data = b"".join([frame, parts[0], frame, cut_part, frame, parts[2], frame, parts[3]])
    expected = describe_packets(read_bytes("intel5300", b"".join(parts))[0])
    assert describe_packets(read_bytes("intel5300", data)[0]) == [expected[i] for i in (0, 2, 3)]


def test_values_that_resemble_a_frame_header_do_not_confirm_a_cut_record():
    _, *parts = generate_parts("intel5300")
    parts[2] = parts[2][:100] + struct.pack(">HBB", 129, 0xC1, 8) + parts[2][104:]
    expected = describe_packets(read_bytes("intel5300", b"".join(parts))[0])
    parts[1] = parts[1][:-100]
    assert describe_packets(read_bytes("intel5300", b"".join(parts))[0]) == [
        expected[0],
        *expected[2:],
    ]


def test_a_log_line_costs_only_the_packet_that_it_interrupts():
    _, *parts = generate_parts("esp32")
    log = b"I (4711) wifi: bcn_timeout [3]\r\n"
    data = b"".join([parts[0], log, parts[1][:200], log, parts[1][200:], b"\x1b[0m" + parts[2]])
    packets, skip_counts = read_bytes("esp32", data)
    assert (len(packets), skip_counts) == (2, {"cut or corrupt": 1})


@pytest.mark.parametrize("name", FORMAT_NAMES)
def test_a_pipe_that_delivers_a_few_bytes_at_a_time_gives_the_same_packets(name):
    class SlowPipe(io.BytesIO):
        def read1(self, size):
            return self.read(5)

    data = b"".join(generate_parts(name))
    expected = describe_packets(read_bytes(name, data)[0])
    assert describe_packets(read_packets(SlowPipe(data), name)) == expected


@pytest.mark.parametrize(("actual", "declared"), list(itertools.permutations(FORMAT_NAMES, 2)))
def test_another_format_is_refused_by_name(actual, declared):
    with pytest.raises(ValueError, match=f"has the format {actual}, not {declared}"):
        read_bytes(declared, b"".join(generate_parts(actual)))


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (b"\n\r\r\n" + bytes(99), "pcapng"),
        (b"\xd9\x03\0\0\x15\x03\x15\x20" + bytes(99), "PicoScenes"),
        (b"time,label,a\n1,2,3\n", "no packet of any known format"),
        (b"", "no packet of any known format"),
        (writers.PCAP_HEADER, "no nexmon packet"),
        (writers.PCAP_HEADER[:20] + struct.pack("<I", 127), "link type 127"),
    ],
)
def test_an_input_without_packets_is_refused(data, message):
    with pytest.raises(ValueError, match=message):
        read_bytes("nexmon", data)


def test_only_the_chosen_transmitter_is_read():
    data = b"".join(generate_capture("nexmon", Room(), [Period(2)]))
    packets, skip_counts = read_bytes("nexmon", data, "02-00-00-00-00-02")
    assert {x.transmitter for x in packets} == {writers.FOREIGN_TRANSMITTER}
    assert skip_counts["other transmitter"] > 80
    with pytest.raises(ValueError, match="no nexmon packet from 02:00:00:00:00:ff"):
        read_bytes("nexmon", data, "02:00:00:00:00:FF")


def test_nexmon_datagrams_are_read_from_a_socket():
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        address = probe.getsockname()
    payload, is_done = writers.encode_datagram(0x65, np.ones((1, 64)), bytes(6)), threading.Event()

    def send_datagrams():
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            while not is_done.wait(0.005):
                for data in payload[:-1], payload:
                    sender.sendto(data, address)

    threading.Thread(target=send_datagrams, daemon=True).start()
    reader = read_packets(f"udp://127.0.0.1:{address[1]}", "nexmon")
    packets = list(itertools.islice(reader, 3))
    is_done.set()
    assert all(x.amplitudes[0, 5] == 1024 and x.time > 1e9 for x in packets)
    assert reader.skip_counts["cut or corrupt"] >= 2


@pytest.mark.parametrize("encoding", ["utf-16-le", "utf-16-be"])
def test_a_serial_log_in_utf_16_gives_the_same_packets(encoding):
    class SlowPipe(io.BytesIO):
        def read1(self, size):
            return self.read(3)

    data = b"".join(generate_parts("esp32"))
    packets = read_packets(SlowPipe(("\ufeff" + data.decode()).encode(encoding)), "esp32")
    assert describe_packets(packets) == describe_packets(read_bytes("esp32", data)[0])


@pytest.mark.parametrize("module", [gzip, bz2, lzma])
def test_a_compressed_capture_is_refused_by_name(module):
    with pytest.raises(ValueError, match="compressed"):
        read_bytes("esp32", module.compress(b"".join(generate_parts("esp32"))))


def test_lines_of_other_firmware_are_not_reported_as_corrupt():
    with pytest.raises(ValueError, match=r"3 \(unknown columns\)"):
        read_bytes("esp32", 3 * (b"CSI_DATA,-39,128" + 128 * b",7" + b"\n"))


def create_pcap(byte_order="<", magic=0xA1B2C3D4, link_type=1):
    records = [struct.pack(byte_order + "IHH8xII", magic, 2, 4, 65535, link_type)]
    for part in generate_parts("nexmon")[1:]:
        seconds, fraction = struct.unpack_from("<II", part)
        fraction *= 1 if magic == 0xA1B2C3D4 else 1000
        ether_type, datagram = part[28:30], part[30:]
        link_headers = {1: part[16:30], 113: bytes(14) + ether_type, 276: ether_type + bytes(18)}
        frame = link_headers[link_type] + datagram
        records += struct.pack(byte_order + "4I", seconds, fraction, len(frame), len(frame)), frame
    return b"".join(records)


@pytest.mark.parametrize(
    "layout", [{"byte_order": ">"}, {"magic": 0xA1B23C4D}, {"link_type": 113}, {"link_type": 276}]
)
def test_pcap_files_of_each_layout_are_read_but_only_equal_ones_may_be_concatenated(layout):
    default, other = create_pcap(), create_pcap(**layout)
    expected = describe_packets(read_bytes("nexmon", default)[0])
    assert describe_packets(read_bytes("nexmon", other)[0]) == expected
    assert describe_packets(read_bytes("nexmon", 2 * other)[0]) == expected[:-1] + expected
    for data in default + other, other + default:
        with pytest.raises(ValueError, match="concatenates pcap files"):
            read_bytes("nexmon", data)


def test_a_long_run_of_skipped_packets_is_logged_once_before_the_input_ends(caplog):
    class LivePipe(io.BytesIO):
        def read1(self, size):
            if not (chunk := self.read(size)):
                raise TimeoutError
            return chunk

    data = b"".join(generate_parts("nexmon", 30))
    with pytest.raises(TimeoutError):
        list(read_packets(LivePipe(data), "nexmon", writers.FOREIGN_TRANSMITTER))
    (message,) = caplog.messages
    assert "consecutive packets" in message
    assert "other transmitter" in message


def test_datagrams_of_two_receivers_have_different_layouts():
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        address = probe.getsockname()
    is_done = threading.Event()

    def send_datagrams():
        for index in itertools.cycle((1, 2)):
            if is_done.wait(0.005):
                return
            with socket.socket(type=socket.SOCK_DGRAM) as sender:
                sender.bind((f"127.0.0.{index}", 0))
                channel = np.full((1, 64), index)
                sender.sendto(writers.encode_datagram(0x65, channel, bytes(6)), address)

    threading.Thread(target=send_datagrams, daemon=True).start()
    packets = list(itertools.islice(read_packets(f"udp://127.0.0.1:{address[1]}", "nexmon"), 6))
    is_done.set()
    assert len({x.layout for x in packets}) == 2
    assert len({(x.layout, x.amplitudes[0, 5]) for x in packets}) == 2
