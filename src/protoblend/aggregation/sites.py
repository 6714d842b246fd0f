"""The sites of one space as arrays, and the interface that every strategy implements."""

import functools
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.columns import (
    Column,
    Description,
    Profile,
    index_profiles,
    index_values,
)
from protoblend.aggregation.native.jit import compile_kernel
from protoblend.aggregation.versions import Stages
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.room_types import ALL_ROOM_TYPES

TILE_SIZE = 192
# A prototype counts as at most this many samples.
SAMPLE_COUNT_CAP = 1000.0
# More samples of one peer do not reduce its difference from the site, but more peers do.
_MAX_SHARED_COUNT = 32.0
NO_HOLDER_REASON = "no peer in this space holds the class"
CLASS_BITS = 1 << np.arange(CLASS_COUNT)
# Sites are compared by a row for each class, and by one more: the mean of all their embeddings.
MEAN_ROW = CLASS_COUNT
ROW_COUNT = CLASS_COUNT + 1
ROW_BITS = 1 << np.arange(ROW_COUNT)
# The sites that one thread takes at a time.
BATCH_SIZE = 8192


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
    # They keep the memory behind the addresses allocated.
    descriptions: Sequence[Description]
    stages: Stages

    @functools.cached_property
    def profiles(self) -> Column[Profile]:
        return index_profiles(self.descriptions)

    @functools.cached_property
    def room_type_tags(self) -> Column[str | None]:
        indices, values = index_values([profile.room_type for profile in self.profiles.values])
        return Column(indices[self.profiles.indices], values)

    @functools.cached_property
    def hardware_tags(self) -> Column[str | None]:
        indices, values = index_values([profile.hardware for profile in self.profiles.values])
        return Column(indices[self.profiles.indices], values)

    def get_tags(self, site: int) -> dict[str, str]:
        return self.descriptions[site].upload.tags

    def list_holders(self, label: int) -> Integers:
        """Return the sites whose class `label` other sites may use, ascending."""
        return np.flatnonzero(self.class_masks & 1 << label)

    def find_offset_only(self, sites: Integers) -> NDArray[np.bool_]:
        """Mark the `sites` whose blends are calibrated by an offset alone."""
        indices, profiles = self.profiles
        return np.array([profile.is_peers_only for profile in profiles], np.bool_)[indices[sites]]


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


class Batch(NamedTuple):
    """Recipients whose tables are built part by part, so that those stay in the CPU's cache."""

    site_count: int
    build_recipients: Callable[[slice], Recipients]


# The cell that some sites of a batch have in common, and those sites.
PlannedTile = tuple[int, Integers]


class Blender(Protocol):
    """One strategy, prepared for the recipients of one tile.

    A site's blend depends on its own rows and on the reference sites, never on other recipients.
    """

    def compute_tile(self) -> TileBlends:
        """Return the blends of all recipients."""

    def explain_site(self, site: int) -> list[ClassPeers]:
        """Return the reference sites behind each class of the blend of `site`."""


def split_evenly(sites: Integers, max_size: int) -> list[Integers]:
    """Return `sites` in as few consecutive parts of up to `max_size` as possible."""
    return np.array_split(sites, -(-len(sites) // max_size)) if len(sites) else []


def build_site_table(
    descriptions: Sequence[Description], dimension: int, excluded_sites: list[int], stages: Stages
) -> SiteTable:
    """Return the table of some uploads, each of which has `dimension` or no rows."""
    shape = len(descriptions), CLASS_COUNT
    addresses, sample_counts = np.empty(shape, np.int64), np.empty(shape)
    masks, mean_addresses = np.empty((2, len(descriptions)), np.int64)
    layouts = np.frombuffer(b"".join([item.layout for item in descriptions]), np.int64)
    if not _fill_table(layouts, 4 * dimension, addresses, sample_counts, masks, mean_addresses):
        raise ValueError("an upload's classes do not ascend, or a sample count is not positive")
    masks[excluded_sites] = 0
    if not stages.reads_means:
        mean_addresses[:] = 0
    arrays = addresses, sample_counts, masks, mean_addresses
    return SiteTable(dimension, *arrays, excluded_sites, descriptions, stages)


@compile_kernel
def _fill_table(
    layouts: Integers,
    row_size_bytes: int,
    addresses: Integers,
    sample_counts: Floats,
    masks: Integers,
    mean_addresses: Integers,
) -> bool:
    """Fill the last four arrays. Return False unless labels ascend and counts are positive."""
    index = 0
    for site in range(len(masks)):
        for label in range(CLASS_COUNT):
            addresses[site, label], sample_counts[site, label] = 0, 0.0
        address, mean_addresses[site], row_count = (
            layouts[index],
            layouts[index + 1],
            layouts[index + 2],
        )
        mask, index = 0, index + 3
        for row in range(row_count):
            label, count = layouts[index + row], layouts[index + row_count + row]
            if not 0 <= label < CLASS_COUNT or mask >> label != 0 or count <= 0:
                return False
            addresses[site, label] = address + row * row_size_bytes
            sample_counts[site, label] = count
            mask |= 1 << label
        masks[site], index = mask, index + 2 * row_count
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
    therefore have its mean count, rounded down to a power of two. With `caps_support`, that is at
    most `_MAX_SHARED_COUNT`.
    """
    if not table.stages.hides_counts:
        return invert_counts(table.sample_counts)
    # The counts are integers, so their sums are exact in any order.
    totals = np.minimum(table.sample_counts, SAMPLE_COUNT_CAP).sum(axis=1)
    means = totals / np.maximum(np.count_nonzero(table.addresses, axis=1), 1)
    if table.stages.caps_support:
        means = np.minimum(means, _MAX_SHARED_COUNT)
    inverse_means: Floats = np.ldexp(1.0, 1 - np.frexp(means)[1])
    return inverse_means[:, None].repeat(CLASS_COUNT, axis=1)


def allocate_tile(site_count: int, dimension: int) -> TileBlends:
    """Return uninitialized blends."""
    rows = np.empty((site_count, CLASS_COUNT, dimension), np.float32)
    return TileBlends(
        rows, np.empty((site_count, CLASS_COUNT)), np.full(site_count, ALL_ROOM_TYPES)
    )
