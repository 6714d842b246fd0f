"""Which source has given which label for which time. No I/O.

A time has the latest label that its source has not taken back. Repeating a label does not renew
it, except over a label from version 0.3.0. See journal/label-ledger.md.
"""

import bisect
import math
from collections.abc import Iterable, Iterator, Mapping
from typing import Annotated, NamedTuple, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.labels import NO_LABEL, Coverage, LabelPeriods, find_periods

_HOUR_SECONDS = 3600
# A new version of a shorter import may have only its first time in common with the previous one.
_MIN_LONG_IMPORT_SIZE = 10


class Period(NamedTuple):
    start: float
    end: float
    # `NO_LABEL` if it is unknown, because version 0.3.0 imported it.
    label: Annotated[int, msgspec.Meta(ge=NO_LABEL, lt=CLASS_COUNT)]


class Layer(NamedTuple):
    """Disjoint periods in ascending order. A label without a source cannot be taken back."""

    source: str | None
    periods: list[Period]
    # Whether the source labelled these times with version 0.3.0, which did not store its labels.
    # Any of them may be a repeat, so they lie below other layers, and any import overrides them.
    is_released: bool = False


class ReleasedSource(msgspec.Struct, frozen=True):
    """What version 0.3.0 stored of a source."""

    coverage: Coverage = []
    latest_span: tuple[float, float] = (math.inf, -math.inf)


