"""The sites of one space as arrays, and the interface that every strategy implements."""

import ctypes
import functools
import itertools
import struct
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.native.jit import compile_kernel
from protoblend.aggregation.versions import Stages
from protoblend.protocol.blends import PEERS_ONLY_TAG
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.room_types import ALL_ROOM_TYPES
from protoblend.protocol.uploads import HARDWARE_TAG, ROOM_TYPE_TAG, Upload

TILE_SIZE = 192
# `support` counts at most this many samples of one prototype.
SAMPLE_COUNT_CAP = 1000.0
NO_HOLDER_REASON = "no peer in this space holds the class"
CLASS_BITS = 1 << np.arange(CLASS_COUNT)
# Sites are compared by a row for each class, and by one more: the mean of all their embeddings.
MEAN_ROW = CLASS_COUNT
ROW_COUNT = CLASS_COUNT + 1
ROW_BITS = 1 << np.arange(ROW_COUNT)
# Bounds the time for which one call into C holds the GIL.
BATCH_SIZE = 8192
# The objects of this many uploads stay in the CPU cache and TLB while each field is read in turn.
_READ_BLOCK_SIZE = 256
_SITE_ARRAY_NAMES = ("addresses", "sample_counts", "class_masks", "mean_addresses")


class TagColumn(NamedTuple):
    """The distinct `values` of one tag in order of appearance, and each site's index into them."""

    indices: Integers
    values: list[str | None]


@dataclass(frozen=True)
class SiteTable:
    """Some sites of one space. Prototypes are read in place and never copied."""

    dimension: int
    # `[site, class]`: the address of a float32 row, or 0 for an absent class.
    addresses: Integers
    # `[site, class]`: 0 for an absent class.
    sample_counts: Floats
    # `[site]`: bit c is set if other sites may use the site's class c.
    class_masks: Integers
    # `[site]`: the address of the float32 unlabelled mean, or 0 if the site has none.
    mean_addresses: Integers
    # These sites receive blends, and affect no other site's.
    excluded_sites: list[int]
    tags: list[dict[str, str]]
    # Keeps the memory behind `addresses` alive.
    owner: object
    stages: Stages

    @functools.cached_property
    def room_type_tags(self) -> TagColumn:
        return self._index_tag(ROOM_TYPE_TAG)

    @functools.cached_property
    def hardware_tags(self) -> TagColumn:
        return self._index_tag(HARDWARE_TAG)

    def _index_tag(self, key: str) -> TagColumn:
        values = [tags.get(key) for tags in self.tags]
        indices = {value: index for index, value in enumerate(dict.fromkeys(values))}
        return TagColumn(np.fromiter(map(indices.__getitem__, values), np.int64), list(indices))

    def list_holders(self, label: int) -> Integers:
        """Return the sites whose class `label` other sites may use, ascending."""
        return np.flatnonzero(self.class_masks & 1 << label)

    def select_sites(self, sites: Integers) -> "SiteTable":
        """Return a copy with only `sites`, whose masks still show which of them are excluded."""
        arrays = {name: getattr(self, name)[sites] for name in _SITE_ARRAY_NAMES}
        tags = [self.tags[site] for site in sites.tolist()]
        return replace(self, **arrays, excluded_sites=[], tags=tags)

    def append_sites(self, other: "SiteTable") -> "SiteTable":
        """Return a copy that ends with the sites of `other`."""
        arrays: dict[str, Any] = {
            name: np.concatenate([getattr(self, name), getattr(other, name)])
            for name in _SITE_ARRAY_NAMES
        }
        return replace(self, **arrays, tags=self.tags + other.tags, owner=(self.owner, other.owner))

    def find_offset_only(self, sites: Integers) -> NDArray[np.bool_]:
        """Mark the `sites` whose blends are calibrated by an offset alone."""
        return np.array([PEERS_ONLY_TAG in self.tags[site] for site in sites.tolist()], np.bool_)


