"""`SiteModel`: one site's state, and the classifier that is fitted to it."""

import hashlib
import operator
import time
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import get_args

import numpy as np
from numpy.typing import ArrayLike, NDArray

from protoblend.protocol.blends import PEERS_ONLY_TAG, Blend
from protoblend.protocol.limits import MAX_TAG_COUNT
from protoblend.protocol.score_updates import keep_published_scores
from protoblend.protocol.uploads import (
    GAIN_TAG,
    MODE_TAG,
    SCORES_TAG,
    STATUS_TAG,
    Upload,
    create_upload,
)
from protoblend.site.archive import read_archive, write_archive
from protoblend.site.encoder import (
    FeatureEncoder,
    MissingEncoder,
    convert_features,
    create_encoder,
    has_trained_weights,
)
from protoblend.site.model.arrays import (
    Booleans,
    Floats,
    Integers,
    Rows,
    find_finite_rows,
)
from protoblend.site.model.classifier import MOVED, OK, STUCK, UNCALIBRATED, CountEstimates
from protoblend.site.model.coordinates import (
    convert_blend,
    convert_deviations,
    convert_rows,
    is_invertible,
)
from protoblend.site.model.fitting import choose_blend, find_class_mean_rows
from protoblend.site.model.history import (
    BlendHistory,
    choose_context,
    decay_support,
    remove_voided_parts,
)
from protoblend.site.model.label_log import NO_LABEL
from protoblend.site.model.parameters import Parameters
from protoblend.site.model.prototypes import compute_prototypes
from protoblend.site.model.sample_keys import SampleIds
from protoblend.site.model.samples import SampleStore, create_samples
from protoblend.site.model.self_scoring import Scoring, advance_scoring, build_score_tags
from protoblend.site.model.shared_mean import update_shared_mean
from protoblend.site.model.state import (
    FORMAT_NAME,
    FORMAT_VERSION,
    Mode,
    ModelState,
    StateRecords,
    export_arrays,
    import_arrays,
    import_records,
)
from protoblend.site.model.state_fit import Fit, FitKey, collect_data, fit_state
from protoblend.site.model.unlabelled import UnlabelledRows

# The model adds PEERS_ONLY_TAG, MODE_TAG and GAIN_TAG, and others as far as they fit.
MAX_SITE_TAG_COUNT = MAX_TAG_COUNT - 3
# Bounds temporary memory, in rows.
_MAX_BATCH_SIZE = 8192


