"""The blends of an early job, from which a later job of the same round takes those that still hold.

Apart from its input digest, a blend depends only on the round's record, the reference set and the
site's own upload. In a large fleet, most late uploads are no references. See journal/job-start.md.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from protoblend.protocol.encoded_blends import EncodedBlends
from protoblend.rounds.board import Board
from protoblend.rounds.index import Rows
from protoblend.rounds.inputs import RoundData

_TILE_SIZE = 1024


@dataclass(frozen=True)
class CopiedTile:
    """The blends of `source_rows` on `board`, with the second of `digests` for the first."""

    rows: Rows
    board: Board
    source_rows: Rows
    digests: tuple[str, str]

    def encode_blends(self) -> EncodedBlends:
        blends = self.board.read_tile(self.source_rows)
        # Nothing that a digest covers can contain it, so only the field itself matches.
        old_digest, new_digest = map(str.encode, self.digests)
        return blends._replace(content=bytes(blends.content).replace(old_digest, new_digest))


class EarlyBlends(NamedTuple):
    """A `board` whose blends were computed from `data`."""

    board: Board
    data: RoundData

    def plan_tiles(self, data: RoundData) -> list[CopiedTile]:
        """Return the blends that `data` would give too. Blocking."""
        index, source = data.receipts, self.data.receipts
        if data.lost_spaces or _identify_references(data) != _identify_references(self.data):
            return []
        source_rows = self.board.list_published_rows()
        rows = index.site_ids.searchsorted(source.site_ids[source_rows])
        rows = np.minimum(rows, len(index.site_ids) - 1)
        is_equal = index.site_ids[rows] == source.site_ids[source_rows]
        is_equal &= index.digests[rows] == source.digests[source_rows]
        rows, source_rows = rows[is_equal], source_rows[is_equal]
        digests = self.data.input_digest, data.input_digest
        return [
            CopiedTile(rows[part], self.board, source_rows[part], digests)
            for group in self.board.group_by_deviations(source_rows)
            for part in np.split(group, range(_TILE_SIZE, len(group), _TILE_SIZE))
        ]


def _identify_references(data: RoundData) -> object:
    """Return all that the blends of a round have in common. Its times affect none."""
    references = data.receipts.select_rows(np.sort(data.references.rows))
    record = replace(data.record, closes_at=0.0, duration_seconds=0.0)
    return record, data.lost_spaces, references.site_ids.tolist(), references.digests.tobytes()
