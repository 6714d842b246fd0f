"""Sites hash to shards, and shards to nodes by rendezvous hashing.

Nodes may disagree on the map. That only repeats work, because every node computes the same blend.
"""

import functools
import hashlib
import zlib
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

_SHARD_COUNT = 4096
# The owner and the standby.
_OWNER_COUNT = 2

Shards = NDArray[np.uint16]
# Whether each shard is selected.
ShardMask = NDArray[np.bool_]
NO_SHARDS: ShardMask = np.zeros(_SHARD_COUNT, bool)
ALL_SHARDS: ShardMask = ~NO_SHARDS


def compute_shard(site_id: str) -> int:
    return zlib.crc32(site_id.encode()) % _SHARD_COUNT


def compute_shards(site_ids: Iterable[str]) -> Shards:
    return np.fromiter(map(compute_shard, site_ids), np.uint16)


class ShardMap:
    def __init__(self, node_names: frozenset[str]) -> None:
        names = sorted(node_names)
        digests = b"".join(hashlib.shake_128(n.encode()).digest(8 * _SHARD_COUNT) for n in names)
        scores = np.frombuffer(digests, "<u8").reshape(len(names), _SHARD_COUNT)
        rankings = np.argsort(scores, axis=0)[:_OWNER_COUNT]
        self._owner_names = np.array(names, str)[rankings]
        self._owners = [tuple(names[index] for index in ranking) for ranking in rankings.T.tolist()]

    def get_owners(self, site_id: str) -> tuple[str, ...]:
        """Return the owner and then the standby, as far as there are nodes."""
        return self._owners[compute_shard(site_id)]

    def select_shards(self, node_name: str, *, with_standby: bool = False) -> ShardMask:
        names = self._owner_names[: _OWNER_COUNT if with_standby else 1]
        return np.asarray((names == node_name).any(axis=0))


get_shard_map = functools.lru_cache(maxsize=16)(ShardMap)
