"""Groups sites by their inferred room type and their hardware tag."""

from collections.abc import Callable

import numpy as np

from protoblend.aggregation.arithmetic import Integers
from protoblend.aggregation.sites import SiteTable

_Pair = tuple[int, str | None]


class Cohorts:
    """The cohorts of the `members` of `table`, whose sites have the room `types`."""

    def __init__(self, table: SiteTable, types: Integers, members: Integers) -> None:
        self._indices: dict[_Pair, int] = {}
        # `[site]`: an index from 1, and the cohort's count of members. Both are 0 for other sites.
        self.indices, self.sizes = np.zeros((2, len(types)), np.int64)
        self.indices[members] = indices = _map_pairs(
            table,
            members,
            types[members],
            lambda pair: self._indices.setdefault(pair, len(self._indices) + 1),
        )
        self.sizes[members] = np.bincount(indices)[indices]
        # The length of an array by cohort in which the indices 0 and -1 belong to none.
        self.array_size = len(self._indices) + 2

    def find_indices(self, table: SiteTable, sites: Integers, types: Integers) -> Integers:
        """Return the cohort of each of the `sites` of any `table`, or -1 if it has no member."""
        return _map_pairs(table, sites, types, lambda pair: self._indices.get(pair, -1))


def _map_pairs(
    table: SiteTable, sites: Integers, types: Integers, function: Callable[[_Pair], int]
) -> Integers:
    """Return `function` of each site's type and hardware. It is called once for each pair."""
    indices, names = table.hardware_tags
    codes, positions = np.unique(types * len(names) + indices[sites], return_inverse=True)
    pairs = (divmod(code, len(names)) for code in codes.tolist())
    results = [function((room_type, names[index])) for room_type, index in pairs]
    return np.array(results, np.int64)[positions]
