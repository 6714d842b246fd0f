"""`CsiExtractor`: turns a stream of packets into one row of features for each step."""

import collections
import logging
import math
from collections.abc import Hashable, Iterable, Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from protoblend.site.csi import binning, stillness
from protoblend.site.csi.binning import STEP_SECONDS, Bins, bin_packets
from protoblend.site.csi.features import (
    FEATURE_NAMES,
    WINDOW_SECONDS,
    WINDOW_STEP_COUNT,
    combine_streams,
    compute_features,
)
from protoblend.site.csi.packets import Packet
from protoblend.site.csi.sources import SourceTracker

FEW_PACKETS_STATUS, MIXED_SOURCES_STATUS = "few_packets", "mixed_sources"
# A larger step in time counts only once the next packet confirms it.
_MAX_TRUSTED_STEP_SECONDS = 1.0
# These two bound the memory. A packet that follows its link's last one sooner is not used.
_MIN_PACKET_INTERVAL_SECONDS, _MAX_LINK_COUNT = 0.004, 256
# The transmitter with the most packets is used. Their weight halves in two minutes.
_ACTIVITY_DECAY = 0.5 ** (STEP_SECONDS / 120)
# Each switch discards the window, so another transmitter needs this multiple of the activity.
_SWITCH_ACTIVITY_RATIO = 1.25
_FORGOTTEN_AFTER_STEP_COUNT = 15
# A window is mixed if its largest source has less than this share of the link's packets.
_MIN_UNMIXED_SHARE = 0.8

_logger = logging.getLogger("protoblend.site")


class CsiRow(NamedTuple):
    # The end of the window, on the clock of the packets.
    time: float
    # In the order of `CsiExtractor.feature_names`. None if the window has too few usable packets.
    features: NDArray[np.float64] | None
    # From 0.7 on, the last 96 s suggest a person who keeps still. None until they have passed.
    still_score: float | None = None

    @property
    def status(self) -> str:
        return FEW_PACKETS_STATUS if self.features is None else "ok"


class _MixedSourcesRow(CsiRow):
    """Has no `features` although packets arrived, because no single source sent enough.

    It is a subclass so that every row unpacks into three fields.
    """

    @property
    def status(self) -> str:
        return MIXED_SOURCES_STATUS


class _Step(NamedTuple):
    # By source.
    bins: dict[int, Bins]
    # By source. The key None counts the outliers.
    packet_counts: dict[int | None, int]


class _Link:
    """The packets of one transmitter, layout and shape."""

    def __init__(self, transmitter: str) -> None:
        self.transmitter = transmitter
        # Those of the current step.
        self.packets: list[Packet] = []
        self.activity, self.idle_step_count = 0.0, 0
        self._history = collections.deque[dict[int, Bins]](maxlen=stillness.HISTORY_STEP_COUNT)
        self._window = collections.deque([_Step({}, {})] * WINDOW_STEP_COUNT, WINDOW_STEP_COUNT)
        self._tracker = SourceTracker()
        # The window's sources. The selected one comes first, and then the busiest.
        self._sources: list[int] = []
        self.has_mixed_sources = False

    def end_step(self, start_time: float, is_selected: bool) -> None:
        step = _Step({}, {})
        if is_selected and (streams := binning.split_streams(self.packets)):
            for source, indices in self._tracker.group_packets(streams).items():
                if len(indices) >= binning.MIN_STEP_PACKET_COUNT:
                    step.bins[source] = bin_packets(streams.select_packets(indices), start_time)
                    step.packet_counts[source] = len(indices)
            step.packet_counts[None] = len(streams.times) - sum(step.packet_counts.values())
        self._window.append(step)
        self._rank_sources()
        self._history.append({key: stillness.coarsen_bins(x) for key, x in step.bins.items()})
        self.idle_step_count = 0 if self.packets else self.idle_step_count + 1
        self.packets = []

    def compute_features(self) -> Iterable[NDArray[np.float64]]:
        """Return the features of each stream, from the first source with enough packets."""
        for source in self._sources:
            bins = binning.join_bins([step.bins.get(source) for step in self._window])
            if bins and len(features := compute_features(bins)):
                return features
        return []

    def compute_still_score(self) -> float | None:
        if len(self._history) < stillness.HISTORY_STEP_COUNT or not self._sources:
            return None
        history = binning.join_bins([step.get(self._sources[0]) for step in self._history])
        return stillness.compute_still_score(history) if history else None

    def _rank_sources(self) -> None:
        counts = collections.defaultdict[int | None, float](float)
        for step in self._window:
            for source, count in step.packet_counts.items():
                counts[source] += count
        total = sum(counts.values())
        counts.pop(None, None)
        self.has_mixed_sources = max(counts.values(), default=0) < _MIN_UNMIXED_SHARE * total
        if self._sources and self._sources[0] in counts:
            counts[self._sources[0]] *= _SWITCH_ACTIVITY_RATIO
        self._sources = sorted((x for x in counts if x is not None), key=lambda x: -counts[x])


