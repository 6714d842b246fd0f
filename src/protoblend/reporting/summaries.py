"""Reduces uploads to the 64 bytes that the report and the dashboard need of each.

A node holds the uploads of its own shards in memory, so the nodes share a large request.
"""

import math
from collections.abc import AsyncIterator, Iterable
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.uploads import MODE_TAG, STATUS_TAG, Upload
from protoblend.reporting.live_nodes import LiveNodes
from protoblend.reporting.site_scores import (
    SCORES,
    create_unknown_scores,
    has_adjacent_test_rows,
    read_scores,
)
from protoblend.reporting.site_tags import get_cohort, parse_error, parse_gain
from protoblend.rounds.index import ReceiptIndex, Rows
from protoblend.rounds.results import RoundResults

# `gain` and `error` are NaN unless reported. `class_mask` has a bit for each labelled class.
SUMMARY = np.dtype([("profile", "<i4"), ("class_mask", "<u4"), ("gain", "<f8"), ("error", "<f8")])

# Reading this many uploads takes less time than one call to an unresponsive node would.
_MAX_LOCAL_ROW_COUNT = 8192
_NODE_TIMEOUT_SECONDS = 30.0


class Profile(NamedTuple):
    """The strings of an upload, which many sites have in common."""

    room_type: str = ""
    hardware: str = ""
    space: str = ""
    dimension: int = 0
    mode: str = ""
    status: str = ""


class Summaries(msgspec.Struct):
    # Little-endian int64: rows of the round's index.
    rows: bytes
    # A `SUMMARY` for each row, whose `profile` is an index into `profiles`.
    records: bytes
    profiles: list[Profile]
    # A `SCORES` for each row. Empty if they are unknown, as from release 0.3.1.
    scores: bytes = b""


class SummaryRequest(msgspec.Struct):
    round: int
    # One bit for each row of the round's index, which is the same on every node.
    row_bits: bytes


def summarize_uploads(rows: Rows, uploads: Iterable[Upload]) -> Summaries:
    codes: dict[tuple[str, str, str, int, str, str], int] = {}
    records, scores = [], []
    for upload in uploads:
        tags = upload.tags
        mode, status = tags.get(MODE_TAG, ""), tags.get(STATUS_TAG, "")
        profile = *get_cohort(tags), upload.space, upload.dimension, mode, status
        class_mask = sum([1 << label for label in upload.classes])
        code = codes.setdefault(profile, len(codes))
        # One class calibrates no site. Release 0.2.0 sends no status, and a fault replaces it.
        gain = math.nan if len(upload.classes) == 1 and status != "ok" else parse_gain(tags)
        error = parse_error(tags)
        if has_adjacent_test_rows(upload):
            gain = error = math.nan
        records.append((code, class_mask, gain, error))
        scores.append(read_scores(upload, has_gain=not math.isnan(gain)))
    summaries = _pack_summaries(rows, records, list(map(Profile._make, codes)))
    summaries.scores = np.array(scores, SCORES).tobytes()
    return summaries


def summarize_cohorts(rows: Rows, cohorts: list[tuple[str, str]]) -> Summaries:
    """Return the summaries of uploads of which only the cohort is known."""
    codes: dict[tuple[str, str], int] = {}
    records = [(codes.setdefault(item, len(codes)), 0, math.nan, math.nan) for item in cohorts]
    return _pack_summaries(rows, records, [Profile(*cohort) for cohort in codes])


def decode_scores(content: bytes, site_count: int) -> NDArray[np.void]:
    return np.frombuffer(content, SCORES) if content else create_unknown_scores(site_count)


def _pack_summaries(
    rows: Rows, records: list[tuple[int, int, float, float]], profiles: list[Profile]
) -> Summaries:
    return Summaries(rows.astype("<i8").tobytes(), np.array(records, SUMMARY).tobytes(), profiles)


class Summarizer:
    def __init__(self, results: RoundResults, live_nodes: LiveNodes) -> None:
        self._results = results
        self._live_nodes = live_nodes

    async def collect_summaries(
        self,
        round_number: int,
        index: ReceiptIndex,
        is_requested: NDArray[np.bool_],
    ) -> list[Summaries]:
        """Summarize the requested rows of the round's index, except those of lost uploads."""
        parts: list[Summaries] = []
        if np.count_nonzero(is_requested) > _MAX_LOCAL_ROW_COUNT:
            request = SummaryRequest(round_number, np.packbits(is_requested).tobytes())
            responses = await self._live_nodes.call_all(
                "summarize-uploads", request, list[Summaries], _NODE_TIMEOUT_SECONDS
            )
            # Release 0.3.1 sends no scores, so its rows are read here.
            parts = [part for response in responses.values() for part in response if part.scores]
        is_missing = is_requested.copy()
        for part in parts:
            is_missing[np.frombuffer(part.rows, "<i8")] = False
        return parts + [part async for part in self._iterate_summaries(index, is_missing)]

    async def summarize_own_uploads(self, request: SummaryRequest) -> list[Summaries]:
        """Summarize the requested rows whose blends this node has computed."""
        index = await self._results.load_index(request.round)
        is_own = self._results.select_computed_rows(request.round, index)
        bits = np.unpackbits(np.frombuffer(request.row_bits, np.uint8), count=len(is_own))
        return [part async for part in self._iterate_summaries(index, is_own & (bits > 0))]

    async def _iterate_summaries(
        self, index: ReceiptIndex, is_selected: NDArray[np.bool_]
    ) -> AsyncIterator[Summaries]:
        async for uploads in self._results.iterate_uploads(index, np.flatnonzero(is_selected)):
            yield summarize_uploads(index.find_rows(uploads), uploads.values())
