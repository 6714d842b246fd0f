"""Fits a site's classifier to its samples, its blends and its unlabelled rows."""

from dataclasses import replace

import numpy as np

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.arrays import (
    Booleans,
    ClassMeans,
    Integers,
    Rows,
    compute_squared_distances,
)
from protoblend.site.model.adaptation.refinement import Adaptation, adapt_to_rows, fit_without_rows
from protoblend.site.model.counting.classifier import CountClassifier
from protoblend.site.model.counting.curve_fit import CurveFit
from protoblend.site.model.counting.support import estimate_support
from protoblend.site.model.counting.trust import SampledCounts, estimate_trust
from protoblend.site.model.fit.curve import Discriminant
from protoblend.site.model.fit.features import find_glitches
from protoblend.site.model.fit.labelled import ScaledSite, SiteData
from protoblend.site.model.fit.moves import MOVE_ROW_COUNT
from protoblend.site.model.unlabelled import RUN_LENGTH, split_runs

# Rows with more of their values at the minimum, as after a ReLU, understate the noise.
_MAX_SPARSE_SHARE = 0.65
# A blend is checked on this share of the samples, if they are at least this many.
_HELD_OUT_SHARE = 0.3
_MIN_HELD_OUT_COUNT = 8
# The site counts without its blend if that costs more than this many standard errors.
_FALLBACK_Z_SCORE = 3.0
# With fewer samples of a count above 0, a site is uncalibrated and cannot detect a move.
_MIN_OCCUPIED_SAMPLE_COUNT = 8


def fit_classifier(
    data: SiteData,
    unadapted: CountClassifier | None = None,
    local: CurveFit | None = None,
) -> CountClassifier:
    """Return the classifier of a site that has a sample or a blend.

    `unadapted` is the result for the same `data` without unlabelled rows. `local` is the curve
    that was fitted to `data` without a blend, and only saves time.
    """
    data = _remove_faulty_rows(data)
    if len(data.unlabelled) <= RUN_LENGTH or (
        has_enough_labels(data.labels) and _is_sparse(data.unlabelled)
    ):
        if unadapted is not None:
            return unadapted
        data = data.select_last_runs(0)
    fits, site = _fit_curves(data, unadapted.main if unadapted else None, checks_gain=True)
    main, free_gain = fits[0], fits[1] if len(fits) > 1 else None
    blend, autocorrelation = site.blend, site.autocorrelation
    # Samples of fewer than two counts give a flat curve, so the site has no count of its own.
    blend_fit = site.measure_blend_fit(blend) if blend and len(np.unique(data.labels)) > 1 else None
    del site
    peer_support, trust = np.zeros(CLASS_COUNT), None
    if blend is None or blend_fit is None:
        local, local_counts = None, main.estimate_counts(data.unlabelled)
    else:
        if local is None:
            unadapted_local = unadapted.local if unadapted else None
            [local], _ = _fit_curves(
                data._replace(history=None), unadapted_local, checks_gain=False
            )
        own, shared = (SampledCounts.from_curve(fit, data.unlabelled) for fit in (local, main))
        local_counts = own.adapted
        peer_support = np.interp(np.arange(CLASS_COUNT), blend.labels, blend.counts, right=0)
        trust = estimate_trust(data, blend_fit, peer_support, own, shared, autocorrelation)
    support = estimate_support(
        data, main, local or main, local_counts, peer_support, autocorrelation
    )
    return CountClassifier(main, local, free_gain, trust, support)


def _fit_curves(
    data: SiteData, unadapted: CurveFit | None, *, checks_gain: bool
) -> tuple[list[CurveFit], ScaledSite]:
    """Return the fits, and the site that they are of.

    With `checks_gain`, a fit that assumes a nearly constant gain is followed by one that does not.
    """
    site, parameters = ScaledSite(data), data.parameters
    rows = site.scaler.scale_rows(data.unlabelled)
    if site.class_count == 1 or not site.scaler.is_used.any():
        count = int(np.median(data.labels)) if len(data.labels) else 0
        adaptations = [_create_constant_adaptation(min(count, data.max_count), rows.shape[1])]
    else:
        sites = [site]
        if checks_gain and len(np.unique(data.labels)) > 1 and (free := site.remove_gain_limit()):
            sites.append(free)
        if len(rows):
            adaptations = adapt_to_rows(sites, rows, parameters)
        else:
            adaptations = [fit_without_rows(item, parameters) for item in sites]
    if unadapted and len(unadapted.adaptation.prior) != len(adaptations[0].prior):
        unadapted = None
    is_calibrated, max_bound = has_enough_labels(data.labels), data.max_occupancy
    fits = [
        CurveFit(site.scaler, adaptation, parameters, max_bound, is_calibrated, site.noise_scales)
        for adaptation in adaptations
    ]
    fits[0] = replace(fits[0], unadapted=unadapted)
    return fits, site