class CsiExtractor:
    """Computes a row from the last 8 s of packets, every 2 s. Not thread-safe.

    It uses the transmitter that has sent the most packets in recent minutes. After a gap of over
    8 s, or a step back in time, it starts anew. Its memory does not grow with time.
    """

    feature_names = FEATURE_NAMES

    def __init__(self) -> None:
        # The transmitter of the last row.
        self.transmitter: str | None = None
        self._links: dict[Hashable, _Link] = {}
        self._start_time = self._step_time = self._last_time = math.nan
        self._step_count = 0
        self._unconfirmed_packet: Packet | None = None
        self._still_score: float | None = None

    def extract_rows(self, packets: Iterable[Packet]) -> Iterator[CsiRow]:
        for packet in packets:
            yield from self.add_packet(packet)

    def add_amplitudes(
        self, time: float, amplitudes: ArrayLike, *, bandwidth_mhz: int = 20, transmitter: str = ""
    ) -> list[CsiRow]:
        """Add a packet from other hardware, and return the rows that it completes.

        `time` is in seconds. `amplitudes` is `[..., subcarrier]`, with any axes of antennas first.
        Its values are linear magnitudes or complex numbers.
        """
        values = np.asarray(amplitudes)
        subcarrier_count = values.shape[-1] if values.ndim and values.size else 0
        if values.dtype.kind not in "iufc" or subcarrier_count < binning.MIN_SUBCARRIER_COUNT:
            raise ValueError(
                f"amplitudes has shape {values.shape} and type {values.dtype}; expected numbers, "
                f"with at least {binning.MIN_SUBCARRIER_COUNT} subcarriers along the last axis"
            )
        values = np.abs(values) if values.dtype.kind == "c" else values
        if not 0 <= values.min() <= values.max() < 1e30:
            raise ValueError(
                f"amplitudes ranges from {values.min()} to {values.max()}; expected finite "
                "magnitudes of 0 or more, not decibels"
            )
        if not abs(time) < 1e11:
            raise ValueError(f"time is {time}; expected a finite number of seconds")
        rows = values.astype(np.float32).reshape(-1, subcarrier_count)
        band_count = max(int(bandwidth_mhz) // 20, 1)
        return self.add_packet(Packet(float(time), rows, transmitter, band_count, band_count))

    def add_packet(self, packet: Packet) -> list[CsiRow]:
        """Return the rows that `packet` completes, which is usually none."""
        previous, self._unconfirmed_packet = self._unconfirmed_packet, None
        if abs(packet.time - self._last_time) <= _MAX_TRUSTED_STEP_SECONDS:
            return self._accept_packet(packet)
        if previous is None or packet.time < previous.time - _MAX_TRUSTED_STEP_SECONDS:
            self._unconfirmed_packet = packet
            return []
        rows = []
        if not 0 < previous.time - self._last_time <= WINDOW_SECONDS:
            if previous.time > self._last_time:
                rows.append(CsiRow(self._step_time + STEP_SECONDS, None))
            self._links, self._step_count, self._still_score = {}, 0, None
            self._start_time = self._step_time = previous.time
        return rows + self._accept_packet(previous) + self.add_packet(packet)

    def _accept_packet(self, packet: Packet) -> list[CsiRow]:
        rows, time = [], packet.time
        while time >= self._step_time + STEP_SECONDS:
            if row := self._end_step():
                rows.append(row)
        self._last_time = time
        key = (packet.transmitter, packet.layout, packet.amplitudes.shape)
        if not (link := self._links.get(key)):
            if len(self._links) == _MAX_LINK_COUNT:
                del self._links[min(self._links, key=lambda key: self._links[key].activity)]
            link = self._links[key] = _Link(packet.transmitter)
        link.activity += 1
        packets = link.packets
        if time >= (
            packets[-1].time + _MIN_PACKET_INTERVAL_SECONDS if packets else self._step_time
        ):
            packets.append(packet)
        return rows

    def _select_link(self) -> _Link:
        """Return the busiest link, with a preference for those of the current transmitter."""

        def weigh_activity(link: _Link) -> float:
            is_current = link.transmitter == self.transmitter
            return link.activity * (_SWITCH_ACTIVITY_RATIO if is_current else 1)

        busiest = max(self._links.values(), key=weigh_activity, default=_Link(""))
        if self.transmitter not in (None, busiest.transmitter):
            _logger.warning(
                "the busiest transmitter changed from %s to %s, whose channel now gives the "
                "features; pass --transmitter to prevent that",
                self.transmitter,
                busiest.transmitter,
            )
        self.transmitter = busiest.transmitter
        return busiest

    def _end_step(self) -> CsiRow | None:
        busiest, streams = self._select_link(), list[NDArray[np.float64]]()
        for key, link in list(self._links.items()):
            link.end_step(self._step_time, link.transmitter == self.transmitter)
            link.activity *= _ACTIVITY_DECAY
            if link.idle_step_count > _FORGOTTEN_AFTER_STEP_COUNT:
                del self._links[key]
            elif link.transmitter == self.transmitter:
                streams.extend(link.compute_features())
        self._step_count += 1
        self._step_time = self._start_time + self._step_count * STEP_SECONDS
        if self._step_count < WINDOW_STEP_COUNT:
            return None
        if not self._step_count % WINDOW_STEP_COUNT:
            self._still_score = busiest.compute_still_score()
        if not streams:
            row_class = _MixedSourcesRow if busiest.has_mixed_sources else CsiRow
            return row_class(self._step_time, None)
        return CsiRow(self._step_time, combine_streams(np.array(streams)), self._still_score)
