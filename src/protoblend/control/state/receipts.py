"""The receipts of one round, while the state machine holds them.

They are an array with one row for each receipt. Rows are only appended, so a reader that works
through them in steps needs no copy. The rows of one site are in the order of their commits.
"""

import collections
import enum
import itertools
from collections.abc import Iterator, Set
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.control.state.commands import UploadReference
from protoblend.control.state.tables import (
    Indexes,
    Layout,
    Names,
    RowBuffer,
    Rows,
    SiteRows,
    split_repeats,
    split_steps,
)
from protoblend.protocol.limits import MAX_SPACES_PER_ROUND, MAX_UPLOADS_PER_SITE_AND_ROUND
from protoblend.protocol.rounds import Manifest, PayloadKey, ReceiptColumns, RoundRecord

# `site` and `space` are indexes of `Names`.
RECEIPT = Layout(site="i", space="i", digest="32s", sketch="Q", sequence="q", payload_age="B")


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


def convert_uploads(names: Names, uploads: list[UploadReference]) -> Rows:
    """Return the rows of receipts from feature levels 1 and 2."""
    site, space = names.sites.intern, names.spaces.intern
    rows = (
        RECEIPT.pack(site(u.site_id), space(u.space_key), u.digest, 0, u.sequence, 0)
        for u in uploads
    )
    return np.frombuffer(b"".join(rows), RECEIPT.dtype)


class _Receipts(RowBuffer):
    layout = RECEIPT


class _Links(RowBuffer):
    """For each receipt, the row of the same site's previous one, or 0."""

    layout = Layout(previous_row="i")


class _Heads(SiteRows, Set[str]):
    """The sites that have a receipt."""

    # The last three fields are those of the effective receipt, which has the highest sequence.
    layout = Layout(count="i", last_row="i", row="i", sequence="q", space="i")
    site_count = 0

    def __contains__(self, site_id: Any) -> bool:
        return bool(self.read_site(site_id)[0])

    def __iter__(self) -> Iterator[str]:
        return itertools.compress(self.names.sites.values, (self.rows["count"] > 0).tobytes())

    def __len__(self) -> int:
        return self.site_count

    @classmethod
    def _from_iterable(cls, site_ids: Any) -> set[Any]:
        return set(site_ids)


