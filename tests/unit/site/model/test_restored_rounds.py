"""A restored cluster numbers its first round by Unix milliseconds, which is no age of a blend."""

import numpy as np
import pytest

from protoblend.site.arrays import ClassMeans
from protoblend.site.model.history import BlendHistory
from tests.support.promises import BrokenPromiseError, check_promise

QUICK_RESTORE = pytest.mark.xfail(
    strict=True, raises=BrokenPromiseError, reason="quick_second_restore_expires_blend"
)


@pytest.mark.parametrize("gap_seconds", [pytest.param(2, marks=QUICK_RESTORE), 3, 10, 21, 86_400])
def test_an_empty_blend_after_a_second_restore_keeps_the_earlier_blend(gap_seconds):
    first_round = 1_800_000_000_000
    blend = ClassMeans(np.arange(2), np.full(2, 50.0), np.eye(2))
    history = BlendHistory(first_round, "", blend, None, blend.means[:0])
    history = history.apply_empty_blend(second_round := first_round + 1000 * gap_seconds)
    with check_promise():
        assert history is not None
    assert history.apply_empty_blend(second_round + 7 * 144) is not None
    assert history.apply_empty_blend(second_round + 14 * 144) is None


OFFLINE_AFTER_RESTORE = pytest.mark.xfail(
    strict=True, raises=BrokenPromiseError, reason="restored_cluster_keeps_expired_blend"
)


@pytest.mark.parametrize("day_count", [17, 365])
@pytest.mark.parametrize(
    "first_round", [5, pytest.param(1_800_000_000_000, marks=OFFLINE_AFTER_RESTORE)]
)
def test_an_empty_blend_after_weeks_offline_expires_the_earlier_blend(first_round, day_count):
    blend = ClassMeans(np.arange(2), np.full(2, 50.0), np.eye(2))
    history = BlendHistory(first_round, "", blend, None, blend.means[:0])
    with check_promise():
        assert history.apply_empty_blend(first_round + day_count * 144) is None
