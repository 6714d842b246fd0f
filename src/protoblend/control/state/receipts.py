"""The receipts of one round, while the state machine holds them.

They are columns with one row for each receipt, in the order of their commits. Rows are only
appended, so a reader that works through them in steps needs no copy.
"""

import array
import enum
import itertools
import sys
from collections.abc import Iterator, KeysView, Set
from typing import NamedTuple

import msgspec
import numpy as np

from protoblend.control.state.commands import Digest, Sequence, UploadReference
from protoblend.protocol.limits import MAX_SPACES_PER_ROUND, MAX_UPLOADS_PER_SITE_AND_ROUND
from protoblend.protocol.rounds import (
    DIGEST_SIZE_BYTES,
    Manifest,
    PayloadKey,
    ReceiptColumns,
    RoundRecord,
    decode_column,
    encode_column,
    select_columns,
    select_stored_digests,
)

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
    # An unchanged upload cannot refer to the earlier payload, and must be stored again.
    PAYLOAD_REQUIRED = enum.auto()


# Python 3.11 takes ten times as long to look up an enum's member as a global.
CREATED = UploadOutcome.CREATED


def classify_resend(committed_digest: bytes, digest: bytes) -> UploadOutcome:
    """Return the outcome of an upload whose key already has a receipt."""
    return UploadOutcome.DUPLICATE if committed_digest == digest else UploadOutcome.CONFLICT


class LimitRules(NamedTuple):
    """What counts toward the limits of a round. It depends on the feature level."""

    # Whether a receipt counts if its site already had one with a higher sequence.
    counts_reordered_uploads: bool = True
    # The spaces of these sites leave room for those of other sites.
    excluded_sites: Set[str] = frozenset()
    withdrawn_sites: tuple[str, ...] = ()
    # Spaces of the previous round that are admitted even if the round is full.
    reserved_space_keys: tuple[str, ...] = ()


_DEFAULT_RULES = LimitRules()


