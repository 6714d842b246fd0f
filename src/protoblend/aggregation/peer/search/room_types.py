"""Each site's room type, inferred from its unlabelled mean with its tag as the prior.

A site with few labels is nearest to the sites that have its offset, but needs those that have its
count curve and its range of counts. The room type predicts these. Tags can be wrong or missing, so
a ridge classifier learns the types from the fleet's own means and tags, of which most are right.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Floats, Integers, compute_lower_median
from protoblend.aggregation.matrices import invert_positive_definite, multiply_exactly
from protoblend.aggregation.native.jit import compile_kernel, map_ranges
from protoblend.aggregation.native.simd import view_row
from protoblend.aggregation.peer.rule import Preferences
from protoblend.aggregation.peer.search.distances import SITE_MASK, decode_distance, encode_key
from protoblend.aggregation.peer.search.selection import Selection
from protoblend.aggregation.sites import MEAN_ROW, SiteTable, sample_irregularly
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


class RoomTypes(NamedTuple):
    names: list[str]
    # `[site]`: an index into `names`, or -1.
    indices: Integers
    # Whether the means confirm the tags. If not, `indices` are the tags as they were uploaded.
    is_verified: bool

    def correct_tags(self, site: int, tags: dict[str, str]) -> dict[str, str]:
        """Return the `tags` of `site`, or only its inferred room type if they name another."""
        if self.indices[site] == _NO_TYPE:
            return tags
        name = self.names[self.indices[site]]
        return tags if tags.get(ROOM_TYPE_TAG) == name else {ROOM_TYPE_TAG: name}

    def penalize_keys(
        self,
        keys: Integers,
        sites: Integers,
        peers: Integers,
        limits: Floats,
        preferences: Preferences,
    ) -> None:
        """Multiply the distances from `sites` to `peers` by the factors in `preferences`.

        A site with too few peers of its room type within its limit does not penalize other types.
        """
        _penalize_keys(keys, self.indices[sites], self.indices[peers], limits, preferences)

    def limit_classes(
        self, sites: Integers, own_addresses: Integers, selection: Selection, support: Floats
    ) -> None:
        """Leave out each site's classes above those that it or a holder of its room type has.

        A blend's highest class limits the site's counts, and a small room may be near large ones.
        """
        _limit_classes(self.indices, sites, own_addresses, selection, support)


def infer_room_types(table: SiteTable, thread_count: int) -> RoomTypes:
    """Return the room types of a space's sites. A site without a mean keeps its tag."""
    known: dict[str | None, int] = {None: _NO_TYPE}
    indices = (known.setdefault(tags.get(ROOM_TYPE_TAG), len(known) - 1) for tags in table.tags)
    tagged = np.fromiter(indices, np.int64, len(table.tags))
    names = [name for name in known if name is not None]
    is_eligible = (table.mean_addresses != 0) & (tagged != _NO_TYPE)
    is_eligible[table.excluded_sites] = False
    sample = sample_irregularly(np.flatnonzero(is_eligible), _SAMPLE_SIZE)
    values, counts = np.unique(tagged[sample], return_counts=True)
    types = values[counts >= _MIN_TYPE_SIZE]
    if len(types) < 2:
        return RoomTypes(names, tagged, is_verified=False)
    sample = sample[np.isin(tagged[sample], types)]
    classifier = _Classifier(_read_means(table, sample), tagged[sample, None] == types)
    if not classifier.is_significant:
        return RoomTypes(names, tagged, is_verified=False)
    # A rare type keeps its sites if it has peers. Otherwise it is like a missing tag, as a typo is.
    values, counts = np.unique(tagged[(table.class_masks != 0) & (tagged >= 0)], return_counts=True)
    rare_types = np.setdiff1d(values[counts >= _MIN_PEER_COUNT], types)
    sites = np.flatnonzero((table.mean_addresses != 0) & ~np.isin(tagged, rare_types))

    def classify_range(start: int, stop: int) -> Integers:
        block = sites[start:stop]
        return classifier.predict(_read_means(table, block), tagged[block, None] == types)

    labels = np.full(len(tagged), _NO_TYPE)
    labels[sites] = np.concatenate(
        map_ranges(classify_range, len(sites), _BLOCK_SIZE, thread_count)
    )
    labels[sample] = np.where(labels[sample] == _NO_TYPE, _NO_TYPE, classifier.held_out_labels)
    inferred = np.where(labels == _NO_TYPE, tagged, types[labels])
    return RoomTypes(names, inferred, is_verified=True)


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
    types: Integers, sites: Integers, own_addresses: Integers, selection: Selection, support: Floats
) -> None:
    """A site without a mean in `own_addresses` is skipped. A peer without a type matches all."""
    for query in range(len(sites)):
        own_type, max_label, evidence = types[sites[query]], -1, 0
        if own_type == _NO_TYPE or own_addresses[query, MEAN_ROW] == 0:
            continue
        for label in range(CLASS_COUNT - 1, 0, -1):
            for rank in range(selection.counts[label, query]):
                peer_type = types[selection.keys[label, query, rank] & SITE_MASK]
                evidence += peer_type in (own_type, _NO_TYPE)
            if evidence > 0 or own_addresses[query, label] != 0:
                max_label = max(max_label, label)
            if evidence >= _MIN_RANGE_EVIDENCE:
                for higher_label in range(max_label + 1, CLASS_COUNT):
                    support[query, higher_label] = selection.counts[higher_label, query] = 0
                break
