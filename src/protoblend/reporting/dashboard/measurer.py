"""Measures the sites whose blends this node has computed, a bounded number for each request.

A measure outlives its round while the site's upload is unchanged, because its blend changes slowly.
"""

import asyncio
from collections.abc import Mapping
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.blends import Blend
from protoblend.protocol.uploads import Upload
from protoblend.reporting.dashboard.idle_runner import IdleRunner
from protoblend.reporting.dashboard.site_checks import MEASURE_COUNT, measure_site
from protoblend.reporting.site_table import Mask, match_rows
from protoblend.rounds.index import ReceiptIndex, Rows
from protoblend.rounds.results import RoundResults
from protoblend.runtime.tasks import iterate_batches

_SITES_PER_STEP = 128
_MAX_SITES_PER_REQUEST = 32768
_MAX_AGE_ROUNDS = 12


class Measures(msgspec.Struct):
    # Little-endian int32: rows of the round's index.
    rows: bytes
    # Little-endian float32: the fields of `SiteMeasures` for each row.
    values: bytes


class _OwnSites(NamedTuple):
    site_ids: NDArray[np.bytes_]
    digests: NDArray[np.void]
    # The round in which each site was measured, or 0.
    rounds: NDArray[np.int64]
    values: NDArray[np.float32]


class SiteMeasurer:
    def __init__(self, results: RoundResults, runner: IdleRunner) -> None:
        self._results = results
        self._runner = runner
        self._lock = asyncio.Lock()
        self._sites: _OwnSites | None = None

    async def measure_sites(self, round_number: int) -> Measures:
        """Return every measure that this node has for the round. Raises `ProblemError`."""
        async with self._lock:
            await self._runner.wait_until_idle(round_number)
            index = await self._results.load_index(round_number)
            is_own = self._results.select_computed_rows(round_number, index)
            sites, outdated_rows = await self._runner.run_step(
                round_number, self._reuse_measures, round_number, index, is_own
            )
            self._sites = sites
            async for uploads in self._results.iterate_uploads(index, outdated_rows):
                async for batch in iterate_batches(uploads.items(), _SITES_PER_STEP):
                    blends = {
                        site_id: blend
                        for site_id, _ in batch
                        if (blend := self._results.find_computed_blend(round_number, site_id))
                    }
                    await self._runner.run_step(
                        round_number, _measure_batch, round_number, sites, dict(batch), blends
                    )
            is_measured = sites.rounds > 0
            rows = np.flatnonzero(is_own)[is_measured].astype("<i4")
            return Measures(rows.tobytes(), sites.values[is_measured].tobytes())

    def _reuse_measures(
        self, round_number: int, index: ReceiptIndex, is_own: Mask
    ) -> tuple[_OwnSites, Rows]:
        """Return this node's sites, and the index's rows of those to measure next."""
        rows = np.flatnonzero(is_own)
        sites = _OwnSites(
            index.site_ids[rows],
            index.digests[rows],
            np.zeros(len(rows), np.int64),
            np.zeros((len(rows), MEASURE_COUNT), "<f4"),
        )
        if (previous := self._sites) is not None:
            sources = match_rows(previous.site_ids, sites.site_ids)
            targets = np.flatnonzero(sources >= 0)
            is_unchanged = previous.digests[sources[targets]] == sites.digests[targets]
            is_recent = previous.rounds[sources[targets]] >= round_number - _MAX_AGE_ROUNDS
            targets = targets[is_unchanged & is_recent]
            sites.rounds[targets] = previous.rounds[sources[targets]]
            sites.values[targets] = previous.values[sources[targets]]
        oldest = np.argsort(sites.rounds, kind="stable")[:_MAX_SITES_PER_REQUEST]
        return sites, rows[oldest[sites.rounds[oldest] < round_number]]


def _measure_batch(
    round_number: int, sites: _OwnSites, uploads: dict[str, Upload], blends: Mapping[str, Blend]
) -> None:
    if site_ids := [site_id for site_id in uploads if site_id in blends]:
        rows = match_rows(sites.site_ids, np.array(site_ids, np.bytes_))
        measures = [measure_site(uploads[site_id], blends[site_id]) for site_id in site_ids]
        sites.values[rows] = np.minimum(measures, np.finfo(np.float32).max)
        sites.rounds[rows] = round_number
