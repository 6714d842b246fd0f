"""The selection in batches gives what sorting all keys gives."""

import numba
import numpy as np
import pytest

from protoblend.aggregation.native.simd import LANE_COUNT
from protoblend.aggregation.peer.search import selection
from protoblend.aggregation.peer.search.distances import NO_PEER_KEY, SITE_MASK
from protoblend.protocol.limits import CLASS_COUNT

LIST_SIZE = 32
DISTRIBUTIONS = {
    "spread": lambda random, count: random.random(count) + 1,
    "equal": lambda random, count: np.zeros(count),
    # The keys of a batch differ only in bits below those of its short keys.
    "clustered": lambda random, count: 10.0 ** random.integers(-50, 50, count),
    "ascending": lambda random, count: np.arange(count) + 1.0,
}


@numba.njit(_nrt=False)
def select_holders(keys, max_key, masks, result):
    keys, masks = selection.drop_far_keys(keys, max_key, masks, result)
    selection.select_holders(keys, max_key, masks, result, 0)


@pytest.mark.parametrize("distribution", DISTRIBUTIONS)
def test_each_class_gets_its_smallest_keys(distribution):
    random = np.random.default_rng(0)
    for group_count in (1, 15, 16, 17, 300) * 4:
        peers = random.permutation(count := group_count * LANE_COUNT)
        is_held = random.random((count, CLASS_COUNT)) < 0.7 ** np.arange(CLASS_COUNT)
        site_masks = (is_held @ (1 << np.arange(CLASS_COUNT))).astype(np.int32)
        keys = DISTRIBUTIONS[distribution](random, count).view(np.int64) & ~SITE_MASK | peers
        keys[1:][random.random(count - 1) < 0.1] = NO_PEER_KEY
        sorted_keys = np.sort(keys[keys < NO_PEER_KEY])
        near_keys = sorted_keys[: 1 + int(random.random() ** 2 * len(sorted_keys))]
        result = selection.allocate_selection(1, count, LIST_SIZE)
        select_holders(keys, near_keys[-1], selection.list_class_masks(site_masks, peers), result)
        for label in range(CLASS_COUNT):
            expected = near_keys[is_held[near_keys & SITE_MASK, label]][:LIST_SIZE]
            assert result.keys[label, 0, : result.counts[label, 0]].tolist() == expected.tolist()
