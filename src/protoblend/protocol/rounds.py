"""Round records, and the manifest that lists a closed round's receipts."""

import bisect
import hashlib
import itertools
from collections.abc import Iterable, Iterator
from typing import Annotated, Literal

import msgspec

Strategy = Literal["peer", "fedapa", "fedproto"]
DIGEST_SIZE_BYTES = 32
# Any change to the bytes of a blend needs a new version.
NEWEST_ALGORITHM_VERSION = 3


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


class Manifest(msgspec.Struct, frozen=True, kw_only=True):
    """Every receipt of a closed round, in columns sorted by site and sequence."""

    format_version: Literal[1] = 1
    record: RoundRecord
    site_ids: list[str]
    sequences: list[int]
    digests: bytes

    def __post_init__(self) -> None:
        if not len(self.site_ids) == len(self.sequences) == len(self.digests) / DIGEST_SIZE_BYTES:
            raise ValueError("manifest columns site_ids, sequences and digests differ in length")

    def get_digest(self, index: int) -> bytes:
        return self.digests[index * DIGEST_SIZE_BYTES : (index + 1) * DIGEST_SIZE_BYTES]

    def get_all_digests(self) -> list[bytes]:
        return list(self.iterate_digests())

    def iterate_digests(self) -> Iterator[bytes]:
        return map(self.get_digest, range(len(self.site_ids)))

    def get_site_receipts(self, site_id: str) -> dict[int, bytes]:
        """Return the site's upload digests by sequence."""
        start = bisect.bisect_left(self.site_ids, site_id)
        stop = bisect.bisect_right(self.site_ids, site_id, start)
        return {self.sequences[index]: self.get_digest(index) for index in range(start, stop)}

    def get_effective_digests(self) -> dict[str, bytes]:
        """Return the digest of each site's highest sequence, sorted by site."""
        return dict(self.iterate_effective_digests())

    def iterate_effective_digests(self) -> Iterator[tuple[str, bytes]]:
        next_ids = itertools.islice(self.site_ids, 1, None)
        for index, (site_id, next_id) in enumerate(itertools.zip_longest(self.site_ids, next_ids)):
            if site_id != next_id:
                yield site_id, self.get_digest(index)


def compute_input_digest(effective_digests: Iterable[tuple[str, bytes]]) -> str:
    """Hash (site_id, upload digest) pairs: for each site in order, its id, 0x00 and the digest."""
    return hashlib.sha256(encode_inputs(sorted(effective_digests))).hexdigest()


def encode_inputs(pairs: Iterable[tuple[str, bytes]]) -> bytes:
    return b"".join([site_id.encode() + b"\0" + digest for site_id, digest in pairs])
