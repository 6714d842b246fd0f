"""Public CSI recordings, read from clones in one directory. Their authors labelled them.

- github.com/RS2002/CSI-BERT2: WiCount, 0 to 3 people in one room.
- github.com/francescopace/espectre: an empty room, and a still or a moving person, in four rooms.
- github.com/vasilistzanis/Wifi-CSI-Human-Detection: no activity or a walk, in two rooms.
"""

import functools
import json
import zipfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np

from protoblend import CsiExtractor, read_packets
from protoblend.site.csi.packets import Packet, UptimeClock, compute_amplitudes


class Recording(NamedTuple):
    room: str
    count: int
    is_still: bool
    load_packets: Callable[[], list[Packet]]


def list_recordings(directory: Path) -> Iterator[Recording]:
    archive_path = directory / "CSI-BERT2/WiCount/WiCount.zip"
    for name in sorted(zipfile.ZipFile(archive_path).namelist()):
        if name.endswith(".csv"):
            load = functools.partial(_load_member, archive_path, name)
            yield Recording("wicount", int(name.split("/")[-2]), False, load)
    for path in sorted(directory.glob("Wifi-CSI-Human-Detection/*_csi_recv/datasets/*/*.txt")):
        room = "walk_livroom" if "livroom" in path.name else "walk_room1"
        yield Recording(room, int("walk" in path.name), False, functools.partial(_load_text, path))
    index = json.loads((directory / "espectre/data/dataset_info.json").read_text())
    for kind, files in index["files"].items():
        for file in files:
            load = functools.partial(
                _load_arrays, directory / "espectre/data" / kind / file["filename"]
            )
            yield Recording(file["environment"], int(kind != "empty"), "static" in kind, load)


def extract_rows(packets):
    return list(CsiExtractor().extract_rows(packets))


def stack_features(rows):
    return np.array([row.features for row in rows if row.features is not None], np.float32)


def _load_text(source):
    return list(read_packets(source, "esp32"))


def _load_member(archive_path, name):
    return _load_text(zipfile.ZipFile(archive_path).open(name))


def _load_arrays(path):
    arrays, clock = np.load(path), UptimeClock()
    counters = arrays["wifi_rx_ts_us" if "wifi_rx_ts_us" in arrays else "device_ticks_us"]
    return [
        Packet(clock.convert_counter(counter), amplitudes[None], invalid_indices=(0, 1))
        for counter, amplitudes in zip(
            counters.tolist(), compute_amplitudes(arrays["csi_data"]), strict=True
        )
    ]
