"""`SiteModel`: one site's state, and the classifier that is fitted to it."""

import contextlib
import hashlib
import operator
import time
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple, get_args

import numpy as np
from numpy.typing import ArrayLike, NDArray

from protoblend.protocol.blends import PEERS_ONLY_TAG, Blend
from protoblend.protocol.limits import CLASS_COUNT, MAX_TAG_COUNT
from protoblend.protocol.uploads import GAIN_TAG, MODE_TAG, Upload, create_upload
from protoblend.site.archive import read_archive, write_archive
from protoblend.site.encoder import (
    Encoder,
    FeatureEncoder,
    convert_features,
    create_encoder,
    encode_mean,
)
from protoblend.site.model.arrays import (
    Booleans,
    ClassMeans,
    Floats,
    Integers,
    Rows,
)
from protoblend.site.model.classifier import CountClassifier
from protoblend.site.model.encoder_training import train_encoder
from protoblend.site.model.fitting import (
    SiteData,
    Validation,
    choose_blend,
    detect_move,
    find_class_mean_rows,
    fit_classifier,
    pool_classifier,
    validate_blends,
)
from protoblend.site.model.history import BlendHistory, decay_support
from protoblend.site.model.sample_statistics import SampleSet
from protoblend.site.model.samples import NO_LABEL, WINDOW_SIZE, SampleWindow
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
from protoblend.site.model.unlabelled import UnlabelledRows, find_flat_rows, remove_repeated_rows

# The model adds PEERS_ONLY_TAG, MODE_TAG and GAIN_TAG.
MAX_SITE_TAG_COUNT = MAX_TAG_COUNT - 3
# The fit divides by the support, and overflows far below this.
_MIN_SUPPORT = 1e-200
# A stream of samples causes this many fits while their number doubles.
_FITS_PER_DOUBLING = 16


class CountEstimates(NamedTuple):
    """For each row, the count and the inclusive bounds of its 80% interval."""

    counts: Integers
    low: Integers
    high: Integers