class RoundReceipts:
    """Has the read methods of `Manifest`. Immutable once its round has closed."""

    def __init__(
        self, record: RoundRecord, names: Names | None = None, rows: Rows | None = None
    ) -> None:
        """No limit applies to `rows`."""
        self.record = record
        self.names = names or Names()
        self.upload_count = self.max_payload_age = 0
        # Their row 0 is no receipt.
        self._receipts, self._links = _Receipts(), _Links()
        self._heads = _Heads(self.names)
        # By space index. A site occupies one space at a time, so it cannot use up the limit.
        self._site_counts: collections.Counter[int] = collections.Counter()
        if rows is not None:
            self._receipts.allocate_rows(len(rows) + 1)
            for step in split_steps(len(rows)):
                for positions in split_repeats(rows["site"][step]):
                    self._append_rows(rows[step].take(positions))

    def __eq__(self, other: object) -> bool:
        return isinstance(other, RoundReceipts) and self.build_manifest() == other.build_manifest()

    @property
    def rows(self) -> Rows:
        """The present receipts, which never change."""
        return self._receipts.allocate_rows(self.upload_count + 1)[1:]

    @property
    def site_ids(self) -> Set[str]:
        return self._heads

    def get_site_mask(self) -> NDArray[np.bool_]:
        """Return whether each index of `names.sites` has a receipt."""
        return self._heads.rows["count"].astype(bool)

    def bind_names(self, names: Names) -> "RoundReceipts":
        """Return the same receipts for a state that has `names`."""
        if names is self.names:
            return self
        rows = self.rows.copy()
        rows["site"] = names.sites.intern_all(self.names.sites.list_values(rows["site"]))
        rows["space"] = names.spaces.intern_all(self.names.spaces.list_values(rows["space"]))
        return RoundReceipts(self.record, names, rows)

    def get_site_receipts(self, site_id: str) -> dict[int, bytes]:
        """Return the site's upload digests by sequence."""
        receipts, row = {}, self._heads.read_site(site_id)[1]
        while row:
            _, _, digest, _, sequence, _ = self._receipts.read_row(row)
            receipts[sequence], (row,) = digest, self._links.read_row(row)
        return receipts

    def get_highest_sequence(self, site_id: str) -> int:
        return int(self._heads.read_site(site_id)[3])

    def get_payload_key(self, site_id: str, sequence: int | None = None) -> PayloadKey | None:
        """Return where the site's upload with `sequence` is, by default its effective one."""
        row = self._heads.read_site(site_id)[2 if sequence is None else 1]
        while row:
            _, _, digest, _, row_sequence, payload_age = self._receipts.read_row(row)
            if sequence in (None, row_sequence):
                return self.record.round - payload_age, digest
            (row,) = self._links.read_row(row)
        return None

    def iterate_payload_keys(self) -> Iterator[PayloadKey]:
        for step in split_steps(self.upload_count):
            rows = self.rows[step]
            yield from zip(
                self._get_payload_rounds(rows).tolist(), rows["digest"].tolist(), strict=True
            )

    def get_effective_columns(self, start: int = 0, stop: int | None = None) -> ReceiptColumns:
        """Return the rows from `start` to `stop` that have their site's highest sequence now."""
        rows = self.rows[start:stop]
        rows = rows.compress(self._heads.rows["sequence"][rows["site"]] == rows["sequence"])
        site_ids = self.names.sites.encode_values(rows["site"])
        return ReceiptColumns(
            site_ids, rows["digest"], rows["sketch"], self._get_payload_rounds(rows)
        )

    def list_stored_digests(self, start: int = 0, stop: int | None = None) -> list[bytes]:
        """Return the digests of those rows' payloads that are in this round's segment.

        A thread can call this.
        """
        rows = self.rows[start:stop]
        digests = rows["digest"][rows["payload_age"] == 0]
        return [digest for step in split_steps(len(digests)) for digest in digests[step].tolist()]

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
        count, _, _, highest_sequence, _ = self._heads.read_site(site_id)
        if (
            count
            and sequence <= highest_sequence
            and (key := self.get_payload_key(site_id, sequence))
        ):
            return classify_resend(key[1], digest)
        if count and not rules.counts_reordered_uploads:
            count = len(set(itertools.accumulate(reversed(self.get_site_receipts(site_id)), max)))
        if count >= MAX_UPLOADS_PER_SITE_AND_ROUND:
            return UploadOutcome.TOO_MANY_UPLOADS
        is_in_use = self.names.spaces.indexes.get(space_key) in self._site_counts
        if not is_in_use and not self._can_add_space(site_id, space_key, rules):
            return UploadOutcome.TOO_MANY_SPACES
        return CREATED

    def add_upload(
        self, upload: UploadReference, rules: LimitRules = _DEFAULT_RULES
    ) -> UploadOutcome:
        """Add a receipt of feature level 1 or 2."""
        return self.add_receipts(convert_uploads(self.names, [upload]), rules).get(0, CREATED)

    def is_order_irrelevant(self, sites: Indexes, spaces: Indexes) -> bool:
        """Return whether no receipt of one of `sites` can change the outcome of another site's.

        Only the limit on spaces connects two sites.
        """
        space_count = len(self._site_counts.keys() | spaces.tolist())
        if space_count <= MAX_SPACES_PER_ROUND or len(sites) == 1:
            return True
        # Above the limit, no space may be added, and no site may leave one, which could free it.
        previous = self._heads.rows["space"][sites]
        return space_count == len(self._site_counts) and not previous[previous != spaces].any()

    def add_receipts(self, rows: Rows, rules: LimitRules) -> dict[int, UploadOutcome]:
        """Return the outcomes other than `CREATED`, by position in `rows`.

        The sites must be distinct, and their order irrelevant.
        """
        heads, refusals = self._heads.rows.take(rows["site"]), {}
        # `classify_upload` refuses none of the others.
        may_be_refused = heads["count"] >= MAX_UPLOADS_PER_SITE_AND_ROUND
        may_be_refused |= rows["sequence"] <= heads["sequence"]
        if not self._site_counts.keys() >= set(spaces := rows["space"].tolist()):
            may_be_refused |= [space not in self._site_counts for space in spaces]
        for position in may_be_refused.nonzero()[0].tolist():
            site, space, digest, _, sequence, _ = rows[position].item()
            site_id, space_key = self.names.sites.values[site], self.names.spaces.values[space]
            outcome = self.classify_upload(site_id, sequence, digest, space_key, rules)
            if outcome is not CREATED:
                refusals[position] = outcome
        self._append_rows(np.delete(rows, list(refusals)) if refusals else rows)
        return refusals

    def build_manifest(self) -> Manifest:
        """The round must be closed. No step holds the GIL for long, so a thread can call this."""
        rows = self.rows
        rows = rows.take(
            np.lexsort((rows["sequence"], self.names.sites.encode_values(rows["site"])))
        )
        sequences, sketches, ages = rows["sequence"], rows["sketch"], rows["payload_age"]
        return Manifest(
            record=self.record,
            site_ids=self.names.sites.list_values(rows["site"]),
            sequences=[
                item for step in split_steps(len(rows)) for item in sequences[step].tolist()
            ],
            digests=rows["digest"].copy().tobytes(),
            sketches=sketches.copy().tobytes() if sketches.any() else msgspec.UNSET,
            payload_ages=ages.copy().tobytes() if ages.any() else msgspec.UNSET,
        )

    def _get_payload_rounds(self, rows: Rows) -> NDArray[np.int64]:
        return self.record.round - rows["payload_age"].astype(np.int64)

    def _can_add_space(self, site_id: str, space_key: str, rules: LimitRules) -> bool:
        """Against an excluded site every space counts, and none is reserved for it."""
        if len(self._site_counts) < MAX_SPACES_PER_ROUND:
            return True
        if site_id in rules.excluded_sites or site_id in rules.withdrawn_sites:
            return False
        return (
            space_key in rules.reserved_space_keys
            or len(self._count_shared_sites(rules)) < MAX_SPACES_PER_ROUND
        )

    def _count_shared_sites(self, rules: LimitRules) -> dict[str, int]:
        """Return the nonzero counts of sites that are neither excluded nor withdrawn, by space."""
        excluded_ids = {*rules.excluded_sites, *rules.withdrawn_sites}
        excluded = collections.Counter(self._heads.read_site(key)[4] for key in excluded_ids)
        counts = self._site_counts - excluded
        return {self.names.spaces.values[space]: count for space, count in counts.items()}

    def _append_rows(self, rows: Rows) -> None:
        """The sites of `rows` must be distinct."""
        start, stop = self.upload_count + 1, self.upload_count + 1 + len(rows)
        table, sites, numbers = self._heads.rows, rows["site"], np.arange(start, stop)
        heads = table.take(sites)
        self._receipts.allocate_rows(stop).put(numbers, rows)
        self._links.allocate_rows(stop)["previous_row"][start:] = heads["last_row"]
        is_first = heads["count"] == 0
        is_effective = is_first | (rows["sequence"] > heads["sequence"])
        if (is_moved := is_effective & (heads["space"] != rows["space"])).any():
            self._site_counts.update(rows["space"][is_moved].tolist())
            if left_spaces := heads["space"][is_moved > is_first].tolist():
                self._site_counts -= collections.Counter(left_spaces)
        heads["count"] += 1
        heads["last_row"] = numbers
        np.copyto(heads["row"], numbers, where=is_effective)
        np.copyto(heads["sequence"], rows["sequence"], where=is_effective)
        np.copyto(heads["space"], rows["space"], where=is_effective)
        table.put(sites, heads)
        self._heads.site_count += int(np.count_nonzero(is_first))
        self.max_payload_age = max([self.max_payload_age, *set(rows["payload_age"].tobytes())])
        self.upload_count += len(rows)
