"""Formats the agent's counts as CSV or JSON Lines, for each row or for each period of time."""

import collections
import math
from collections.abc import Iterable
from typing import Literal, NamedTuple

import msgspec

from protoblend.site.model.counting.classifier import OK
from protoblend.site.rounds import NO_DATA_STATUS


class Count(NamedTuple):
    """The result for one row. The values are None if the row has no count."""

    # None in a report of silence.
    row: int | None
    time: float | None
    value: int | None
    low: int | None
    high: int | None
    status: str


class _Period:
    """Histograms of a period's counts, so that its length does not affect memory."""

    def __init__(self) -> None:
        self.last_row: int | None = None
        # By the row's count and status.
        self.row_counts = collections.Counter[tuple[int | None, str]]()
        self.histograms = [collections.Counter[int]() for _ in range(3)]

    def add_count(self, count: Count) -> None:
        self.last_row = count.row
        self.row_counts[count.value, count.status] += 1
        for histogram, value in zip(self.histograms, count[2:5], strict=True):
            if value is not None:
                histogram[value] += 1

    def summarize_counts(self, start_time: float) -> Count:
        """The medians and their status. No values unless half of the rows have one."""
        has_values = 2 * self.histograms[0].total() >= self.row_counts.total()
        value, low, high = (_find_median(item) if has_values else None for item in self.histograms)
        return Count(self.last_row, start_time, value, low, high, self._select_status(value))

    def _select_status(self, value: int | None) -> str:
        """Return `ok` if most rows are `ok`, both of the period and of those with count `value`.

        Otherwise return the most frequent other status of the first of them that fails.
        """
        at_value, overall = collections.Counter[str](), collections.Counter[str]()
        for (row_value, status), row_count in self.row_counts.items():
            overall[status] += row_count
            at_value[status] += row_count * (row_value == value)
        for statuses in at_value, overall:
            if statuses.pop(OK, 0) <= statuses.total():
                return statuses.most_common()[0][0]
        return OK


class CountFormatter:
    def __init__(
        self,
        site_id: str,
        output_format: Literal["csv", "jsonl"],
        *,
        has_details: bool,
        period_seconds: float | None,
    ) -> None:
        self._site_id = site_id
        self._is_csv = output_format == "csv"
        self._names = ["row", "time", "count", "low", "high", "status"]
        if self._is_csv and not has_details:
            del self._names[3:]
        self.header = ",".join(self._names) + "\n" if self._is_csv else ""
        # Plain CSV repeats the input's time, and leaves it empty if there is none.
        self.needs_times = bool(period_seconds) or not self._is_csv
        self.period_seconds = period_seconds
        # By their start times.
        self._open_periods = collections.defaultdict[float, _Period](_Period)
        self._last_start_time = math.nan

    def format_counts(self, counts: Iterable[Count]) -> str:
        """Return the lines for `counts`, or for the periods that they end."""
        if seconds := self.period_seconds:
            counts = [summary for count in counts for summary in self._add_count(count, seconds)]
        return "".join(map(self._format_count, counts))

    def format_open_periods(self) -> str:
        """Call this when no more rows are expected."""
        return "".join(map(self._format_count, self._close_periods(list(self._open_periods))))

    def format_silence(self, seconds: float) -> str:
        """Return the open periods, and a line without a count for the Unix time `seconds`."""
        step = self.period_seconds or 1
        count = Count(None, seconds // step * step, None, None, None, NO_DATA_STATUS)
        return self.format_open_periods() + self._format_count(count)

    def _add_count(self, count: Count, period_seconds: float) -> list[Count]:
        """A period ends with a row of the next one. After a jump in time, it takes two rows."""
        if count.time is None:
            # The time of a file's row is ambiguous.
            return [count]
        start_time = count.time // period_seconds * period_seconds
        self._open_periods[start_time].add_count(count)
        ended_times = [
            time
            for time in self._open_periods
            if time != start_time
            and (time != self._last_start_time or 0 < start_time - time < 1.5 * period_seconds)
        ]
        self._last_start_time = start_time
        return self._close_periods(ended_times)

    def _close_periods(self, start_times: list[float]) -> list[Count]:
        return [self._open_periods.pop(time).summarize_counts(time) for time in start_times]

    def _format_count(self, count: Count) -> str:
        time = int(count.time) if count.time is not None and count.time % 1 == 0 else count.time
        values = (count.row, time, *count[2 : len(self._names)])
        if self._is_csv:
            return ",".join("" if value is None else str(value) for value in values) + "\n"
        fields = {"site": self._site_id} | dict(zip(self._names, values, strict=True))
        return msgspec.json.encode(fields).decode() + "\n"


def _find_median(histogram: collections.Counter[int]) -> int:
    remaining_count = (histogram.total() + 1) // 2
    for value in sorted(histogram):
        if (remaining_count := remaining_count - histogram[value]) <= 0:
            break
    return value