class TileBlends(NamedTuple):
    """The blends of some sites. Site i's filled classes are the first rows of `rows[i]`."""

    rows: NDArray[np.float32]
    # `[site, class]`: 0 for a class that is left out.
    support: Floats
    # `[site]`: the room type bucket that all of the blend's holders have, or `ALL_ROOM_TYPES`.
    holder_buckets: Integers


class ClassPeers(NamedTuple):
    """The site indices, weights and distances behind one class of one blend."""

    sites: Integers
    weights: Floats
    distances: Floats
    unfilled_reason: str | None = None


class Recipients(NamedTuple):
    """The sites whose blends are computed. They need not be reference sites."""

    table: SiteTable
    # `[site]`: the site's index in the table of reference sites, or -1.
    reference_indices: Integers


def list_recipients(references: SiteTable, sites: Integers, others: SiteTable) -> Recipients:
    """Return the `sites` of `references`, followed by all sites of `others`."""
    indices = np.concatenate([sites, np.full(len(others.tags), -1)])
    return Recipients(references.select_sites(sites).append_sites(others), indices)


class Blender(Protocol):
    """One strategy, prepared for some recipients of one space. Its methods are thread-safe.

    A site's blend depends on its own rows and on the reference sites, never on other recipients.
    """

    def split_tiles(self, tile_size: int) -> list[Integers]:
        """Return all recipients, in the tiles that are cheapest to compute."""

    def compute_tile(self, sites: Integers) -> TileBlends:
        """Return the blends of `sites`, which are all or some of one tile."""

    def explain_site(self, site: int) -> list[ClassPeers]:
        """Return the reference sites behind each class of the blend of `site`."""


