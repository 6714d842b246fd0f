"""Round records, and the manifest that lists a closed round's receipts."""

import bisect
import hashlib
import itertools
from collections.abc import Iterable, Iterator
from typing import Annotated, Literal, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.room_types import ALL_ROOM_TYPES

Strategy = Literal["peer", "fedapa", "fedproto"]
DIGEST_SIZE_BYTES = 32
# Any change to the bytes of a blend needs a new version.
NEWEST_ALGORITHM_VERSION = 6
# A receipt may refer to a payload that was stored up to this many rounds before its own.
MAX_PAYLOAD_AGE_ROUNDS = 144
# Deltas of manifests and checkpoints grow with their base's age, which this many rounds limit.
ROUNDS_PER_DELTA_BASE = 36
# Feature level 4, below algorithm version 3: starts an entry of `RoundRecord.excluded_sites` that
# changes with each withdrawal. No site identifier starts with it.
WITHDRAWAL_MARKER_PREFIX = "/first-valid-round/"

# The round whose segment holds an upload's payload, and the payload's digest.
PayloadKey = tuple[int, bytes]


class DeltaBase(NamedTuple):
    """The whole manifest or checkpoint that a later one is stored as a delta of."""

    # Its round or log index.
    number: int
    digest: bytes


class ReceiptColumns(NamedTuple):
    site_ids: NDArray[np.bytes_]
    digests: NDArray[np.void]
    # Zero in a receipt that was committed before feature level 3.
    sketches: NDArray[np.uint64]
    payload_rounds: NDArray[np.int64]


class RoundSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """Cluster settings. A change applies from the next round on."""

    round_interval_seconds: Annotated[float, msgspec.Meta(ge=1, le=31 * 86400)] = 600.0
    strategy: Strategy = "peer"
    # Overrides of the strategy's default parameters.
    parameters: dict[str, float] = {}
    algorithm_version: Annotated[int, msgspec.Meta(ge=1, le=2**31)] = NEWEST_ALGORITHM_VERSION
    upload_retention_rounds: Annotated[int, msgspec.Meta(ge=2, le=100_000)] = 576
    receipt_retention_rounds: Annotated[int, msgspec.Meta(ge=2, le=100_000)] = 1008

    def __post_init__(self) -> None:
        if self.receipt_retention_rounds < self.upload_retention_rounds:
            raise ValueError(
                f"receipt_retention_rounds ({self.receipt_retention_rounds}) must be at least "
                f"upload_retention_rounds ({self.upload_retention_rounds})"
            )


class RoundRecord(msgspec.Struct, frozen=True, kw_only=True):
    """Everything besides the uploads that determines a round's blends.

    The settings are fixed when the round opens, and the withdrawn sites when it closes.
    """

    round: int
    closes_at: float = 0.0
    duration_seconds: float = 0.0
    strategy: Strategy = "peer"
    # Overrides of the defaults, which `algorithm_version` pins.
    parameters: dict[str, float] = {}
    algorithm_version: int = NEWEST_ALGORITHM_VERSION
    # These sites receive blends, but are nobody's peer. From algorithm version 3 on, a closed
    # round lists only those that have an upload in it.
    excluded_sites: tuple[str, ...] = ()
    # The blends of earlier rounds may contain a site that has been withdrawn. Feature level 3.
    first_valid_round: int | msgspec.UnsetType = msgspec.UNSET
    # Pairs of a room type's bucket and the same limit, for the blends whose peers all have that
    # room type. The limit of `ALL_ROOM_TYPES` applies to every bucket. Feature level 5.
    room_type_valid_rounds: tuple[tuple[int, int], ...] | msgspec.UnsetType = msgspec.UNSET

    def get_first_valid_round(self, room_type_bucket: int) -> int:
        """Return `first_valid_round` for the blends whose peers are all in `room_type_bucket`."""
        rounds = dict(self.room_type_valid_rounds or ())
        return max(rounds.get(room_type_bucket, 0), rounds.get(ALL_ROOM_TYPES, 0))


