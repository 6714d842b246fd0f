"""Sites hash to shards, and shards to nodes by rendezvous hashing.

Nodes may disagree on the map. That only repeats work, because every node computes the same blend.
"""

import functools
import hashlib
import zlib

import numpy as np

_SHARD_COUNT = 4096
# The owner and the standby.
_OWNER_COUNT = 2


class ShardMap:
    def __init__(self, node_names: frozenset[str]) -> None:
        names = sorted(node_names)
        digests = b"".join(hashlib.shake_128(n.encode()).digest(8 * _SHARD_COUNT) for n in names)
        scores = np.frombuffer(digests, "<u8").reshape(len(names), _SHARD_COUNT)
        rankings = np.argsort(scores, axis=0)[:_OWNER_COUNT].T.tolist()
        self._owners = [tuple(names[index] for index in ranking) for ranking in rankings]

    def get_owners(self, site_id: str) -> tuple[str, ...]:
        """Return the owner and then the standby, as far as there are nodes."""
        return self._owners[zlib.crc32(site_id.encode()) % _SHARD_COUNT]


get_shard_map = functools.lru_cache(maxsize=16)(ShardMap)
