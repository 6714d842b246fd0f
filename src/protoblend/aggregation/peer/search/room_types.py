"""Each site's room type, inferred from its unlabelled mean with its tag as the prior.

A site with few labels is nearest to the sites that have its offset, but needs those that have its
count curve and its range of counts. The room type predicts these. Tags can be wrong or missing, so
a ridge classifier learns the types from the fleet's own means and tags, of which most are right.
"""

import functools
from collections import Counter
from typing import NamedTuple

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.native.jit import compile_kernel, map_ranges
from protoblend.aggregation.native.simd import view_row
from protoblend.aggregation.peer.search.tag_vote import MIN_MISFIT, TagVote, select_voters
from protoblend.aggregation.peer.search.type_classifier import NO_TYPE, Flags, TypeClassifier
from protoblend.aggregation.peer.search.type_names import SpellingIndex
from protoblend.aggregation.sites import Recipients, SiteTable, sample_irregularly, split_evenly
from protoblend.protocol.uploads import HARDWARE_TAG, ROOM_TYPE_TAG

# A type with fewer labelled sites cannot serve a site.
MIN_PEER_COUNT = 2
_SAMPLE_SIZE = 384
# A type with fewer sampled sites is not learned.
_MIN_TYPE_SIZE = 6
# With a smaller sample, the classifier can fail although the tags are right.
_MIN_REFUTING_SAMPLE_SIZE = 100
# Only the most labelled types are recognized in other spellings.
_SPELLED_TYPE_COUNT = 256
# The vote is used only if it upholds at most this share of deliberately wrong tags.
_MAX_UPHELD_SHARE = 0.06
_BLOCK_SIZE = 1024


class SiteTypes(NamedTuple):
    """`[site]`"""

    # An index into the space's types, or NO_TYPE.
    indices: Integers
    # Whether labelled sites have the site's type and hardware. If none of them is near the site,
    # its tag is wrong: other hardware cannot be the cause.
    has_cohort: Flags


