"""Which peers stand in for a site that uploads only tags."""

from collections import defaultdict

import numpy as np

from protoblend.aggregation.arithmetic import Integers
from protoblend.aggregation.sites import SiteTable
from protoblend.protocol.blends import PEERS_ONLY_TAG
from protoblend.protocol.uploads import HARDWARE_TAG, ROOM_TYPE_TAG, STATUS_TAG_PREFIX

Tag = tuple[str, str]


def select_required_tags(tags: dict[str, str]) -> tuple[Tag, ...]:
    """Return the tags that a peer must match: room type and hardware, or all if both are absent."""
    keys = [key for key in (HARDWARE_TAG, ROOM_TYPE_TAG) if key in tags]
    keys = keys or sorted(
        key for key in tags if key != PEERS_ONLY_TAG and not key.startswith(STATUS_TAG_PREFIX)
    )
    return tuple((key, tags[key]) for key in keys)


class TagIndex:
    """The peers of one space by tag."""

    def __init__(self, table: SiteTable) -> None:
        self._sites_by_tag: dict[Tag, set[int]] = defaultdict(set)
        for site in np.flatnonzero(table.is_shared.any(axis=1)).tolist():
            for tag in table.tags[site].items():
                self._sites_by_tag[tag].add(site)

    def find_peers(self, required_tags: tuple[Tag, ...]) -> Integers:
        """Return the peers that have all `required_tags`, ascending. No tags match no peer."""
        site_sets = [self._sites_by_tag.get(tag, set()) for tag in required_tags]
        return np.array(sorted(set.intersection(*site_sets)) if site_sets else [], np.int64)
