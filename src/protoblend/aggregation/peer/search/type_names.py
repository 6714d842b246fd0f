"""Recognizes other spellings of a room type's name.

Only ASCII is normalized, because Unicode's tables differ between Python versions.
"""

import re
import string
from collections.abc import Sequence

_NORMALIZATION = str.maketrans(
    string.ascii_uppercase + string.punctuation + string.whitespace + "\N{NO-BREAK SPACE}",
    string.ascii_lowercase + " " * (len(string.punctuation + string.whitespace) + 1),
)
# A number or a single letter tells types apart, as in `hall 2` and `type_b`.
_DESIGNATOR_PATTERN = re.compile(r"[0-9]+|(?<![^ ])[^ ](?![^ ])")
_MIN_MISSPELLED_LENGTH = 3


class SpellingIndex:
    """Finds a name among `names`, of which an earlier one wins a tie."""

    def __init__(self, names: Sequence[str]) -> None:
        self._names = names
        ranked_names = [*enumerate(names)][::-1]
        self._equal_ranks = {_join_words(name): rank for rank, name in ranked_names}
        self._similar_ranks = {key: rank for rank, name in ranked_names for key in _list_keys(name)}

    def find_equal_name(self, name: str) -> str | None:
        """Return the name that differs from `name` at most in case, spaces and punctuation."""
        rank = self._equal_ranks.get(_join_words(name))
        return None if rank is None else self._names[rank]

    def find_similar_name(self, name: str) -> str | None:
        """Like `find_equal_name`, but also allow one added, missing, moved or wrong character."""
        ranks = [self._similar_ranks[key] for key in _list_keys(name) if key in self._similar_ranks]
        return self._names[min(ranks)] if ranks else None


def _join_words(name: str) -> str:
    return name.translate(_NORMALIZATION).replace(" ", "")


def _list_keys(name: str) -> list[tuple[str, ...]]:
    """Return the name whole and without each character. Similar names have a key in common."""
    text = _join_words(name)
    deletion_count = len(text) if len(text) >= _MIN_MISSPELLED_LENGTH else 0
    variants = [text, *(text[:index] + text[index + 1 :] for index in range(deletion_count))]
    designators = _DESIGNATOR_PATTERN.findall(name.translate(_NORMALIZATION))
    return [(variant, *designators) for variant in variants]
