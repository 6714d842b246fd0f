"""One site's wrong values must not reach the classes that healthy sites hold."""

import numpy as np
import pytest

from protoblend.protocol.blends import COMPACT_TAG
from protoblend.protocol.uploads import create_upload
from tests.support.linear_sites import (
    BUS_TAGS,
    HOTEL_TAGS,
    compute_max_error,
    create_cohort,
    create_linear_upload,
)
from tests.support.promises import BrokenPromiseError, check_promise
from tests.unit.aggregation.fleets import compute_blends

# The true values are below 10, and a site's noise is 0.05.
MAX_ERROR = 1.0


def check_healthy_blends(uploads, faulty_classes, faults, classes=range(4), signal="bus", seed=41):
    """Add a site to `uploads`, first without `faults` and then with them."""
    model = next(iter(uploads.values()))

    def compute_error(faults):
        faulty = create_linear_upload(
            signal,
            seed,
            faulty_classes,
            model.tags,
            has_mean=bool(model.unlabelled_count),
            faults=faults,
        )
        blends = compute_blends(uploads | {f"{signal}-faulty": faulty})
        return compute_max_error(signal, [blends[site_id] for site_id in uploads], classes)

    assert compute_error([]) < MAX_ERROR
    error = compute_error(faults)
    assert error < MAX_ERROR


def test_cap_limits_a_faulty_site_among_four():
    uploads = create_cohort("bus", range(3), range(4), BUS_TAGS)
    check_healthy_blends(uploads, range(4), [((2, 0), 9999)])


def test_wrong_value_in_a_rare_class_leaves_the_common_classes_correct():
    uploads = create_cohort("bus", range(40), range(4), BUS_TAGS)
    uploads |= create_cohort("bus", range(100, 110), [], BUS_TAGS)
    uploads |= create_cohort("bus", [40], [0, 2, 4], BUS_TAGS)
    check_healthy_blends(uploads, range(5), [((4, 0), -9999)])


def test_huge_classes_of_a_sole_holder_leave_the_common_classes_correct():
    uploads = create_cohort("bus", range(40), range(4), BUS_TAGS)
    check_healthy_blends(uploads, range(10), [(slice(4, None), 1e12)])


def test_wrong_class_does_not_raise_the_masking_noise_of_the_next():
    tags = {"room_type": "bus", "hardware": "ap1"}
    uploads = create_cohort("bus", range(20), range(3), tags, has_mean=False)
    uploads |= create_cohort("bus", range(100, 110), [0, 1], tags, has_mean=False)
    uploads |= create_cohort("bus", [200], [0, 1, 3], tags, has_mean=False)
    check_healthy_blends(uploads, range(4), [((2, 0), 1e6)], seed=201)


def test_wrong_class_of_a_sole_holder_is_not_passed_on():
    uploads = create_cohort("bus", range(40), range(4), {"room_type": "bus", "hardware": "ap1"})
    check_healthy_blends(uploads, range(5), [((4, 0), 9999)], classes=range(5))


def test_compact_blend_resolves_the_correct_classes_beside_a_huge_one():
    classes = [0, 1, 2, 4]
    uploads = create_cohort("hotel", range(20), classes, HOTEL_TAGS | {COMPACT_TAG: ""})
    check_healthy_blends(uploads, range(5), [(3, 9999)], classes, "hotel")


def test_compact_blend_of_extreme_values_decodes_in_float32():
    def decode_blend(magnitude):
        rows = (np.arange(-1, 2)[:, None] + np.arange(6)[:, None, None] / 100) * magnitude
        uploads = {
            f"bus-{index}": create_upload("a", [0, 1, 2], [30] * 3, prototypes, {COMPACT_TAG: ""})
            for index, prototypes in enumerate(rows)
        }
        blend = compute_blends(uploads)["bus-0"]
        assert blend.classes == (0, 1, 2)
        if not (data := blend.compact_prototypes):
            return blend.get_prototypes()
        minimum, step = np.frombuffer(data, "<f4", 2)
        with np.errstate(over="ignore"):
            return minimum + np.frombuffer(data, np.uint8, offset=8).astype(np.float32) * step

    assert np.isfinite(decode_blend(2e37)).all()
    values = decode_blend(2e38)
    assert np.isfinite(values).all()


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="small_error_of_sole_holder_passes: only a slope of about five steps is refused",
)
def test_moderately_wrong_class_of_a_sole_holder_is_not_passed_on():
    uploads = create_cohort("bus", range(40), range(4), BUS_TAGS)
    uploads |= create_cohort("bus", [41], range(5), BUS_TAGS, faults=[((4, 0), 10)])
    error = compute_max_error("bus", compute_blends(uploads).values(), range(5))
    with check_promise():
        assert error < MAX_ERROR
