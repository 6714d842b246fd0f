"""Finds the payloads that a round needs, and that no earlier round's manifest has named."""

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.rounds import (
    DIGEST_SIZE_BYTES,
    MAX_PAYLOAD_AGE_ROUNDS,
    Manifest,
    PayloadKey,
)

_NO_PREFIXES = np.empty(0, np.uint64)


def get_prefixes(manifest: Manifest) -> NDArray[np.uint64]:
    """Return the first 8 bytes of each receipt's digest."""
    return np.frombuffer(manifest.digests, np.uint64)[:: DIGEST_SIZE_BYTES // 8]


class ListedPayloads:
    """A reference can name a payload that the manifest of its own round does not.

    That manifest may be lost, deleted, or cut short by a recovery.
    """

    def __init__(self, oldest_payload_round: int) -> None:
        self._oldest_payload_round = oldest_payload_round
        # By payload round.
        self._prefixes: dict[int, NDArray[np.uint64]] = {}

    def add_manifest(self, manifest: Manifest) -> list[PayloadKey]:
        """Return the retained payloads that are new, with each segment's in a pseudorandom order.

        Add the manifests in ascending order.
        """
        number = manifest.record.round
        self._prefixes = {
            key: item
            for key, item in self._prefixes.items()
            if number - key <= MAX_PAYLOAD_AGE_ROUNDS
        }
        prefixes = get_prefixes(manifest)
        ages = np.frombuffer(manifest.payload_ages or bytes(manifest.upload_count), np.uint8)
        keys: list[PayloadKey] = []
        for age in np.unique(ages).tolist():
            if (payload_round := number - age) >= self._oldest_payload_round:
                rows = np.flatnonzero(ages == age)
                listed = self._prefixes.get(payload_round, _NO_PREFIXES)
                if len(rows := rows[~np.isin(prefixes[rows], listed)]):
                    rows = rows[np.argsort(prefixes[rows])]
                    self._prefixes[payload_round] = np.append(listed, prefixes[rows])
                    keys += [(payload_round, manifest.get_digest(row)) for row in rows.tolist()]
        return keys
