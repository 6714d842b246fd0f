"""Sorts the sites of one table into the categories that need an operator's attention."""

import asyncio
import math
import time

import numpy as np
from numpy.typing import NDArray

from protoblend.control.state.machine import ClusterState
from protoblend.reporting.dashboard.measurer import Measures
from protoblend.reporting.dashboard.messages import SiteCategory, SitePage, SiteRow
from protoblend.reporting.dashboard.site_checks import MEASURE_COUNT, SuspectSites
from protoblend.reporting.reliability import describe_unreliable_site, rank_unreliable_sites
from protoblend.reporting.site_table import SiteTable, match_rows
from protoblend.reporting.site_tags import DEVICE_FAULTS
from protoblend.rounds.index import ReceiptIndex, Rows

_SITES_PER_STEP = 4096
# The largest share of the event loop that goes into finding the silent sites that have returned.
_SILENT_DUTY_CYCLE = 0.02


def merge_measures(
    table: SiteTable, index: ReceiptIndex, parts: list[Measures]
) -> NDArray[np.float32]:
    """Return the fields of `SiteMeasures` for each row of `table`, or NaN if no part has them."""
    measures = np.full((len(table.is_participating), MEASURE_COUNT), np.nan, np.float32)
    for part in parts:
        rows = match_rows(table.sites.site_ids, index.site_ids[np.frombuffer(part.rows, "<i4")])
        values = np.frombuffer(part.values, "<f4").reshape(-1, MEASURE_COUNT)
        measures[rows[rows >= 0]] = values[rows >= 0]
    return measures


class SiteLists:
    """Holds row numbers, and writes a site's reason only when a page shows it."""

    def __init__(self, table: SiteTable, measures: NDArray[np.float32]) -> None:
        sites, is_present = table.sites, table.is_participating
        blend_class_counts = measures[:, 0]
        self.site_count = int(is_present.sum())
        self.unexamined_site_count = int((is_present & np.isnan(blend_class_counts)).sum())
        self.table = table
        spaces = table.number_profiles(lambda profile: (profile.space, profile.dimension))
        self._suspects = SuspectSites(measures, spaces)
        absent_rows = np.flatnonzero(sites.has_token & ~is_present)
        self._rows: dict[SiteCategory, Rows] = {
            "suspect": self._suspects.rows,
            "device": np.concatenate([self._find_mode(mode) for mode in DEVICE_FAULTS]),
            "unreliable": rank_unreliable_sites(table),
            "silent": _sort_rows(absent_rows, -sites.latest_rounds),
            "isolated": np.flatnonzero(blend_class_counts == 0),
            "fallback": _sort_rows(self._find_mode("fallback"), table.summaries["gain"]),
            "shadow": _sort_rows(self._find_mode("shadow"), table.summaries["gain"]),
            "excluded": np.flatnonzero(sites.is_excluded),
        }
        self._lock = asyncio.Lock()
        self._open_round_version: object = None
        self._registry_version: object = None
        self._next_update_time = 0.0

    async def get_page(self, state: ClusterState, category: SiteCategory, page: slice) -> SitePage:
        async with self._lock:
            await self._update_silent_sites(state)
        # The next table may wait for measurements that have a low priority.
        if self._registry_version != state.registry_version:
            self._registry_version = state.registry_version
            rows = self.table.find_rows(state.excluded_sites)
            self._rows["excluded"] = np.sort(rows[rows >= 0])
        table, rows = self.table, self._rows[category]
        return SitePage(
            round=table.round or None,
            total_count=len(rows),
            sites=[
                SiteRow(
                    table.get_site_id(row),
                    *table.get_cohort(row),
                    self._describe_site(category, row),
                )
                for row in rows[page]
            ],
            category_counts={name: len(rows) for name, rows in self._rows.items()},
            unexamined_site_count=self.unexamined_site_count,
        )

    async def _update_silent_sites(self, state: ClusterState) -> None:
        """Remove the sites that have an upload in the open round."""
        version, start_time = (state.round, state.open_round.upload_count), time.monotonic()
        if version == self._open_round_version or start_time < self._next_update_time:
            return
        rows, open_site_ids = self._rows["silent"], state.open_round.site_ids
        has_returned = np.zeros(len(rows), bool)
        for start in range(0, len(rows), _SITES_PER_STEP):
            step = slice(start, start + _SITES_PER_STEP)
            site_ids = self.table.sites.site_ids[rows[step]].tolist()
            has_returned[step] = [site_id.decode() in open_site_ids for site_id in site_ids]
            await asyncio.sleep(0)
        self._rows["silent"], self._open_round_version = rows[~has_returned], version
        if len(rows) > _SITES_PER_STEP:
            elapsed_seconds = time.monotonic() - start_time
            self._next_update_time = start_time + elapsed_seconds / _SILENT_DUTY_CYCLE

    def _find_mode(self, mode: str) -> Rows:
        has_mode = self.table.select_sites(lambda profile: profile.mode == mode)
        return np.flatnonzero(self.table.is_participating & has_mode)

    def _describe_site(self, category: SiteCategory, row: int) -> str:
        table = self.table
        match category:
            case "silent" if number := table.sites.latest_rounds[row]:
                return f"Its last upload was in round {number}"
            case "silent":
                return "It has no upload on record"
            case "excluded":
                return "It is nobody's peer"
            case "suspect":
                reason = self._suspects.describe_site(row)
            case "device":
                reason = DEVICE_FAULTS[table.get_profile(row).mode]
            case "unreliable":
                reason = describe_unreliable_site(table, row)
            case "isolated":
                reason = "No site is similar enough, so its blend is empty"
            case "fallback" | "shadow":
                reason = _describe_gain(float(table.summaries["gain"][row]))
        return f"{reason} (excluded)" if table.sites.is_excluded[row] else reason


def _sort_rows(rows: Rows, keys: NDArray[np.generic]) -> Rows:
    return rows[np.argsort(keys[rows], kind="stable")]


def _describe_gain(gain: float) -> str:
    if math.isnan(gain):
        return "It reports no gain yet"
    return f"Blends {'lower' if gain >= 0 else 'raise'} its held-out MAE by {abs(gain):.3g}"
