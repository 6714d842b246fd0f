"""MAE against a site's number of labels, while the rest of the fleet keeps all of its own."""

import dataclasses
import itertools
import math
from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.evaluation.parallel import map_batches
from protoblend.evaluation.results import BASELINES, Evaluation
from protoblend.evaluation.runner import FleetEvaluator
from protoblend.evaluation.sources import SiteData

_LABEL_COUNTS = (0, 3, 10, 30, 100, 300, 1000)
_MAX_SITE_COUNT = 32
# The curve's sites lose labels in this many separate rounds, so that each keeps most of its peers.
_FOLD_COUNT = 4
# The curve ends at the largest label count that this share of the candidate sites has.
_MIN_SITE_SHARE = 0.25


class CurvePoint(msgspec.Struct, frozen=True):
    label_count: int
    # By method.
    maes: dict[str, float]
    # The labels with which the best baseline first reaches the strategy's MAE at this point. None
    # if it needs more than the curve's last point has.
    equivalent_label_count: int | None


class LabelCurve(msgspec.Struct, frozen=True):
    """Every point scores the same sites on the same test rows."""

    site_count: int
    points: list[CurvePoint]


def measure_label_curve(
    evaluator: FleetEvaluator, evaluation: Evaluation, strategy: str
) -> LabelCurve | None:
    """Return None if no site has both test rows and 3 labels that include two counts."""
    site_indices, label_counts = _select_sites(evaluation)
    if not site_indices:
        return None
    methods = (*BASELINES, strategy)
    folds = [site_indices[start::_FOLD_COUNT] for start in range(_FOLD_COUNT)][: len(site_indices)]

    def sum_errors(job: tuple[int, list[int]]) -> NDArray[np.int64]:
        label_count, fold = job
        sites = {i: limit_labels(evaluator.fleet.load_site(i), label_count, i) for i in fold}
        return evaluator.sum_errors(methods, sites)

    jobs = [*itertools.product(label_counts, folds)]
    errors = np.array([*map_batches(sum_errors, jobs, evaluator.process_count)])
    maes = errors.reshape(len(label_counts), len(folds), -1).sum(axis=1)
    maes = maes / evaluation.count_site_rows()[site_indices].sum()
    baseline_maes = maes[:, :-1].min(axis=1).tolist()
    points = [
        CurvePoint(
            label_count,
            dict(zip(methods, row, strict=True)),
            find_label_count(label_counts, baseline_maes, row[-1]),
        )
        for label_count, row in zip(label_counts, maes.tolist(), strict=True)
    ]
    return LabelCurve(len(site_indices), points)


def find_label_count(label_counts: Sequence[int], maes: Sequence[float], mae: float) -> int | None:
    """Return where `maes` first falls to `mae`, interpolated in the logarithm of 1 + labels."""
    index = next((index for index, value in enumerate(maes) if value <= mae), None)
    if not index:
        return None if index is None else label_counts[0]
    fraction = (maes[index - 1] - mae) / (maes[index - 1] - maes[index])
    lower, upper = math.log1p(label_counts[index - 1]), math.log1p(label_counts[index])
    return round(math.expm1(lower + fraction * (upper - lower)))


def limit_labels(site: SiteData, label_count: int, seed: int) -> SiteData:
    """Keep equally many first labels of each count. The others join any unlabelled rows."""
    labels = site.train_labels
    ranks = np.zeros(len(labels))
    classes = np.random.default_rng(seed).permutation(np.unique(labels))
    for index, label in enumerate(classes):
        ranks[labels == label] = np.arange(np.sum(labels == label)) * len(classes) + index
    is_kept = ranks.argsort().argsort() < label_count
    unlabelled = site.unlabelled_features
    if unlabelled is not None:
        unlabelled = np.concatenate([site.train_features[~is_kept], unlabelled])
    return dataclasses.replace(
        site,
        train_features=site.train_features[is_kept],
        train_labels=labels[is_kept],
        train_times=None if site.train_times is None else site.train_times[is_kept],
        unlabelled_features=unlabelled,
    )


def _select_sites(evaluation: Evaluation) -> tuple[list[int], list[int]]:
    """Return the indices of the curve's sites, sorted by cohort, and its label counts."""
    sites, totals = evaluation.sites, evaluation.train_class_counts.sum(axis=1)
    is_candidate = np.count_nonzero(evaluation.train_class_counts, axis=1) > 1
    is_candidate &= (evaluation.count_site_rows() > 0) & (totals >= _LABEL_COUNTS[1])
    is_candidate &= [site.fault is None for site in sites]
    if not is_candidate.any():
        return [], []
    label_counts = [
        count
        for count in _LABEL_COUNTS
        if np.mean(totals[is_candidate] >= count) >= _MIN_SITE_SHARE
    ]
    indices = np.flatnonzero(is_candidate & (totals >= label_counts[-1])).tolist()
    indices.sort(key=lambda index: (sites[index].room_type or "", sites[index].hardware or ""))
    return indices[:: math.ceil(len(indices) / _MAX_SITE_COUNT)], label_counts
