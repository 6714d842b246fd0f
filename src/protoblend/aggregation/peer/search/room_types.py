"""Each site's room type, inferred from its unlabelled mean with its tag as the prior.

A site with few labels is nearest to the sites that have its offset, but needs those that have its
count curve and its range of counts. The room type predicts these. Tags can be wrong or missing, so
a ridge classifier learns the types from the fleet's own means and tags, of which most are right.
"""

import math

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Floats, Integers, compute_lower_median
from protoblend.aggregation.matrices import invert_positive_definite, multiply_exactly
from protoblend.aggregation.native.jit import compile_kernel, map_ranges
from protoblend.aggregation.native.simd import view_row
from protoblend.aggregation.peer.rule import Preferences
from protoblend.aggregation.peer.search.distances import SITE_MASK, decode_distance, encode_key
from protoblend.aggregation.peer.search.selection import Selection
from protoblend.aggregation.sites import MEAN_ROW, Recipients, SiteTable, sample_irregularly
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.uploads import ROOM_TYPE_TAG

Flags = NDArray[np.bool_]

_NO_TYPE = -1
_SAMPLE_SIZE = 384
# A type with fewer sampled sites is not learned.
_MIN_TYPE_SIZE = 6
# A type with fewer labelled sites cannot serve a site.
_MIN_PEER_COUNT = 2
# A feature is a magnitude if at most this share of its values is negative or 0.
_MAX_NEGATIVE_SHARE = 0.05
# In units of each feature's median absolute deviation.
_MAX_DEVIATION = 6.0
# The ridge, as shares of a feature's variance for each sampled site and for each feature.
_RIDGE_PER_SITE = 0.003
_RIDGE_PER_FEATURE = 0.1
# The log odds of a site's own tag against each other type.
_TAG_LOG_ODDS = 2.5
_RELABELLING_COUNT = 6
# The classifier must predict held-out tags better than the most common tag does, by this many
# standard errors.
_MIN_STANDARD_SCORE = 4.0
# A type's range of counts is known from this many selected prototypes of occupied rooms.
_MIN_RANGE_EVIDENCE = 10
_BLOCK_SIZE = 1024


