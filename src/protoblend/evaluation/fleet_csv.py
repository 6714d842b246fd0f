"""A fleet that is read from one CSV file, whose last labelled day is held out."""

import array
import logging
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from protoblend.csv_input.cells import parse_text
from protoblend.csv_input.columns import ColumnOptions
from protoblend.csv_input.outliers import find_isolated_times, find_misplaced_times
from protoblend.csv_input.records import open_csv
from protoblend.csv_input.rows import (
    COUNTER_ROW_COUNT,
    InvalidRow,
    Row,
    RowReader,
    find_counter_columns,
)
from protoblend.csv_input.times import TimeKind, TimeParser, format_time
from protoblend.evaluation.sources import SiteData, SiteInfo, validate_tags
from protoblend.protocol.uploads import HARDWARE_TAG, ROOM_TYPE_TAG
from protoblend.runtime.text import CONTROL_CHARACTER
from protoblend.site.csi.reader import refuse_binary_capture
from protoblend.site.encoder import MAX_FEATURE_COUNT

SITE_COLUMN = "site"
_MAX_REPORTED_ROW_COUNT = 5
_DAY_SECONDS = 86400
_HOUR_SECONDS = 3600
_NO_LABEL = -1

_logger = logging.getLogger("protoblend.evaluation")


@dataclass
class _SiteRows:
    """One site's rows in file order. `indices` count the valid rows of the whole file."""

    indices: "array.array[int]" = field(default_factory=lambda: array.array("q"))
    tags: dict[str, str] = field(default_factory=dict)
    # In float64, which `find_counter_columns` needs.
    first_rows: list[NDArray[np.float64]] = field(default_factory=list)


