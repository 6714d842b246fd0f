import numpy as np
import pytest

from protoblend.protocol.uploads import create_upload
from protoblend.site.upload_budget import defer_minor_changes

ROWS = np.arange(6.0)[:, None] * np.ones(256)
PREVIOUS = create_upload("space", range(6), [100] * 6, ROWS)


def test_largest_minor_changes_are_sent_first_and_the_others_in_later_rounds():
    current = create_upload("space", range(6), [103] * 6, ROWS * 1.01 + 0.01, {"floor": "2"})
    upload = defer_minor_changes(current, PREVIOUS)
    assert (upload.sample_counts, upload.tags) == ((100, 100, 100, 100, 103, 103), current.tags)
    assert (upload.get_prototypes()[:4] == ROWS[:4]).all()
    assert (upload.get_prototypes()[4:] == current.get_prototypes()[4:]).all()
    assert defer_minor_changes(current, defer_minor_changes(current, upload)) == current


@pytest.mark.parametrize(
    ("space", "classes", "sample_count"),
    [("other", range(6), 100), ("space", range(1, 7), 100), ("space", range(6), 60)],
)
def test_major_change_is_not_deferred(space, classes, sample_count):
    current = create_upload(space, classes, [sample_count] * 6, ROWS + 1)
    assert defer_minor_changes(current, PREVIOUS) == current


def test_change_of_a_small_class_is_not_deferred():
    previous, current = (create_upload("space", range(6), [n] * 6, ROWS + n) for n in (24, 27))
    assert defer_minor_changes(current, previous) == current
