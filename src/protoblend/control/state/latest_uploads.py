"""Each site's latest upload, to which the receipt of an unchanged upload refers. Feature level 3.

The table is columns with one row for each site. Rows keep their order, so consecutive checkpoints
differ little.
"""

import array
import sys

import msgspec

from protoblend.control.state.commands import UploadReference
from protoblend.protocol.rounds import DIGEST_SIZE_BYTES, decode_column, encode_column

_NUMBER_COLUMN_COUNT = 5


class LatestUpload(msgspec.Struct, gc=False):
    # The table's own string, which the receipts of every round share.
    site_id: str
    digest: bytes
    space_key: str
    sketch: int
    # The receipt with which the payload was stored.
    payload_round: int
    payload_sequence: int
    # The latest receipt that has this payload.
    round: int
    sequence: int


class StoredLatestUploads(msgspec.Struct):
    """`LatestUploads` in a checkpoint."""

    site_ids: list[str] = []
    digests: bytes = b""
    space_keys: list[str] = []
    # The integer fields of `LatestUpload`, each as a column of little-endian u64.
    number_columns: list[bytes] = msgspec.field(
        default_factory=lambda: [b""] * _NUMBER_COLUMN_COUNT
    )

    def __post_init__(self) -> None:
        lengths = {len(column) / 8 for column in self.number_columns}
        lengths |= {len(self.site_ids), len(self.space_keys), len(self.digests) / DIGEST_SIZE_BYTES}
        if len(lengths) != 1 or len(self.number_columns) != _NUMBER_COLUMN_COUNT:
            raise ValueError(f"the columns of the latest uploads have lengths {sorted(lengths)}")


class LatestUploads:
    def __init__(self, stored: StoredLatestUploads | None = None) -> None:
        stored = stored or StoredLatestUploads()
        self._site_ids = stored.site_ids
        self._rows = {site_id: row for row, site_id in enumerate(stored.site_ids)}
        self._digests = bytearray(stored.digests)
        self._space_keys = [sys.intern(space_key) for space_key in stored.space_keys]
        self._columns: list[array.array[int]] = list(map(decode_column, stored.number_columns))

    def __eq__(self, other: object) -> bool:
        return isinstance(other, LatestUploads) and self.copy_columns() == other.copy_columns()

    def intern_site_id(self, site_id: str) -> str:
        row = self._rows.get(site_id)
        return site_id if row is None else self._site_ids[row]

    def get_upload(self, site_id: str) -> LatestUpload | None:
        if (row := self._rows.get(site_id)) is None:
            return None
        sketches, payload_rounds, payload_sequences, rounds, sequences = self._columns
        offset = row * DIGEST_SIZE_BYTES
        return LatestUpload(
            self._site_ids[row],
            bytes(self._digests[offset : offset + DIGEST_SIZE_BYTES]),
            self._space_keys[row],
            sketches[row],
            payload_rounds[row],
            payload_sequences[row],
            rounds[row],
            sequences[row],
        )

    def set_upload(self, upload: LatestUpload) -> None:
        row = self._rows.setdefault(upload.site_id, len(self._site_ids))
        if row == len(self._site_ids):
            self._site_ids.append(upload.site_id)
            self._space_keys.append("")
            for column in self._columns:
                column.append(0)
        sketches, payload_rounds, payload_sequences, rounds, sequences = self._columns
        offset = row * DIGEST_SIZE_BYTES
        self._digests[offset : offset + DIGEST_SIZE_BYTES] = upload.digest
        self._space_keys[row], sketches[row] = sys.intern(upload.space_key), upload.sketch
        payload_rounds[row], payload_sequences[row] = upload.payload_round, upload.payload_sequence
        rounds[row], sequences[row] = upload.round, upload.sequence

    def find_row(self, site_id: str, payload_round: int, payload_sequence: int) -> int | None:
        """Return the site's row, if its latest payload was stored with that receipt."""
        row = self._rows.get(site_id)
        if row is None or self._columns[1][row] != payload_round:
            return None
        return row if self._columns[2][row] == payload_sequence else None

    def create_reference(self, row: int, sequence: int) -> tuple[UploadReference, int]:
        """Return the upload of `row` with `sequence`, and its sketch."""
        digest = bytes(self._digests[row * DIGEST_SIZE_BYTES : (row + 1) * DIGEST_SIZE_BYTES])
        upload = UploadReference(self._site_ids[row], sequence, digest, self._space_keys[row])
        return upload, self._columns[0][row]

    def set_receipt(self, row: int, round_number: int, sequence: int) -> None:
        """Record that the site of `row` has sent its latest upload again."""
        self._columns[-2][row], self._columns[-1][row] = round_number, sequence

    def remove_sites(self, site_ids: list[str]) -> None:
        for site_id in filter(self._rows.__contains__, site_ids):
            self._remove_site(site_id)

    def _remove_site(self, site_id: str) -> None:
        """The last row replaces the site's row."""
        last = self.get_upload(self._site_ids[-1])
        assert last is not None
        row = self._rows[last.site_id] = self._rows[site_id]
        self._site_ids[row] = last.site_id
        self.set_upload(last)
        del self._rows[site_id], self._digests[-DIGEST_SIZE_BYTES:]
        del self._site_ids[-1], self._space_keys[-1]
        for column in self._columns:
            column.pop()

    def copy_columns(self) -> StoredLatestUploads:
        return StoredLatestUploads(
            self._site_ids.copy(),
            bytes(self._digests),
            self._space_keys.copy(),
            list(map(encode_column, self._columns)),
        )
