"""`SiteModel`: the public interface to one site's state, and the cache of its fits."""

import hashlib
import numbers
import operator
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import get_args

import numpy as np
from numpy.typing import ArrayLike, NDArray

from protoblend.protocol.blends import Blend
from protoblend.protocol.score_updates import keep_published_scores
from protoblend.protocol.uploads import (
    Upload,
)
from protoblend.site.archive import read_archive, write_archive
from protoblend.site.arrays import (
    Booleans,
    Floats,
    Integers,
    find_finite_rows,
)
from protoblend.site.encoder import (
    FeatureEncoder,
    MissingEncoder,
    convert_features,
    create_encoder,
    has_trained_weights,
)
from protoblend.site.model.blend_update import apply_blend
from protoblend.site.model.coordinates import (
    convert_rows,
    is_invertible,
)
from protoblend.site.model.counting.classifier import STUCK, CountEstimates
from protoblend.site.model.parameters import Parameters
from protoblend.site.model.row_counts import (
    are_repeats_faults,
    check_rows,
    count_separately,
    filter_counts,
)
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
from protoblend.site.model.state_fit import Fit, FitKey, fit_state
from protoblend.site.model.unlabelled import UnlabelledRows
from protoblend.site.model.upload.builder import (
    MAX_SITE_TAG_COUNT,
    build_empty_upload,
    build_upload,
)
from protoblend.site.model.upload.self_scoring import Scoring, advance_scoring
from protoblend.site.samples.keys import SampleIds
from protoblend.site.samples.label_log import NO_LABEL
from protoblend.site.samples.store import SampleStore, create_samples

# Bounds temporary memory, in rows.
_MAX_BATCH_SIZE = 8192


class SiteModel:
    """Counts people at one site. Not thread-safe; `copy.copy` gives an independent model.

    In mode `sharing` the site counts with its blends, as far as its own data support them. In mode
    `shadow` it reports what they would gain, but counts without them. In mode `none` it ignores
    blends and uploads only tags. No count exceeds `capacity`. Without `shares_unlabelled_mean`,
    uploads leave out the mean of the unlabelled rows.
    """

    def __init__(
        self,
        encoder: FeatureEncoder,
        *,
        mode: Mode = "sharing",
        capacity: int | None = None,
        shares_unlabelled_mean: bool = True,
        parameters: Parameters | None = None,
    ) -> None:
        self._state = ModelState(
            encoder,
            SampleStore.create_empty(encoder.feature_count),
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
        # Not `in range(...)`, which compares a value other than an `int` with every element.
        is_valid = isinstance(capacity, numbers.Real) and 1 <= capacity < 2**31 and not capacity % 1
        if capacity is not None and not is_valid:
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
    def has_blend(self) -> bool:
        """Whether the site holds a blend. It counts with it only in mode `sharing`."""
        return self.mode != "none" and self._state.history is not None

    @property
    def can_predict(self) -> bool:
        """Whether the site has a labelled sample or a blend to count with."""
        return (self.mode == "sharing" and self.has_blend) or len(self.sample_store.samples) > 0

    @property
    def is_moved(self) -> bool:
        """Whether the recent rows are not from the room in which the samples were labelled."""
        return self._update_counting_fit().is_moved

    @property
    def ignored_sample_count(self) -> int:
        """The number of samples that counting leaves out, as those of a faulty sensor."""
        fit = self._update_counting_fit()
        return len(fit.key.labels) - len(fit.valid_indices)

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
        unlabelled, _, _ = self._state.unlabelled.check_rows(
            rows, adds_rows=True, checks_repeats=are_repeats_faults(self._state, rows)
        )
        self._state = self._state._replace(unlabelled=unlabelled)

    def count_rows_until_adaptation(self) -> int:
        """Return how many more unlabelled rows can make the classifier adapt; at least 1."""
        return self._state.unlabelled.count_rows_until_refresh()

    def find_sensor_faults(self, features: ArrayLike) -> Booleans:
        """Mark the rows of a stuck or dead sensor. Call it before `add_unlabelled_rows`."""
        rows = convert_features(features, self.encoder.feature_count)
        return check_rows(self._state, rows, convert_rows(rows, self.encoder), adds_rows=False)[0]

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
        if self.mode == "none":
            upload = build_empty_upload(state, tags)
        else:
            fit = self._get_near_fit(self._latest_fit)
            self._scoring = advance_scoring(state, self._scoring)
            upload, state = build_upload(state, fit, self._scoring, tags)
        self._state, self._last_upload = state, keep_published_scores(upload, self._last_upload)
        return self._last_upload

    def apply_blend(self, blend: Blend) -> None:
        """Learn from `blend`. One of another space is ignored, and repeating one has no effect."""
        self._state = apply_blend(self._state, blend)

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
        is_faulty, self._state = check_rows(self._state, rows, inputs[1:], adds_rows=adapts)
        estimates, self._state = filter_counts(self._state, self._update_counting_fit(), inputs)
        estimates.status[is_faulty] = STUCK
        return estimates

    def _count_separately(self, features: ArrayLike) -> CountEstimates:
        rows = convert_rows(convert_features(features, self.encoder.feature_count), self.encoder)
        return count_separately(self._state, self._update_counting_fit(), rows)

    def _find_encodable(self, rows: NDArray[np.float32]) -> Booleans:
        """Mark the rows whose embedding is finite. Without the encoder, later fits check that."""
        if isinstance(self.encoder, MissingEncoder):
            return np.ones(len(rows), bool)
        return find_finite_rows(convert_rows(rows, self.encoder))


def compute_tags_digest(tags: Mapping[str, str]) -> str:
    return hashlib.sha256(repr(sorted(tags.items())).encode()).hexdigest()[:16]
