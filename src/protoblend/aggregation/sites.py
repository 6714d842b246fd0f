"""The sites of one space as arrays, and the interface that every strategy implements."""

import ctypes
import functools
import itertools
import struct
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.native.jit import compile_kernel
from protoblend.aggregation.native.simd import view_row
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.uploads import Upload

TILE_SIZE = 192
# `support` counts at most this many samples of one prototype.
SAMPLE_COUNT_CAP = 1000.0
NO_HOLDER_REASON = "no peer in this space holds the class"
CLASS_BITS = 1 << np.arange(CLASS_COUNT)
_MEDIAN_SAMPLE_SIZE = 31


@dataclass(frozen=True)
class SiteTable:
    """One space's sites in site id order. Prototypes are read in place and never copied."""

    dimension: int
    # `[site, class]`: the address of a float32 row, or 0 for an absent class.
    addresses: Integers
    # `[site, class]`: 0 for an absent class.
    sample_counts: Floats
    # `[site]`: bit c is set if other sites may use the site's class c.
    class_masks: Integers
    tags: Sequence[dict[str, str]]
    # Keeps the memory behind `addresses` alive.
    owner: object
    # Selects the variant of the rule that every step applies to these sites.
    algorithm_version: int

    @functools.cached_property
    def is_shared(self) -> NDArray[np.bool_]:
        """`[site, class]`: the bits of `class_masks`."""
        return (self.class_masks[:, None] & CLASS_BITS).astype(np.bool_)

    def select_sites(self, sites: Integers) -> "SiteTable":
        arrays = self.addresses[sites], self.sample_counts[sites], self.class_masks[sites]
        tags = [self.tags[site] for site in sites]
        return SiteTable(self.dimension, *arrays, tags, self.owner, self.algorithm_version)


class TileBlends(NamedTuple):
    """The blends of some sites. Site i's filled classes are the first rows of `rows[i]`."""

    rows: NDArray[np.float32]
    # `[site, class]`: 0 for a class that is left out.
    support: Floats


class ClassPeers(NamedTuple):
    """The site indices, weights and distances behind one class of one blend."""

    sites: Integers
    weights: Floats
    distances: Floats
    unfilled_reason: str | None = None


class Blender(Protocol):
    """One strategy, prepared for one space. Its methods are thread-safe."""

    # `[site]`: tiles are cheapest when their sites are in ascending order of this key.
    sort_keys: Integers

    def compute_tile(self, sites: Integers) -> TileBlends: ...

    def explain_site(self, site: int) -> list[ClassPeers]: ...


def build_site_table(
    uploads: Sequence[Upload], dimension: int, excluded_sites: list[int], algorithm_version: int
) -> SiteTable:
    """Return the table of `uploads`, each of which has `dimension` or no classes."""
    payloads = [upload.prototypes for upload in uploads]
    classes = [bytes(upload.classes) for upload in uploads]
    row_counts = list(map(len, classes))
    counts = list(itertools.chain.from_iterable([upload.sample_counts for upload in uploads]))
    shape = len(uploads), CLASS_COUNT
    addresses, sample_counts = np.empty(shape, np.int64), np.empty(shape)
    masks = np.empty(len(uploads), np.int64)
    pointers = (ctypes.c_char_p * len(payloads))()
    pointers[:] = [*payloads]
    # Kernels do not check bounds, so these checks are what keeps their reads inside the payloads.
    if (
        list(map(len, payloads)) != [4 * dimension * row_count for row_count in row_counts]
        or len(counts) != sum(row_counts)
        or not _fill_table(
            np.frombuffer(b"".join(classes), np.uint8),
            np.frombuffer(struct.pack(f"{len(counts)}q", *counts), np.int64),
            np.array(row_counts, np.int64),
            np.frombuffer(bytes(pointers), np.int64),
            4 * dimension,
            addresses,
            sample_counts,
            masks,
        )
    ):
        raise ValueError(f"an upload's prototypes are not one row of {dimension} for each class")
    masks[excluded_sites] = 0
    tags = [upload.tags for upload in uploads]
    return SiteTable(dimension, addresses, sample_counts, masks, tags, payloads, algorithm_version)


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


def invert_counts(sample_counts: Floats) -> Floats:
    """Return each prototype's variance in units of one sample's. Support is 1 over a blend's."""
    return 1 / np.clip(sample_counts, 1, SAMPLE_COUNT_CAP)


def allocate_tile(site_count: int, dimension: int) -> TileBlends:
    """Return uninitialized blends."""
    rows = np.empty((site_count, CLASS_COUNT, dimension), np.float32)
    return TileBlends(rows, np.empty((site_count, CLASS_COUNT)))


def compute_class_medians(table: SiteTable, sites: Integers) -> NDArray[np.float32]:
    """Return each class's coordinate-wise median over a sample of its holders among `sites`."""
    rows = np.empty((CLASS_COUNT, table.dimension, _MEDIAN_SAMPLE_SIZE), np.float32)
    middles = np.empty(CLASS_COUNT, np.int64)
    _sample_rows(table.addresses, table.class_masks, sites, rows, middles)
    rows.sort()
    medians: NDArray[np.float32] = rows[np.arange(CLASS_COUNT), :, middles] + np.float32(0)
    return medians


@compile_kernel
def _sample_rows(
    addresses: Integers,
    masks: Integers,
    sites: Integers,
    rows: NDArray[np.float32],
    middles: Integers,
) -> None:
    """Copy evenly spaced holders' rows to the columns of `rows[label]`, and pad with infinity."""
    for label in range(CLASS_COUNT):
        holder_count = 0
        for site in sites:
            holder_count += masks[site] >> label & 1
        sample_size = min(holder_count, _MEDIAN_SAMPLE_SIZE)
        middles[label] = max(sample_size - 1, 0) // 2
        rows[label] = np.inf if holder_count else 0.0
        holder_index = column = 0
        for site in sites:
            if masks[site] >> label & 1:
                if holder_index * sample_size >= column * holder_count and column < sample_size:
                    row = view_row(addresses[site, label], rows.shape[1])
                    for index in range(len(row)):
                        rows[label, index, column] = row[index]
                    column += 1
                holder_index += 1
