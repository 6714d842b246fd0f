"""Labels that hold for periods of time, and the rows that they select. No I/O."""

import itertools
import math
import os
import zoneinfo
from datetime import UTC, datetime, timedelta, timezone, tzinfo
from typing import Annotated, Literal, NamedTuple

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.arrays import Floats, convert_array

DEFAULT_MAX_HOLD_SECONDS = 900.0
NO_LABEL = -1
# More rows of one label add little, and a door counter labels every row, day after day.
SAMPLES_PER_LABEL_AND_HOUR = 15

# Disjoint periods in ascending order, as (start, end) in Unix seconds. The end is excluded.
Coverage = list[tuple[float, float]]


class LabelResult(NamedTuple):
    label_count: int
    # The labels whose period holds a recorded row, and the number of these rows.
    matched_label_count: int
    matched_row_count: int
    # The samples that were added, corrected or removed.
    changed_sample_count: int
    # The times of the first and the last recorded row.
    recorded_span: tuple[float, float] | None

    @property
    def has_no_match(self) -> bool:
        return bool(self.label_count) and not self.matched_label_count


class LabelPeriods(msgspec.Struct, frozen=True):
    """One import. `source` identifies earlier imports, of which this may be a new version."""

    periods: Coverage
    labels: list[Annotated[int, msgspec.Meta(ge=NO_LABEL, lt=CLASS_COUNT)]]
    source: str | None = None
    replaces_source: bool = False
    # Whether the periods are in local time, like rows whose times have no offset.
    is_wall_clock: bool = False
    format_version: Literal[1] = 1
    # Whether a gap between two periods takes back the source's labels, as a deleted line does.
    clears_gaps: bool = True
    # Ascending indices of the periods whose label is unknown. They take back no earlier label.
    unknown_indices: list[int] = []
    # Whether the user has stated that the times of the rows are in UTC.
    has_utc_rows: bool = False
    # Whether each period ends with the next line or a limit, because its line gives no end.
    has_open_ends: bool = False
    # Whether the import changes nothing if none of its labels matches a row.
    requires_match: bool = False
    # The zone that the user has stated for the rows. See `encode_time_zone`.
    row_time_zone: str | int | None = None

    def __post_init__(self) -> None:
        if len(self.periods) != len(self.labels):
            raise ValueError(f"{len(self.periods)} periods have {len(self.labels)} labels")
        if not all(0 <= index < len(self.periods) for index in self.unknown_indices):
            raise ValueError(f"unknown_indices exceed the {len(self.periods)} periods")

    def list_cleared_periods(self, week_start: float) -> Coverage:
        """Return the periods in which this import takes back its source's earlier labels."""
        bounds = [-1, *([] if self.replaces_source else self.unknown_indices), len(self.periods)]
        runs = [self.periods[start + 1 : stop] for start, stop in itertools.pairwise(bounds)]
        if not (self.clears_gaps or self.replaces_source):
            return [period for run in runs for period in run]
        periods = [(run[0][0], run[-1][1]) for run in runs if run]
        if not self.replaces_source:
            return periods
        older = [(start, min(end, week_start)) for start, end in periods if start < week_start]
        return [*older, (week_start, np.inf)]


class PeriodError(ValueError):
    """The label at `index` is invalid."""

    def __init__(self, index: int, reason: str) -> None:
        super().__init__(f"labels[{index}]: {reason}")
        self.index, self.reason = index, reason


def create_periods(
    times: ArrayLike,
    labels: ArrayLike,
    end_times: ArrayLike | None,
    max_hold_seconds: float,
    source: str | os.PathLike[str] | None = None,
    replaces_source: bool = False,
) -> LabelPeriods:
    """Return the periods in order of time. Raises `ValueError`. See `Site.add_labels`."""
    values = convert_array(labels).astype(np.float64).ravel()
    starts = convert_times("times", times, len(values))
    _require_all(
        np.isnan(values) | np.isin(values, np.arange(CLASS_COUNT)),
        f"expected an integer from 0 to {CLASS_COUNT - 1}, or None",
    )
    _require_all(np.isfinite(starts), "its time is not finite")
    if not max_hold_seconds > 0:
        raise ValueError(f"max_hold_seconds is {max_hold_seconds}; expected more than 0")
    values = np.nan_to_num(values, nan=NO_LABEL)
    # Of several labels with one time, the newest holds. A list may have the newest first.
    order = np.arange(len(starts))[:: -1 if np.sign(np.diff(starts)).sum() < 0 else 1]
    order = order[np.argsort(starts[order], kind="stable")]
    if end_times is None:
        gaps = np.diff(starts[order])
        last_gap = np.median(gaps[gaps > 0]) if gaps.any() else max_hold_seconds
        next_starts = np.append(starts[order][1:], starts[order][-1:] + last_gap)
        ends = np.minimum(next_starts, starts[order] + max_hold_seconds)
    else:
        ends = convert_times("end_times", end_times, len(values))
        _require_all(np.isfinite(ends) & (ends > starts), "its end is not after its start")
        # The union of overlapping periods with one label becomes consecutive periods.
        ends, next_starts = np.maximum.accumulate(ends[order]), np.append(starts[order][1:], np.inf)
        is_valid = np.ones(len(values), bool)
        is_valid[order[1:]] = (ends <= next_starts)[:-1] | (np.diff(values[order]) == 0)
        _require_all(is_valid, "its period overlaps an earlier one that has another label")
        ends = np.minimum(ends, next_starts)
    # Adjacent periods share the object of their bound, which saves a fifth of the memory.
    bounds = starts[order].tolist()
    later_bounds = itertools.chain(itertools.islice(bounds, 1, None), [math.nan])
    periods = [
        (start, next_start if next_start == end else end)
        for start, end, next_start in zip(bounds, map(float, ends), later_bounds, strict=False)
    ]
    return LabelPeriods(
        periods,
        values[order].astype(int).tolist(),
        _convert_source(source),
        bool(replaces_source),
        has_open_ends=end_times is None,
    )


