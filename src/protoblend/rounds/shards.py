"""Sites hash to shards, and shards to nodes by rendezvous hashing.

Nodes may disagree on the map. That only repeats work, because every node computes the same blend.
"""

import functools
import hashlib
import zlib

import numpy as np
from numpy.typing import NDArray

_SHARD_COUNT = 4096
# The owner and the standby.
_OWNER_COUNT = 2
OWNER_RANK, STANDBY_RANK = range(_OWNER_COUNT)

Shards = NDArray[np.uint16]
# Whether each shard is selected.
ShardMask = NDArray[np.bool_]
NO_SHARDS: ShardMask = np.zeros(_SHARD_COUNT, bool)
# One node's rank for each shard. It is above `STANDBY_RANK` for a shard of other nodes.
ShardRanks = NDArray[np.int8]


def compute_shard(site_id: str) -> int:
    return zlib.crc32(site_id.encode()) % _SHARD_COUNT


def compute_shards(site_ids: NDArray[np.bytes_]) -> Shards:
    checksums = np.fromiter(map(zlib.crc32, site_ids.tolist()), np.uint32, len(site_ids))
    return (checksums % _SHARD_COUNT).astype(np.uint16)


class ShardMap:
    def __init__(self, node_names: frozenset[str]) -> None:
        names = sorted(node_names)
        digests = b"".join(hashlib.shake_128(n.encode()).digest(8 * _SHARD_COUNT) for n in names)
        scores = np.frombuffer(digests, "<u8").reshape(len(names), _SHARD_COUNT)
        # With each node's own ranks as its scores, the nodes' shares deviate a third less.
        ranks = scores.argsort(axis=1).argsort(axis=1)
        rankings = np.argsort(ranks, axis=0, kind="stable")[:_OWNER_COUNT]
        self._owner_names = np.array(names, str)[rankings]
        self._owned_shards: dict[str, ShardMask] = {}
        self._owners = [tuple(names[index] for index in ranking) for ranking in rankings.T.tolist()]

    def get_owners(self, site_id: str) -> tuple[str, ...]:
        """Return the owner and then the standby, as far as there are nodes."""
        return self._owners[compute_shard(site_id)]

    def rank_shards(self, node_name: str) -> ShardRanks:
        ranks = np.full(_SHARD_COUNT, _OWNER_COUNT, np.int8)
        for rank, names in enumerate(self._owner_names):
            ranks[names == node_name] = rank
        return ranks

    def select_shards(self, node_name: str) -> ShardMask:
        """Repeated calls return the same array, which must not be modified."""
        if node_name not in self._owned_shards:
            self._owned_shards[node_name] = self.rank_shards(node_name) == OWNER_RANK
        return self._owned_shards[node_name]


get_shard_map = functools.lru_cache(maxsize=16)(ShardMap)