class _Fit(NamedTuple):
    """Cached results of fitting the state. None marks a result that is outdated."""

    # The number of samples that had been added when the first part was computed.
    sample_count: int
    validation: Validation | None = None
    unadapted: CountClassifier | None = None
    # These depend on the unlabelled rows too.
    classifier: CountClassifier | None = None
    is_moved: bool | None = None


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
    ) -> None:
        self._state = ModelState(
            encoder,
            SampleWindow.create_empty(encoder.feature_count),
            UnlabelledRows.create_empty(encoder.feature_count),
            shares_unlabelled_mean=shares_unlabelled_mean,
        )
        self._fit = _Fit(0)
        # The valid samples of the window. None once the window or the encoder has changed.
        self._samples: SampleSet | None = None
        self.mode, self.capacity = mode, capacity

    @property
    def mode(self) -> Mode:
        return self._state.mode

    @mode.setter
    def mode(self, mode: Mode) -> None:
        if mode not in get_args(Mode):
            raise ValueError(f"mode is {mode!r}; expected one of {', '.join(get_args(Mode))}")
        self._set_state(self._state._replace(mode=mode))

    @property
    def capacity(self) -> int | None:
        return self._state.capacity

    @capacity.setter
    def capacity(self, capacity: int | None) -> None:
        if capacity is not None and capacity not in range(1, 2**31):
            raise ValueError(f"capacity is {capacity!r}; expected an integer of 1 or more")
        self._set_state(self._state._replace(capacity=capacity and int(capacity)))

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
    def can_predict(self) -> bool:
        """Whether the site has a labelled sample or a blend to count with."""
        has_blend = self.mode == "sharing" and self._state.history is not None
        return has_blend or bool((self._state.window.samples["label"] != NO_LABEL).any())

    @property
    def is_moved(self) -> bool:
        """Whether the recent rows are not from the room in which the samples were labelled."""
        if self._fit.is_moved is None:
            self._fit = self._fit._replace(is_moved=detect_move(self._collect_data()))
        return bool(self._fit.is_moved)

    def add_samples(
        self, features: ArrayLike, labels: ArrayLike, times: ArrayLike | None = None
    ) -> int:
        """Add ground-truth samples, and return how many were new. `times` is in seconds.

        A row that was ever added with the same label changes nothing. With another label, it
        corrects the earlier sample. Invalid input raises `ValueError` and adds nothing.
        """
        old = self._state.window
        new = old.add_samples(features, labels, times)
        if new is old:
            return 0
        self._state, self._samples = self._state._replace(window=new), None
        old_count, new_count = old.log.length, new.log.length
        interval = (1 << min(old_count, WINDOW_SIZE).bit_length()) // (2 * _FITS_PER_DOUBLING) or 1
        has_new_class = not np.isin(new.samples["label"], old.samples["label"]).all()
        if has_new_class or new_count // interval > old_count // interval:
            self._set_state(self._state)
        return new_count - old_count

    def set_labels(
        self, features: ArrayLike, labels: ArrayLike, times: ArrayLike | None = None
    ) -> int:
        """Add, correct or withdraw samples, and return how many changed. Label -1 withdraws one.

        Unlike in `add_samples`, the latest label of a row always holds. A row that has left the
        window no longer affects the model, and is ignored.
        """
        window, change_count = self._state.window.set_labels(features, labels, times)
        if change_count:
            self._samples = None
            self._set_state(self._state._replace(window=window))
        return change_count

    def forget_blends(self) -> None:
        """Drop the blends and the published unlabelled mean, as when a space changes meaning."""
        self._set_state(self._state._replace(history=None, shared_mean=None))

    def get_samples(self) -> tuple[NDArray[np.float32], Integers, Floats | None]:
        """Return the retained samples' features, labels and, if all have one, times."""
        samples = self._state.window.samples
        samples = samples[samples["label"] != NO_LABEL]
        times = None if np.isnan(samples["time"]).any() else samples["time"]
        return samples["features"], samples["label"], times

    def add_unlabelled_rows(self, features: ArrayLike) -> None:
        """Let the classifier adapt to rows without ground truth. They never become samples.

        Added rows take effect together, once there are `count_rows_until_adaptation` of them.
        """
        old = self._state.unlabelled
        new = old.add_rows(convert_features(features, self.encoder.feature_count))
        self._state = self._state._replace(unlabelled=new)
        if new.refresh_index != old.refresh_index:
            self._fit = self._fit._replace(classifier=None, is_moved=None)

    def count_rows_until_adaptation(self) -> int:
        """Return how many more unlabelled rows can make the classifier adapt; at least 1."""
        return self._state.unlabelled.count_rows_until_refresh()

    def find_sensor_faults(self, features: ArrayLike) -> Booleans:
        """Mark the rows of a stuck or dead sensor. Call it before `add_unlabelled_rows`."""
        rows = convert_features(features, self.encoder.feature_count)
        is_dead = find_flat_rows(rows)
        if is_dead.any():
            is_dead[is_dead] = ~find_class_mean_rows(
                self._collect_data(), self._convert_features(rows[is_dead])
            )
        return is_dead | self._state.unlabelled.find_stuck_rows(rows)

    def set_encoder(self, encoder: FeatureEncoder) -> None:
        """Switch to another encoder. The samples stay, and so do blends that can be decoded."""
        if encoder.feature_count != self.encoder.feature_count:
            raise ValueError(
                f"encoder {encoder.space} has feature_count {encoder.feature_count}, but the "
                f"site's samples have {self.encoder.feature_count} features"
            )
        history = self._state.history if _is_invertible(self.encoder) else None
        if history and not _is_invertible(encoder):
            history = history.convert_coordinates(encoder.encode)
        self._set_state(
            self._state._replace(
                encoder=encoder, history=history, shared_mean=None, training_round_count=0
            )
        )

    def select_features(self, indices: ArrayLike) -> "SiteModel":
        """Return a model of the feature columns `indices`, with the default encoder."""
        columns = np.asarray(indices, np.int64)
        model, state = SiteModel(create_encoder(len(columns))), self._state
        rows = state.unlabelled.rows["features"][:, columns]
        model._state = state._replace(
            encoder=model.encoder,
            window=state.window.select_features(columns),
            unlabelled=model._state.unlabelled.add_rows(rows),
            history=None,
        )
        return model

    def create_successor(self, encoder: FeatureEncoder) -> "SiteModel":
        """Return an empty model whose uploads, combined with this one's, isolate no sample."""
        model = SiteModel(encoder)
        window = self._state.window.retire_blocks(encoder.feature_count)
        model._state = model._state._replace(window=window)
        return model

    def build_upload(self, tags: Mapping[str, str] | None = None) -> Upload:
        """Return the site's current prototypes, with `tags` and the model's own tags."""
        tags = dict(tags or {})
        if len(tags) > MAX_SITE_TAG_COUNT:
            raise ValueError(f"tags has {len(tags)} entries; the limit is {MAX_SITE_TAG_COUNT}")
        tags_digest = hashlib.sha256(repr(sorted(tags.items())).encode()).hexdigest()[:16]
        state = self._state._replace(tags_digest=tags_digest)
        samples, mean = state.window.samples[:0], None
        if self.mode != "none":
            tags |= self._build_status_tags()
            samples = samples if self.is_moved else state.window.select_published()
            if state.shares_unlabelled_mean:
                mean = update_shared_mean(
                    state.shared_mean, state.unlabelled, self.encoder, time.time()
                )
                state = state._replace(shared_mean=mean)
                mean = mean if mean and mean.space == self.encoder.space else None
        published = _compute_prototypes(self.encoder, samples)
        upload = create_upload(
            self.encoder.space,
            published.labels.tolist(),
            published.counts.astype(int).tolist(),
            published.means,
            tags | {PEERS_ONLY_TAG: "true"},
            unlabelled_mean=mean.embedding if mean else None,
            unlabelled_count=mean.row_count if mean else None,
        )
        self._state = state
        return upload

    def apply_blend(self, blend: Blend) -> None:
        """Learn from `blend`. One of another space is ignored, and repeating one has no effect."""
        state, encoder, history = self._state, self.encoder, self._state.history
        if self.mode == "none" or blend.space != encoder.space:
            return
        context = state.tags_digest and state.tags_digest + blend.settings_digest
        is_new_round = history is None or history.round != blend.round
        is_corrected = is_new_round and history is not None and history.context not in ("", context)
        latest = _convert_blend(blend, encoder)
        if latest is None:
            # The correction may have removed the very peers behind the site's earlier blends.
            if is_corrected:
                self._set_state(state._replace(history=None))
            return
        retained = None
        if history is not None and not is_new_round:
            context, retained = history.context, history.retained
        elif history is not None and not is_corrected:
            retained = decay_support(choose_blend(self._collect_data()) or history.latest)
        if is_new_round and isinstance(encoder, Encoder) and encoder.trains_locally:
            round_count = state.training_round_count + 1
            encoder = train_encoder(encoder, state.window.select_published(), latest, round_count)
            state = state._replace(encoder=encoder, training_round_count=round_count)
        deviations = _convert_deviations(blend, encoder)
        history = BlendHistory(blend.round, context, latest, retained, deviations)
        self._set_state(state._replace(history=history))

    def fit(self) -> None:
        """Fit the classifier to the current state. Methods that need a newer fit call this."""
        self._drop_outdated_fit()
        if not self.can_predict:
            return
        uses_blend = self.mode == "sharing" and not self._validate_blends().is_harmful
        data = self._collect_data()
        data = data._replace(history=data.history if uses_blend else None)
        unadapted = self._fit.unadapted or fit_classifier(
            data._replace(unlabelled=data.unlabelled[:0])
        )
        self._fit = self._fit._replace(
            unadapted=unadapted, classifier=pool_classifier(data, fit_classifier(data, unadapted))
        )

    def estimate_counts(self, features: ArrayLike) -> CountEstimates:
        """Return the count and its interval for each row; zeros unless `can_predict`."""
        rows = self._convert_features(features)
        if self._fit.classifier is None:
            self.fit()
        if self._fit.classifier is None:
            return CountEstimates(*np.zeros((3, len(rows)), np.int64))
        return CountEstimates(*self._fit.classifier.estimate_counts(rows))

    def predict(self, features: ArrayLike) -> Integers:
        """Return the count for each row of `features`; zeros unless `can_predict`."""
        return self.estimate_counts(features).counts

    def predict_interval(self, features: ArrayLike) -> tuple[Integers, Integers]:
        """Return the inclusive lower and upper bounds of each row's 80% interval."""
        return self.estimate_counts(features)[1:]

    def save(self, path: str | Path) -> None:
        """Write the whole model atomically. The file holds raw samples, so its mode is 0600."""
        self._drop_outdated_fit()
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
        cls, records: Mapping[str, bytes], encoder: FeatureEncoder | None = None
    ) -> "SiteModel":
        """Invert `export_records`. See `load` for `encoder`. Raises `ValueError`."""
        return cls._restore_state(import_records(records, encoder), encoder)

    @classmethod
    def _restore_state(cls, state: ModelState, encoder: FeatureEncoder | None) -> "SiteModel":
        model = cls(state.encoder, mode=state.mode)
        model._state = state
        describe = operator.attrgetter("space", "feature_count")
        if encoder is not None and describe(encoder) != describe(state.encoder):
            model.set_encoder(encoder)
        return model

    def _set_state(self, state: ModelState) -> None:
        if state.encoder is not self._state.encoder:
            self._samples = None
        self._state, self._fit = state, _Fit(state.window.log.length)

    def _drop_outdated_fit(self) -> None:
        if self._fit.sample_count != self._state.window.log.length:
            self._set_state(self._state)

    def _validate_blends(self) -> Validation:
        validation = self._fit.validation
        if validation is None:
            self._drop_outdated_fit()
            has_blend = self._state.history is not None
            validation = validate_blends(self._collect_data()) if has_blend else Validation()
            self._fit = self._fit._replace(validation=validation)
        return validation

    def _collect_data(self) -> SiteData:
        if self._samples is None:
            samples, indices = self._state.window.samples, self._state.window.find_valid_indices()
            if not _is_invertible(self.encoder):
                # An encoder may refuse a corrupt sample.
                samples, indices = samples[indices], np.arange(len(indices))
            rows = self._convert_features(samples["features"])
            self._samples = SampleSet(rows, samples["label"].copy(), indices)
        # A replayed row would look like a room in which nothing moves.
        unlabelled = remove_repeated_rows(self._state.unlabelled.select_sample())
        return SiteData(
            self._samples,
            self._convert_features(unlabelled),
            self._state.history,
            min(self.capacity or CLASS_COUNT, CLASS_COUNT - 1),
        )

    def _convert_features(self, features: ArrayLike) -> Rows:
        """Return the classifier's input: features if blends can be decoded to them."""
        if _is_invertible(self.encoder):
            return convert_features(features, self.encoder.feature_count)
        return self.encoder.encode(features)

    def _build_status_tags(self) -> dict[str, str]:
        validation = self._validate_blends()
        status: str = self.mode
        if self._state.unlabelled.is_stuck:
            status = "stuck"
        elif self.is_moved:
            status = "moved"
        elif validation.is_harmful and self.mode == "sharing":
            status = "fallback"
        gain_tags = {} if validation.gain is None else {GAIN_TAG: f"{validation.gain:.2f}"}
        return {MODE_TAG: status} | gain_tags


