"""A sketch fits in 64 bits, and changes only with the fields that the sample uses."""

import numpy as np
import pytest

from protoblend.protocol import sketches
from protoblend.protocol.limits import MAX_SAMPLE_COUNT
from protoblend.protocol.uploads import MODE_TAG, create_upload


@pytest.mark.parametrize("dimension", [1, 2, 1024])
def test_evidence_grows_with_the_labels(dimension):
    rows = np.random.default_rng(0).normal(size=(21, dimension))
    uploads = [
        create_upload("a", [], [], []),
        create_upload("a", [], [], [], unlabelled_mean=rows[0], unlabelled_count=256),
        create_upload("a", [0], [3], rows[:1]),
        create_upload("a", range(21), [MAX_SAMPLE_COUNT] * 21, rows),
    ]
    values = np.array([*map(sketches.compute_sketch, uploads)], np.uint64)
    assert sketches.EVIDENCE.extract_values(values).tolist() == [0, 1, 2, 7]


def test_status_tags_and_the_mean_of_a_labelled_site_do_not_change_its_sketch():
    fields = "a", [0], [9], [[1, 2]]
    plain = create_upload(*fields)
    other = create_upload(*fields, {MODE_TAG: "x"}, unlabelled_mean=[4, 3], unlabelled_count=256)
    assert sketches.compute_sketch(plain) == sketches.compute_sketch(other)