class RoundReceipts:
    """Has the read methods of `Manifest`. Immutable once its round has closed."""

    def __init__(self, record: RoundRecord) -> None:
        self.record = record
        self._site_ids: list[str] = []
        self._sequences = array.array("Q")
        self._digests = bytearray()
        self._space_keys: list[str] = []
        self._sketches = array.array("Q")
        self._payload_ages = bytearray()
        # The other fields are derived from the columns, and only by `_index_rows`.
        self._effective_flags = bytearray()
        # A site's rows form a list that begins with its highest sequence, the effective upload.
        self._effective_rows: dict[str, int] = {}
        self._next_rows = array.array("i")
        # A site occupies one space at a time, so it cannot use up the round's limit.
        self._site_counts_by_space: dict[str, int] = {}

    def __eq__(self, other: object) -> bool:
        return isinstance(other, RoundReceipts) and self.build_manifest() == other.build_manifest()

    @property
    def upload_count(self) -> int:
        return len(self._site_ids)

    @property
    def site_ids(self) -> KeysView[str]:
        return self._effective_rows.keys()

    @property
    def max_payload_age(self) -> int:
        return int(np.frombuffer(bytes(self._payload_ages), np.uint8).max(initial=0))

    def get_site_receipts(self, site_id: str) -> dict[int, bytes]:
        """Return the site's upload digests by sequence."""
        return {self._sequences[row]: self._get_digest(row) for row in self._list_rows(site_id)}

    def get_highest_sequence(self, site_id: str) -> int:
        return self._sequences[self._effective_rows[site_id]]

    def get_payload_key(self, site_id: str, sequence: int | None = None) -> PayloadKey | None:
        """Return where the site's upload with `sequence` is, by default its effective one."""
        row = self._effective_rows.get(site_id, _NO_ROW)
        while row != _NO_ROW:
            if sequence in (None, self._sequences[row]):
                return self.record.round - self._payload_ages[row], self._get_digest(row)
            row = self._next_rows[row]
        return None

    def iterate_payload_keys(self) -> Iterator[PayloadKey]:
        for row in range(self.upload_count):
            yield self.record.round - self._payload_ages[row], self._get_digest(row)

    def get_effective_columns(self, start: int = 0, stop: int | None = None) -> ReceiptColumns:
        """Return the rows from `start` to `stop` that have their site's highest sequence now."""
        rows = range(self.upload_count)[start:stop]
        rows_used = list(itertools.compress(rows, self._effective_flags[start:stop]))
        return select_columns(
            self.record.round,
            rows_used,
            (self._site_ids, self._digests, self._sketches, self._payload_ages),
        )

    def list_stored_digests(self) -> list[bytes]:
        """Return the digests of the payloads in this round's segment. A thread can call this."""
        return select_stored_digests(self._digests, bytes(self._payload_ages))

    def iterate_uploads(self, rows: range) -> Iterator[UploadReference]:
        for row in rows:
            yield UploadReference(
                self._site_ids[row],
                self._sequences[row],
                self._get_digest(row),
                self._space_keys[row],
            )

    def select_reserved_spaces(self, rules: LimitRules) -> tuple[str, ...]:
        """Return the next round's `reserved_space_keys`. A space in use keeps its reservation."""
        counts = self._count_shared_sites(rules)
        keys = sorted(
            counts, key=lambda key: (key not in rules.reserved_space_keys, -counts[key], key)
        )
        return tuple(keys[:MAX_SPACES_PER_ROUND])

    def classify_upload(
        self,
        site_id: str,
        sequence: int,
        digest: bytes,
        space_key: str,
        rules: LimitRules = _DEFAULT_RULES,
    ) -> UploadOutcome:
        """Return the outcome of a commit of this upload, and change nothing."""
        if (row := self._effective_rows.get(site_id)) is not None:
            if sequence <= self._sequences[row] and (
                key := self.get_payload_key(site_id, sequence)
            ):
                return classify_resend(key[1], digest)
            if self._count_receipts(site_id, rules) >= MAX_UPLOADS_PER_SITE_AND_ROUND:
                return UploadOutcome.TOO_MANY_UPLOADS
        if space_key not in self._site_counts_by_space and not self._can_add_space(
            site_id, space_key, rules
        ):
            return UploadOutcome.TOO_MANY_SPACES
        return UploadOutcome.CREATED

    def add_upload(
        self,
        upload: UploadReference,
        sketch: int = 0,
        payload_age: int = 0,
        rules: LimitRules = _DEFAULT_RULES,
    ) -> UploadOutcome:
        # Nothing refuses a site's first upload in a known space.
        if (
            upload.site_id in self._effective_rows
            or upload.space_key not in self._site_counts_by_space
        ):
            outcome = self.classify_upload(
                upload.site_id, upload.sequence, upload.digest, upload.space_key, rules
            )
            if outcome is not CREATED:
                return outcome
        self._append_row(upload, sketch, payload_age)
        return CREATED

    def copy_columns(self) -> "StoredReceipts":
        return StoredReceipts(
            self.record,
            site_ids=self._site_ids.copy(),
            sequences=encode_column(self._sequences),
            row_digests=bytes(self._digests),
            row_space_keys=self._space_keys.copy(),
            sketches=encode_column(self._sketches),
            payload_ages=bytes(self._payload_ages),
        )

    @classmethod
    def from_stored(cls, stored: "StoredReceipts") -> "RoundReceipts":
        """No limit applies to stored receipts. Raises `ValueError`."""
        receipts = cls(stored.record)
        receipts._site_ids = stored.site_ids.copy()
        receipts._sequences = decode_column(stored.sequences)
        receipts._digests = bytearray(stored.row_digests)
        receipts._space_keys = stored.row_space_keys.copy()
        receipts._sketches = decode_column(stored.sketches)
        receipts._payload_ages = bytearray(stored.payload_ages)
        receipts._index_rows()
        for upload in stored.iterate_legacy_uploads():
            receipts._append_row(upload, 0, 0)
        return receipts

    def build_manifest(self) -> Manifest:
        """The round must be closed. No step holds the GIL for long, so a thread can call this."""
        steps = _split_rows(self.upload_count)
        names = [np.array([site.encode() for site in self._site_ids[step]]) for step in steps]
        sequences = np.frombuffer(self._sequences, np.int64)
        order = np.lexsort((sequences, np.concatenate(names or [np.empty(0, "S1")])))
        digests = np.frombuffer(self._digests, np.uint8).reshape(-1, DIGEST_SIZE_BYTES)
        sketches, ages = np.asarray(self._sketches, "<u8"), np.asarray(self._payload_ages)
        return Manifest(
            record=self.record,
            site_ids=[self._site_ids[row] for step in steps for row in order[step].tolist()],
            sequences=[number for step in steps for number in sequences[order[step]].tolist()],
            digests=b"".join([digests[order[step]].tobytes() for step in steps]),
            sketches=sketches[order].tobytes() if sketches.any() else msgspec.UNSET,
            payload_ages=ages[order].tobytes() if ages.any() else msgspec.UNSET,
        )

    def _get_digest(self, row: int) -> bytes:
        return bytes(self._digests[row * DIGEST_SIZE_BYTES : (row + 1) * DIGEST_SIZE_BYTES])

    def _list_rows(self, site_id: str) -> list[int]:
        rows, row = [], self._effective_rows.get(site_id, _NO_ROW)
        while row != _NO_ROW:
            rows.append(row)
            row = self._next_rows[row]
        return rows

    def _count_receipts(self, site_id: str, rules: LimitRules) -> int:
        rows = self._list_rows(site_id)
        if rules.counts_reordered_uploads:
            return len(rows)
        return len(set(itertools.accumulate((self._sequences[row] for row in sorted(rows)), max)))

    def _can_add_space(self, site_id: str, space_key: str, rules: LimitRules) -> bool:
        """Against an excluded site every space counts, and none is reserved for it."""
        if len(self._site_counts_by_space) < MAX_SPACES_PER_ROUND:
            return True
        if site_id in rules.excluded_sites or site_id in rules.withdrawn_sites:
            return False
        return (
            space_key in rules.reserved_space_keys
            or len(self._count_shared_sites(rules)) < MAX_SPACES_PER_ROUND
        )

    def _count_shared_sites(self, rules: LimitRules) -> dict[str, int]:
        """Return the nonzero counts of sites that are neither excluded nor withdrawn, by space."""
        excluded_ids = {*(self.site_ids & rules.excluded_sites), *rules.withdrawn_sites}
        site_counts = self._site_counts_by_space.copy()
        for site_id in self.site_ids & excluded_ids:
            site_counts[self._space_keys[self._effective_rows[site_id]]] -= 1
        return {key: count for key, count in site_counts.items() if count}

    def _append_row(self, upload: UploadReference, sketch: int, payload_age: int) -> None:
        self._site_ids.append(upload.site_id)
        self._sequences.append(upload.sequence)
        self._digests += upload.digest
        self._space_keys.append(upload.space_key)
        self._sketches.append(sketch)
        self._payload_ages.append(payload_age)
        self._index_rows()

    def _index_rows(self) -> None:
        """Update the derived fields for new rows, whether a commit or a checkpoint brought them."""
        counts = self._site_counts_by_space
        for row in range(len(self._next_rows), len(self._site_ids)):
            site_id = self._site_ids[row]
            self._space_keys[row] = space_key = sys.intern(self._space_keys[row])
            first_row = self._effective_rows.get(site_id, _NO_ROW)
            if first_row != _NO_ROW:
                self._site_ids[row] = self._site_ids[first_row]
                if self._sequences[row] < self._sequences[first_row]:
                    self._effective_flags.append(False)
                    self._next_rows.append(self._next_rows[first_row])
                    self._next_rows[first_row] = row
                    continue
                self._effective_flags[first_row] = False
                counts[previous_key := self._space_keys[first_row]] -= 1
                if not counts[previous_key]:
                    del counts[previous_key]
            self._effective_flags.append(True)
            self._next_rows.append(first_row)
            self._effective_rows[site_id] = row
            counts[space_key] = counts.get(space_key, 0) + 1