def _compute_prototypes(encoder: FeatureEncoder, samples: NDArray[np.void]) -> ClassMeans:
    """One class at a time, so that a prototype's bytes depend on no other class."""
    labels, counts = np.unique(samples["label"], return_counts=True)
    means = np.empty((len(labels), encoder.dimension))
    for label, mean in zip(labels, means, strict=True):
        mean[:] = encode_mean(encoder, samples["features"][samples["label"] == label])
    return ClassMeans(labels, counts.astype(np.float64), means)


def _is_invertible(encoder: FeatureEncoder) -> bool:
    return isinstance(encoder, Encoder) and encoder.decoding_weights is not None


def _convert_blend(blend: Blend, encoder: FeatureEncoder) -> ClassMeans | None:
    """Return the valid classes of `blend` in the classifier's coordinates, or None without any."""
    shape = len(blend.classes), encoder.dimension
    size_bytes = len(blend.prototypes) or blend.get_prototypes().nbytes
    if size_bytes != 4 * shape[0] * shape[1] or len(blend.support) != shape[0]:
        return None
    means = blend.get_prototypes().astype(np.float64).reshape(shape)
    labels = np.array([min(label, CLASS_COUNT) for label in blend.classes], np.int64)
    support = np.array(blend.support, np.float64)
    is_valid = np.isfinite(means).all(axis=1) & (support > _MIN_SUPPORT) & (support < np.inf)
    is_valid &= (labels > np.maximum.accumulate(np.append(-1, labels))[:-1]) & (
        labels < CLASS_COUNT
    )
    valid = ClassMeans(labels, support, means).select(is_valid)
    if isinstance(encoder, Encoder) and _is_invertible(encoder):
        valid = valid._replace(means=encoder.decode(valid.means))
    return valid if is_valid.any() else None


def _convert_deviations(blend: Blend, encoder: FeatureEncoder) -> Floats:
    """Return the fleet deviations of `blend` in the classifier's coordinates; no row if invalid."""
    rows = np.empty((0, encoder.dimension))
    if blend.fleet_deviations is not None:
        with contextlib.suppress(ValueError):
            rows = blend.fleet_deviations.compute_rows(blend.get_prototypes().mean(0, np.float64))
    if isinstance(encoder, Encoder) and encoder.decoding_weights is not None:
        rows = rows @ encoder.decoding_weights
    return np.asarray(rows[np.isfinite(rows).all(axis=1)])