def has_enough_labels(labels: Integers) -> bool:
    """Return whether `labels` fix the scale of the counts: they differ, and a few are above 0."""
    return bool((labels > 0).sum() >= _MIN_OCCUPIED_SAMPLE_COUNT and np.ptp(labels) > 0)


def detect_move(data: SiteData) -> bool:
    """Return whether the latest unlabelled rows are not from the room of the samples."""
    data = data.select_last_runs(MOVE_ROW_COUNT // RUN_LENGTH)
    occupied_count = (data.labels > 0).sum()
    if occupied_count < _MIN_OCCUPIED_SAMPLE_COUNT or len(data.unlabelled) < MOVE_ROW_COUNT:
        return False
    data = data._replace(samples=data.samples.subsample())
    return ScaledSite(data).detect_move()


def find_class_mean_rows(data: SiteData, rows: Rows) -> Booleans:
    """Mark the `rows` that are less than half a step from a mean of the samples or the blend."""
    is_near = np.zeros(len(rows), bool)
    classes = (data.samples.get_rows(data.labels == label) for label in np.unique(data.labels))
    own_means = np.array([samples.mean(axis=0, dtype=np.float64) for samples in classes])
    for means in (own_means, *([data.history.latest.means] if data.history else [])):
        if len(means) > 1:
            squared_step = np.median(np.square(np.diff(means, axis=0)).sum(axis=1))
            distances = compute_squared_distances(rows - means[0], means - means[0])
            is_near |= distances.min(axis=1) < squared_step / 4
    return is_near


def choose_blend(data: SiteData) -> ClassMeans | None:
    """Return the candidate of `data.history` that suits the site best."""
    return ScaledSite(data._replace(samples=data.samples.subsample())).choose_blend()[0]


def is_blend_harmful(data: SiteData) -> bool:
    """Fit to most samples with and without the blends, and count the others one by one."""
    if data.history is None:
        return False
    data = data._replace(samples=data.samples.subsample())
    held_out_count = int(_HELD_OUT_SHARE * len(data.labels))
    if held_out_count < _MIN_HELD_OUT_COUNT or not has_enough_labels(data.labels):
        return False
    runs = np.cumsum(np.diff(data.labels, prepend=-1) != 0)
    is_held_out = np.arange(len(runs)) >= len(runs) - held_out_count
    if np.isin(data.labels[is_held_out], data.labels[~is_held_out]).mean() < 0.5 and runs[-1] > 2:
        # The latest samples of a visit that stages each count once would test only extrapolation.
        is_held_out = np.isin(data.labels, np.unique(data.labels)[1::3])
    training = data._replace(samples=data.samples.select(~is_held_out))
    rows, labels = data.samples.get_rows(is_held_out), data.labels[is_held_out]
    classifier = fit_classifier(training)
    local_counts = np.rint((classifier.local or classifier.main).estimate_counts(rows).medians)
    gains = np.abs(local_counts - labels) - np.abs(classifier.estimate_counts(rows).counts - labels)
    # The errors within a run of one count are not independent.
    run_gains = np.bincount(runs[is_held_out], gains)
    return bool(run_gains.sum() < -_FALLBACK_Z_SCORE * np.linalg.norm(run_gains))


def _is_sparse(rows: Rows) -> bool:
    return bool((rows == rows.min(axis=0)).mean() > _MAX_SPARSE_SHARE)


def _remove_faulty_rows(data: SiteData) -> SiteData:
    """Remove glitches, and the repeats of a short loop, which look like a room without movement.

    A run is filled up with its own first rows, or dropped if less than half of it remains.
    """
    if not len(rows := data.unlabelled):
        return data
    is_glitch, blocks, selections = find_glitches(rows).tolist(), [], []
    for block, run in enumerate(split_runs(rows)):
        items = enumerate(run, block * RUN_LENGTH)
        indices = [*{row.tobytes(): index for index, row in items if not is_glitch[index]}.values()]
        if 2 * len(indices) >= RUN_LENGTH:
            blocks.append(block)
            selections += (2 * indices)[:RUN_LENGTH]
    if len(set(selections)) == len(rows):
        return data
    means = data.block_means[blocks] if len(data.block_means) else data.block_means
    return data._replace(unlabelled=rows[selections], block_means=means)


def _create_constant_adaptation(count: int, dimension: int) -> Adaptation:
    zeros, is_count = np.zeros((count + 2, dimension)), np.arange(count + 2) == count
    discriminant = Discriminant(zeros, zeros, np.where(is_count, 0.0, -np.inf))
    return Adaptation(discriminant, is_count + 1e-12, np.zeros(count + 2), 1.0)
