"""Gives the agent rows from raw CSI, and corrects its counts of 0 for people who keep still."""

import collections
import io
import logging
import math
from collections.abc import Iterator, Sequence

import numpy as np

from protoblend.csv_input.rows import Row, RowReader
from protoblend.csv_input.times import Time, TimeKind
from protoblend.site.agent.output import Count, CountFormatter
from protoblend.site.agent.processor import RowProcessor
from protoblend.site.csi.dating import extract_dated_rows
from protoblend.site.csi.extractor import CsiRow
from protoblend.site.csi.features import FEATURE_NAMES
from protoblend.site.csi.packets import MIN_UNIX_TIME
from protoblend.site.csi.reader import PacketReader
from protoblend.site.csi.stillness import StillnessTracker
from protoblend.site.site import Site
from protoblend.site.state.store import SiteStore

# A count of 0 with one of these gets the status of `StillnessTracker`. The others name a fault.
_REPLACED_STATUSES = ("ok", "uncertain", "uncalibrated")

_logger = logging.getLogger("protoblend.site")


class CsiRowReader(RowReader):
    """Has the header of `protoblend csi features`. A window with a status has no feature."""

    def __init__(self, packets: PacketReader, start_time: float | None, *, is_file: bool) -> None:
        super().__init__(io.StringIO(",".join(["time", "label", *FEATURE_NAMES]) + "\n"))
        self.is_file = is_file
        # By row number, until the processor takes them.
        self.csi_rows: dict[int, CsiRow] = {}
        self._packets, self._start_time = packets, start_time

    def __iter__(self) -> Iterator[Row]:
        indices = [FEATURE_NAMES.index(name) for name in self.feature_names]
        rows = extract_dated_rows(self._packets, self._start_time, is_live=not self.is_file)
        for number, row in enumerate(rows, 1):
            kind = TimeKind.ABSOLUTE if row.time >= MIN_UNIX_TIME else TimeKind.RELATIVE
            self.csi_rows[number] = row
            features = np.empty(0) if row.features is None else row.features[indices]
            yield Row(
                number, features, None, None if math.isnan(row.time) else Time(row.time, kind)
            )
        _logger.info("skipped packets: %s", self._packets.format_skip_counts())


class CsiRowProcessor(RowProcessor):
    def __init__(
        self, site: Site, reader: CsiRowReader, store: SiteStore, formatter: CountFormatter
    ) -> None:
        super().__init__(site, reader, store, formatter, checks_counters=False)
        self._csi_rows, self._stillness = reader.csi_rows, StillnessTracker()

    def process_rows(self, rows: Sequence[Row]) -> list[Count]:
        counts = collections.deque(super().process_rows([row for row in rows if row.features.size]))
        results = []
        for row in rows:
            csi_row = self._csi_rows.pop(row.number)
            if not row.features.size:
                seconds = row.time and row.time.seconds
                results.append(Count(row.number, seconds, None, None, None, csi_row.status))
                continue
            count = counts.popleft()
            if count.value is not None and count.high is not None:
                assessment = self._stillness.assess_count(count.value, csi_row.still_score)
                if assessment and count.status in _REPLACED_STATUSES:
                    high = max(count.high, assessment.max_count)
                    count = count._replace(high=high, status=assessment.status)
            results.append(count)
        return results

    def _get_recorded_time(self, row: Row) -> float:
        if row.time and row.time.kind is TimeKind.ABSOLUTE:
            return super()._get_recorded_time(row)
        return self._report_uncertain_time(
            row,
            "its packets have only an uptime, and did not arrive live. For a recording, pass "
            "--start-time",
        )