class RoomTypes:
    """The room types of a space, learned from the reference sites in `table`. Thread-safe.

    A type is an index, or -1 for none. A site without a mean keeps its tag.
    """

    def __init__(self, table: SiteTable, thread_count: int) -> None:
        names = dict.fromkeys(tags.get(ROOM_TYPE_TAG) for tags in table.tags)
        self._names = [name for name in names if name is not None]
        self._indices_by_name: dict[str | None, int] = {None: _NO_TYPE}
        self._indices_by_name |= {name: index for index, name in enumerate(self._names)}
        # Whether the means confirm the tags. If not, types are the tags as they were uploaded.
        self.is_verified = False
        # `[reference site]`
        self.indices = tagged = self._read_tags(table, np.arange(len(table.tags)))
        is_eligible = (table.mean_addresses != 0) & (tagged != _NO_TYPE)
        is_eligible[table.excluded_sites] = False
        sample = sample_irregularly(np.flatnonzero(is_eligible), _SAMPLE_SIZE)
        values, counts = np.unique(tagged[sample], return_counts=True)
        self._learned_types = types = values[counts >= _MIN_TYPE_SIZE]
        if len(types) < 2:
            return
        sample = sample[np.isin(tagged[sample], types)]
        self._classifier = _Classifier(_read_means(table, sample), tagged[sample, None] == types)
        if not self._classifier.is_significant:
            return
        # A rare type keeps its sites if it has peers. Otherwise it is like a missing tag or a typo.
        peer_types = tagged[(table.class_masks != 0) & (tagged >= 0)]
        values, counts = np.unique(peer_types, return_counts=True)
        self._rare_types = np.setdiff1d(values[counts >= _MIN_PEER_COUNT], types)
        labels = self._classify_sites(table, np.arange(len(tagged)), tagged, thread_count)
        held_out_labels = self._classifier.held_out_labels
        labels[sample] = np.where(labels[sample] == _NO_TYPE, _NO_TYPE, held_out_labels)
        self.indices = np.where(labels == _NO_TYPE, tagged, types[labels])
        self.is_verified = True

    def infer_types(self, recipients: Recipients, thread_count: int) -> Integers:
        """Return the type of each recipient."""
        table, reference_indices = recipients
        types, others = self.indices[reference_indices], np.flatnonzero(reference_indices < 0)
        types[others] = tagged = self._read_tags(table, others)
        if self.is_verified and len(others):
            labels = self._classify_sites(table, others, tagged, thread_count)
            types[others] = np.where(labels == _NO_TYPE, tagged, self._learned_types[labels])
        return types

    def correct_tags(self, room_type: int, tags: dict[str, str]) -> dict[str, str]:
        """Return a site's `tags`, or only its inferred `room_type` if they name another."""
        if not 0 <= room_type < len(self._names):
            return tags
        name = self._names[room_type]
        return tags if tags.get(ROOM_TYPE_TAG) == name else {ROOM_TYPE_TAG: name}

    def penalize_keys(
        self,
        keys: Integers,
        types: Integers,
        peers: Integers,
        limits: Floats,
        preferences: Preferences,
    ) -> None:
        """Multiply the distances from sites of `types` to `peers` by the `preferences`.

        A site with too few peers of its room type within its limit does not penalize other types.
        """
        _penalize_keys(keys, types, self.indices[peers], limits, preferences)

    def limit_classes(
        self, types: Integers, own_addresses: Integers, selection: Selection, support: Floats
    ) -> None:
        """Leave out each site's classes above those that it or a holder of its room type has.

        A blend's highest class limits the site's counts, and a small room may be near large ones.
        """
        _limit_classes(types, self.indices, own_addresses, selection, support)

    def _read_tags(self, table: SiteTable, sites: Integers) -> Integers:
        """Return the tagged types of `sites`. Names that no reference site has share one type."""
        names = (table.tags[site].get(ROOM_TYPE_TAG) for site in sites.tolist())
        types = (self._indices_by_name.get(name, len(self._names)) for name in names)
        return np.fromiter(types, np.int64, len(sites))

    def _classify_sites(
        self, table: SiteTable, sites: Integers, tagged: Integers, thread_count: int
    ) -> Integers:
        """Return an index into `_learned_types` for each of `sites`, or -1 if it keeps its tag."""
        labels, has_mean = np.full(len(sites), _NO_TYPE), table.mean_addresses[sites] != 0
        positions = np.flatnonzero(has_mean & ~np.isin(tagged, self._rare_types))

        def classify_range(start: int, stop: int) -> None:
            block = positions[start:stop]
            is_tagged = tagged[block, None] == self._learned_types
            labels[block] = self._classifier.predict(_read_means(table, sites[block]), is_tagged)

        map_ranges(classify_range, len(positions), _BLOCK_SIZE, thread_count)
        return labels


