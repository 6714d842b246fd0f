"""A round's effective receipts as arrays that are sorted by site. No I/O.

Every node indexes every receipt. Work on whole arrays hardly holds the GIL, and runs in a thread.
"""

import hashlib
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.rounds import DIGEST_SIZE_BYTES, PayloadKey, ReceiptColumns
from protoblend.rounds.shards import Shards, compute_shards

_ROWS_PER_HASH_STEP = 65536

Rows = NDArray[np.intp]


class ReceiptIndex(NamedTuple):
    site_ids: NDArray[np.bytes_]
    digests: NDArray[np.void]
    sketches: NDArray[np.uint64]
    payload_rounds: NDArray[np.int64]
    # Ascending in the order of the receipts' commits, which is nearly that of a segment.
    positions: NDArray[np.int32]
    shards: Shards
    # Whether an earlier receipt of the site in this round had been indexed.
    is_replacement: NDArray[np.bool_]
    # Whether this node holds the upload, and its `Description` or None. A row is never cleared.
    is_held: NDArray[np.bool_]
    descriptions: NDArray[np.object_]

    def find_rows(self, site_ids: Iterable[str]) -> Rows:
        """Return the rows of those of `site_ids` that took part in the round."""
        names = np.array(list(site_ids), np.bytes_)
        rows = np.searchsorted(self.site_ids, names)
        return rows[rows < np.searchsorted(self.site_ids, names, side="right")]

    def sort_by_payload(self, rows: Rows) -> Rows:
        """A batch of consecutive results reads few segments, and adjacent records."""
        return rows.take(np.lexsort((self.positions[rows], self.payload_rounds[rows])))

    def select_rows(self, rows: Rows) -> "ReceiptIndex":
        return ReceiptIndex._make(column.take(rows) for column in self)

    def list_site_ids(self, rows: Rows) -> list[str]:
        return list(map(bytes.decode, self.site_ids[rows].tolist()))

    def attach_uploads(self, rows: Rows, descriptions: NDArray[np.object_]) -> None:
        """A concurrent reader takes the flags first, so they are set last."""
        self.descriptions[rows] = descriptions
        self.is_held[rows] = True

    def copy_uploads(self, rows: Rows, source: "ReceiptIndex") -> Rows:
        """Attach those uploads of `rows` that `source` holds too, and return the other rows.

        One that is stored again in a newer segment is left out, so that a worker's disk gets it.
        """
        if not len(source.site_ids):
            return rows
        names = self.site_ids[rows].astype(source.site_ids.dtype)
        others = np.minimum(source.site_ids.searchsorted(names), len(source.site_ids) - 1)
        is_equal = source.is_held[others] & (source.digests[others] == self.digests[rows])
        is_equal &= source.payload_rounds[others] == self.payload_rounds[rows]
        self.attach_uploads(rows[is_equal], source.descriptions[others[is_equal]])
        return rows.compress(~is_equal)

    def list_payload_keys(self, rows: Rows) -> list[PayloadKey]:
        rounds, digests = self.payload_rounds[rows].tolist(), self.digests[rows].tolist()
        return list(zip(rounds, digests, strict=True))

    def compute_input_digest(self) -> str:
        """Return what `protocol.rounds.compute_input_digest` does, without per-row objects."""
        input_hash, width = hashlib.sha256(), self.site_ids.itemsize
        for start in range(0, len(self.site_ids), _ROWS_PER_HASH_STEP):
            rows = slice(start, start + _ROWS_PER_HASH_STEP)
            names = self.site_ids[rows].astype(f"S{width + 1}").view(np.uint8)
            digests = self.digests[rows].view(np.uint8)
            table = np.hstack(
                [names.reshape(-1, width + 1), digests.reshape(-1, DIGEST_SIZE_BYTES)]
            )
            # The last zero of each padded name is its separator.
            is_kept = table != 0
            is_kept[:, width:] = True
            input_hash.update(table[is_kept].data)
        return input_hash.hexdigest()


class SiteIds(Sequence[str]):
    """The site column as strings, which are decoded on access."""

    def __init__(self, index: ReceiptIndex) -> None:
        self._names = index.site_ids

    def __len__(self) -> int:
        return len(self._names)

    def __getitem__(self, row: int | slice) -> Any:
        return self._names[row].astype(str).tolist()


def convert_columns(columns: ReceiptColumns, first_position: int = 0) -> ReceiptIndex:
    """Return an unsorted part of an index, for `merge_indexes`."""
    return ReceiptIndex(
        *columns,
        np.arange(first_position, first_position + len(columns.site_ids), dtype=np.int32),
        compute_shards(columns.site_ids),
        np.zeros(len(columns.site_ids), bool),
        np.zeros(len(columns.site_ids), bool),
        np.empty(len(columns.site_ids), object),
    )


def merge_indexes(parts: Sequence[ReceiptIndex]) -> ReceiptIndex:
    """Sort by site, and keep each site's last row. The time is linear for rows that are sorted."""
    site_ids = np.concatenate([part.site_ids for part in parts])
    order = np.argsort(site_ids, kind="stable")
    site_ids, is_last = site_ids[order], np.ones(len(order), bool)
    is_last[:-1] = site_ids[:-1] != site_ids[1:]
    rows = order[is_last]
    index = ReceiptIndex(
        *(np.concatenate(column).take(rows) for column in zip(*parts, strict=True))
    )
    index.is_replacement[np.diff(np.flatnonzero(is_last), prepend=-1) > 1] = True
    return index
