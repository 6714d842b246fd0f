"""Lets the sites of a small cohort confirm each other's room type against the classifier.

In a large fleet, a cohort on other hardware is not in the classifier's sample, and would get
arbitrary types. Its sites fit no type well, and their nearest sites have the same tag. A wrongly
tagged site is near sites with another tag. See journal/reference-set.md.
"""

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers, sum_columns
from protoblend.aggregation.matrices import multiply_exactly
from protoblend.aggregation.peer.search.type_classifier import Flags

# A site fits no type well if its misfit is above this. That of a sampled site is 1 on average.
MIN_MISFIT = 1.5
_MAX_VOTER_COUNT = 2048
_NEIGHBOR_COUNT = 4
_MIN_AGREEMENT = 0.75


def select_voters(misfits: Floats, sample: Integers) -> Integers:
    """Return the classifier's `sample` and the reference sites that fit it worst, ascending."""
    worst = np.argsort(-misfits, kind="stable")[:_MAX_VOTER_COUNT]
    return np.union1d(sample, worst[misfits[worst] > MIN_MISFIT])


class TagVote:
    """The reference `sites` that vote, with their classifier `features` and tagged `types`."""

    def __init__(self, sites: Integers, features: Floats, types: Integers) -> None:
        self._sites, self._features, self._types = sites, features, types
        self._squared_norms = sum_columns(np.square(features))

    def confirm_tags(self, reference_indices: Integers, features: Floats, types: Integers) -> Flags:
        """Mark the sites whose tagged `types` are those of the nearest other voters."""
        distances = self._squared_norms - 2 * multiply_exactly(features, self._features.T)
        distances[reference_indices[:, None] == self._sites] = np.inf
        limits = np.partition(distances, _NEIGHBOR_COUNT - 1)[:, _NEIGHBOR_COUNT - 1, None]
        is_near = distances <= limits
        agreeing_counts = (is_near & (types[:, None] == self._types)).sum(axis=1)
        return np.asarray(agreeing_counts >= _MIN_AGREEMENT * is_near.sum(axis=1))
