"""Which peers stand in for a site that uploads only tags."""

from collections import defaultdict

import numpy as np

from protoblend.aggregation.arithmetic import Integers
from protoblend.aggregation.sites import SiteTable
from protoblend.protocol.blends import PEERS_ONLY_TAG
from protoblend.protocol.uploads import HARDWARE_TAG, ROOM_TYPE_TAG, STATUS_TAG_PREFIX

Tag = tuple[str, str]


def list_required_tags(tags: dict[str, str]) -> list[tuple[Tag, ...]]:
    """Return the sets of tags that a peer must match, in order of preference.

    They are room type and hardware, then room type alone. If both are absent, all tags must match.
    """
    keys = [key for key in (ROOM_TYPE_TAG, HARDWARE_TAG) if key in tags]
    required = tuple(
        (key, tags[key])
        for key in keys or sorted(tags)
        if key != PEERS_ONLY_TAG and not key.startswith(STATUS_TAG_PREFIX)
    )
    return [required, required[:1]] if len(keys) == 2 else [required]


class TagIndex:
    """The peers of one space by tag."""

    def __init__(self, table: SiteTable) -> None:
        self._sites_by_tag: dict[Tag, set[int]] = defaultdict(set)
        for site in np.flatnonzero(table.class_masks).tolist():
            for tag in table.tags[site].items():
                self._sites_by_tag[tag].add(site)

    def find_peers(self, required_tags: tuple[Tag, ...]) -> Integers:
        """Return the peers that have all `required_tags`, ascending. No tags match no peer."""
        site_sets = [self._sites_by_tag.get(tag, set()) for tag in required_tags]
        return np.array(sorted(set.intersection(*site_sets)) if site_sets else [], np.int64)
