"""Fuzz targets for the CSI parsers, and for the extractor behind them."""

import functools
import io

import numpy as np

from protoblend import CsiExtractor, read_packets
from protoblend.simulation.csi.room import Period, Room
from protoblend.simulation.csi.writers import DEVICES, generate_capture
from protoblend.site.csi.reader import FORMAT_NAMES
from tests.support.fuzzing.target import Target

_METADATA = b"CSI_DATA,1,02:00:00:00:00:01,7,106,"
# Records that the simulator does not write.
_EXTRA_SEEDS = {
    "esp32": [
        b"type,id,mac,local_timestamp,len,data\n" + _METADATA + array + b"\n"
        for array in (b"[" + 26 * b"-99,15,70,0," + b"0,0]", 35 * b"AQ8C" + b"AA==")
    ],
    "intel5300": [9 * (b"\0\x21\xc1" + bytes(32) + b"\0\x05\xd0" + bytes(4))],
}


def check_capture(format_name, data):
    try:
        packets = list(read_packets(io.BytesIO(data), format_name))
    except ValueError as error:
        assert str(error).startswith(("the input", "the first", "the pcap"))  # noqa: PT017
        return False
    assert all(np.isfinite(packet.amplitudes).all() for packet in packets)
    # The packets, spread over one window and a little more.
    times = np.arange(0, 8.2, 0.04)
    window = [packets[index % len(packets)]._replace(time=t) for index, t in enumerate(times)]
    for row in CsiExtractor().extract_rows(window + packets):
        assert row.features is None or np.isfinite(row.features).all()
    return True


def create_target(format_name):
    names = [name for name, device in DEVICES.items() if device.format == format_name]
    captures = (generate_capture(name, Room(), [Period(0.08)], has_faults=False) for name in names)
    seeds = [b"".join(capture) for capture in captures]
    seeds += [extra + seeds[0] for extra in _EXTRA_SEEDS.get(format_name, [])]
    return Target(seeds, functools.partial(check_capture, format_name), 300)


TARGETS = {f"csi-{name}": create_target(name) for name in FORMAT_NAMES}
