"""One of two labelled sites must not hide its error in the feature weights or the fleet scale."""

import numpy as np
import pytest

from protoblend.protocol.uploads import create_upload
from tests.unit.aggregation.fleets import compute_blends

CLASSES, DIMENSION = tuple(range(6)), 19
# Indices into the class rows, which the unlabelled mean follows.
FAULTS = {
    "one-feature": np.s_[5, 0],
    "empty-room": np.s_[0, 0],
    "six-features": np.s_[5, :6],
    "every-class": np.s_[:, 0],
    "mean": np.s_[6, 0],
    "every-value": np.s_[:],
}


def compute_errors(fault, value, *, has_means=True, units=1.0, has_other_type=False):
    """Return the errors of the blends of a healthy and of an unlabelled bus."""
    rng, uploads = np.random.default_rng(1), {}
    curves = {
        name: 3 * rng.normal(size=DIMENSION)
        + np.outer(np.log1p([*CLASSES, 2]), rng.normal(size=DIMENSION))
        for name in ("bus", "shop")
    }
    sites = [("faulty", "bus", 6), ("healthy", "bus", 6), ("unlabelled", "bus", 0)]
    sites += [(f"shop-{index}", "shop", 6) for index in range(5 * has_other_type)]
    for site_id, room_type, count in sites:
        rows = rng.normal(curves[room_type] + rng.normal(0, 0.2, DIMENSION), 0.1)
        if site_id == "faulty" and fault:
            rows[FAULTS[fault]] = value
        rows *= units
        mean = {"unlabelled_mean": rows[6], "unlabelled_count": 300} if has_means else {}
        tags = {"room_type": room_type}
        uploads[site_id] = create_upload(
            "default", CLASSES[:count], [30] * count, rows[:count], tags, **mean
        )
    blends = compute_blends(uploads)
    return [
        np.abs(
            blend.get_prototypes().reshape(-1, DIMENSION) / units - curves["bus"][[*blend.classes]]
        )
        for blend in (blends["healthy"], blends["unlabelled"])
    ]


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("value", [65535.0, 2.0**32, 1e30])
@pytest.mark.parametrize("has_means", [True, False])
@pytest.mark.parametrize("has_other_type", [True, False])
def test_wrong_features_of_one_of_two_peers_reach_no_blend(fault, value, has_means, has_other_type):
    for errors in compute_errors(fault, value, has_means=has_means, has_other_type=has_other_type):
        assert errors.max(initial=0) < 5


@pytest.mark.parametrize("units", [1.0, np.geomspace(1e-4, 1e4, DIMENSION)], ids=["equal", "mixed"])
def test_two_healthy_peers_fill_every_class_in_any_units(units):
    for errors in compute_errors(None, 0, units=units):
        assert len(errors) == len(CLASSES)
        assert errors[:, DIMENSION // 2 :].max() < 2