class CsvFleet:
    """Rows before `test_start` (Unix seconds) are for training. Later ones are counted in order."""

    def __init__(self, reader: RowReader, test_from: str | None, drops_counters: bool) -> None:
        if not reader.has_time_column:
            raise ValueError("the header names no time column; pass --time-column")
        if (feature_count := len(reader.feature_names)) > MAX_FEATURE_COUNT:
            raise ValueError(
                f"the header names {feature_count:,} features; the limit is {MAX_FEATURE_COUNT:,}"
            )
        self.unused_names = reader.list_unused_names()
        self.invalid_row_count = 0
        self.invalid_row_messages: list[str] = []
        self._sites: dict[str, _SiteRows] = {}
        self._features, self._labels, self._times, row_numbers = self._read_rows(reader)
        self._skip_outlying_times(row_numbers)
        self._site_ids = sorted(name for name, site in self._sites.items() if site.indices)
        for name in self._site_ids:
            if name.startswith("#") and name.lstrip("# ") in self._sites:
                raise ValueError(
                    f"row {row_numbers[self._sites[name].indices[0]]}: {name[:40]!r} is either a "
                    "site or a comment; rename the site, or delete its rows"
                )

        is_counter = np.zeros(len(reader.feature_names), bool)
        for site in self._sites.values() if drops_counters else ():
            is_counter |= find_counter_columns(np.array(site.first_rows))
        self._feature_indices = np.flatnonzero(~is_counter | is_counter.all())
        self.feature_names = [reader.feature_names[index] for index in self._feature_indices]
        if drops_counters:
            # Blends depend on the order of the features, which sites do not take from their files.
            sort_keys = [(len(name), name) for name in reader.feature_names]
            self._feature_indices = np.array(
                sorted(self._feature_indices.tolist(), key=lambda index: sort_keys[index])
            )
        self.counter_names = sorted({*reader.feature_names} - {*self.feature_names})

        is_labelled = self._labels != _NO_LABEL
        if not is_labelled.any():
            raise ValueError("no row has a label")
        if test_from is None:
            self.test_start = find_last_day_start(self._times[is_labelled])
        else:
            parser = TimeParser("--test-from", time_zone=reader.options.time_zone)
            self.test_start = parser.parse_time(test_from).seconds
        is_scored = is_labelled & (self._times >= self.test_start)
        if not is_scored.any():
            raise ValueError(f"no labelled row is as late as --test-from {test_from}")
        if is_scored.sum() == is_labelled.sum():
            raise ValueError(
                f"the held-out time from {format_time(self.test_start)} has every labelled row, "
                "which leaves none for training; add an earlier day, or pass --test-from"
            )
        # The row number in the file of each scored row.
        self.test_row_numbers = row_numbers[is_scored]
        self._test_row_indices = np.where(is_scored, is_scored.cumsum() - 1, -1)

    @property
    def site_count(self) -> int:
        return len(self._site_ids)

    def load_site(self, site_index: int) -> SiteData:
        site_id = self._site_ids[site_index]
        tags, rows = self._sites[site_id].tags, np.array(self._sites[site_id].indices)
        rows = rows[np.argsort(self._times[rows], kind="stable")]
        earlier, test = np.split(rows, [np.searchsorted(self._times[rows], self.test_start)])
        is_labelled = self._labels[earlier] != _NO_LABEL
        train = earlier[is_labelled]
        # No count depends on the rows after the last scored one.
        test = test[: np.flatnonzero(self._labels[test] != _NO_LABEL).max(initial=-1) + 1]
        return SiteData(
            info=SiteInfo(site_id, len(train), tags.get(ROOM_TYPE_TAG), tags.get(HARDWARE_TAG)),
            tags=tags,
            train_features=self._select_features(train),
            train_labels=self._labels[train],
            train_times=self._times[train],
            test_features=self._select_features(test),
            test_labels=self._labels[test],
            test_row_indices=self._test_row_indices[test],
            unlabelled_features=self._select_features(earlier[~is_labelled]),
        )

    def _select_features(self, rows: NDArray[np.int64]) -> NDArray[np.float32]:
        return self._features[rows].take(self._feature_indices, axis=1)

    def _read_rows(
        self, reader: RowReader
    ) -> tuple[NDArray[np.float32], NDArray[np.int64], NDArray[np.float64], NDArray[np.int64]]:
        """Fill `_sites`, and return the valid rows' features, labels, times and row numbers."""
        features, times = bytearray(), array.array("d")
        labels, numbers = array.array("q"), array.array("q")
        warm_up_count, warm_up_message, error_count = 0, "", 0
        # The number of the first row with each kind of time.
        kind_rows: dict[TimeKind, int] = {}
        for row in reader:
            if isinstance(row, InvalidRow) and row.is_warm_up:
                warm_up_count, warm_up_message = warm_up_count + 1, row.message
            elif isinstance(row, InvalidRow):
                error_count += 1
                self._skip_row(row.message)
            elif not (site_id := parse_text(f"row {row.number}: site", row.site or "")):
                self._skip_row(f"row {row.number}: site is ''; expected a name")
            elif CONTROL_CHARACTER.search(site_id):
                self._skip_row(f"row {row.number}: site {site_id!r:.40} has a control character")
            elif row.time is None:
                self._skip_row(f"row {row.number} has no time")
            else:
                self._add_site_row(site_id, row, len(labels))
                features += row.features.astype(np.float32).data
                labels.append(_NO_LABEL if row.label is None else row.label)
                times.append(row.time.seconds)
                kind_rows.setdefault(row.time.kind, row.number)
                numbers.append(row.number)
        if {TimeKind.NAIVE, TimeKind.ABSOLUTE} <= kind_rows.keys():
            raise ValueError(
                f"the time of row {kind_rows[TimeKind.ABSOLUTE]} has an offset, and that of row "
                f"{kind_rows[TimeKind.NAIVE]} has none; pass its zone as --time-zone"
            )
        if incomplete_count := reader.invalid_row_count - error_count:
            self.invalid_row_count += incomplete_count
            self.invalid_row_messages.append(
                f"the sites that lack a feature in every row; {warm_up_message}"
            )
        elif warm_up_count:
            _logger.warning("skipped %d first rows of sites that lack a feature", warm_up_count)
        if not labels:
            raise ValueError("; ".join(["no row is valid", *self.invalid_row_messages[:1]]))
        matrix = np.frombuffer(features, np.float32).reshape(len(labels), -1)
        return matrix, np.array(labels), np.array(times), np.array(numbers)

    def _skip_outlying_times(self, row_numbers: NDArray[np.int64]) -> None:
        """One wrong time could otherwise become the whole held-out day."""
        is_outlier = find_isolated_times(self._times)
        for site in self._sites.values():
            indices = np.array(site.indices)
            is_outlier[indices] |= find_misplaced_times(self._times[indices])
            site.indices = array.array("q", indices[~is_outlier[indices]].tobytes())
        self._labels[is_outlier] = _NO_LABEL
        for number, time in zip(row_numbers[is_outlier], self._times[is_outlier], strict=True):
            self._skip_row(f"row {number}: its time, {format_time(time)}, is far from the others")

    def _add_site_row(self, site_id: str, row: Row, index: int) -> None:
        site = self._sites.get(site_id) or self._sites.setdefault(site_id, _SiteRows())
        site.indices.append(index)
        if len(site.first_rows) < COUNTER_ROW_COUNT:
            site.first_rows.append(row.features)
        for name, text in row.tags:
            value = parse_text(f"row {row.number}: {name}", text)
            if name not in site.tags:
                site.tags[name] = value
                validate_tags(site.tags)
            elif site.tags[name] != value:
                raise ValueError(
                    f"row {row.number}: {name} is {value[:40]!r}, but earlier rows of site "
                    f"{site_id[:40]!r} have {site.tags[name]!r}"
                )

    def _skip_row(self, message: str) -> None:
        self.invalid_row_count += 1
        if self.invalid_row_count <= _MAX_REPORTED_ROW_COUNT:
            self.invalid_row_messages.append(message)


def load_fleet_csv(
    path: str | Path,
    columns: ColumnOptions | None = None,
    test_from: str | None = None,
    *,
    has_encoder: bool = False,
) -> CsvFleet:
    """Read a fleet. Raises `ValueError` with the path. Invalid rows are skipped and counted.

    Columns that count rows are left out, unless `columns` or an encoder determines the features.
    """
    columns = columns or ColumnOptions()
    try:
        with open_csv(path) as file:
            refuse_binary_capture(file)
            reader = RowReader(file, columns._replace(site=columns.site or SITE_COLUMN))
            return CsvFleet(reader, test_from, not (has_encoder or columns.features))
    except OSError as error:
        raise ValueError(f"cannot read {path}: {error.strerror or error}") from None
    except ValueError as error:
        raise ValueError(f"{path}: {error}") from None


def find_last_day_start(times: NDArray[np.float64]) -> float:
    """Return the start of the day of the latest of `times`.

    A day starts at 00:00 UTC. If labelling continues through that hour, as in time zones far from
    UTC, it starts at the first hour without any of `times`, so that no visit is split.
    """
    is_used = np.bincount((times // _HOUR_SECONDS % 24).astype(int), minlength=24) > 0
    offset = _HOUR_SECONDS * int(is_used.argmin()) if is_used[0] and is_used[-1] else 0
    return float((times.max() - offset) // _DAY_SECONDS * _DAY_SECONDS + offset)