class SiteModel:
    """Counts people at one site. Not thread-safe; `copy.copy` gives an independent model.

    In mode `sharing` the site counts with its blends, as far as its own data support them. In mode
    `shadow` it reports what they would gain, but counts without them. In mode `none` it ignores
    blends and uploads only tags. No count exceeds `capacity`. Without `shares_unlabelled_mean`,
    uploads leave out the mean of the unlabelled rows. `noise_secret` replaces the random seed of
    the noise on rows with few digits, so that an experiment can be repeated.
    """

    def __init__(
        self,
        encoder: FeatureEncoder,
        *,
        mode: Mode = "sharing",
        capacity: int | None = None,
        shares_unlabelled_mean: bool = True,
        parameters: Parameters | None = None,
        noise_secret: bytes = b"",
    ) -> None:
        self._state = ModelState(
            encoder,
            SampleStore.create_empty(encoder.feature_count, noise_secret),
            UnlabelledRows.create_empty(encoder.feature_count),
            shares_unlabelled_mean=shares_unlabelled_mean,
            parameters=parameters or Parameters(),
        )
        # The fit that counts, and the latest one, which may have been for an upload.
        self._counting_fit: Fit | None = None
        self._latest_fit: Fit | None = None
        self._scoring: Scoring | None = None
        self._last_upload: Upload | None = None
        self.mode, self.capacity = mode, capacity

    @property
    def mode(self) -> Mode:
        return self._state.mode

    @mode.setter
    def mode(self, mode: Mode) -> None:
        if mode not in get_args(Mode):
            raise ValueError(f"mode is {mode!r}; expected one of {', '.join(get_args(Mode))}")
        self._state = self._state._replace(mode=mode)

    @property
    def capacity(self) -> int | None:
        return self._state.capacity

    @capacity.setter
    def capacity(self, capacity: int | None) -> None:
        if capacity is not None and capacity not in range(1, 2**31):
            raise ValueError(f"capacity is {capacity!r}; expected an integer of 1 or more")
        self._state = self._state._replace(capacity=capacity and int(capacity))

    @property
    def shares_unlabelled_mean(self) -> bool:
        return self._state.shares_unlabelled_mean

    @shares_unlabelled_mean.setter
    def shares_unlabelled_mean(self, is_enabled: bool) -> None:
        self._state = self._state._replace(shares_unlabelled_mean=is_enabled)

    @property
    def encoder(self) -> FeatureEncoder:
        return self._state.encoder

    @property
    def sample_store(self) -> SampleStore:
        return self._state.window

    @sample_store.setter
    def sample_store(self, store: SampleStore) -> None:
        self._state = self._state._replace(window=store)

    @property
    def tags_digest(self) -> str:
        """Identifies the tags of the last upload that was built. Empty if they are unknown."""
        return self._state.tags_digest

    @property
    def can_predict(self) -> bool:
        """Whether the site has a labelled sample or a blend to count with."""
        has_blend = self.mode == "sharing" and self._state.history is not None
        return has_blend or len(self.sample_store.samples) > 0

    @property
    def is_moved(self) -> bool:
        """Whether the recent rows are not from the room in which the samples were labelled."""
        return self._update_counting_fit().is_moved

    def add_samples(
        self,
        features: ArrayLike,
        labels: ArrayLike,
        times: ArrayLike | None = None,
        *,
        ids: SampleIds | None = None,
    ) -> int:
        """Add ground-truth samples, and return how many were new or corrected.

        `times` is in seconds, or NaN. A sample is identified by its one of `ids`, or else by its
        features and time, and its latest label holds. Invalid input raises `ValueError` and changes
        nothing.
        """
        rows = convert_features(features, self.encoder.feature_count)
        if not (is_finite := self._find_encodable(rows)).all():
            raise ValueError(
                f"the encoder's output for features[{is_finite.argmin()}] is not finite"
            )
        samples = create_samples(rows, labels, times, ids)
        self.sample_store, changed_count = self.sample_store.set_labels(samples)
        return changed_count

    def set_labels(
        self,
        features: ArrayLike,
        labels: ArrayLike,
        times: ArrayLike | None = None,
        *,
        ids: SampleIds | None = None,
    ) -> int:
        """Like `add_samples`, but label -1 withdraws a sample, and the encoder checks no row."""
        rows = convert_features(features, self.encoder.feature_count)
        samples = create_samples(rows, labels, times, ids, min_label=NO_LABEL)
        self.sample_store, changed_count = self.sample_store.set_labels(samples)
        return changed_count

    def can_encode(self, row: NDArray[np.float32]) -> bool:
        """Return whether `add_samples` would accept this row."""
        try:
            return bool(self._find_encodable(row[None])[0])
        except ValueError:
            return False

    def forget_blends(self, *, keeps_mean: bool = False) -> None:
        """Drop the blends and, unless `keeps_mean`, the published unlabelled mean."""
        state = self._state.drop_blends()
        self._state = state if keeps_mean else state._replace(shared_mean=None)

    def get_samples(self) -> tuple[NDArray[np.float32], Integers, Floats | None]:
        """Return the retained samples' features, labels and, if all have one, times."""
        samples = self.sample_store.samples.copy()
        times = None if np.isnan(samples["time"]).any() else samples["time"]
        return samples["features"], samples["label"], times

    def add_unlabelled_rows(self, features: ArrayLike) -> None:
        """Let the classifier adapt to rows without ground truth. They never become samples.

        Added rows take effect together, once there are `count_rows_until_adaptation` of them.
        """
        rows = convert_features(features, self.encoder.feature_count)
        self._state = self._state._replace(unlabelled=self._state.unlabelled.add_rows(rows))

    def count_rows_until_adaptation(self) -> int:
        """Return how many more unlabelled rows can make the classifier adapt; at least 1."""
        return self._state.unlabelled.count_rows_until_refresh()

    def find_sensor_faults(self, features: ArrayLike) -> Booleans:
        """Mark the rows of a stuck or dead sensor. Call it before `add_unlabelled_rows`."""
        rows = convert_features(features, self.encoder.feature_count)
        return self._check_rows(rows, convert_rows(rows, self.encoder), adds_rows=False)

    def set_encoder(self, encoder: FeatureEncoder) -> None:
        """Switch to another encoder. The samples stay, and so do blends that can be decoded."""
        if encoder.feature_count != self.encoder.feature_count:
            raise ValueError(
                f"encoder {encoder.space} has feature_count {encoder.feature_count}, but the "
                f"site's samples have {self.encoder.feature_count} features"
            )
        history = self._state.history if is_invertible(self.encoder) else None
        if history and not is_invertible(encoder):
            history = history.convert_coordinates(encoder.encode)
        self._state = self._state._replace(encoder=encoder, history=history, shared_mean=None)

    def restore_encoder(self, encoder: FeatureEncoder) -> None:
        """Replace a `MissingEncoder` with the encoder that it stands for. The blends stay."""
        self._state = self._state._replace(encoder=encoder)

    def select_features(
        self, indices: ArrayLike, other_rows: Iterable[tuple[float, NDArray[np.float32]]] = ()
    ) -> "SiteModel":
        """Return a model of the feature columns `indices`, with the default encoder.

        It still recognizes each (time, row) of `other_rows` that was a sample.
        """
        columns = np.asarray(indices, np.int64)
        model, state = SiteModel(create_encoder(len(columns))), self._state
        rows = state.unlabelled.sample["features"][:, columns]
        model._state = state._replace(
            encoder=model.encoder,
            window=state.window.select_features(columns, other_rows),
            unlabelled=model._state.unlabelled.add_rows(rows),
            history=None,
        )
        return model

    def create_successor(self, encoder: FeatureEncoder) -> "SiteModel":
        """Return an empty model that gives this one's samples more noise if they return."""
        model = SiteModel(encoder)
        model.sample_store = self.sample_store.create_successor(encoder.feature_count)
        return model

    def build_upload(self, tags: Mapping[str, str] | None = None) -> Upload:
        """Return the site's current prototypes, with `tags` and the model's own tags."""
        tags = dict(tags or {})
        if len(tags) > MAX_SITE_TAG_COUNT:
            raise ValueError(f"tags has {len(tags)} entries; the limit is {MAX_SITE_TAG_COUNT}")
        state = self._state._replace(tags_digest=compute_tags_digest(tags))
        store, mean = SampleStore.create_empty(self.encoder.feature_count), None
        if self.mode != "none":
            fit = self._get_near_fit(self._latest_fit)
            self._scoring = advance_scoring(state, self._scoring)
            tags |= _build_status_tags(state, fit, self._scoring, MAX_TAG_COUNT - 1 - len(tags))
            store = store if fit.is_moved else state.window
            if state.shares_unlabelled_mean:
                mean = update_shared_mean(
                    state.shared_mean, state.unlabelled, self.encoder, time.time()
                )
                state = state._replace(shared_mean=mean)
                mean = mean if mean and mean.space == self.encoder.space else None
        published = compute_prototypes(store, self.encoder)
        upload = create_upload(
            self.encoder.space,
            published.labels.tolist(),
            published.counts.astype(int).tolist(),
            published.means,
            tags | {PEERS_ONLY_TAG: "true"},
            unlabelled_mean=mean.embedding if mean else None,
            unlabelled_count=mean.row_count if mean else None,
        )
        self._state, self._last_upload = state, keep_published_scores(upload, self._last_upload)
        return self._last_upload

    def apply_blend(self, blend: Blend) -> None:
        """Learn from `blend`. One of another space is ignored, and repeating one has no effect."""
        state, history = self._state, self._state.history
        if blend.space != state.encoder.space:
            return
        is_new_round = history is None or history.round != blend.round
        if history is not None and is_new_round:
            valid_history = remove_voided_parts(history, state.tags_digest, blend)
            if valid_history is not history:
                state = state._replace(history=valid_history)
        encoder, history = state.encoder, state.history
        latest = None if self.mode == "none" else convert_blend(blend, encoder)
        if latest is None:
            remaining = history and history.apply_empty_blend(blend.round)
            if remaining is not history:
                state = state._replace(history=remaining) if remaining else state.drop_blends()
            self._state = state
            return
        if history and state is self._state and history.is_minor_update(blend.round, latest):
            return
        context, retained = choose_context(history, state.tags_digest, blend), None
        if history is not None and not is_new_round:
            context, retained = history.context, history.retained
        elif history is not None:
            best = choose_blend(collect_data(state)) or history.latest
            retained = decay_support(best, blend.round - history.round)
        deviations = convert_deviations(blend, encoder)
        history = BlendHistory(blend.round, context, latest, retained, deviations)
        self._state = state._replace(history=history)

    def fit(self) -> None:
        """Count with the whole current state from now on.

        Without this call, counting refits once the state has changed by more than a few samples.
        """
        self._counting_fit = self._fit_state()

    def count_rows(
        self, features: ArrayLike, *, adapts: bool = True, in_order: bool = True
    ) -> CountEstimates:
        """Count the next rows of the site's stream, each with the help of those before it.

        With `adapts`, they are also added as unlabelled rows. With `in_order`, no count depends on
        a later row, or on how calls split the rows. Counts are 0 unless `can_predict`.
        """
        rows = convert_features(features, self.encoder.feature_count)
        estimates, start = CountEstimates(*np.empty((3, len(rows)), np.int64)), 0
        while start < len(rows):
            size = _MAX_BATCH_SIZE
            if adapts and in_order:
                # The row that causes an adaptation goes alone, after the rows before it.
                size = max(self.count_rows_until_adaptation() - 1, 1)
            batch = slice(start, start + size)
            part = self._count_batch(rows[batch], adapts)
            if size >= len(rows) and start == 0:
                return part
            estimates.counts[batch], estimates.low[batch], estimates.high[batch] = part
            estimates.status[batch], start = part.status, batch.stop
        return estimates

    def estimate_counts(self, features: ArrayLike) -> CountEstimates:
        """Like `count_rows`, but the rows have no effect on later counts."""
        state = self._state
        try:
            return self.count_rows(features, adapts=False)
        finally:
            self._state = state

    def predict(self, features: ArrayLike) -> Integers:
        """Return the count of each row by itself; zeros unless `can_predict`."""
        return self._count_separately(features).counts

    def predict_interval(self, features: ArrayLike) -> tuple[Integers, Integers]:
        """Return the inclusive lower and upper bounds of the 80% interval of `predict`."""
        return self._count_separately(features)[1:]

    def save(self, path: str | Path) -> None:
        """Write the whole model atomically. The file holds raw samples, so its mode is 0600."""
        write_archive(path, FORMAT_NAME, export_arrays(self._state), FORMAT_VERSION)

    @classmethod
    def load(cls, path: str | Path, encoder: FeatureEncoder | None = None) -> "SiteModel":
        """Read a file that `save` wrote. Raises `ValueError` if `path` is not one.

        The file holds an `Encoder`; any other kind must be passed. An `encoder` of another space
        replaces the model's.
        """
        state = read_archive(
            path, FORMAT_NAME, lambda arrays: import_arrays(arrays, encoder), FORMAT_VERSION
        )
        return cls._restore_state(state, encoder)

    def export_records(self) -> Mapping[str, bytes]:
        """Return a snapshot of the state as small records. A key never changes its value."""
        return StateRecords(self._state)

    @classmethod
    def from_records(
        cls,
        records: Mapping[str, bytes],
        encoder: FeatureEncoder | None = None,
        *,
        requires_encoder: bool = True,
    ) -> "SiteModel":
        """Invert `export_records`. See `load` for `encoder`. Raises `ValueError`.

        Without `requires_encoder`, the model may have a `MissingEncoder`.
        """
        return cls._restore_state(import_records(records, encoder), encoder, requires_encoder)

    @classmethod
    def _restore_state(
        cls, state: ModelState, encoder: FeatureEncoder | None, requires_encoder: bool = True
    ) -> "SiteModel":
        if requires_encoder and encoder is None and isinstance(state.encoder, MissingEncoder):
            raise ValueError(
                f"the model needs its encoder, of space {state.encoder.space}, "
                "which it does not hold"
            )
        model = cls(state.encoder, mode=state.mode)
        model._state = state
        describe = operator.attrgetter("space", "feature_count")
        if encoder is not None and (
            describe(encoder) != describe(state.encoder)
            or has_trained_weights(state.encoder, encoder)
        ):
            model.set_encoder(encoder)
        return model

    def _fit_state(self) -> Fit:
        self._latest_fit = fit_state(self._state, self._latest_fit)
        return self._latest_fit

    def _update_counting_fit(self) -> Fit:
        self._counting_fit = self._get_near_fit(self._counting_fit)
        return self._counting_fit

    def _get_near_fit(self, fit: Fit | None) -> Fit:
        """Return `fit`, or a new one if the state has changed by more than a few samples."""
        return fit if fit and fit.key.is_near(FitKey.from_state(self._state)) else self._fit_state()

    def _count_batch(self, rows: NDArray[np.float32], adapts: bool) -> CountEstimates:
        last_row = self._state.unlabelled.last_row
        inputs = convert_rows(np.concatenate([last_row[None], rows]), self.encoder)
        is_faulty = self._check_rows(rows, inputs[1:], adds_rows=adapts)
        fit = self._update_counting_fit()
        if fit.classifier is None:
            estimates = self._create_unknown_counts(len(rows))
        else:
            estimates, belief = fit.classifier.filter_counts(
                _make_finite(inputs), self._state.belief
            )
            self._state = self._state._replace(belief=belief)
        if fit.is_moved:
            estimates.status[:] = MOVED
        estimates.status[is_faulty] = STUCK
        return estimates

    def _count_separately(self, features: ArrayLike) -> CountEstimates:
        rows = convert_rows(convert_features(features, self.encoder.feature_count), self.encoder)
        if classifier := self._update_counting_fit().classifier:
            return classifier.estimate_counts(_make_finite(rows))
        return self._create_unknown_counts(len(rows))

    def _create_unknown_counts(self, row_count: int) -> CountEstimates:
        counts, low, high = np.zeros((3, row_count), np.int64)
        return CountEstimates(counts, low, high + self._state.max_count, UNCALIBRATED)

    def _check_rows(self, rows: NDArray[np.float32], inputs: Rows, adds_rows: bool) -> Booleans:
        """Mark the faulty `rows`. With `adds_rows`, also add them to the unlabelled stream."""
        unlabelled, is_stuck, is_flat = self._state.unlabelled.check_rows(rows, adds_rows)
        is_dead = ~find_finite_rows(inputs)
        if (is_flat := is_flat & ~is_dead).any():
            is_dead[is_flat] = ~find_class_mean_rows(collect_data(self._state), inputs[is_flat])
        self._state = self._state._replace(unlabelled=unlabelled)
        return is_dead | is_stuck

    def _find_encodable(self, rows: NDArray[np.float32]) -> Booleans:
        """Mark the rows whose embedding is finite. Without the encoder, later fits check that."""
        if isinstance(self.encoder, MissingEncoder):
            return np.ones(len(rows), bool)
        return find_finite_rows(convert_rows(rows, self.encoder))


