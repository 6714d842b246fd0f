"""Measures a site's error with and without its blend, on labelled periods that a fit has not seen.

A period is a run of samples with one label. Each trial is a whole fit, which adapts to the site's
samples as if they were its stream. Scores therefore depend on the samples and the blends alone.
See journal/self-scoring.md.
"""

import zlib
from typing import NamedTuple

import numpy as np

from protoblend.protocol.scores import (
    NO_BLEND,
    PENDING,
    SCORED_LEVELS,
    LabelScores,
    compute_label_level,
    format_scores,
)
from protoblend.protocol.uploads import ERROR_TAG, GAIN_TAG, SCORES_TAG
from protoblend.site.arrays import Booleans, Floats, Integers
from protoblend.site.model.counting.curve_fit import CurveFit
from protoblend.site.model.fit.labelled import SiteData
from protoblend.site.model.fit.sample_statistics import SampleSet
from protoblend.site.model.fitting import fit_classifier
from protoblend.site.model.state import ModelState
from protoblend.site.model.state_fit import FitKey, collect_data
from protoblend.site.model.unlabelled import MAX_ROW_COUNT, RUN_LENGTH

_MIN_SAMPLE_COUNT = 27
_MIN_PERIOD_COUNT = 12
# Labels of few counts within a shorter time show only a part of the room's occupancy.
_MIN_SPAN_SECONDS = 3600
_MIN_CLASS_COUNT = 6
# A staged visit labels at least this share of the counts from 0 to its highest.
_MIN_STAGED_SHARE = 2 / 3
# A site that has labelled its whole range, but cannot score itself, has about this many samples.
_SCATTERED_SAMPLE_COUNT = 12
_MAX_TEST_SAMPLE_COUNT = 512
# The filter needs consecutive rows.
_TEST_RUN_LENGTH = 64
# Of up to 12 trials, an upload runs at most 6, and at most the budget over the squared dimension.
# That bounds a round's CPU time.
_MAX_UPLOAD_TRIAL_COUNT, _TRIAL_BUDGET = 6, 4 * 256**2


class _Split(NamedTuple):
    """Indices of samples."""

    training: Integers
    test: Integers


class _Trial(NamedTuple):
    split: _Split
    uses_blend: bool


class Scoring(NamedTuple):
    """Trials of the state `key`, of which the first `len(errors)` have run."""

    key: FitKey
    # None once all trials have run.
    data: SiteData | None
    trials: tuple[_Trial, ...]
    errors: tuple[float, ...]
    # The latest MAEs, without the blend and then with it, if there was one. They may be from an
    # earlier state. The first are with the site's own labels, and the others for `SCORED_LEVELS`.
    own_errors: tuple[float, ...] = ()
    level_errors: tuple[float, ...] = ()
    # The curve of the last trial. A trial with the blend follows one without it, and needs it too.
    curve: CurveFit | None = None


