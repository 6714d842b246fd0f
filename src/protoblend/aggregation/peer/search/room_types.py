"""Each site's room type, inferred from its unlabelled mean with its tag as the prior.

A site with few labels is nearest to the sites that have its offset, but needs those that have its
count curve and its range of counts. The room type predicts these. Tags can be wrong or missing, so
a ridge classifier learns the types from the fleet's own means and tags, of which most are right.
"""

import functools
from collections import Counter
from typing import NamedTuple

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers, read_rows
from protoblend.aggregation.native.jit import map_ranges
from protoblend.aggregation.peer.search.cohorts import Cohorts
from protoblend.aggregation.peer.search.tag_vote import MIN_MISFIT, TagVote, select_voters
from protoblend.aggregation.peer.search.type_classifier import NO_TYPE, Flags, TypeClassifier
from protoblend.aggregation.peer.search.type_names import (
    SpellingIndex,
    normalize_name,
    normalize_tags,
)
from protoblend.aggregation.sites import Recipients, SiteTable, sample_irregularly, split_evenly
from protoblend.protocol.uploads import ROOM_TYPE_TAG

# A type with fewer peers cannot serve a site. From algorithm version 3, only peers that have
# labelled an occupied room count.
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
    # Whether MIN_PEER_COUNT peers have the site's type.
    has_peers: Flags
    # Whether some of them also have its hardware. If none of them is near the site, its tag is
    # wrong: other hardware cannot be the cause.
    has_cohort: Flags


class _NamedTypes(NamedTuple):
    """`[site]`: what each site's tag names."""

    tagged: Integers
    # If the tagged type has no peers: the type of which it may be a misspelling. Else NO_TYPE.
    similar: Integers