def compute_tags_digest(tags: Mapping[str, str]) -> str:
    return hashlib.sha256(repr(sorted(tags.items())).encode()).hexdigest()[:16]


def _make_finite(rows: Rows) -> Rows:
    return rows if np.isfinite(rows).all() else np.where(np.isfinite(rows), rows, 0)


def _build_status_tags(
    state: ModelState, fit: Fit, scoring: Scoring, max_count: int
) -> dict[str, str]:
    """Return the first `max_count` of the tags that report the site's condition."""
    mode = "fallback" if fit.is_blend_harmful and state.mode == "sharing" else state.mode
    fault = STUCK if state.unlabelled.is_stuck else MOVED if fit.is_moved else None
    is_calibrated = fit.classifier is not None and fit.classifier.is_calibrated
    scores = build_score_tags(state, scoring, uses_blend=mode == "sharing")
    tags = {MODE_TAG: fault or mode} | ({GAIN_TAG: scores[GAIN_TAG]} if GAIN_TAG in scores else {})
    tags |= {STATUS_TAG: fault or (OK if is_calibrated else UNCALIBRATED)} | scores
    if len(tags) >= max_count:
        # A compact blend, which needs a tag too, matters more.
        del tags[SCORES_TAG]
    return dict([*tags.items()][:max_count])
