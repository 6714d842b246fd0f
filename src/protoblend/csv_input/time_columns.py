"""Selects the columns that make up a row's time."""

from protoblend.csv_input.cells import AmbiguousInputError, format_cell
from protoblend.csv_input.columns import ColumnOptions, ColumnPool
from protoblend.csv_input.headers import Header
from protoblend.csv_input.names import is_date_name, is_time_name
from protoblend.csv_input.times import Time, TimeParser

_MAX_DIFFERENCE_SECONDS = 5


class TimeColumns:
    """Takes the time's columns from `pool`. With `is_strict`, two candidates are an error.

    Otherwise `time`, or else the first, is used for as long as no other one contradicts it.
    """

    def __init__(
        self, header: Header, pool: ColumnPool, options: ColumnOptions, *, is_strict: bool
    ) -> None:
        times = [pool.take_column(options.time, "--time-column")] if options.time else []
        dates = [pool.take_column(options.date, "--date-column")] if options.date else []
        other_dates = pool.take_columns(lambda name: is_date_name(name) and is_time_name(name))
        other_times = pool.take_columns(is_time_name)
        times = times or sorted(other_times, key=lambda index: header.names[index] != "time")
        # A date such as `service_date` or `build_date` only completes a time of day.
        is_secondary = bool(options.time) or not (dates or other_dates)
        if not (times and is_date_name(header.cells[times[0]])):
            dates = dates or sorted(other_dates, key=lambda index: header.names[index] != "date")
            dates = dates or (pool.take_columns(is_date_name) if times else [])
        if is_strict:
            pool.select_candidate(times, "time", "--time-column")
            pool.select_candidate(dates, "date", "--date-column")
        # The time's column and then the date's, as far as they exist.
        self.indices = times[:1] + dates[:1]
        self.names = [header.names[index] for index in self.indices]
        name, date_name, *_ = [*self.names, "", ""]
        self.parser = TimeParser(
            name,
            options.time_format,
            options.time_zone,
            date_name=date_name,
            is_explicit=is_secondary,
        )
        self._others = [(i, header.names[i], TimeParser(header.names[i])) for i in times[1:]]

    def parse_time(self, cells: list[str]) -> Time:
        time = self.parser.parse_time(*[cells[index] for index in self.indices])
        for index, name, parser in self._others:
            try:
                seconds, kind, _ = parser.parse_time(cells[index])
            except ValueError:
                continue
            if kind is time.kind and abs(seconds - time.seconds) > _MAX_DIFFERENCE_SECONDS:
                raise AmbiguousInputError(
                    f"{format_cell(name, cells[index])}, which differs from "
                    f"{self.names[0][:40]!r}; pass one of them as --time-column"
                )
        return time