class RoomTypes:
    """The room types of a space, learned from the reference sites in `table`. Thread-safe.

    A site without a mean keeps its tag. Names that no reference site has share one type.
    """

    def __init__(self, table: SiteTable, thread_count: int) -> None:
        self._presumes_tags = table.stages.presumes_tags
        self._normalizes_names = table.stages.normalizes_names
        self._names = [name for name in table.room_type_tags.values if name is not None]
        if self._normalizes_names:
            self._names = list(dict.fromkeys(map(normalize_name, self._names)))
        self._indices_by_name = {name: index for index, name in enumerate(self._names)}
        peers = np.flatnonzero(table.class_masks >> int(self._presumes_tags))
        self._index_names(table, peers)
        sites = np.arange(len(table.addresses))
        tagged, similar = self._read_tags(table, sites)
        self._has_tagged_peers = self._find_served_types(tagged[peers])
        # `[reference site]`
        self.indices = tagged
        is_eligible = (table.mean_addresses != 0) & (tagged != NO_TYPE) & (similar == NO_TYPE)
        is_eligible[table.excluded_sites] = False
        sample = sample_irregularly(np.flatnonzero(is_eligible), _SAMPLE_SIZE)
        values, counts = np.unique(tagged[sample], return_counts=True)
        self._learned_types = types = values[counts >= _MIN_TYPE_SIZE]
        sample = sample[np.isin(tagged[sample], types)]
        self._training_set = _read_means(table, sample), tagged[sample, None] == types
        # Whether the means confirm the tags. If not, types are the tags as they were uploaded.
        self.is_verified = is_refuted = False
        if len(types) >= 2:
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
        self.indices = self._correct_spellings(table, sites, self.indices, similar)
        # A peer whose tag was replaced serves the type that it has now.
        served_types = self.indices if self._presumes_tags else tagged
        self._has_peers = self._find_served_types(served_types[peers])
        self._cohorts = Cohorts(table, served_types, peers)
        self._is_misspelled = similar != NO_TYPE

    def infer_types(self, recipients: Recipients) -> SiteTypes:
        table, reference_indices = recipients
        types, others = self.indices[reference_indices], np.flatnonzero(reference_indices < 0)
        tagged, similar = self._read_tags(table, others)
        types[others] = tagged
        if self.is_verified and len(others):
            labels, misfits = self._classify_sites(table, others, tagged, 1)
            labels[self._list_confirmed(recipients, others, tagged, labels, misfits)] = NO_TYPE
            types[others] = self._choose_types(table, others, tagged, labels)
        types[others] = self._correct_spellings(table, others, types[others], similar)
        is_misspelled = self._is_misspelled[reference_indices]
        is_misspelled[others] = similar != NO_TYPE
        has_cohort = self._cohorts.find_indices(table, np.arange(len(types)), types) > 0
        has_peers = self._has_peers[types]
        return SiteTypes(types, has_peers, has_peers & has_cohort & ~is_misspelled)

    def correct_tags(self, room_type: int, tags: dict[str, str]) -> dict[str, str]:
        """Return a site's `tags`, or only its `room_type` if its mean shows another than they name.

        A similar name alone is no reason to share, so a misspelled tag stays as it is.
        """
        if room_type not in self._find_types(tags.get(ROOM_TYPE_TAG)):
            return {ROOM_TYPE_TAG: self._names[room_type]}
        return normalize_tags(tags) if self._normalizes_names else tags

    @functools.cached_property
    def _classifier(self) -> TypeClassifier:
        return TypeClassifier(*self._training_set)

    def _index_names(self, table: SiteTable, peers: Integers) -> None:
        """Define `_find_types`, which returns the fields of `_NamedTypes` for one name."""
        indices, names = table.room_type_tags
        counts = Counter(map(names.__getitem__, indices[peers].tolist()))
        normalizes_names = self._normalizes_names
        corrects_spellings = self._presumes_tags and not normalizes_names
        ranked = counts.most_common(_SPELLED_TYPE_COUNT if corrects_spellings else 0)
        spellings = SpellingIndex([name for name, n in ranked if name and n >= MIN_PEER_COUNT])
        indices_by_name = self._indices_by_name

        @functools.lru_cache(_BLOCK_SIZE)
        def find_types(name: str | None) -> tuple[int, int]:
            if name is None:
                return NO_TYPE, NO_TYPE
            name = normalize_name(name) if normalizes_names else name
            name = spellings.find_equal_name(name) or name
            match = spellings.find_similar_name(name) if counts[name] < MIN_PEER_COUNT else None
            tagged = indices_by_name.get(name, len(indices_by_name))
            return tagged, indices_by_name[match] if match else NO_TYPE

        self._find_types = find_types

    def _find_served_types(self, peer_types: Integers) -> Flags:
        """Mark the types with enough peers. The last two are unknown names and NO_TYPE."""
        type_count = len(self._names) + 2
        return np.bincount(peer_types % type_count, minlength=type_count) >= MIN_PEER_COUNT

    def _read_tags(self, table: SiteTable, sites: Integers) -> _NamedTypes:
        indices, names = table.room_type_tags
        types = np.array(list(map(self._find_types, names)), np.int64).reshape(-1, 2)
        return _NamedTypes(*types[indices[sites]].T.copy())

    def _classify_sites(
        self, table: SiteTable, sites: Integers, tagged: Integers, thread_count: int
    ) -> tuple[Integers, Floats]:
        """Return for each of `sites` an index into `_learned_types` or NO_TYPE, and its misfit.

        A type that is too rare to be learned keeps its sites if it has peers.
        """
        labels, has_mean = np.full(len(sites), NO_TYPE), table.mean_addresses[sites] != 0
        is_rare = (tagged != NO_TYPE) & ~np.isin(tagged, self._learned_types)
        positions = np.flatnonzero(has_mean & ~(is_rare & self._has_tagged_peers[tagged]))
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

        A tag without peers may name a new kind of room, and no mean can rule that out. So its sites
        keep it, and no peer with another tag joins them.
        """
        types = np.where(labels == NO_TYPE, tagged, self._learned_types[labels])
        if not self._presumes_tags:
            return types
        has_peers, is_peer = self._has_tagged_peers, table.addresses[sites, 1:].any(axis=1)
        is_kept = (tagged != NO_TYPE) & (~has_peers[tagged] | is_peer & ~has_peers[types])
        return np.where(is_kept, tagged, types)

    def _correct_spellings(
        self, table: SiteTable, sites: Integers, types: Integers, similar: Integers
    ) -> Integers:
        """Replace `types` by the `similar` ones, unless a site's mean is not typical of that type.

        Similar names can be those of different rooms, as `ship` and `shop` are.
        """
        corrected = np.where(similar == NO_TYPE, types, similar)
        has_mean = table.mean_addresses[sites] != 0
        for label, room_type in enumerate(self._learned_types.tolist()):
            positions = np.flatnonzero(has_mean & (similar == room_type))
            for start in range(0, len(positions), _BLOCK_SIZE):
                block = positions[start : start + _BLOCK_SIZE]
                is_typical = self._classifier.find_typical(_read_means(table, sites[block]), label)
                corrected[block] = np.where(is_typical, room_type, types[block])
        return corrected


def _read_means(table: SiteTable, sites: Integers) -> Floats:
    return read_rows(table.mean_addresses[sites], table.dimension)
