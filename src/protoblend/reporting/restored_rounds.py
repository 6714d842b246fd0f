"""Finds each site's latest round before a restore.

It reads the receipts, because a state that 0.3.0 or earlier restored has no `latest_rounds`.
"""

import asyncio
import contextlib

import numpy as np

from protoblend.control.state.machine import ClusterState
from protoblend.protocol.errors import ProblemError
from protoblend.reporting.site_table import Enrollment, match_rows
from protoblend.rounds.index import ReceiptIndex
from protoblend.rounds.results import RoundResults

# Bounds the scan after a start: the default retention of 576 rounds at 17,000 sites.
_MAX_RECEIPT_COUNT = 10_000_000


class RestoredRounds:
    def __init__(self, results: RoundResults) -> None:
        self._results = results
        self._scanned_rounds: set[int] = set()
        # Sorted, and the latest scanned round of each.
        self._site_ids = np.empty(0, np.bytes_)
        self._rounds = np.empty(0, np.int64)

    async def add_latest_rounds(self, state: ClusterState, sites: Enrollment) -> Enrollment:
        """Complete `latest_rounds` for the sites that have not uploaded since the restore."""
        receipt_count, sites = 0, await asyncio.to_thread(self._fill_rounds, sites)
        for number, site_count in _list_restored_rounds(state):
            if sites.latest_rounds.all() or receipt_count >= _MAX_RECEIPT_COUNT:
                break
            receipt_count += site_count
            if site_count and number not in self._scanned_rounds:
                with contextlib.suppress(ProblemError):
                    index = await self._results.load_index(number)
                    await asyncio.to_thread(self._add_round, number, index)
                    sites = await asyncio.to_thread(self._fill_rounds, sites)
        return sites

    def _add_round(self, round_number: int, index: ReceiptIndex) -> None:
        site_ids = np.union1d(self._site_ids, index.site_ids)
        rounds = np.pad(self._rounds, (0, 1))[match_rows(self._site_ids, site_ids)]
        rows = match_rows(site_ids, index.site_ids)
        rounds[rows] = np.maximum(rounds[rows], round_number)
        self._site_ids, self._rounds = site_ids, rounds
        self._scanned_rounds.add(round_number)

    def _fill_rounds(self, sites: Enrollment) -> Enrollment:
        # Row -1 selects the padding.
        rounds = np.pad(self._rounds, (0, 1))[match_rows(self._site_ids, sites.site_ids)]
        rounds *= sites.has_first_token
        return sites._replace(latest_rounds=np.maximum(sites.latest_rounds, rounds))


def _list_restored_rounds(state: ClusterState) -> list[tuple[int, int]]:
    """Return the retained rounds before the last restore and their site counts, newest first."""
    # Only a restore leaves a gap in the round numbers.
    first_round = state.round
    while first_round > state.oldest_upload_round and first_round - 1 in state.closed_rounds:
        first_round -= 1
    return [
        (number, closed.site_count)
        for number, closed in reversed(state.closed_rounds.items())
        if state.oldest_upload_round <= number < first_round
    ]
