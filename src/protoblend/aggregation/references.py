"""Chooses a round's reference set: the sites that can be peers, and that give fleet statistics.

The set is bounded and follows from the receipts' sketches, so a node needs no other upload to
compute it. A site's priority is a hash of its rows, so it stays the same while they do.
"""

import bisect
import itertools
from collections.abc import Callable, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Integers, mix_bits
from protoblend.aggregation.versions import STAGES
from protoblend.protocol import sketches as fields
from protoblend.protocol.parameters import REFERENCE_COUNT_PARAMETER
from protoblend.protocol.rounds import RoundRecord
from protoblend.protocol.sketches import MEAN_ONLY_EVIDENCE, Sketches, compute_sketch
from protoblend.protocol.uploads import Upload

Flags = NDArray[np.bool_]

# The baselines average over all holders, which a smaller sample estimates well enough.
_DEFAULT_REFERENCE_COUNTS = {"peer": 50_000, "fedapa": 8192, "fedproto": 8192}
# Up to this multiple of `reference_count`, every labelled site is a reference site.
_UNSAMPLED_FACTOR = 2
# In each space, this many sites that have only an unlabelled mean help to learn the room types.
_MEAN_ONLY_COUNT = 1024
# The share of a sample that is spread equally over the strata, and so has all of a small one.
_STRATIFIED_SHARE = 0.15
# The share that goes to the sites whose rows are most unlike those of their stratum. They include
# the small cohorts that no tag marks. See journal/reference-set.md.
_RARE_SHARE = 0.2
# The share that is spread equally over the highest classes of each stratum.
_CLASS_SHARE = 0.1
_WINDOW_BIT_COUNT = 10
# A site with few labels looks rare by noise alone, and is of little use as a peer.
_RARITY_BITS_PER_CLASS = 2

_INDEX_BIT_COUNT = 24
_INDEX_MASK = (1 << _INDEX_BIT_COUNT) - 1
_PRIORITY_BIT_COUNT = 20
# Two such values and a site index fit in an int64.
_MAX_GROUP_RANK = (1 << 19) - 1


def select_references(record: RoundRecord, site_ids: Sequence[str], sketches: Sketches) -> Flags:
    """Mark the reference sites among a closed round's effective receipts, by ascending site id."""
    if not STAGES[record.algorithm_version].samples_references:
        return np.ones(len(site_ids), np.bool_)
    if len(sketches) != len(site_ids):
        raise ValueError(f"sketches has {len(sketches)} entries, but site_ids has {len(site_ids)}")
    evidence = fields.EVIDENCE.extract_values(sketches)
    for site_id in record.excluded_sites:
        index = bisect.bisect_left(site_ids, site_id)
        if index < len(site_ids) and site_ids[index] == site_id:
            evidence[index] = 0
    return _mark_references(record, evidence, sketches.__getitem__)


def predict_references(record: RoundRecord, sketches: Sketches, scale: float) -> Flags:
    """Mark the likely reference sites among an open round's receipts, which may have any order.

    `scale` multiplies the size of the set: a margin, times the share of receipts that has arrived.
    """
    if not STAGES[record.algorithm_version].samples_references:
        return np.ones(len(sketches), np.bool_)
    evidence = fields.EVIDENCE.extract_values(sketches)
    return _mark_references(record, evidence, sketches.__getitem__, scale)


def select_reference_uploads(
    record: RoundRecord, uploads: Mapping[str, Upload]
) -> Mapping[str, Upload]:
    """Return those of a closed round's `uploads` that `select_references` marks."""
    if not STAGES[record.algorithm_version].samples_references:
        return uploads
    site_ids = sorted(itertools.filterfalse(set(record.excluded_sites).__contains__, uploads))
    evidence = np.array([_bound_evidence(uploads[site_id]) for site_id in site_ids], np.int64)

    def compute_sketches(sites: Integers) -> Sketches:
        version = record.algorithm_version
        values = (compute_sketch(uploads[site_ids[site]], version) for site in sites.tolist())
        return np.fromiter(values, np.uint64)

    is_reference = _mark_references(record, evidence, compute_sketches).tolist()
    return {site_id: uploads[site_id] for site_id in itertools.compress(site_ids, is_reference)}


def _mark_references(
    record: RoundRecord,
    evidence: Integers,
    get_sketches: Callable[[Integers], Sketches],
    scale: float = 1.0,
) -> Flags:
    """Mark the reference sites. `get_sketches` is called only for sites that must be sampled.

    Of `evidence`, only its order relative to MEAN_ONLY_EVIDENCE matters.
    """
    reference_count = _get_reference_count(record)
    is_reference = evidence >= MEAN_ONLY_EVIDENCE
    sites = np.flatnonzero(evidence == MEAN_ONLY_EVIDENCE)
    if len(sites) > (count := int(scale * min(reference_count, _MEAN_ONLY_COUNT))):
        sketches = get_sketches(sites)
        spaces = fields.SPACE.extract_values(sketches)
        is_reference[sites] = _rank_in_groups(spaces, _draw_priorities(sketches)) < count
    sites = np.flatnonzero(evidence > MEAN_ONLY_EVIDENCE)
    if len(sites) > _UNSAMPLED_FACTOR * (count := int(scale * reference_count)):
        is_reference[sites] = _sample_labelled(get_sketches(sites), count, record)
    return is_reference


def has_sample_size(record: RoundRecord, references: Sequence[Upload]) -> bool:
    """Return whether `references` has as many labelled sites as a sampled reference set."""
    if not STAGES[record.algorithm_version].samples_references:
        return False
    labelled_count = sum(bool(upload.classes) for upload in references)
    return labelled_count == int(_get_reference_count(record))


