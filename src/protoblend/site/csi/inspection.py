"""Summarizes a capture, and decides whether it is good enough to count with."""

import collections
from typing import Any, NamedTuple

from protoblend.site.csi.binning import MIN_SUBCARRIER_COUNT
from protoblend.site.csi.extractor import MIXED_SOURCES_STATUS, CsiExtractor
from protoblend.site.csi.features import WINDOW_SECONDS
from protoblend.site.csi.packets import MIN_UNIX_TIME
from protoblend.site.csi.reader import PacketReader

MIN_PACKETS_PER_SECOND = 20
_MIN_USABLE_SHARE = 0.8
# A longer step between two packets is a gap, and does not count toward the duration.
_MAX_STEP_SECONDS = 60


class TransmitterSummary(NamedTuple):
    address: str
    packet_count: int
    # Those of the most frequent layout and shape, which is what a window can compare.
    packets_per_second: float
    antenna_pair_count: int
    subcarrier_count: int


class Inspection(NamedTuple):
    seconds: float
    has_unix_time: bool
    # The busiest comes first.
    transmitters: list[TransmitterSummary]
    row_count: int
    usable_row_count: int
    mixed_row_count: int

    def find_problem(self) -> str | None:
        busiest = self.transmitters[0]
        if not self.row_count:
            return f"it is shorter than the {WINDOW_SECONDS:g} s of one row"
        if self.usable_row_count >= _MIN_USABLE_SHARE * self.row_count:
            return None
        if 2 * self.mixed_row_count > self.row_count - self.usable_row_count:
            return (
                "its packets alternate between channels, as of several transmitters, receivers or "
                "antennas, or are damaged, and no channel has enough packets; record one source"
            )
        if busiest.packets_per_second < MIN_PACKETS_PER_SECOND:
            return (
                f"the busiest transmitter sends {busiest.packets_per_second:.1f} comparable "
                f"packets a second; make it send at least {MIN_PACKETS_PER_SECOND}, better 50"
            )
        return (
            "most windows lack evenly spaced packets, or have fewer than "
            f"{MIN_SUBCARRIER_COUNT} subcarriers whose amplitude varies"
        )


def inspect_packets(packets: PacketReader, max_seconds: float | None = None) -> Inspection:
    extractor, seconds, last_time = CsiExtractor(), 0.0, None
    links = collections.defaultdict[str, collections.Counter[Any]](collections.Counter)
    rows = collections.Counter[str]()
    for packet in packets:
        if last_time is not None and abs(packet.time - last_time) <= _MAX_STEP_SECONDS:
            seconds = max(seconds + packet.time - last_time, 0)
        last_time = packet.time
        links[packet.transmitter][packet.layout, packet.amplitudes.shape] += 1
        rows.update(row.status for row in extractor.add_packet(packet))
        if max_seconds and seconds >= max_seconds:
            break
    transmitters = []
    for address, counts in links.items():
        (_, shape), count = counts.most_common(1)[0]
        rate = round(count / seconds, 1) if seconds else 0.0
        transmitters.append(TransmitterSummary(address, counts.total(), rate, *shape))
    transmitters.sort(key=lambda summary: -summary.packet_count)
    has_unix_time = (last_time or 0) >= MIN_UNIX_TIME
    row_counts = rows.total(), rows["ok"], rows[MIXED_SOURCES_STATUS]
    return Inspection(round(seconds, 1), has_unix_time, transmitters, *row_counts)
