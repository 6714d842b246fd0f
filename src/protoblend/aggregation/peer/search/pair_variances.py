"""Keeps one site's error out of the feature weights, from algorithm version 6.

A feature's weight comes from the median over pairs of nearest sites. If one site is in most pairs,
as it is among two, its wrong feature would be divided by its own error, and no check could see it.
"""

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers, compute_lower_median, read_rows

# The limit of a feature's squared difference between two sites, over the expected one.
_MAX_SQUARE_RATIO = 64.0


def bound_pair_squares(
    addresses: Integers, sites: Integers, others: Integers, squares: Floats
) -> None:
    """Replace outliers in the `[pair, feature]` `squares` of `sites` and `others`.

    Features differ in units. The unit is the smaller of both sites' ranges over their own rows,
    which one faulty site cannot raise.
    """
    pair_counts = np.bincount(np.concatenate([sites, others]))
    if 2 * pair_counts.max(initial=0) <= len(sites):
        return
    for pair_squares, *pair in zip(squares, sites, others, strict=True):
        units = np.minimum(*(_measure_ranges(addresses[site], squares.shape[1]) for site in pair))
        ratio = compute_lower_median(pair_squares[units > 0] / units[units > 0], default=0.0)
        is_varying = (units > 0) | (pair_squares > 0)
        expected = ratio * units + compute_lower_median(pair_squares[is_varying], default=0.0)
        np.copyto(pair_squares, expected, where=pair_squares > _MAX_SQUARE_RATIO * expected)


def _measure_ranges(addresses: Integers, dimension: int) -> Floats:
    """Return each feature's squared range over one site's rows."""
    ranges: Floats = np.ptp(read_rows(addresses[addresses != 0], dimension), axis=0)
    return ranges * ranges
