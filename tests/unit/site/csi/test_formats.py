"""What each tool's source says of its records. test_reader.py has the framing."""

import base64
import io
import struct

import numpy as np
import pytest

from protoblend import read_packets
from protoblend.simulation.csi import writers
from protoblend.site.csi import binning
from protoblend.site.csi.formats import atheros, esp32, feitcsi, nexmon
from tests.unit.site.csi.test_reader import describe_packets, generate_parts, read_bytes

VALUES = list(range(-64, 64))


def format_line(columns, values=VALUES, array=None, **cells):
    cells = {"local_timestamp": 5_000_000, "len": len(values)} | cells
    metadata = ",".join(str(cells.get(name, 0)) for name in columns)
    array = array or f'"{values}"'.replace(" ", "")
    return f"CSI_DATA,7,{writers.TRANSMITTER},{metadata},{array}\r\n".encode()


OWN_COLUMNS = ["rssi", "local_timestamp", "len"]
LOGS = {
    "uptime with an exponent": format_line(
        esp32.TOOL_COLUMNS, array=str(VALUES).replace(",", ""), real_timestamp="1.00001e+06"
    ),
    "esp-radar": format_line(esp32.RADAR_COLUMNS),
    "esp-radar in Base64": format_line(
        esp32.RADAR_COLUMNS, array=base64.b64encode(np.int8(VALUES)).decode()
    ),
    "own header": b"type,id,mac,rssi,local_timestamp,len,data\r\n" + format_line(OWN_COLUMNS),
}


@pytest.mark.parametrize("name", LOGS)
def test_each_esp32_log_gives_the_same_packet(name):
    expected = describe_packets(read_bytes("esp32", format_line(esp32.ESP_CSI_COLUMNS))[0])
    assert describe_packets(read_bytes("esp32", LOGS[name])[0]) == expected


@pytest.mark.parametrize(
    ("columns", "name"),
    [(esp32.C6_COLUMNS, "rx_format"), (esp32.ESP_CSI_COLUMNS, "secondary_channel")],
)
def test_esp32_frame_formats_have_different_layouts(columns, name):
    log = format_line(columns, **{name: 1}) + format_line(columns, **{name: 2})
    assert len({x.layout for x in read_bytes("esp32", log)[0]}) == 2


def create_legacy_frames(amplitude, subcarrier_count):
    """Return `[packet, component]`."""
    phases = np.linspace(0, 6, 40)[:, None] + np.linspace(0, 5, subcarrier_count)
    return np.round((amplitude * np.exp(1j * phases)).view(float)).astype("<i2")


def format_12_bit_log(components, gain=1):
    rows = np.pad((components & 0xFFF).view(np.int8), [(0, 0), (0, 2)]) * float(gain)
    return b"".join(format_line(esp32.C6_COLUMNS, row.astype(int).tolist()) for row in rows)


@pytest.mark.parametrize("amplitude", [20, 200, 1500])
def test_12_bit_components_are_joined(amplitude):
    packets, skip_counts = read_bytes(
        "esp32", format_12_bit_log(create_legacy_frames(amplitude, 26))
    )
    assert not skip_counts
    assert np.allclose([x.amplitudes for x in packets], np.full((40, 1, 26), amplitude), atol=1)


@pytest.mark.parametrize("gain", [0.4, 0.9, 1.2, 3])
def test_12_bit_components_with_scaled_bytes_are_refused(gain):
    with pytest.raises(ValueError, match=r"40 \(12-bit .* CSI_FORCE_LLTF\)"):
        read_bytes("esp32", format_12_bit_log(create_legacy_frames(200, 26), gain))


@pytest.mark.parametrize("amplitude", [8, 100])
def test_8_bit_components_of_the_same_length_are_not_joined(amplitude):
    rows = create_legacy_frames(amplitude, 53).tolist()
    packets, _ = read_bytes("esp32", b"".join(format_line(esp32.C6_COLUMNS, x) for x in rows))
    assert np.allclose([x.amplitudes for x in packets], np.full((40, 1, 53), amplitude), atol=1)


