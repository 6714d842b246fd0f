"""Labels that hold for periods of time, and the rows that they select. No I/O."""

from typing import Annotated, Literal, NamedTuple

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from protoblend.protocol.limits import CLASS_COUNT

DEFAULT_MAX_HOLD_SECONDS = 900.0
NO_LABEL = -1
# More rows of one label add little, and a door counter labels every row, day after day.
SAMPLES_PER_LABEL_AND_HOUR = 15
# A new version of a shorter import may have only its first time in common with the previous one.
_MIN_LONG_IMPORT_SIZE = 10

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


class LabelPeriods(msgspec.Struct, frozen=True):
    """One import. `source` identifies earlier imports, of which this may be a new version."""

    periods: Coverage
    labels: list[Annotated[int, msgspec.Meta(ge=NO_LABEL, lt=CLASS_COUNT)]]
    source: str | None = None
    replaces_source: bool = False
    # Whether the site's clocks may show local time, so that a row's time needs an offset.
    has_local_times: bool = False
    # Whether the periods are in local time, like rows whose times have no offset.
    is_wall_clock: bool = False
    format_version: Literal[1] = 1

    def __post_init__(self) -> None:
        if len(self.periods) != len(self.labels):
            raise ValueError(f"{len(self.periods)} periods have {len(self.labels)} labels")


class LabelSource(msgspec.Struct, frozen=True):
    """The periods that a source has labelled, and the span of its latest import."""

    coverage: Coverage = []
    latest_span: tuple[float, float] = (np.inf, -np.inf)

    def add_import(self, labels: LabelPeriods, oldest_time: float) -> "LabelSource":
        """Within its span, an import replaces earlier ones. So it does in the rest of a latest
        import that it overlaps, but not before its start, where a rolling export has dropped lines.
        """
        if not labels.replaces_source:
            self._validate_start(labels.periods)
        span = start, end = labels.periods[0][0], labels.periods[-1][1]
        if labels.replaces_source:
            start, end = -np.inf, np.inf
        elif start < self.latest_span[1] and self.latest_span[0] <= labels.periods[-1][0]:
            end = max(end, self.latest_span[1])
        periods = [(low, min(high, start)) for low, high in self.coverage if low < start]
        periods += [(max(low, end), high) for low, high in self.coverage if high > end]
        pairs = zip(labels.periods, labels.labels, strict=True)
        periods += [period for period, label in pairs if label != NO_LABEL]
        return LabelSource([item for item in merge_periods(periods) if item[1] > oldest_time], span)

    def _validate_start(self, periods: Coverage) -> None:
        """One time that is too early must not remove the labels of earlier imports."""
        if len(periods) < 2:
            return
        (start, gap_start), (gap_end, _) = periods[:2]
        is_new_version = self.latest_span[0] <= start and gap_end < self.latest_span[1]
        is_new_version |= self.latest_span[0] == start and len(periods) < _MIN_LONG_IMPORT_SIZE
        if not is_new_version and any(
            max(low, gap_start) < min(high, gap_end) for low, high in self.coverage
        ):
            raise ValueError(
                f"the earliest label is {(gap_end - start) / 3600:,.1f} hours before the next, so "
                "the labels that earlier imports gave between them would be removed. Correct its "
                "time, import it by itself, or replace all earlier labels (--replace)"
            )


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
    source: str | None = None,
    replaces_source: bool = False,
) -> LabelPeriods:
    """Return the periods in order of time. Raises `ValueError`. See `Site.add_labels`."""
    values = np.asarray(labels, np.float64).ravel()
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
    periods = list(zip(starts[order].tolist(), ends.tolist(), strict=True))
    return LabelPeriods(periods, values[order].astype(int).tolist(), source, replaces_source)


def convert_times(name: str, times: ArrayLike, count: int) -> NDArray[np.float64]:
    """Return `count` Unix times in seconds, or raise `ValueError`."""
    values = np.asarray(times)
    if values.shape != (count,) or values.dtype.kind not in "iuf":
        raise ValueError(
            f"{name} has shape {values.shape} and type {values.dtype}; "
            f"expected {count} Unix times in seconds"
        )
    return values.astype(np.float64)


def find_periods(periods: Coverage, times: NDArray[np.float64]) -> NDArray[np.intp]:
    """Return the index of the period that holds each of `times`, or -1."""
    starts, ends = np.reshape([*periods, (np.inf, -np.inf)], (-1, 2)).T
    indices = np.searchsorted(starts, times, "right") - 1
    return np.where(times < ends[indices], indices, -1)


def merge_periods(periods: Coverage) -> Coverage:
    merged: Coverage = []
    for start, end in sorted(periods):
        if merged and start <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(merged[-1][1], end)
        else:
            merged.append((start, end))
    return merged


def select_samples(times: NDArray[np.float64], labels: NDArray[np.int64]) -> NDArray[np.bool_]:
    """Mark `SAMPLES_PER_LABEL_AND_HOUR` rows of each label and hour, by a hash of their times."""
    groups = times // 3600 * CLASS_COUNT + labels
    # Multiples of the golden ratio are spread evenly.
    order = np.lexsort((times % 3600 * 0.6180339887 % 1, groups))
    ranks = np.empty(len(times), np.intp)
    ranks[order] = np.arange(len(times)) - np.searchsorted(groups[order], groups[order])
    return ranks < SAMPLES_PER_LABEL_AND_HOUR


def _require_all(is_valid: NDArray[np.bool_], reason: str) -> None:
    if not is_valid.all():
        raise PeriodError(int(np.argmin(is_valid)), reason)