def advance_scoring(state: ModelState, scoring: Scoring | None) -> Scoring:
    """Run the next trials. A finished `scoring` starts again if `state` has changed."""
    key = FitKey.from_state(state)._replace(refresh_index=0)
    if scoring is None or (scoring.data is None and not scoring.key.is_near(key)):
        data = collect_data(state).select_last_runs(0)
        trials = _plan_trials(data, state.window.samples["time"])
        results = (scoring.own_errors, scoring.level_errors) if scoring and trials else ()
        scoring = Scoring(key, data if trials else None, trials, (), *results)
    if scoring.data is None:
        return scoring
    data, trials, errors, curve = scoring.data, scoring.trials, scoring.errors, scoring.curve
    trial_count = min(_TRIAL_BUDGET // data.samples.rows.shape[1] ** 2, _MAX_UPLOAD_TRIAL_COUNT)
    for trial in trials[len(errors) :][: trial_count or 1]:
        error, curve = _run_trial(data, trial, curve if trial.uses_blend else None)
        errors += (error,)
    scoring = scoring._replace(errors=errors, curve=curve)
    own_count = len(trials) - (2 * len(SCORED_LEVELS) if data.history else 0)
    if len(errors) >= own_count:
        means = np.reshape(errors[:own_count], (-1, 2 if data.history else 1)).mean(axis=0)
        scoring = scoring._replace(own_errors=tuple(means))
    if len(errors) == len(trials):
        scoring = scoring._replace(
            data=None, trials=(), curve=None, level_errors=errors[own_count:]
        )
    return scoring


def build_score_tags(state: ModelState, scoring: Scoring, uses_blend: bool) -> dict[str, str]:
    """`uses_blend` says whether the site counts with its blend."""
    errors, tags = scoring.own_errors[: 2 if state.history else 1], {}
    if errors:
        tags[ERROR_TAG] = f"{errors[-1 if uses_blend else 0]:.1f}"
    if len(errors) > 1:
        tags[GAIN_TAG] = f"{errors[0] - errors[1]:z.2f}"
    level = compute_label_level(np.unique(state.window.samples["label"]).tolist())
    alone, shared = np.reshape(scoring.level_errors, (-1, 2)).T
    text = format_scores(LabelScores(level, tuple(shared), tuple(alone - shared)))
    suffix = f" {PENDING}" if scoring.data is not None and not scoring.level_errors else ""
    return tags | {SCORES_TAG: text + suffix if state.history else NO_BLEND}


def _plan_trials(data: SiteData, times: Floats) -> tuple[_Trial, ...]:
    periods = np.cumsum(np.diff(data.labels, prepend=data.labels[:1]) != 0)
    splits = _split_own_labels(data.labels, periods, times)
    if not splits or data.history is None:
        return tuple(_Trial(split, False) for split in splits)
    training, test = splits[-1]
    splits += [_split_visit(data.samples, periods, level) for level in SCORED_LEVELS[:-1]]
    splits.append(_Split(_select_runs(training, 1, _SCATTERED_SAMPLE_COUNT), test))
    return tuple(_Trial(split, uses_blend) for split in splits for uses_blend in (False, True))


def _split_own_labels(labels: Integers, periods: Integers, times: Floats) -> list[_Split]:
    """Hold out thirds of the periods. Return no split if the labels cannot show an error."""
    if len(labels) < _MIN_SAMPLE_COUNT:
        return []
    classes, third = np.unique(labels), (periods[-1] + 1) // 3
    parts = [x for x in (periods < third, periods > periods[-1] - third) if 0 < x.mean() <= 0.5]
    is_recurring = any(np.isin(labels[x], labels[~x]).mean() >= 0.5 for x in parts)
    is_short = np.ptp(times) < _MIN_SPAN_SECONDS and len(classes) < _MIN_CLASS_COUNT
    has_periods = periods[-1] + 1 >= _MIN_PERIOD_COUNT and not is_short
    is_staged = len(classes) >= max(_MIN_CLASS_COUNT, _MIN_STAGED_SHARE * (classes[-1] + 1))
    if is_staged and not (has_periods and is_recurring):
        # The first and the last third of a visit that stages each count would test extrapolation.
        masks = (np.isin(labels, classes[start:-1:3]) for start in (1, 2))
        return [_Split(np.flatnonzero(~mask), np.flatnonzero(mask)) for mask in masks]
    return [_Split(_select_distant(x, periods), np.flatnonzero(x)) for x in parts if has_periods]


def _split_visit(samples: SampleSet, periods: Integers, level: int) -> _Split:
    """Train on the consecutive periods from a random one whose label level is nearest `level`."""
    is_visited = np.zeros(len(periods), bool)
    if level:
        first_samples = samples.select(np.diff(periods, prepend=-1) > 0)
        period_labels = first_samples.labels
        # The lowest hash selects the start, so that new samples rarely change it.
        hashes = [zlib.crc32(row.tobytes(), level) for row in first_samples.get_rows()]
        # A visit at an extreme count would make the fleet's estimate noisy.
        low, high = np.quantile(period_labels[period_labels > 0], [0.25, 0.75], method="nearest")
        start = np.lexsort([hashes, (period_labels < low) | (period_labels > high)])[0]
        visit = np.roll(np.arange(len(period_labels)), -start)[: len(period_labels) // 2]
        counts = np.where(period_labels[visit], period_labels[visit], period_labels[start])
        levels = np.maximum.accumulate(counts) - np.minimum.accumulate(counts) + 1
        is_visited = np.isin(periods, visit[: np.abs(np.log(levels / level)).argmin() + 1])
    # A site with more samples of several counts scores itself.
    training = _select_runs(np.flatnonzero(is_visited), 1, _MIN_SAMPLE_COUNT - 1)
    return _Split(training, _select_distant(is_visited, periods))


def _select_distant(is_selected: Booleans, periods: Integers) -> Integers:
    """Return the samples that are neither in a selected period nor in one next to it."""
    near_periods = np.unique(periods[is_selected])[:, None] + np.arange(-1, 2)
    return np.flatnonzero(~np.isin(periods, near_periods))


def _select_runs(indices: Integers, run_length: int, max_count: int) -> Integers:
    """Return up to `max_count` of `indices`, in evenly spaced runs."""
    if len(indices) <= max_count:
        return indices
    starts = np.linspace(0, len(indices) - run_length, max_count // run_length).astype(np.int64)
    return indices.take((starts[:, None] + np.arange(run_length)).ravel())


def _run_trial(
    data: SiteData, trial: _Trial, local: CurveFit | None
) -> tuple[float, CurveFit | None]:
    """Return the MAE of the test samples, and the curve. See `fit_classifier` for `local`."""
    test = data.samples.select(
        _select_runs(trial.split.test, _TEST_RUN_LENGTH, _MAX_TEST_SAMPLE_COUNT)
    )
    if not len(trial.split.training) and not trial.uses_blend:
        # Such a site has no count. It gets the best constant, because 0 would overstate the gain.
        return float(np.abs(test.labels - np.median(test.labels)).mean()), None
    row_count = min(len(data.labels) // RUN_LENGTH * RUN_LENGTH, MAX_ROW_COUNT)
    stream = data.samples.select(_select_runs(np.arange(len(data.labels)), RUN_LENGTH, row_count))
    classifier = fit_classifier(
        data._replace(
            samples=data.samples.select(trial.split.training).subsample(),
            unlabelled=stream.get_rows(),
            block_means=data.block_means[:0],
            history=data.history if trial.uses_blend else None,
        ),
        local=local,
    )
    # The filter takes the row before the first one too.
    rows = test.select(np.arange(-1, len(test.labels)).clip(0)).get_rows()
    estimates, _ = classifier.filter_counts(rows, np.empty(0))
    return float(np.abs(estimates.counts - test.labels).mean()), classifier.main