def _split_rows(row_count: int) -> list[slice]:
    return [slice(start, start + _ROWS_PER_STEP) for start in range(0, row_count, _ROWS_PER_STEP)]


class StoredReceipts(msgspec.Struct):
    """`RoundReceipts` in a checkpoint."""

    record: RoundRecord
    # Feature level 3: the columns. Sequences and sketches are little-endian u64.
    site_ids: list[str] = []
    sequences: bytes = b""
    row_digests: bytes = b""
    row_space_keys: list[str] = []
    sketches: bytes = b""
    payload_ages: bytes = b""
    # Feature level 2.
    uploads: list[UploadReference] = []
    # Feature level 1.
    digests: dict[str, dict[Sequence, Digest]] = {}
    space_keys: dict[str, str] = {}

    def __post_init__(self) -> None:
        lengths = {len(self.sequences) / 8, len(self.sketches) / 8, len(self.payload_ages)}
        lengths |= {len(self.site_ids), len(self.row_space_keys)}
        if len(lengths := lengths | {len(self.row_digests) / DIGEST_SIZE_BYTES}) != 1:
            raise ValueError(f"the columns of the receipts have lengths {sorted(lengths)}")

    def iterate_legacy_uploads(self) -> Iterator[UploadReference]:
        """Yield the receipts of feature levels 1 and 2."""
        for site_id, site_receipts in self.digests.items():
            space_key = self.space_keys.get(site_id, "")
            for sequence, digest in site_receipts.items():
                yield UploadReference(site_id, sequence, digest, space_key)
        yield from self.uploads
