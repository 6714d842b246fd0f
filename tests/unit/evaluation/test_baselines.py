from types import SimpleNamespace

import numpy as np

from protoblend.evaluation.baselines import fit_constants, predict_ridge
from protoblend.evaluation.sources import SiteInfo


def test_constant_is_the_median_of_the_room_type_or_else_of_the_fleet():
    sites = [SiteInfo("", 0, room_type) for room_type in ("bus", "bus", "shop", "hotel")]
    class_counts = np.zeros((4, 21), np.int64)
    class_counts[0, [2, 9, 15]] = 1
    class_counts[2, [0, 4]] = 3, 2
    assert fit_constants(sites, class_counts) == [9, 9, 0, 2]


def test_ridge_recovers_a_linear_count_and_stays_within_its_labels():
    rng = np.random.default_rng(0)
    labels = np.tile(np.arange(2, 8), 10)

    def draw_rows(counts, constant):
        signal = counts[:, None] * [1, 1000] + rng.normal(size=(len(counts), 2)) * [0.05, 50]
        return np.column_stack([signal, np.full(len(counts), constant)]).astype(np.float32)

    site = SimpleNamespace(
        train_features=draw_rows(labels, 14000),
        train_labels=labels,
        test_features=draw_rows(np.arange(10), 15000),
    )
    assert predict_ridge(site).tolist() == [2, 2, 2, 3, 4, 5, 6, 7, 7, 7]