def convert_times(name: str, times: ArrayLike, count: int) -> NDArray[np.float64]:
    """Return `count` Unix times in seconds, or raise `ValueError`."""
    values = convert_array(times)
    if values.shape != (count,) or values.dtype.kind not in "iuf":
        raise ValueError(
            f"{name} has shape {values.shape} and type {values.dtype}; "
            f"expected {count} Unix times in seconds"
        )
    return values.astype(np.float64)


def convert_periods(periods: Coverage | Floats) -> Floats:
    """Return a `[period, 2]` array."""
    if isinstance(periods, np.ndarray):
        return periods
    bounds = itertools.chain.from_iterable(periods)
    return np.fromiter(bounds, np.float64, 2 * len(periods)).reshape(-1, 2)


def find_periods(periods: Coverage | Floats, times: NDArray[np.float64]) -> NDArray[np.intp]:
    """Return the index of the period that holds each of `times`, or -1."""
    starts, ends = convert_periods(periods).T
    indices = np.searchsorted(starts, times, "right") - 1
    return np.where(times < np.append(ends, -np.inf)[indices], indices, -1)


def convert_from_wall_clock(times: Floats, time_zone: tzinfo) -> Floats:
    """Return the Unix times at which a clock in `time_zone` first shows `times`, read as UTC."""
    # A zone's offset changes at a multiple of 15 minutes.
    steps, indices = np.unique(np.nan_to_num(times).clip(1e6, 1e11) // 900, return_inverse=True)
    clock_times = (datetime.fromtimestamp(900 * step, UTC) for step in steps.tolist())
    starts = np.array([time.replace(tzinfo=time_zone).timestamp() for time in clock_times])
    return np.asarray(times + (starts - 900 * steps)[indices])


def convert_to_clock_times(times: Floats, time_zone: tzinfo) -> Floats:
    """Invert `convert_from_wall_clock`. The second pass of a repeated hour becomes its end."""
    steps, indices = np.unique(np.nan_to_num(times).clip(1e6, 1e11) // 900, return_inverse=True)
    offsets, min_times = np.zeros(len(steps)), np.full(len(steps), -np.inf)
    for index, start in enumerate((900 * steps).tolist()):
        end = start
        while (time := datetime.fromtimestamp(end, time_zone)).fold:
            end += 900
        offsets[index] = time.replace(tzinfo=UTC).timestamp() - end
        if end > start:
            min_times[index] = end + offsets[index]
    return np.asarray(np.maximum(times + offsets[indices], min_times[indices]))


def encode_time_zone(time_zone: tzinfo) -> str | int:
    """Return the name of `time_zone` in tzdata, or its fixed offset in seconds."""
    if isinstance(time_zone, zoneinfo.ZoneInfo):
        return time_zone.key
    return int((time_zone.utcoffset(None) or timedelta()).total_seconds())


def decode_time_zone(value: str | int | None) -> tzinfo | None:
    """Invert `encode_time_zone`. Returns None if this device does not know the zone."""
    try:
        if isinstance(value, int):
            return timezone(timedelta(seconds=value))
        return zoneinfo.ZoneInfo(value) if value else None
    except (ValueError, OverflowError, OSError, zoneinfo.ZoneInfoNotFoundError):
        return None


def select_samples(
    times: NDArray[np.float64], labels: NDArray[np.int64], is_preferred: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    """Mark `SAMPLES_PER_LABEL_AND_HOUR` rows of each label and hour, by a hash of their times."""
    groups = times // 3600 * CLASS_COUNT + labels
    # Multiples of the golden ratio are spread evenly.
    order = np.lexsort((times % 3600 * 0.6180339887 % 1, ~is_preferred, groups))
    ranks = np.empty(len(times), np.intp)
    ranks[order] = np.arange(len(times)) - np.searchsorted(groups[order], groups[order])
    return ranks < SAMPLES_PER_LABEL_AND_HOUR


def _convert_source(source: object) -> str | None:
    """Return text that the state can store, or raise `ValueError`."""
    if source is None:
        return None
    if not isinstance(source, str | os.PathLike):
        raise ValueError(f"source is {source!r}; expected a string or a path")
    return os.fsdecode(source).encode(errors="backslashreplace").decode()


def _require_all(is_valid: NDArray[np.bool_], reason: str) -> None:
    if not is_valid.all():
        raise PeriodError(int(np.argmin(is_valid)), reason)
