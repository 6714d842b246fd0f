"""Blends that a later job copies equal those that it would compute, with the real kernel."""

import asyncio
import hashlib
import threading

import numpy as np
import pytest
from msgspec.structs import replace

from protoblend.aggregation import UploadColumns, select_references
from protoblend.aggregation.native.jit import map_ranges
from protoblend.protocol.blends import COMPACT_TAG, PEERS_ONLY_TAG, encode_blend
from protoblend.protocol.rounds import ReceiptColumns, RoundRecord
from protoblend.protocol.sketches import compute_sketch
from protoblend.protocol.uploads import create_upload, encode_canonical
from protoblend.rounds.board import Board
from protoblend.rounds.early_blends import EarlyBlends
from protoblend.rounds.index import convert_columns
from protoblend.rounds.inputs import RoundData
from protoblend.rounds.pool import ComputePool
from tests.unit.aggregation.fleets import build_uploads, generate_fleet

RECORD = RoundRecord(round=3)
TAGS = [{}, {PEERS_ONLY_TAG: ""}, {PEERS_ONLY_TAG: "", COMPACT_TAG: ""}]


def create_fleet():
    """Two spaces, whose fleet deviations differ, and a site with only tags: no reference."""
    uploads = {"tags-only": create_upload("first", [], [], [], {"room_type": "bus"})}
    for space, dimension in ("first", 8), ("second", 12):
        fleet = build_uploads(*generate_fleet(60, dimension, cohort_count=1), tags=TAGS * 20)
        uploads |= {name + space: replace(upload, space=space) for name, upload in fleet.items()}
    return uploads


def load_round(uploads, record=RECORD):
    uploads = dict(sorted(uploads.items()))
    columns = UploadColumns.convert(uploads)
    digests = [hashlib.sha256(encode_canonical(upload)).digest() for upload in uploads.values()]
    sketches = np.fromiter(map(compute_sketch, uploads.values()), np.uint64)
    fields = columns.site_ids, np.array(digests, "V32"), sketches, np.zeros(len(uploads), np.int64)
    index = convert_columns(ReceiptColumns(*fields))
    references = columns.select_sites(select_references(record, list(uploads), sketches))
    data = RoundData(record, index, references, index.compute_input_digest(), {})
    return data, data.prepare(1).plan_tiles(columns)


def write_board(data, tiles):
    board = Board(data.record.round, data.receipts.site_ids)
    for tile in tiles:
        board.publish_entries(board.write_tile(tile.encode_blends(), tile.rows))
    return board


def test_copied_blends_equal_computed_ones(monkeypatch):
    monkeypatch.setattr("protoblend.rounds.early_blends._TILE_SIZE", 7)
    uploads = create_fleet()
    early_data, tiles = load_round(uploads)
    early_blends = EarlyBlends(write_board(early_data, tiles), early_data)
    late_upload = create_upload("second", [], [], [], {"room_type": "hall"})
    uploads |= dict.fromkeys(["a-new-site-with-a-longer-id", "tags-only", "z"], late_upload)
    data, tiles = load_round(uploads, replace(RECORD, closes_at=1.0))
    board = write_board(data, early_blends.plan_tiles(data))
    expected = [blend for tile in tiles for blend in tile.compute_blends()]
    assert len({blend.fleet_deviations for blend in expected}) == 3
    assert set(map(board.read_encoded_blend, board.list_published_rows())) == {
        encode_blend(blend) for blend in expected if uploads[blend.site_id].classes
    }


@pytest.mark.parametrize("change", ["new reference", "replaced reference", "record", "loss"])
def test_nothing_is_copied_after_a_change_that_can_affect_other_sites(change):
    uploads = create_fleet()
    early_data, tiles = load_round(uploads)
    early_blends = EarlyBlends(write_board(early_data, tiles), early_data)
    first, second = list(uploads)[1:3]
    if change.endswith("reference"):
        uploads["new" if change == "new reference" else first] = uploads[second]
    data, _ = load_round(uploads, replace(RECORD, round=RECORD.round + (change == "record")))
    assert early_blends.plan_tiles(early_data)
    assert not early_blends.plan_tiles(
        data._replace(lost_spaces={0: first} if change == "loss" else {})
    )


async def test_a_cancelled_preparation_starts_no_further_range():
    is_verified, is_started, may_continue = asyncio.Event(), threading.Event(), threading.Event()
    is_verified.set()
    pool, starts = ComputePool(1, 0, is_verified), []

    def prepare_range(start, _):
        starts.append(start)
        is_started.set()
        may_continue.wait()

    task = asyncio.create_task(pool.run(map_ranges, prepare_range, 5, 1, 1))
    await asyncio.to_thread(is_started.wait)
    task.cancel()
    await asyncio.wait([task])
    may_continue.set()
    assert await pool.run(map_ranges, max, 2, 1, 2) == [1, 2]
    assert starts == [0]