def split_evenly(sites: Integers, max_size: int) -> list[Integers]:
    """Return `sites` in as few consecutive parts of up to `max_size` as possible."""
    return np.array_split(sites, -(-len(sites) // max_size)) if len(sites) else []


def build_site_table(
    uploads: Sequence[Upload], dimension: int, excluded_sites: list[int], stages: Stages
) -> SiteTable:
    """Return the table of `uploads`, each of which has `dimension` or no rows."""
    shape = len(uploads), CLASS_COUNT
    table = SiteTable(
        dimension,
        np.empty(shape, np.int64),
        np.empty(shape),
        np.empty(len(uploads), np.int64),
        np.zeros(len(uploads), np.int64),
        excluded_sites,
        [],
        uploads,
        stages,
    )
    for start in range(0, len(uploads), BATCH_SIZE):
        batch = slice(start, start + BATCH_SIZE)
        if not _add_uploads(table, uploads[batch], batch):
            raise ValueError(
                f"an upload does not have one row of {dimension} for each class and unlabelled mean"
            )
    table.class_masks[excluded_sites] = 0
    return table


def _add_uploads(table: SiteTable, uploads: Sequence[Upload], sites: slice) -> bool:
    """Fill the `sites` of `table`. Return False if an upload's fields disagree in size."""
    row_size_bytes = 4 * table.dimension
    labels, counts, row_counts, pointers, mean_pointers = (bytearray() for _ in range(5))
    for start in range(0, len(uploads), _READ_BLOCK_SIZE):
        block = uploads[start : start + _READ_BLOCK_SIZE]
        payloads = [upload.prototypes for upload in block]
        means = [upload.unlabelled_mean for upload in block]
        classes = [upload.classes for upload in block]
        values = list(itertools.chain.from_iterable([upload.sample_counts for upload in block]))
        lengths = list(map(len, classes))
        # Kernels do not check bounds, so these checks keep their reads inside the payloads.
        if (
            list(map(len, payloads)) != [row_size_bytes * length for length in lengths]
            or not set(map(len, means)) <= {0, row_size_bytes}
            or len(values) != sum(lengths)
        ):
            return False
        table.tags.extend([upload.tags for upload in block])
        labels += b"".join(map(bytes, classes))
        counts += struct.pack(f"{len(values)}q", *values)
        row_counts += struct.pack(f"{len(lengths)}q", *lengths)
        pointers += _pack_addresses(payloads)
        mean_pointers += _pack_addresses(means)
    if table.stages.reads_means:
        table.mean_addresses[sites] = np.frombuffer(mean_pointers, np.int64)
    return _fill_table(
        np.frombuffer(labels, np.uint8),
        np.frombuffer(counts, np.int64),
        np.frombuffer(row_counts, np.int64),
        np.frombuffer(pointers, np.int64),
        row_size_bytes,
        table.addresses[sites],
        table.sample_counts[sites],
        table.class_masks[sites],
    )


def _pack_addresses(payloads: list[bytes]) -> bytes:
    """Return the address of each of `payloads` as an int64, or 0 if it is empty."""
    pointers = (ctypes.c_char_p * len(payloads))()
    if any(payloads):
        pointers[:] = [payload or None for payload in payloads]
    return bytes(pointers)


@compile_kernel
def _fill_table(
    labels: NDArray[np.uint8],
    counts: Integers,
    row_counts: Integers,
    pointers: Integers,
    row_size_bytes: int,
    addresses: Integers,
    sample_counts: Floats,
    masks: Integers,
) -> bool:
    """Fill the last three arrays. Return False unless labels ascend and counts are positive."""
    index = 0
    for site in range(len(masks)):
        for label in range(CLASS_COUNT):
            addresses[site, label], sample_counts[site, label] = 0, 0.0
        mask = 0
        for row in range(row_counts[site]):
            label = labels[index]
            if label >= CLASS_COUNT or mask >> label != 0 or counts[index] <= 0:
                return False
            addresses[site, label] = pointers[site] + row * row_size_bytes
            sample_counts[site, label] = counts[index]
            mask |= 1 << label
            index += 1
        masks[site] = mask
    return True


def sample_evenly(sites: Integers, max_count: int) -> Integers:
    """Return up to `max_count` evenly spaced `sites`."""
    count = min(max_count, len(sites))
    return sites[np.arange(count) * len(sites) // max(count, 1)]


def sample_irregularly(sites: Integers, max_count: int) -> Integers:
    """Return up to `max_count` `sites`, at golden-ratio steps that no periodic site ids match."""
    if len(sites) <= max_count:
        return sites
    fractions = np.arange(max_count) * 0x9E3779B9 % 2**32
    positions: Integers = np.unique(fractions * len(sites) >> 32)
    return sites[positions]


def invert_counts(sample_counts: Floats) -> Floats:
    """Return each prototype's variance in units of one sample's. Support is 1 over a blend's."""
    counts = np.clip(sample_counts, 1, SAMPLE_COUNT_CAP)
    return np.divide(1, counts, out=counts)


def invert_shared_counts(table: SiteTable) -> Floats:
    """Return `invert_counts` of the sample counts from which other sites' support is computed.

    A site's counts are its occupancy histogram. With `hides_counts`, all of its classes
    therefore have its mean count, rounded down to a power of two.
    """
    if not table.stages.hides_counts:
        return invert_counts(table.sample_counts)
    # The counts are integers, so their sums are exact in any order.
    totals = np.minimum(table.sample_counts, SAMPLE_COUNT_CAP).sum(axis=1)
    means = totals / np.maximum(np.count_nonzero(table.addresses, axis=1), 1)
    inverse_means: Floats = np.ldexp(1.0, 1 - np.frexp(means)[1])
    return inverse_means[:, None].repeat(CLASS_COUNT, axis=1)


def allocate_tile(site_count: int, dimension: int) -> TileBlends:
    """Return uninitialized blends."""
    rows = np.empty((site_count, CLASS_COUNT, dimension), np.float32)
    return TileBlends(
        rows, np.empty((site_count, CLASS_COUNT)), np.full(site_count, ALL_ROOM_TYPES)
    )
