"""Occupancy through a whole day, minute by minute."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

ROWS_PER_HOUR = 1200


class Bound(NamedTuple):
    """The count `round(share * capacity) + offset`, within the room's range."""

    share: float
    offset: int = 0

    def compute_count(self, capacity: int) -> int:
        return min(max(round(self.share * capacity) + self.offset, 0), capacity)


_EMPTY, _ONE, _TWO = Bound(0), Bound(0, 1), Bound(0, 2)
_THIRD, _HALF, _NEARLY_FULL, _FULL = Bound(0.33), Bound(0.51), Bound(1, -2), Bound(1)


class Period(NamedTuple):
    """A random walk between two counts, with one step in `step_minutes` on average."""

    hours: float
    low: Bound = _EMPTY
    high: Bound = _EMPTY
    step_minutes: float = np.inf


_LESSON = (Period(1, _HALF, _FULL), Period(0.25))
_RUSH_HOUR = Period(2, _NEARLY_FULL, _FULL, 3)
_MEETING = (Period(0.5, _TWO, _FULL), Period(2.5))

SCHEDULES: Mapping[str, Sequence[Period]] = {
    "shop": (Period(12), Period(12, _EMPTY, _FULL, 2)),
    "classroom": (Period(8), *_LESSON * 6, Period(8.5)),
    "hotel": (Period(9), Period(7, _EMPTY, _TWO, 30), Period(8, _ONE, _TWO)),
    "bus": (Period(7), _RUSH_HOUR, Period(7, _EMPTY, _THIRD, 3), _RUSH_HOUR, Period(6)),
    "full": (Period(12), Period(12, _NEARLY_FULL, _FULL, 10)),
    "vacant": (Period(24),),
    "crowded": (Period(24, _NEARLY_FULL, _FULL, 10),),
    "lobby": (Period(24, _ONE, _FULL, 5),),
    "meetings": (Period(9), *_MEETING * 3, Period(6)),
    "office": (
        Period(8),
        Period(4, _THIRD, _HALF, 45),
        Period(1, _EMPTY, _ONE, 10),
        Period(4, _THIRD, _HALF, 45),
        Period(7),
    ),
}


def draw_schedule(rng: np.random.Generator) -> list[Period]:
    """Return 8 periods of random length, each empty, steady or a walk over a random range."""
    periods = []
    for quarter_count in 1 + rng.multinomial(4 * 24 - 8, rng.dirichlet(np.ones(8))):
        low, high = map(Bound, np.sort(rng.random(2)) * (rng.random() > 1 / 3))
        periods.append(Period(quarter_count / 4, low, high, rng.choice([0.5, 10, np.inf])))
    return periods


def draw_day(
    rng: np.random.Generator,
    schedule: Sequence[Period],
    capacity: int,
    rows_per_hour: int = ROWS_PER_HOUR,
) -> NDArray[np.int64]:
    """Return the true count of each row of one day."""
    parts = []
    for period in schedule:
        low, high = period.low.compute_count(capacity), period.high.compute_count(capacity)
        row_count, span = round(period.hours * rows_per_hour), max(high - low, 0) + 1
        has_step = rng.random(row_count) < 60 / (period.step_minutes * rows_per_hour)
        walk = rng.integers(span) + np.cumsum(has_step * rng.choice([-1, 1], row_count))
        # Reflection at both bounds makes all counts equally likely.
        parts.append(low + np.minimum(walk % (2 * span), (-1 - walk) % (2 * span)))
    return np.concatenate(parts)
