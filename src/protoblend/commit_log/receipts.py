"""The receipts of one round, while the state machine holds them.

They are columns with one row for each receipt, in the order of their commits. Rows are only
appended, so a reader that works through them in steps needs no copy.
"""

import array
import collections
import enum
from collections.abc import Iterable, Iterator, KeysView

import msgspec
import numpy as np

from protoblend.commit_log.commands import Digest, Sequence, UploadReference
from protoblend.protocol.limits import MAX_SPACES_PER_ROUND, MAX_UPLOADS_PER_SITE_AND_ROUND
from protoblend.protocol.rounds import DIGEST_SIZE_BYTES, Manifest, RoundRecord

_NO_ROW = -1
# A call on this many rows holds the GIL for about a millisecond.
_ROWS_PER_STEP = 8192


class UploadOutcome(enum.Enum):
    CREATED = enum.auto()
    DUPLICATE = enum.auto()
    CONFLICT = enum.auto()
    ROUND_CLOSED = enum.auto()
    TOKEN_REVOKED = enum.auto()
    TOO_MANY_UPLOADS = enum.auto()
    TOO_MANY_SPACES = enum.auto()


def classify_resend(committed_digest: bytes, digest: bytes) -> UploadOutcome:
    """Return the outcome of an upload whose key already has a receipt."""
    return UploadOutcome.DUPLICATE if committed_digest == digest else UploadOutcome.CONFLICT


class RoundReceipts:
    """Has the read methods of `Manifest`. Immutable once its round has closed."""

    def __init__(self, record: RoundRecord, uploads: Iterable[UploadReference] = ()) -> None:
        """`uploads` are stored receipts, to which no limit applies."""
        self.record = record
        self._site_ids: list[str] = []
        self._sequences = array.array("q")
        self._digests = bytearray()
        self._space_keys: list[str] = []
        # A site's rows form a list that begins with its highest sequence, the effective upload.
        self._effective_rows: dict[str, int] = {}
        self._next_rows = array.array("i")
        # A site occupies one space at a time, so it cannot use up the round's limit.
        self._site_counts_by_space: collections.Counter[str] = collections.Counter()
        self._interned_space_keys: dict[str, str] = {}
        for upload in uploads:
            self._append_row(upload)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, RoundReceipts) and self.build_manifest() == other.build_manifest()

    @property
    def upload_count(self) -> int:
        return len(self._site_ids)

    @property
    def site_ids(self) -> KeysView[str]:
        return self._effective_rows.keys()

    def get_site_receipts(self, site_id: str) -> dict[int, bytes]:
        """Return the site's upload digests by sequence."""
        receipts, row = {}, self._effective_rows.get(site_id, _NO_ROW)
        while row != _NO_ROW:
            receipts[self._sequences[row]] = self._get_digest(row)
            row = self._next_rows[row]
        return receipts

    def get_effective_digest(self, site_id: str) -> bytes:
        return self._get_digest(self._effective_rows[site_id])

    def iterate_uploads(self, rows: range) -> Iterator[UploadReference]:
        for row in rows:
            yield UploadReference(
                self._site_ids[row],
                self._sequences[row],
                self._get_digest(row),
                self._space_keys[row],
            )

    def iterate_digests(self) -> Iterator[bytes]:
        """Yield the digests of the receipts that exist at the time of the call."""
        return map(self._get_digest, range(self.upload_count))

    def classify_upload(self, upload: UploadReference) -> UploadOutcome:
        """Return what `add_upload` would, and change nothing."""
        row, receipt_count = self._effective_rows.get(upload.site_id, _NO_ROW), 0
        while row != _NO_ROW:
            if self._sequences[row] == upload.sequence:
                return classify_resend(self._get_digest(row), upload.digest)
            row, receipt_count = self._next_rows[row], receipt_count + 1
        if receipt_count >= MAX_UPLOADS_PER_SITE_AND_ROUND:
            return UploadOutcome.TOO_MANY_UPLOADS
        spaces = self._site_counts_by_space
        if upload.space_key not in spaces and len(spaces) >= MAX_SPACES_PER_ROUND:
            return UploadOutcome.TOO_MANY_SPACES
        return UploadOutcome.CREATED

    def add_upload(self, upload: UploadReference) -> UploadOutcome:
        outcome = self.classify_upload(upload)
        if outcome is UploadOutcome.CREATED:
            self._append_row(upload)
        return outcome

    def build_manifest(self) -> Manifest:
        """The round must be closed. No step holds the GIL for long, so a thread can call this."""
        starts = range(0, self.upload_count, _ROWS_PER_STEP)
        steps = [slice(start, start + _ROWS_PER_STEP) for start in starts]
        names = [np.array([site.encode() for site in self._site_ids[step]]) for step in steps]
        sequences = np.frombuffer(self._sequences, np.int64)
        order = np.lexsort((sequences, np.concatenate(names or [np.empty(0, "S1")])))
        digests = np.frombuffer(self._digests, np.uint8).reshape(-1, DIGEST_SIZE_BYTES)
        return Manifest(
            record=self.record,
            site_ids=[self._site_ids[row] for step in steps for row in order[step].tolist()],
            sequences=[number for step in steps for number in sequences[order[step]].tolist()],
            digests=b"".join([digests[order[step]].tobytes() for step in steps]),
        )

    def _get_digest(self, row: int) -> bytes:
        return bytes(self._digests[row * DIGEST_SIZE_BYTES : (row + 1) * DIGEST_SIZE_BYTES])

    def _append_row(self, upload: UploadReference) -> None:
        row, first_row = len(self._site_ids), self._effective_rows.get(upload.site_id, _NO_ROW)
        space_key = self._interned_space_keys.setdefault(upload.space_key, upload.space_key)
        self._site_ids.append(upload.site_id if first_row == _NO_ROW else self._site_ids[first_row])
        self._sequences.append(upload.sequence)
        self._digests += upload.digest
        self._space_keys.append(space_key)
        if first_row != _NO_ROW and upload.sequence < self._sequences[first_row]:
            self._next_rows.append(self._next_rows[first_row])
            self._next_rows[first_row] = row
            return
        self._next_rows.append(first_row)
        self._effective_rows[upload.site_id] = row
        counts = self._site_counts_by_space
        counts[space_key] += 1
        if first_row != _NO_ROW:
            counts[previous_key := self._space_keys[first_row]] -= 1
            if not counts[previous_key]:
                del counts[previous_key]


