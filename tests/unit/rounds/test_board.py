"""A reader of a board gets exactly the published blends, and only those that were announced."""

import os

import numpy as np
import pytest
from msgspec.structs import replace

from protoblend.protocol.blends import Blend, FleetDeviations, encode_blend
from protoblend.rounds.board import Board, BoardReader

SITE_IDS = ["a", "bus-1", "bus-10"]


def create_blend(site_id, deviations=None):
    return Blend(site_id, 7, "space", "digest", (3,), site_id.encode() * 4, (1.5,), "", deviations)


@pytest.fixture
def board():
    return Board(7, np.array(SITE_IDS, np.bytes_))


def publish_blends(board, blends):
    board.publish_entries(board.write_blends(blends))


def test_a_reader_gets_the_same_bytes_once_they_are_announced(board):
    deviations = [None, *(FleetDeviations(False, b"scales", bytes([n]) * 9000) for n in (1, 1))]
    blends, reader = list(map(create_blend, SITE_IDS, deviations)), BoardReader(board.status)
    publish_blends(board, blends[:0:-1])
    assert list(map(reader.find_blend, SITE_IDS)) == [None] * 3
    assert sorted(reader.advance(board.status)) == [1, 2]
    publish_blends(board, blends)
    assert reader.find_blend("a") is None
    assert list(reader.advance(board.status)) == [0]
    assert [encode_blend(reader.find_blend(name)) for name in SITE_IDS] == [
        *map(encode_blend, blends)
    ]
    assert os.stat(board.status.path).st_size < 2 * 9000


def test_a_published_blend_never_changes_and_other_sites_are_ignored(board):
    first = create_blend("a")
    publish_blends(board, [first, first, create_blend("other")])
    publish_blends(board, [replace(first, space="other")])
    publish_blends(board, [])
    assert (board.status.published_count, board.find_blend("a")) == (1, first)


def test_a_prefix_or_an_extension_of_a_site_has_no_row(board):
    names = ["bus-100", "bus-", "", "z", "bus-10", "bus-1"]
    assert board.find_rows(names).tolist() == [-1, -1, -1, -1, 2, 1]
    assert Board(8, np.empty(0, "S1")).find_blend("a") is None


def test_a_reader_outlives_the_board_but_never_opens_its_successor():
    board = Board(7, np.array(SITE_IDS, np.bytes_))
    publish_blends(board, [create_blend("a")])
    reader = BoardReader(status := board.status)
    del board
    successor = Board(8, np.array(SITE_IDS, np.bytes_))
    assert (successor.status.path, reader.find_blend("a")) == (status.path, create_blend("a"))
    with pytest.raises(OSError, match="no longer holds round 7"):
        BoardReader(status)


def test_a_short_write_publishes_nothing(board, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(os, "pwritev", lambda *arguments: 1)
        with pytest.raises(OSError, match="no memory"):
            publish_blends(board, [create_blend("a")])
    assert board.find_blend("a") is None
    publish_blends(board, [create_blend("a")])
    assert board.find_blend("a") == create_blend("a")