@pytest.mark.parametrize("chip", nexmon.FLOAT_BITS)
@pytest.mark.parametrize(("chanspec", "count", "offset"), [(0xD024, 64, 28), (0xE02A, 256, 0)])
def test_nexmon_status_words_are_no_subcarriers(chip, chanspec, count, offset):
    header = nexmon.HEADER.pack(nexmon.MAGIC, bytes(6), 0, chanspec, chip)
    # Each word, the status included, decodes to an ordinary amplitude.
    words = np.random.default_rng(0).integers(40, 60, (16, count), "<u4") << 6
    packets = [nexmon.decode_datagram(header + row.tobytes(), "", 0, {}) for row in words]
    is_used = binning.split_streams(packets).is_used.ravel()
    assert not is_used[offset : offset + 3].any()
    assert is_used[3:27].all()


@pytest.mark.parametrize("frame", [b"\x00\x03abc", b"\x88\x6c" + bytes(99), b"\x08\x00short"])
def test_other_frames_in_a_pcap_file_cost_no_packet(frame):
    preamble, *parts = generate_parts("nexmon")
    record = struct.pack("<4I", 1, 2, 12 + len(frame), 12 + len(frame)) + bytes(12) + frame
    packets, skip_counts = read_bytes("nexmon", (2 * record).join([preamble, *parts, b""]))
    expected, _ = read_bytes("nexmon", b"".join([preamble, *parts]))
    assert describe_packets(packets) == describe_packets(expected)
    assert skip_counts == {"other traffic": 12}


def create_intel_record(code, body):
    return struct.pack(">HB", 1 + len(body), code) + body


@pytest.mark.parametrize(
    ("code", "size"), [(0xC0, 60), (0xC1, 10), (0xC1, 3839), (0xC3, 200), (0xD0, 4), (0x1C, 40)]
)
def test_other_records_in_an_intel_log_cost_no_packet(code, size):
    _, *parts = generate_parts("intel5300")
    data = (2 * create_intel_record(code, bytes(size))).join(parts)
    packets, skip_counts = read_bytes("intel5300", data)
    expected, _ = read_bytes("intel5300", b"".join(parts))
    assert describe_packets(packets) == describe_packets(expected)
    assert set(skip_counts) == {"no CSI"}


def test_the_frames_of_an_intel_log_name_the_transmitter():
    _, *parts = generate_parts("intel5300")
    frames = [create_intel_record(0xC1, bytes(10) + bytes([2, 0, 0, 0, 0, x, 9])) for x in (1, 2)]
    data = b"".join([frames[0], parts[0], frames[1], parts[1], parts[2]])
    packets, _ = read_bytes("intel5300", data)
    assert [x.transmitter for x in packets] == [
        writers.TRANSMITTER,
        writers.FOREIGN_TRANSMITTER,
        "",
    ]
    _, skip_counts = read_bytes("intel5300", data, writers.TRANSMITTER)
    assert skip_counts == {"other transmitter": 1, "no address": 1}


RECORDS_WITHOUT_CSI = {
    "atheros": atheros.HEADERS[0].pack(1025, 7, 0, 2437, 0, 56, 1, 0, 1000) + bytes(1000),
    "intel5300": create_intel_record(0xC1, bytes(1000)),
}


@pytest.mark.parametrize("name", RECORDS_WITHOUT_CSI)
def test_a_log_may_start_with_many_records_without_csi(name):
    start = 400 * RECORDS_WITHOUT_CSI[name]
    reader = read_packets(io.BytesIO(start + b"".join(generate_parts(name))), None)
    assert (len(list(reader)), reader.format, set(reader.skip_counts)) == (5, name, {"no CSI"})
    with pytest.raises(ValueError, match=rf"no {name} packet.*\(no CSI\)"):
        read_bytes(name, start)


@pytest.mark.parametrize("bit", [14, 17, 19, 23])
def test_feitcsi_antennas_and_beamforming_change_the_layout(bit):
    _, first, second, *_ = generate_parts("feitcsi")
    *fields, flags = feitcsi.HEADER.unpack_from(second)
    second = feitcsi.HEADER.pack(*fields, flags ^ 1 << bit) + second[feitcsi.HEADER.size :]
    assert len({x.layout for x in read_bytes("feitcsi", first + second)[0]}) == 2