class StoredReceipts(msgspec.Struct):
    """`RoundReceipts` in a checkpoint."""

    record: RoundRecord
    # Feature level 2.
    uploads: list[UploadReference] = []
    # Feature level 1.
    digests: dict[str, dict[Sequence, Digest]] = {}
    upload_count: int = 0
    effective_digests: dict[str, bytes] = {}
    space_keys: dict[str, str] = {}
    site_counts_by_space: dict[str, int] = {}

    @classmethod
    def convert_to_level_1(cls, receipts: RoundReceipts) -> "StoredReceipts":
        stored = cls(receipts.record, upload_count=receipts.upload_count)
        for upload in receipts.iterate_uploads(range(receipts.upload_count)):
            site_receipts = stored.digests.setdefault(upload.site_id, {})
            site_receipts[upload.sequence] = upload.digest
            if upload.sequence == max(site_receipts):
                stored.effective_digests[upload.site_id] = upload.digest
                stored.space_keys[upload.site_id] = upload.space_key
        stored.site_counts_by_space = dict(collections.Counter(stored.space_keys.values()))
        return stored

    def load_receipts(self) -> RoundReceipts:
        uploads = self.uploads or [
            UploadReference(site_id, sequence, digest, self.space_keys.get(site_id, ""))
            for site_id, site_receipts in self.digests.items()
            for sequence, digest in site_receipts.items()
        ]
        return RoundReceipts(self.record, uploads)