class LabelLedger(NamedTuple):
    """Immutable. `times` are always those of recorded rows, in ascending order."""

    # The layers of each hour, oldest first. An import changes only the hours that it concerns.
    hours: Mapping[int, list[Layer]] = {}
    # The span of each source's latest import.
    latest_spans: Mapping[str, tuple[float, float]] = {}

    @classmethod
    def from_released(
        cls, sources: Mapping[str, ReleasedSource], times: NDArray[np.float64]
    ) -> Self:
        ledger = cls(latest_spans={name: source.latest_span for name, source in sources.items()})
        for name, source in sources.items():
            periods = [Period(start, end, NO_LABEL) for start, end in source.coverage]
            ledger = ledger.add_layer(name, periods, times, is_released=True)
        return ledger

    def find_labels(self, times: NDArray[np.float64]) -> tuple[NDArray[np.int64], list[str | None]]:
        """Return the label of each of `times`, or `NO_LABEL`, and its source."""
        labels, sources = np.full(len(times), NO_LABEL), np.full(len(times), None)
        for hour, layers in self.hours.items():
            rows = _find_hour(times, hour)
            for source, periods, _ in layers:
                indices = find_periods([period[:2] for period in periods], times[rows])
                is_found = indices >= 0
                labels[rows][is_found] = np.array([item.label for item in periods])[
                    indices[is_found]
                ]
                sources[rows][is_found] = source
        return labels, sources.tolist()

    def list_released_sources(self, seconds: float) -> list[str | None]:
        """Return the sources that may have labelled `seconds` last with version 0.3.0, top first.

        Their layers are in the order of their latest imports, which holds only for those.
        """
        sources = list[str | None]()
        for source, periods, _ in reversed(self.hours.get(int(seconds // _HOUR_SECONDS), [])):
            for start, end, label in periods:
                if start <= seconds < end:
                    if label != NO_LABEL:
                        return sources
                    sources.append(source)
                    low, high = self.latest_spans.get(source or "", (math.inf, -math.inf))
                    if low <= seconds < high:
                        return sources
        return sources

    def select_source(self, source: str | None) -> Self:
        hours = {
            hour: [layer for layer in layers if layer.source == source]
            for hour, layers in self.hours.items()
        }
        return self._replace(hours=hours)

    def add_import(
        self, labels: LabelPeriods, cleared: Coverage, times: NDArray[np.float64]
    ) -> Self:
        """Take back the source's labels in `cleared`, and add `labels`. Raises `ValueError`.

        Also forgets the hours that have no recorded row any longer.
        """
        recorded_hours = set(_list_hours(times))
        hours = {hour: layers for hour, layers in self.hours.items() if hour in recorded_hours}
        spans, source = dict(self.latest_spans), labels.source
        pairs = zip(labels.periods, labels.labels, strict=True)
        periods = [Period(*period, label) for period, label in pairs if label != NO_LABEL]
        released: Coverage = []
        if source is not None:
            if labels.clears_gaps and not labels.replaces_source:
                self._validate_start(source, labels.periods)
            if not labels.replaces_source:
                # A label that the source repeats stays below any later correction.
                changed = _invert_periods(self._find_repeats(source, periods))
                released = self._find_possible_repeats(source, periods)
                periods = list(_clip_periods(periods, changed))
                gaps = [Period(*period, NO_LABEL) for period in cleared]
                cleared = [period[:2] for period in _clip_periods(gaps, changed)]
            hours = _remove_periods(hours, source, cleared)
            if labels.periods:
                spans[source] = labels.periods[0][0], labels.periods[-1][1]
        ledger = self._replace(hours=hours)
        for kept, is_released in (released, True), (_invert_periods(released), False):
            clipped = list(_clip_periods(periods, kept))
            ledger = ledger.add_layer(source, clipped, times, is_released=is_released)
        sources = {layer.source for layers in ledger.hours.values() for layer in layers}
        return ledger._replace(
            latest_spans={name: spans[name] for name in spans if name in sources}
        )

    def add_layer(
        self,
        source: str | None,
        periods: list[Period],
        times: NDArray[np.float64],
        *,
        is_released: bool = False,
    ) -> Self:
        """Put `periods` over the other labels, as far as they are in hours with recorded rows.

        With `is_released`, they stay below the layers without it.
        """
        hours = dict(self.hours)
        for hour in _list_hours(times):
            bounds = hour * _HOUR_SECONDS, (hour + 1) * _HOUR_SECONDS
            new = _merge_periods(_clip_periods(periods, [bounds]))
            indices = find_periods([period[:2] for period in new], times[_find_hour(times, hour)])
            if new := [new[index] for index in np.unique(indices[indices >= 0])]:
                # A source has one label for each time.
                covered = [period[:2] for period in new]
                layers = _remove_periods({hour: hours.get(hour, [])}, source, covered).get(hour, [])
                upper = [layer for layer in layers if is_released and not layer.is_released]
                layers = [layer for layer in layers if layer.is_released or not is_released]
                if layers and layers[-1].source == source and layers[-1].is_released == is_released:
                    layers, new = layers[:-1], _merge_periods(sorted(layers[-1].periods + new))
                hours[hour] = [*layers, Layer(source, new, is_released), *upper]
        return self._replace(hours=hours)

    def _list_periods(self, source: str, *, only_released: bool = False) -> list[Period]:
        layers = (layer for layers in self.hours.values() for layer in layers)
        layers = (layer for layer in layers if layer.is_released or not only_released)
        return sorted(period for layer in layers if layer[0] == source for period in layer.periods)

    def _find_possible_repeats(self, source: str, periods: list[Period]) -> Coverage:
        """Return the times of the released layers of `source`, except in edited `periods`.

        A period is edited if `source` is known to have given another label to any part of it.
        """
        released = self._list_periods(source, only_released=True)
        known = [period for period in released if self._is_label_known(source, period)]
        edited = [
            new[:2]
            for new in periods
            if any(old.label != new.label for old in _clip_periods(known, [new[:2]]))
        ]
        return [period[:2] for period in _clip_periods(released, _invert_periods(edited))]

    def _is_label_known(self, source: str, period: Period) -> bool:
        """A label that was inferred from a sample may be that of another source that has it."""
        if period.label == NO_LABEL:
            return False
        return period != create_row_period(period.start, period.label) or not any(
            start <= period.start < end and label == period.label
            for layer in self.hours[int(period.start // _HOUR_SECONDS)]
            if layer.is_released and layer.source != source
            for start, end, label in layer.periods
        )

    def _find_released_coverage(self) -> Coverage:
        """Return the times whose top layer has `is_released`."""
        coverage: Coverage = []
        for layers in self.hours.values():
            visible = list[Period]()
            for _, periods, is_released in layers:
                if visible:
                    gaps = _invert_periods([period[:2] for period in periods])
                    visible = list(_clip_periods(visible, gaps))
                if is_released:
                    visible = sorted(visible + periods)
            coverage += [period[:2] for period in visible]
        return sorted(coverage)

    def _find_repeats(self, source: str, periods: list[Period]) -> Coverage:
        """Return the parts of `periods` that repeat a label of `source`, and do not renew it."""
        periods = list(_clip_periods(periods, _invert_periods(self._find_released_coverage())))
        return [
            new[:2]
            for old in self._list_periods(source)
            for new in _clip_periods(periods, [old[:2]])
            if new.label == old.label
        ]

    def _validate_start(self, source: str, periods: Coverage) -> None:
        """One time that is too early must not remove the labels of earlier imports."""
        if len(periods) < 2:
            return
        (start, gap_start), (gap_end, _) = periods[:2]
        latest_start, latest_end = self.latest_spans.get(source, (math.inf, -math.inf))
        is_new_version = latest_start <= start and gap_end < latest_end
        is_new_version |= latest_start == start and len(periods) < _MIN_LONG_IMPORT_SIZE
        earlier_periods = _clip_periods(self._list_periods(source), [(gap_start, gap_end)])
        if not is_new_version and any(earlier_periods):
            raise ValueError(
                f"the earliest label is {(gap_end - start) / 3600:,.1f} hours before the next, so "
                "the labels that earlier imports gave between them would be removed. Correct its "
                "time, import it by itself, or replace all earlier labels (--replace)"
            )


def create_row_period(seconds: float, label: int) -> Period:
    return Period(seconds, math.nextafter(seconds, math.inf), label)


def _list_hours(times: NDArray[np.float64]) -> list[int]:
    # The limit leaves out times whose hour has no exact bounds in float64.
    return [int(hour) for hour in np.unique(times[np.abs(times) < 2**52] // _HOUR_SECONDS)]


def _find_hour(times: NDArray[np.float64], hour: int) -> slice:
    return slice(*times.searchsorted([hour * _HOUR_SECONDS, (hour + 1) * _HOUR_SECONDS]))


def _invert_periods(periods: Coverage) -> Coverage:
    bounds = [-math.inf, *(bound for period in periods for bound in period), math.inf]
    return [
        (start, end) for start, end in zip(bounds[::2], bounds[1::2], strict=True) if start < end
    ]


def _remove_periods(
    hours: Mapping[int, list[Layer]], source: str | None, removed: Coverage
) -> dict[int, list[Layer]]:
    """Return `hours` without the labels that `source` has given in `removed`."""
    kept, result = _invert_periods(removed), {}
    for hour, layers in hours.items():
        clipped = (
            layer._replace(periods=list(_clip_periods(layer.periods, kept)))
            if layer[0] == source
            else layer
            for layer in layers
        )
        if remaining := [layer for layer in clipped if layer.periods]:
            result[hour] = remaining
    return result


def _clip_periods(periods: list[Period], kept: Coverage) -> Iterator[Period]:
    """Yield the parts of `periods` that are in `kept`. Both are disjoint and ascending."""
    if not (periods and kept):
        return
    first_index = bisect.bisect_right(periods, kept[0][0], key=lambda period: period.end)
    last_index = bisect.bisect_left(periods, kept[-1][1], key=lambda period: period.start)
    for start, end, label in periods[first_index:last_index]:
        index = bisect.bisect_right(kept, start, key=lambda bounds: bounds[1])
        while index < len(kept) and kept[index][0] < end:
            if (low := max(start, kept[index][0])) < (high := min(end, kept[index][1])):
                yield Period(float(low), float(high), label)
            index += 1


def _merge_periods(periods: Iterable[Period]) -> list[Period]:
    """Join adjacent periods that have the same label."""
    merged: list[Period] = []
    for period in periods:
        if merged and (merged[-1].end, merged[-1].label) == (period.start, period.label):
            period = period._replace(start=merged.pop().start)
        merged.append(period)
    return merged