class Manifest(msgspec.Struct, frozen=True, kw_only=True):
    """Every receipt of a closed round, in columns sorted by site and sequence."""

    format_version: Literal[1] = 1
    record: RoundRecord
    site_ids: list[str]
    sequences: list[int]
    digests: bytes
    # Feature level 3, and absent if all are zero. Sketches are little-endian u64. An age is the
    # number of rounds, as u8, from the round whose segment holds the payload to this one.
    sketches: bytes | msgspec.UnsetType = msgspec.UNSET
    payload_ages: bytes | msgspec.UnsetType = msgspec.UNSET

    def __post_init__(self) -> None:
        if not len(self.site_ids) == len(self.sequences) == len(self.digests) / DIGEST_SIZE_BYTES:
            raise ValueError("manifest columns site_ids, sequences and digests differ in length")
        for column, item_size in (self.sketches, 8), (self.payload_ages, 1):
            if column is not msgspec.UNSET and len(column) != item_size * self.upload_count:
                raise ValueError("manifest column sketches or payload_ages has the wrong length")

    @property
    def upload_count(self) -> int:
        return len(self.site_ids)

    def get_payload_key(self, site_id: str, sequence: int | None = None) -> PayloadKey | None:
        """Return where the site's upload with `sequence` is, by default its effective one."""
        for row in reversed(self._find_rows(site_id)):
            if sequence in (None, self.sequences[row]):
                age = 0 if self.payload_ages is msgspec.UNSET else self.payload_ages[row]
                return self.record.round - age, self.get_digest(row)
        return None

    def iterate_payload_keys(self) -> Iterator[PayloadKey]:
        for row, age in enumerate(self._get_payload_ages()):
            yield self.record.round - age, self.get_digest(row)

    def list_stored_digests(self) -> list[bytes]:
        """Return the digests of the payloads in this round's segment."""
        return [self.get_digest(row) for row, age in enumerate(self._get_payload_ages()) if not age]

    def get_effective_columns(self, start: int = 0, stop: int | None = None) -> ReceiptColumns:
        """Return the rows from `start` to `stop` that have their site's highest sequence."""
        start, stop, _ = slice(start, stop).indices(self.upload_count)
        site_ids = np.array([*map(str.encode, self.site_ids[start : stop + 1]), b""])
        rows = np.flatnonzero(site_ids[: stop - start] != site_ids[1 : stop - start + 1])
        digests = np.frombuffer(self.digests, f"V{DIGEST_SIZE_BYTES}")
        sketches = np.frombuffer(self.sketches or bytes(8 * stop), "<u8")
        ages = np.frombuffer(self._get_payload_ages(), np.uint8)[rows + start].astype(np.int64)
        return ReceiptColumns(
            site_ids[rows], digests[rows + start], sketches[rows + start], self.record.round - ages
        )

    def get_digest(self, index: int) -> bytes:
        return self.digests[index * DIGEST_SIZE_BYTES : (index + 1) * DIGEST_SIZE_BYTES]

    def get_all_digests(self) -> list[bytes]:
        return list(self.iterate_digests())

    def iterate_digests(self) -> Iterator[bytes]:
        return map(self.get_digest, range(len(self.site_ids)))

    def get_site_receipts(self, site_id: str) -> dict[int, bytes]:
        """Return the site's upload digests by sequence."""
        return {self.sequences[row]: self.get_digest(row) for row in self._find_rows(site_id)}

    def get_effective_digests(self) -> dict[str, bytes]:
        """Return the digest of each site's highest sequence, sorted by site."""
        return dict(self.iterate_effective_digests())

    def iterate_effective_digests(self) -> Iterator[tuple[str, bytes]]:
        next_ids = itertools.islice(self.site_ids, 1, None)
        for index, (site_id, next_id) in enumerate(itertools.zip_longest(self.site_ids, next_ids)):
            if site_id != next_id:
                yield site_id, self.get_digest(index)

    def _find_rows(self, site_id: str) -> range:
        start = bisect.bisect_left(self.site_ids, site_id)
        return range(start, bisect.bisect_right(self.site_ids, site_id, start))

    def _get_payload_ages(self) -> bytes:
        return bytes(self.upload_count) if self.payload_ages is msgspec.UNSET else self.payload_ages


def compute_input_digest(effective_digests: Iterable[tuple[str, bytes]]) -> str:
    """Hash (site_id, upload digest) pairs: for each site in order, its id, 0x00 and the digest."""
    return hashlib.sha256(encode_inputs(sorted(effective_digests))).hexdigest()


def encode_inputs(pairs: Iterable[tuple[str, bytes]]) -> bytes:
    return b"".join([site_id.encode() + b"\0" + digest for site_id, digest in pairs])