class RoomTypes:
    """The room types of a space, learned from the reference sites in `table`. Thread-safe.

    A site without a mean keeps its tag. Names that no reference site has share one type.
    """

    def __init__(self, table: SiteTable, thread_count: int) -> None:
        # Whether a tag stands until the signal contradicts it. Before algorithm version 3, a tag
        # has little effect until the signal confirms it.
        self._presumes_tags = table.algorithm_version >= 3
        names = dict.fromkeys(tags.get(ROOM_TYPE_TAG) for tags in table.tags)
        self._names = [name for name in names if name is not None]
        self._indices_by_name = {name: index for index, name in enumerate(self._names)}
        self._count_peers(table)
        sites = np.arange(len(table.tags))
        # `[reference site]`
        self.indices = tagged = self._read_tags(table, sites)
        is_eligible = (table.mean_addresses != 0) & (tagged != NO_TYPE)
        is_eligible[table.excluded_sites] = False
        sample = sample_irregularly(np.flatnonzero(is_eligible), _SAMPLE_SIZE)
        values, counts = np.unique(tagged[sample], return_counts=True)
        self._learned_types = types = values[counts >= _MIN_TYPE_SIZE]
        sample = sample[np.isin(tagged[sample], types)]
        # Whether the means confirm the tags. If not, types are the tags as they were uploaded.
        self.is_verified = is_refuted = False
        if len(types) >= 2:
            is_tagged = tagged[sample, None] == types
            self._classifier = TypeClassifier(_read_means(table, sample), is_tagged)
            self.is_verified = self._classifier.is_significant
            is_refuted = len(sample) >= _MIN_REFUTING_SAMPLE_SIZE
        # Whether they confirm them, or are too few to refute them.
        self.is_trusted = self.is_verified or (self._presumes_tags and not is_refuted)
        self._vote: TagVote | None = None
        if self.is_verified:
            labels, misfits = self._classify_sites(table, sites, tagged, thread_count)
            held_out_labels = self._classifier.held_out_labels
            labels[sample] = np.where(labels[sample] == NO_TYPE, NO_TYPE, held_out_labels)
            if self._presumes_tags and np.count_nonzero(is_eligible) > _SAMPLE_SIZE:
                self._vote = self._create_vote(table, sample, tagged, misfits * is_eligible)
            labels[
                self._list_confirmed(Recipients(table, sites), sites, tagged, labels, misfits)
            ] = NO_TYPE
            self.indices = self._choose_types(table, sites, tagged, labels)

    def infer_types(self, recipients: Recipients, thread_count: int) -> SiteTypes:
        table, reference_indices = recipients
        types, others = self.indices[reference_indices], np.flatnonzero(reference_indices < 0)
        types[others] = tagged = self._read_tags(table, others)
        if self.is_verified and len(others):
            labels, misfits = self._classify_sites(table, others, tagged, thread_count)
            labels[self._list_confirmed(recipients, others, tagged, labels, misfits)] = NO_TYPE
            types[others] = self._choose_types(table, others, tagged, labels)
        cohorts = zip(types.tolist(), (tags.get(HARDWARE_TAG) for tags in table.tags), strict=True)
        has_cohort = np.fromiter((cohort in self._cohorts for cohort in cohorts), np.bool_)
        return SiteTypes(types, has_cohort & self._has_peers[types])

    def correct_tags(self, room_type: int, tags: dict[str, str]) -> dict[str, str]:
        """Return a site's `tags`, or only its `room_type` if its mean shows another than they name.

        A similar name alone is no reason to share, so a misspelled tag stays as it is.
        """
        if room_type == self._find_type(tags.get(ROOM_TYPE_TAG)):
            return tags
        return {ROOM_TYPE_TAG: self._names[room_type]}

    def _count_peers(self, table: SiteTable) -> None:
        """Find the types and cohorts that have labelled sites, and index their spellings."""
        peer_tags = (table.tags[site] for site in np.flatnonzero(table.class_masks).tolist())
        cohorts = Counter((tags.get(ROOM_TYPE_TAG), tags.get(HARDWARE_TAG)) for tags in peer_tags)
        counts = Counter[str | None]()
        for (name, _), count in cohorts.items():
            counts[name] += count
        ranked = counts.most_common(_SPELLED_TYPE_COUNT if self._presumes_tags else 0)
        spellings = SpellingIndex([name for name, n in ranked if name and n >= MIN_PEER_COUNT])
        indices_by_name = self._indices_by_name

        @functools.lru_cache(_BLOCK_SIZE)
        def find_type(name: str | None) -> int:
            if name is None:
                return NO_TYPE
            match = spellings.find_equal_name(name)
            if match is None and counts[name] < MIN_PEER_COUNT:
                match = spellings.find_similar_name(name)
            return indices_by_name.get(match or name, len(indices_by_name))

        self._find_type = find_type
        self._cohorts = {(find_type(name), hardware) for name, hardware in cohorts}
        # The last two entries are those of unknown names and of NO_TYPE.
        peer_counts = np.zeros(len(self._names) + 2, np.int64)
        for name, count in counts.items():
            peer_counts[find_type(name)] += count
        self._has_peers = peer_counts >= MIN_PEER_COUNT

    def _read_tags(self, table: SiteTable, sites: Integers) -> Integers:
        types = (self._find_type(table.tags[site].get(ROOM_TYPE_TAG)) for site in sites.tolist())
        return np.fromiter(types, np.int64, len(sites))

    def _classify_sites(
        self, table: SiteTable, sites: Integers, tagged: Integers, thread_count: int
    ) -> tuple[Integers, Floats]:
        """Return for each of `sites` an index into `_learned_types` or NO_TYPE, and its misfit.

        A type that is too rare to be learned keeps its sites if it has peers.
        """
        labels, has_mean = np.full(len(sites), NO_TYPE), table.mean_addresses[sites] != 0
        is_rare = (tagged != NO_TYPE) & ~np.isin(tagged, self._learned_types)
        positions = np.flatnonzero(has_mean & ~(is_rare & self._has_peers[tagged]))
        misfits = np.zeros(len(sites))

        def classify_range(start: int, stop: int) -> None:
            block = positions[start:stop]
            is_tagged = tagged[block, None] == self._learned_types
            means = _read_means(table, sites[block])
            labels[block], misfits[block] = self._classifier.predict(means, is_tagged)

        map_ranges(classify_range, len(positions), _BLOCK_SIZE, thread_count)
        return labels, misfits

    def _create_vote(
        self, table: SiteTable, sample: Integers, tagged: Integers, misfits: Floats
    ) -> TagVote | None:
        """Return None if near sites differ in type so often that a vote would uphold wrong tags."""
        voters = select_voters(misfits, sample)
        features = self._classifier.standardize_means(_read_means(table, voters))
        vote = TagVote(voters, features, tagged[voters])
        wrong_types = self._learned_types[self._classifier.held_out_labels - 1]
        is_upheld = vote.confirm_tags(sample, features[voters.searchsorted(sample)], wrong_types)
        return vote if is_upheld.sum() <= _MAX_UPHELD_SHARE * len(sample) else None

    def _list_confirmed(
        self,
        recipients: Recipients,
        sites: Integers,
        tagged: Integers,
        labels: Integers,
        misfits: Floats,
    ) -> Integers:
        """Return the positions of `sites` whose tags the vote upholds against their `labels`."""
        is_disputed = (misfits > MIN_MISFIT) & (labels != NO_TYPE) & (tagged != NO_TYPE)
        positions = np.flatnonzero(is_disputed & (self._learned_types[labels] != tagged))
        if self._vote is None or not len(positions):
            return positions[:0]
        confirmed = []
        for block in split_evenly(positions, _BLOCK_SIZE):
            features = self._classifier.standardize_means(
                _read_means(recipients.table, sites[block])
            )
            indices = recipients.reference_indices[sites[block]]
            confirmed.append(block[self._vote.confirm_tags(indices, features, tagged[block])])
        return np.concatenate(confirmed)

    def _choose_types(
        self, table: SiteTable, sites: Integers, tagged: Integers, labels: Integers
    ) -> Integers:
        """Return the types of the classifier's `labels` where they may replace the `tagged` ones.

        A tag without peers may name a new kind of room, for which the classifier has no label. It
        is replaced only if the site cannot count alone, the classifier had a choice of labelled
        types, and the site's mean is typical of the chosen one.
        """
        types = np.where(labels == NO_TYPE, tagged, self._learned_types[labels])
        if not self._presumes_tags:
            return types
        is_new = (types != tagged) & (tagged != NO_TYPE) & ~self._has_peers[tagged]
        types[is_new] = tagged[is_new]
        if np.count_nonzero(self._has_peers[self._learned_types]) >= 2:
            positions = np.flatnonzero(is_new)
            positions = positions[~table.addresses[sites[positions], 1:].any(axis=1)]
            for label in np.unique(labels[positions]).tolist():
                group = positions[labels[positions] == label]
                is_typical = self._classifier.find_typical(_read_means(table, sites[group]), label)
                types[group[is_typical]] = self._learned_types[label]
        return types


def _read_means(table: SiteTable, sites: Integers) -> Floats:
    means = np.empty((len(sites), table.dimension))
    _copy_rows(table.mean_addresses[sites], means)
    return means


@compile_kernel
def _copy_rows(addresses: Integers, rows: Floats) -> None:
    for position in range(len(addresses)):
        source, target = view_row(addresses[position], rows.shape[1]), rows[position]
        for index in range(len(source)):
            target[index] = source[index]
