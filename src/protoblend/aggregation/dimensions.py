"""The dimension that a tags-only upload joins, since one space name can have several."""

from collections import Counter
from collections.abc import Collection, Hashable
from typing import TypeVar

from protoblend.aggregation.peer.cold_start import Tag, list_required_tags
from protoblend.aggregation.peer.search.room_types import MIN_PEER_COUNT
from protoblend.aggregation.peer.search.type_names import normalize_tags
from protoblend.aggregation.versions import Stages
from protoblend.protocol.uploads import Upload

Key = TypeVar("Key", bound=Hashable)


class DefaultDimensions:
    """Chooses the most common dimension among the `references`, and the smallest on a tie.

    From algorithm version 4, the labelled sites with the upload's tags decide, or else all labelled
    sites of its space, because only those can be its peers.
    """

    def __init__(self, references: Collection[Upload], stages: Stages) -> None:
        counts = Counter((item.space, item.dimension) for item in references if item.dimension)
        self._by_space = _select_most_common(counts, 1)
        self._by_tags: dict[tuple[str, tuple[Tag, ...]], int] = {}
        if stages.chooses_dimension_by_tags and len(counts) > len(self._by_space):
            peers = [upload for upload in references if upload.classes]
            counts = Counter((peer.space, peer.dimension) for peer in peers)
            self._by_space |= _select_most_common(counts, 1)
            cohorts = Counter((key, peer.dimension) for peer in peers for key in _list_keys(peer))
            self._by_tags = _select_most_common(cohorts, MIN_PEER_COUNT)

    def find_dimension(self, upload: Upload) -> int:
        for key in _list_keys(upload) if self._by_tags else ():
            if key in self._by_tags:
                return self._by_tags[key]
        return self._by_space.get(upload.space, 1)


def _list_keys(upload: Upload) -> list[tuple[str, tuple[Tag, ...]]]:
    return [
        (upload.space, tags) for tags in list_required_tags(normalize_tags(upload.tags)) if tags
    ]


def _select_most_common(counts: Counter[tuple[Key, int]], min_count: int) -> dict[Key, int]:
    pairs = (pair for pair, count in counts.items() if count >= min_count)
    return dict(sorted(pairs, key=lambda pair: (counts[pair], -pair[1])))
