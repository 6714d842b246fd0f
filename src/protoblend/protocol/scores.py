"""`SCORES_TAG`: how well a site is labelled, and how it would count with fewer labels.

Its value is one of these, where `LEVEL` is the site's label level:

    no_blend                   the site holds no blend, so sharing gains it nothing
    LEVEL                      it has too few labels to score itself
    LEVEL pending              it is still scoring itself
    LEVEL ERROR... GAIN...     an error and a gain for each of `SCORED_LEVELS`, in people
"""

from collections.abc import Iterable
from typing import NamedTuple

from protoblend.protocol.limits import CLASS_COUNT

SCORED_LEVELS = (0, 1, 5, CLASS_COUNT - 1)
NO_BLEND = "no_blend"
PENDING = "pending"


class LabelScores(NamedTuple):
    level: int
    # Both are empty, or have a value for each of `SCORED_LEVELS`. The errors are with the blend.
    errors: tuple[float, ...] = ()
    gains: tuple[float, ...] = ()


def compute_label_level(labels: Iterable[int]) -> int:
    """Return how many counts lie from the lowest of `labels` above 0 to the highest."""
    occupied = [label for label in labels if label > 0]
    return max(occupied) - min(occupied) + 1 if occupied else 0


def format_scores(scores: LabelScores) -> str:
    return " ".join([str(scores.level), *(f"{x:z.1f}" for x in scores.errors + scores.gains)])


def parse_scores(text: str) -> LabelScores | None:
    """Return None for `NO_BLEND`, and for an invalid value."""
    level, *words = text.removesuffix(f" {PENDING}").split(" ")
    try:
        values = tuple(map(float, words))
        scores = LabelScores(int(level), values[: len(SCORED_LEVELS)], values[len(SCORED_LEVELS) :])
    except ValueError:
        return None
    is_valid = (
        0 <= scores.level < CLASS_COUNT
        and len(values) in (0, 2 * len(SCORED_LEVELS))
        and all(0 <= error < CLASS_COUNT for error in scores.errors)
        and all(abs(gain) < CLASS_COUNT for gain in scores.gains)
    )
    return scores if is_valid else None