class _Classifier:
    """Ridge regression on one-hot types, calibrated by its leave-one-out predictions.

    `is_tagged` is `[site, type]`. A sampled site whose tag is improbable is relabelled.
    """

    def __init__(self, means: Floats, is_tagged: Flags) -> None:
        site_count, dimension = means.shape
        self._is_magnitude = (
            np.count_nonzero(means <= 0, axis=0) <= _MAX_NEGATIVE_SHARE * site_count
        )
        values = self._compress_magnitudes(means)
        self._center = compute_lower_median(values, default=0.0)
        deviations = compute_lower_median(np.abs(values - self._center), default=0.0)
        self._deviations = np.where(deviations > 0, deviations, np.inf)
        features = self._standardize_means(means)
        gram = multiply_exactly(features, features.T)
        variance = math.fsum(gram.diagonal()) / features.size
        ridge = variance * (_RIDGE_PER_SITE * site_count + _RIDGE_PER_FEATURE * dimension)
        inverse = invert_positive_definite(gram + ridge * np.eye(site_count))
        tags = labels = is_tagged.argmax(axis=1)
        for iteration in range(_RELABELLING_COUNT):
            targets = np.eye(is_tagged.shape[1])[labels]
            coefficients = multiply_exactly(inverse, targets)
            scores = targets - coefficients / inverse.diagonal()[:, None]
            sizes = np.maximum(targets.sum(axis=0), 1)
            self._type_scores = multiply_exactly(targets.T, scores) / sizes[:, None]
            squares = np.square(scores - self._type_scores[labels])
            self._variance = math.fsum(squares.ravel()) / (squares.size - site_count)
            if iteration == 0:
                # Before any relabelling, which would confirm itself.
                predictions = self._choose_types(scores, np.zeros_like(is_tagged))
                self.is_significant = _exceeds_chance(predictions == tags, sizes.max())
                labels = predictions if self.is_significant else labels
            else:
                labels = self._choose_types(scores, is_tagged)
        self.held_out_labels = labels
        self._weights = multiply_exactly(features.T, coefficients)

    def predict(self, means: Floats, is_tagged: Flags) -> Integers:
        """Return each site's type, or -1 if its mean is unlike those of the sample."""
        features = self._standardize_means(means)
        labels = self._choose_types(multiply_exactly(features, self._weights), is_tagged)
        clipped_counts = np.count_nonzero(np.abs(features[:, :-1]) == _MAX_DEVIATION, axis=1)
        return np.where(2 * clipped_counts > means.shape[1], _NO_TYPE, labels)

    def _compress_magnitudes(self, means: Floats) -> Floats:
        """Take the 8th root of magnitudes. Like a logarithm, it turns a gain into an offset."""
        return np.where(self._is_magnitude, np.sqrt(np.sqrt(np.sqrt(np.abs(means)))), means)

    def _standardize_means(self, means: Floats) -> Floats:
        """The last column is constant, so it is both the intercept and the largest magnitude."""
        features = np.full((len(means), means.shape[1] + 1), _MAX_DEVIATION)
        deviations = (self._compress_magnitudes(means) - self._center) / self._deviations
        np.clip(deviations, -_MAX_DEVIATION, _MAX_DEVIATION, out=features[:, :-1])
        return features

    def _choose_types(self, scores: Floats, is_tagged: Flags) -> Integers:
        """Return the most probable types, if scores are normal around those of their type."""
        costs = -2 * self._variance * _TAG_LOG_ODDS * is_tagged
        for column, type_scores in zip(scores.T, self._type_scores.T, strict=True):
            costs += np.square(column[:, None] - type_scores)
        labels: Integers = costs.argmin(axis=1)
        return labels


def _exceeds_chance(is_correct: Flags, majority_count: float) -> bool:
    standard_error = math.sqrt(majority_count * (1 - majority_count / len(is_correct)))
    return bool(is_correct.sum() - majority_count > _MIN_STANDARD_SCORE * standard_error)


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


@compile_kernel
def _penalize_keys(
    keys: Integers, types: Integers, peer_types: Integers, limits: Floats, preferences: Preferences
) -> None:
    for query in range(len(keys)):
        query_keys, own_type, deficit = keys[query], types[query], preferences.deficits[query]
        if deficit == 0:
            continue
        limit, match_count = limits[query], 0
        for column in range(len(query_keys)):
            key = query_keys[column]
            distance = decode_distance(key) * (1.0 + deficit * preferences.peer_penalties[column])
            query_keys[column] = encode_key(distance, key & SITE_MASK)
            match_count += (peer_types[column] == own_type) & (distance <= limit)
        if own_type == _NO_TYPE or match_count < _MIN_PEER_COUNT:
            continue
        factor = preferences.room_type_factors[query]
        for column in range(len(query_keys)):
            key, peer_type = query_keys[column], peer_types[column]
            penalized = encode_key(decode_distance(key) * factor, key & SITE_MASK)
            is_other = (peer_type != own_type) & (peer_type != _NO_TYPE)
            query_keys[column] = penalized if is_other else key


@compile_kernel
def _limit_classes(
    types: Integers,
    peer_types: Integers,
    own_addresses: Integers,
    selection: Selection,
    support: Floats,
) -> None:
    """A site without a mean in `own_addresses` is skipped. A peer without a type matches all."""
    for query in range(len(types)):
        own_type, max_label, evidence = types[query], -1, 0
        if own_type == _NO_TYPE or own_addresses[query, MEAN_ROW] == 0:
            continue
        for label in range(CLASS_COUNT - 1, 0, -1):
            for rank in range(selection.counts[label, query]):
                peer_type = peer_types[selection.keys[label, query, rank] & SITE_MASK]
                evidence += peer_type in (own_type, _NO_TYPE)
            if evidence > 0 or own_addresses[query, label] != 0:
                max_label = max(max_label, label)
            if evidence >= _MIN_RANGE_EVIDENCE:
                for higher_label in range(max_label + 1, CLASS_COUNT):
                    support[query, higher_label] = selection.counts[higher_label, query] = 0
                break
