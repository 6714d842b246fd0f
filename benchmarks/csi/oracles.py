"""Compares the parsers' amplitudes with those of csiread and CSIKit, on their sample files.

    pip install csiread CSIKit .     # in a throwaway environment
    python -m benchmarks.csi.oracles DIRECTORY

DIRECTORY has clones of github.com/Gi-z/CSIKit and github.com/citysu/csiread.
"""

import sys
from pathlib import Path

import csiread
import numpy as np
from CSIKit.csi.frames.esp import ESP32CSIFrame
from CSIKit.reader import FeitCSIBeamformReader

from protoblend.site.csi.reader import read_packets


def read_esp32(path):
    """CSIKit's file reader fails at a cut line, so it gets the others one by one."""
    arrays = [line.partition(",[")[2] for line in path.read_text().splitlines()]
    arrays = [text for text in arrays if text.endswith("]") and len(text.split()) == 129]
    return [ESP32CSIFrame.parse_matrix(f"[{text}").reshape(1, -1) for text in arrays]


def read_esp32_without_header(path):
    reader = csiread.ESP32(str(path), if_report=False)
    reader.read()
    return reader.csi[:, None]


def read_nexmon(path):
    chips = [chip for chip in ("4339", "43455c0", "4358", "4366c0") if chip in path.name]
    default_chip = "4358" if path.stem == "example" else "43455c0"
    reader = csiread.Nexmon(str(path), chips[0] if chips else default_chip, 80, if_report=False)
    reader.read()
    return reader.csi[:, None]


def read_intel5300(path):
    reader = csiread.Intel(str(path), 3, 3, if_report=False)
    reader.read()
    shapes = zip(reader.csi, reader.Nrx, reader.Ntx, strict=True)
    return [csi[:, :rx, :tx].reshape(30, -1).T for csi, rx, tx in shapes]


def read_atheros(path):
    reader = csiread.Atheros(str(path), 3, 2, if_report=False)
    reader.read()
    return reader.csi.reshape(len(reader.csi), 56, -1).swapaxes(1, 2)


def read_feitcsi(path):
    frames = FeitCSIBeamformReader().read_file(str(path), interpolate=False).frames
    return [frame.csi_matrix.reshape(len(frame.csi_matrix), -1).T for frame in frames]


SAMPLES = [
    ("esp32", read_esp32, "CSIKit/CSIKit/data/esp32/example*"),
    ("esp32", read_esp32_without_header, "csiread/material/esp32/dataset/*"),
    ("nexmon", read_nexmon, "CSIKit/CSIKit/data/nexmon/*.pcap"),
    ("nexmon", read_nexmon, "csiread/material/nexmon/dataset/*"),
    ("intel5300", read_intel5300, "CSIKit/CSIKit/data/intel/*.dat"),
    ("intel5300", read_intel5300, "csiread/material/5300/dataset/*.dat"),
    ("atheros", read_atheros, "csiread/material/atheros/dataset/*"),
    ("feitcsi", read_feitcsi, "CSIKit/CSIKit/data/feitcsi/*"),
]


def compute_error(amplitudes, expected, format_name):
    """Relative to the peak. csiread scales Nexmon's floats to 11 bits, and truncates them."""
    if not expected.any():
        return float(amplitudes.any())
    if format_name == "nexmon":
        amplitudes = amplitudes * 2 ** np.round(np.log2(expected.max() / amplitudes.max()))
    return np.abs(amplitudes - expected).max() / expected.max()


def main():
    has_failed = False
    for format_name, read_expected, pattern in SAMPLES:
        for path in sorted(Path(sys.argv[1]).glob(pattern)):
            reader, expected = read_packets(path, format_name), read_expected(path)
            packets = list(reader)
            error = max(
                compute_error(packet.amplitudes, np.abs(csi), format_name)
                for packet, csi in zip(packets, expected, strict=False)
            )
            has_failed |= len(packets) != len(expected) or not error < 2e-3
            print(
                f"{format_name:10}{path.name:36}{len(packets):6} of {len(expected):6} packets, "
                f"error {error:.1e}, skipped {reader.format_skip_counts()}"
            )
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
