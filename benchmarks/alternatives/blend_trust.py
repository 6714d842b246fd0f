"""Rejected ways to combine the counts with and without a blend. See journal/blend-trust.md.

python -m benchmarks.alternatives.blend_trust DESIGN [options of benchmarks.accuracy.sharing]
"""

import argparse
import sys
from unittest import mock

import numpy as np

from benchmarks.accuracy import sharing
from protoblend.site.model.counting.curve_fit import CurveCounts
from protoblend.site.model.counting.trust import BlendTrust

_FIXED_WEIGHT = 0.4
# The chance that a room reaches a count falls with this power of it, for each labelled count.
_RANGE_EXPONENT = 3.5
_RANGE_THRESHOLD, _RANGE_FREE_MOVE = 1.4, 0.1


def move_fully(trust: BlendTrust, local: CurveCounts, shared: CurveCounts) -> np.ndarray:
    """The Gaussian process alone decides how much the blend counts."""
    return shared.medians


def move_by_fixed_weight(trust: BlendTrust, local: CurveCounts, shared: CurveCounts) -> np.ndarray:
    return local.medians + _FIXED_WEIGHT * (shared.medians - local.medians)


def move_within_label_range(
    trust: BlendTrust, local: CurveCounts, shared: CurveCounts
) -> np.ndarray:
    """Take the labelled counts for a random sample of the room's, which rarely gets much fuller."""
    classes = np.arange(len(trust.is_labelled))
    chances = np.minimum((trust.max_label + 1) / (classes + 1), 1)
    chances **= _RANGE_EXPONENT * trust.is_labelled[1:].sum()
    sums = np.append(0, np.cumsum(chances * np.diff(trust.cumulative_weights)))
    edges = np.arange(len(sums)) - 0.5
    moves = np.interp(shared.medians, edges, sums) - np.interp(local.medians, edges, sums)
    sizes = np.abs(moves) - _RANGE_THRESHOLD * trust.label_deficit**0.25
    sizes = np.maximum(sizes, np.minimum(np.abs(moves), _RANGE_FREE_MOVE))
    return local.medians + np.sign(moves) * sizes


DESIGNS = {"full": move_fully, "fixed": move_by_fixed_weight, "range": move_within_label_range}


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.alternatives.blend_trust")
    parser.add_argument("design", choices=DESIGNS)
    options, sys.argv[1:] = parser.parse_known_args()
    with mock.patch.object(BlendTrust, "move_medians", DESIGNS[options.design]):
        sharing.main()


if __name__ == "__main__":
    main()
