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
from tests.unit.aggregation.fleets import compute_blends, prepare_round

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


@pytest.mark.parametrize("noise", [0, 0.05])
def test_wrong_class_of_a_sole_holder_leaves_the_classes_before_it(noise):
    uploads = create_cohort("bus", range(10), range(4), BUS_TAGS, noise=noise)
    uploads |= create_cohort("bus", [41], range(9), BUS_TAGS, noise=noise, faults=[(7, 9999)])
    blend = compute_blends(uploads)["bus-0"]
    assert blend.classes == tuple(range(7))
    assert compute_max_error("bus", [blend], range(7)) < 2 * MAX_ERROR


@pytest.mark.parametrize("value", [-60, 30])
@pytest.mark.parametrize("classes", [[0, 1, 2, 3], [0, 10]])
def test_gap_between_classes_does_not_multiply_the_tolerated_error(classes, value):
    uploads = create_cohort("bus", range(10), classes, BUS_TAGS)
    healthy = create_cohort("bus", [41], [*classes, 15], BUS_TAGS)
    assert 15 in compute_blends(uploads | healthy)["bus-0"].classes
    check_healthy_blends(uploads, [*classes, 15], [(-1, value)], classes=range(21))


def create_saturating_fleet(class_lists, half_count):
    """Return the true rows and the uploads. `half_count` people cause half of the full signal."""
    rng = np.random.default_rng(0)
    curve = np.outer(20 * (1 - 0.5 ** (np.arange(21) / half_count)), rng.normal(size=16))
    return curve, {
        f"shop-{index}": create_upload(
            "default",
            list(classes),
            [30] * len(classes),
            curve[classes] + rng.normal(0, 0.05, (len(classes), 16)),
            BUS_TAGS,
        )
        for index, classes in enumerate(class_lists)
    }


@pytest.mark.parametrize(("holder_count", "half_count"), [(1, 2), (1, 3.5), (2, 0.2), (2, 3.5)])
def test_healthy_holders_of_a_saturating_curve_are_kept(holder_count, half_count):
    class_lists = [range(10, 15)] * 10 + [range(21)] * holder_count
    curve, uploads = create_saturating_fleet(class_lists, half_count)
    for blend in list(compute_blends(uploads).values())[:10]:
        assert blend.classes == tuple(range(21))
        assert np.abs(blend.get_prototypes() - curve).max() < MAX_ERROR


@pytest.mark.parametrize("holder_count", [1, 2])
def test_wrong_low_class_is_removed_even_if_two_holders_agree(holder_count):
    uploads = create_cohort("bus", range(10), range(10, 15), BUS_TAGS)
    uploads |= create_cohort(
        "bus", range(20, 20 + holder_count), range(15), BUS_TAGS, faults=[(0, 9999)]
    )
    assert compute_max_error("bus", [compute_blends(uploads)["bus-0"]], range(21)) < MAX_ERROR


@pytest.mark.parametrize("has_mean", [True, False])
@pytest.mark.parametrize("hotel_count", [0, 12])
def test_faulty_one_of_two_labelled_sites_reaches_no_blend(hotel_count, has_mean):
    uploads = create_cohort("hotel", range(hotel_count), range(4), HOTEL_TAGS, has_mean=has_mean)
    uploads |= create_cohort("ferry", [0], range(4), BUS_TAGS, has_mean=has_mean)
    faults = [(slice(None), 1000 * uploads["ferry-0"].get_prototypes())]
    uploads |= create_cohort("ferry", [1], range(4), BUS_TAGS, has_mean=False, faults=faults)
    uploads |= create_cohort("ferry", [2], [], BUS_TAGS, has_mean=has_mean)
    assert {
        blend.classes for site_id, blend in compute_blends(uploads).items() if "ferry" in site_id
    } == {()}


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


def test_moderately_wrong_class_of_a_sole_holder_affects_no_other_class():
    """A feature that saturates at three people sends the same bytes, so the row is passed on."""
    uploads = create_cohort("bus", range(40), range(4), BUS_TAGS)
    holder = create_cohort("bus", [41], range(5), BUS_TAGS, faults=[((4, 0), 10)])
    blends = prepare_round(uploads | holder).compute_blends(list(uploads))
    assert compute_max_error("bus", blends, range(4)) < MAX_ERROR
    assert compute_max_error("bus", blends, [4]) < 2 * MAX_ERROR
    # A site can tell that one peer supplied the class.
    assert all(blend.support[4] <= 30 < blend.support[3] for blend in blends if 4 in blend.classes)


def test_sole_holder_whose_first_person_causes_the_whole_signal_keeps_its_occupied_classes():
    """A flat curve with a wrong class 0 sends the same bytes, so that class is left out."""
    curve, uploads = create_saturating_fleet([range(10, 15)] * 10 + [range(21)], 0.2)
    blend = compute_blends(uploads)["shop-0"]
    assert blend.classes == tuple(range(1, 21))
    assert np.abs(blend.get_prototypes() - curve[1:]).max() < MAX_ERROR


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


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="steep_sole_holder_is_rejected: a step far beyond a logarithmic curve's looks faulty",
)
def test_sole_holder_whose_first_person_causes_the_whole_signal_is_kept():
    uploads = create_saturating_fleet([range(10, 15)] * 10 + [range(21)], 0.2)[1]
    classes = compute_blends(uploads)["shop-0"].classes
    with check_promise():
        assert classes == tuple(range(21))
