"""Recognizes other spellings of a room type's name.

Unicode's tables differ between Python versions, so only ASCII and the fixed tables of Unicode 3.2
are used. `SpellingIndex` belongs to algorithm version 3, and `normalize_name` to later ones.
"""

import itertools
import re
from collections.abc import Sequence

from protoblend.protocol.room_types import ASCII_NORMALIZATION
from protoblend.protocol.room_types import normalize_name as normalize_name
from protoblend.protocol.uploads import ROOM_TYPE_TAG

_Key = tuple[str, ...]

# A number or a single letter tells types apart, as in `hall 2` and `type_b`.
_DESIGNATOR_PATTERN = re.compile(r"[0-9]+|(?<![^ ])[^ ](?![^ ])")
_MIN_MISSPELLED_LENGTH = 3
# A name of these lengths may have two errors. The upper limit bounds the number of its keys.
_MIN_LONG_LENGTH, _MAX_LONG_LENGTH = 8, 20


def normalize_tags(tags: dict[str, str]) -> dict[str, str]:
    """Return `tags` with `normalize_name` applied to the room type."""
    name = tags.get(ROOM_TYPE_TAG)
    return tags if name is None else tags | {ROOM_TYPE_TAG: normalize_name(name)}


class SpellingIndex:
    """Finds a name among `names`, of which an earlier one wins a tie."""

    def __init__(self, names: Sequence[str]) -> None:
        self._names = names
        ranked_names = [*enumerate(names)][::-1]
        self._equal_ranks = {_join_words(name): rank for rank, name in ranked_names}
        # By the number of characters that are deleted from the other name.
        self._similar_ranks: list[dict[_Key, int]] = [{}, {}, {}]
        for rank, name in ranked_names:
            for own_count, other_count in _list_deletion_counts(name):
                self._similar_ranks[other_count] |= dict.fromkeys(_list_keys(name, own_count), rank)

    def find_equal_name(self, name: str) -> str | None:
        """Return the name that differs from `name` at most in case, spaces and punctuation."""
        rank = self._equal_ranks.get(_join_words(name))
        return None if rank is None else self._names[rank]

    def find_similar_name(self, name: str) -> str | None:
        """Like `find_equal_name`, but also allow one added, missing, moved or wrong character.

        One more character may be added to a long name, or be missing from it.
        """
        ranks = [
            ranks_by_key[key]
            for deletion_count, ranks_by_key in enumerate(self._similar_ranks)
            for key in _list_keys(name, deletion_count)
            if key in ranks_by_key
        ]
        return self._names[min(ranks)] if ranks else None


def _join_words(name: str) -> str:
    return name.translate(ASCII_NORMALIZATION).replace(" ", "")


def _list_deletion_counts(name: str) -> list[tuple[int, int]]:
    """Return how many characters may be deleted from `name` and from another to make them equal."""
    is_long = len(_join_words(name)) >= _MIN_LONG_LENGTH
    return [(0, 0), (0, 1), (1, 0), (1, 1)] + [(0, 2), (2, 0), (1, 2), (2, 1)] * is_long


def _list_keys(name: str, deletion_count: int) -> list[_Key]:
    """Return each variant of `name` without `deletion_count` characters, with its designators."""
    text = _join_words(name)
    max_count = 0 if len(text) < _MIN_MISSPELLED_LENGTH else 1 + (len(text) <= _MAX_LONG_LENGTH)
    if deletion_count > max_count:
        return []
    designators = _DESIGNATOR_PATTERN.findall(name.translate(ASCII_NORMALIZATION))
    variants = itertools.combinations(text, len(text) - deletion_count)
    return [("".join(variant), *designators) for variant in variants]
