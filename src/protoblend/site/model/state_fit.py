"""`fit_state`: everything that is fitted to a site's state, as a pure function of that state."""

from typing import NamedTuple

import numpy as np

from protoblend.site.arrays import Integers, Rows, find_finite_rows
from protoblend.site.model.coordinates import convert_rows, is_invertible
from protoblend.site.model.counting.classifier import CountClassifier
from protoblend.site.model.counting.signal_check import SignalCheck, fit_signal_check
from protoblend.site.model.fit.labelled import SiteData
from protoblend.site.model.fit.sample_statistics import SampleSet
from protoblend.site.model.fitting import detect_move, fit_classifier, is_blend_harmful
from protoblend.site.model.history import BlendHistory
from protoblend.site.model.state import ModelState
from protoblend.site.model.unlabelled import split_runs
from protoblend.site.samples.store import WINDOW_SIZE

# A stream of samples causes this many fits while their number doubles.
_FITS_PER_DOUBLING = 16


class FitKey(NamedTuple):
    """Two states of one model with equal keys have the same fit."""

    settings: tuple[object, ...]
    history: BlendHistory | None
    # The number of samples ever added, and the labels of the retained ones.
    sample_count: int
    labels: bytes
    refresh_index: int

    @classmethod
    def from_state(cls, state: ModelState) -> "FitKey":
        settings = state.encoder, state.mode, state.capacity, state.parameters
        window, refresh_index = state.window, state.unlabelled.refresh_index
        labels = window.samples["label"].astype(np.int8).tobytes()
        return cls(
            (*settings, window.correction_count),
            state.history,
            window.added_count,
            labels,
            refresh_index,
        )

    def is_near(self, later: "FitKey") -> bool:
        """Whether `later` is the same state, apart from a few more samples of known classes."""
        count = self.sample_count
        interval = (1 << min(count, WINDOW_SIZE).bit_length()) // _FITS_PER_DOUBLING // 2
        has_few_more = 0 < later.sample_count - count < interval - count % (interval or 1)
        if has_few_more and set(later.labels) == set(self.labels):
            later = later._replace(sample_count=count, labels=self.labels)
        return later == self


class Fit(NamedTuple):
    key: FitKey
    valid_indices: Integers
    is_blend_harmful: bool
    # None without a sample or a blend.
    unadapted: CountClassifier | None
    classifier: CountClassifier | None
    is_moved: bool
    # None unless the site is calibrated, because only then can a count be `ok`.
    signal_check: SignalCheck | None = None


def fit_state(state: ModelState, previous: Fit | None = None) -> Fit:
    """`previous` is any earlier fit of the same model. It saves time, and changes no result."""
    key = FitKey.from_state(state)
    if previous and previous.key == key:
        return previous
    unadapted_local = local = None
    # A new blend changes nothing in the curves without it.
    is_new_blend = previous and previous.key._replace(history=key.history) == key
    if previous and is_new_blend and previous.unadapted and previous.classifier:
        unadapted_local, local = previous.unadapted.local, previous.classifier.local
    if previous and previous.key._replace(refresh_index=key.refresh_index) != key:
        previous = None
    indices = previous.valid_indices if previous else state.window.find_valid_indices()
    data = collect_data(state, indices)
    labelled = data.select_last_runs(0)
    is_harmful = previous.is_blend_harmful if previous else is_blend_harmful(labelled)
    history = data.history if state.mode == "sharing" and not is_harmful else None
    if history is None and not len(data.labels):
        return Fit(key, indices, is_harmful, None, None, False)
    unadapted = previous.unadapted if previous else None
    unadapted = unadapted or fit_classifier(
        labelled._replace(history=history), None, unadapted_local
    )
    data = data._replace(history=history)
    classifier = fit_classifier(data, unadapted, local)
    check, curve = previous.signal_check if previous else None, unadapted.main
    if check is None and curve.is_calibrated and curve.scaler.is_used.any():
        means = curve.adaptation.discriminant.means
        check = fit_signal_check(data.samples, curve.scaler, curve.noise_scales, means)
    return Fit(key, indices, is_harmful, unadapted, classifier, detect_move(data), check)


def collect_data(state: ModelState, valid_indices: Integers | None = None) -> SiteData:
    samples = state.window.samples
    indices = state.window.find_valid_indices() if valid_indices is None else valid_indices
    if not is_invertible(state.encoder):
        # An encoder may refuse a corrupt sample.
        samples, indices = samples[indices], np.arange(len(indices))
    rows = convert_rows(samples["features"], state.encoder)
    indices = indices[find_finite_rows(rows)[indices]]
    return SiteData(
        SampleSet(rows, indices, samples["label"][indices]),
        *_convert_blocks(state),
        state.history,
        state.max_occupancy,
        state.parameters,
    )


def _convert_blocks(state: ModelState) -> tuple[Rows, Rows]:
    """Return the unlabelled rows and the block means in the classifier's coordinates."""
    features, means = state.unlabelled.sample["features"], state.unlabelled.block_means
    if is_invertible(encoder := state.encoder):
        return features, means
    runs = split_runs(encoder.encode(features))
    is_finite = np.isfinite(runs).all(axis=(1, 2))
    if len(means):
        # The encoder need not be linear, so each mean is encoded relative to its run.
        run_means = split_runs(features).mean(1, np.float64).astype(np.float32)
        shifts = encoder.encode(means) - encoder.encode(run_means)
        is_finite &= find_finite_rows(shifts)
        means = runs[is_finite].mean(axis=1) + shifts[is_finite]
    return runs[is_finite].reshape(-1, runs.shape[2]), means.reshape(-1, runs.shape[2])
