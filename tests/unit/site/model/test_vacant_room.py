"""The count of a room that is always empty and has no labels."""

from functools import partial

import numpy as np
import pytest

from tests.support.promises import BrokenPromiseError, check_promise
from tests.unit.site.model.test_wrong_counts import create_saturating_rows, create_unlabelled_model


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="vacant_room_counts_as_occupied: without labels, the offset of a noisy vacant room is "
    "taken for people",
)
def test_vacant_room_without_labels_is_counted_as_empty():
    mean_counts = []
    for offset_seed in range(8):
        generator = np.random.default_rng(0)
        model = create_unlabelled_model(partial(create_saturating_rows, generator=generator))
        days = [create_saturating_rows(np.zeros(300), generator, seed, 1.0) for seed in (2, 12, 22)]
        offset = 4 * np.random.default_rng(offset_seed).normal(size=64)
        model.add_unlabelled_rows(np.concatenate(days[:2]) + offset)
        mean_counts.append(model.count_rows(days[2] + offset).counts.mean())
    assert min(mean_counts) < 0.5
    with check_promise():
        assert max(mean_counts) < 0.5
