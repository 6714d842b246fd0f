import numpy as np
import pytest

from protoblend.simulation.fleets.schedules import ROWS_PER_HOUR, SCHEDULES, draw_day, draw_schedule


@pytest.mark.parametrize("name", [*SCHEDULES, "random"])
@pytest.mark.parametrize("capacity", [1, 2, 5, 20])
def test_day_has_24_hours_within_the_capacity(name, capacity):
    rng = np.random.default_rng(0)
    counts = draw_day(rng, SCHEDULES.get(name) or draw_schedule(rng), capacity)
    assert len(counts) == 24 * ROWS_PER_HOUR
    assert 0 <= counts.min() <= counts.max() <= capacity


def test_shop_is_empty_at_night_and_then_walks_over_all_counts():
    night, day = np.split(draw_day(np.random.default_rng(0), SCHEDULES["shop"], 5), 2)
    assert not night.any()
    assert set(day) == set(range(6))
    assert np.abs(np.diff(day)).max() == 1