def _get_reference_count(record: RoundRecord) -> float:
    default_count = _DEFAULT_REFERENCE_COUNTS[record.strategy]
    return record.parameters.get(REFERENCE_COUNT_PARAMETER, default_count)


def _bound_evidence(upload: Upload) -> int:
    return MEAN_ONLY_EVIDENCE + 1 if upload.classes else min(upload.unlabelled_count, 1)


def _sample_labelled(sketches: Sketches, count: int, record: RoundRecord) -> Flags:
    """Mark `count` sites, with an equal number from each space as far as it has that many."""
    priorities, spaces = _draw_priorities(sketches), fields.SPACE.extract_values(sketches)
    is_sampled = np.zeros(len(sketches), np.bool_)
    # The baselines estimate means of the whole fleet, so their sample must be uniform.
    if record.strategy == "peer":
        # Each further class, up to five, doubles a site's chance.
        priorities >>= fields.EVIDENCE.extract_values(sketches) - (MEAN_ONLY_EVIDENCE + 1)
        strata = spaces << fields.STRATUM.bit_count | fields.STRATUM.extract_values(sketches)
        _mark_smallest(
            is_sampled, _rank_in_groups(strata, priorities), int(_STRATIFIED_SHARE * count)
        )
        _mark_smallest(
            is_sampled, _measure_frequencies(sketches, priorities), int(_RARE_SHARE * count)
        )
        if STAGES[record.algorithm_version].samples_highest_classes:
            ranks = _rank_by_highest_class(sketches, strata, priorities)
            _mark_smallest(is_sampled, ranks, int(_CLASS_SHARE * count))
    _mark_smallest(is_sampled, _rank_in_groups(spaces, priorities), count - int(is_sampled.sum()))
    return is_sampled


def _mark_smallest(is_sampled: Flags, keys: Integers, count: int) -> None:
    """Mark `count` more sites: those with the smallest `keys`, and then the smallest indices."""
    sites = np.flatnonzero(~is_sampled)
    entries = keys[sites] << _INDEX_BIT_COUNT | sites
    is_sampled[np.partition(entries, count)[:count] & _INDEX_MASK] = True


def _rank_by_highest_class(sketches: Sketches, strata: Integers, priorities: Integers) -> Integers:
    """Return keys that alternate between the groups of one stratum and highest class.

    Within one rank, the smallest group is first.
    """
    highest_classes = fields.HIGHEST_CLASS.extract_values(sketches)
    groups = strata << fields.HIGHEST_CLASS.bit_count | highest_classes
    _, groups, sizes = np.unique(groups, return_inverse=True, return_counts=True)
    ranks = np.minimum(_rank_in_groups(groups, priorities), _MAX_GROUP_RANK)
    return np.asarray(ranks * (_MAX_GROUP_RANK + 1) + np.minimum(sizes[groups], _MAX_GROUP_RANK))


def _measure_frequencies(sketches: Sketches, priorities: Integers) -> Integers:
    """Return keys that order sites by how common their shape is in their stratum.

    For each of some overlapping windows of the shape's bits, count the sites of the stratum that
    agree on all of them. A key is the product of these counts, and `priorities` break ties.
    """
    shapes = fields.SHAPE.extract_values(sketches)
    shapes |= shapes << fields.SHAPE.bit_count
    strata = fields.STRATUM.extract_values(sketches) ^ fields.SPACE.extract_values(sketches)
    strata <<= _WINDOW_BIT_COUNT
    products = 1 + priorities * 2.0 ** -(_PRIORITY_BIT_COUNT + 4)
    for shift in range(0, fields.SHAPE.bit_count, _WINDOW_BIT_COUNT // 2):
        bins = strata | shapes >> shift & (1 << _WINDOW_BIT_COUNT) - 1
        products *= np.bincount(bins)[bins]
    products /= 1 << _RARITY_BITS_PER_CLASS * fields.EVIDENCE.extract_values(sketches)
    return products.view(np.int64) >> _INDEX_BIT_COUNT


def _draw_priorities(sketches: Sketches) -> Integers:
    """Return a uniform hash of each site's rows. Copies of the same rows get independent ones."""
    contents = fields.ROWS.extract_values(sketches)
    copy_numbers = _rank_keys(_hash_values(contents, 63 - _INDEX_BIT_COUNT), 0)
    return _hash_values(contents ^ _hash_values(copy_numbers, 63), _PRIORITY_BIT_COUNT)


def _rank_in_groups(groups: Integers, priorities: Integers) -> Integers:
    """Return each site's rank within its group, by priority and then by index."""
    return _rank_keys(groups << _PRIORITY_BIT_COUNT | priorities, _PRIORITY_BIT_COUNT)


def _rank_keys(keys: Integers, low_bit_count: int) -> Integers:
    """Return each key's rank among those that differ from it only in the low bits."""
    positions = np.arange(len(keys))
    entries = np.sort(keys << _INDEX_BIT_COUNT | positions)
    is_first = np.diff(entries >> _INDEX_BIT_COUNT + low_bit_count, prepend=-1) != 0
    ranks = np.empty_like(positions)
    ranks[entries & _INDEX_MASK] = positions - np.maximum.accumulate(positions * is_first)
    return ranks


def _hash_values(values: Integers, bit_count: int) -> Integers:
    hashes = mix_bits(values.view(np.uint64)) >> np.uint64(64 - bit_count)
    return hashes.view(np.int64)
