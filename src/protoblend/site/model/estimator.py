"""A site's own model: its labelled samples, what it learned from blends, and its counter."""

import dataclasses
import functools
from collections.abc import Mapping
from pathlib import Path
from typing import Literal, cast, get_args

import numpy as np
from numpy.typing import ArrayLike, NDArray

from protoblend.protocol.blends import PEERS_ONLY_TAG, Blend
from protoblend.protocol.limits import MAX_TAG_COUNT
from protoblend.protocol.uploads import GAIN_TAG, MODE_TAG, Upload, create_upload
from protoblend.site.archive import Arrays, add_prefix, read_archive, select_prefix, write_archive
from protoblend.site.encoder import Encoder, convert_features
from protoblend.site.model.adaptation import AdaptedCounter, adapt_counter
from protoblend.site.model.calibration import ClassMeans
from protoblend.site.model.cold_start import fit_cold_start
from protoblend.site.model.counter import (
    BlendFit,
    Counter,
    FittedCounter,
    pool_probabilities,
    select_counts,
)
from protoblend.site.model.encoder_training import train_encoder
from protoblend.site.model.fitting import SampleStatistics
from protoblend.site.model.memory import BlendMemory, decay_support
from protoblend.site.model.noise import Floats
from protoblend.site.model.unlabelled import MAX_SPAN, UnlabelledRows
from protoblend.site.model.window import SampleWindow

Mode = Literal["sharing", "shadow", "none"]
_FORMAT_NAME = "protoblend-site-model"
# The model adds PEERS_ONLY_TAG, MODE_TAG and GAIN_TAG.
MAX_SITE_TAG_COUNT = MAX_TAG_COUNT - 3


@dataclasses.dataclass(frozen=True)
class _LocalState:
    """The samples and the encoder. Immutable, so its statistics are computed at most once."""

    encoder: Encoder
    window: SampleWindow
    # For how many rounds this site has trained its encoder.
    training_round_count: int = 0

    @functools.cached_property
    def statistics(self) -> SampleStatistics | None:
        if len(self.window.labels) == 0:
            return None
        features = self.window.features
        rows = features if self.counts_features else self.encoder.encode(features)
        return SampleStatistics(rows, self.window.labels, self.window.times)

    @property
    def counts_features(self) -> bool:
        """Whether the counter works on the features, as it does if blends can be decoded."""
        return self.encoder.decoding_weights is not None

    def train_encoder(self, blend: ClassMeans) -> "_LocalState":
        """Return the state after one round of training against `blend`."""
        round_count = self.training_round_count + 1
        encoder = train_encoder(self.encoder, self.window.select_published(), blend, round_count)
        return _LocalState(encoder, self.window, round_count)

    def convert_features(self, features: ArrayLike) -> Floats:
        """Return `features` in the counter's coordinates."""
        if self.counts_features:
            return convert_features(features, self.encoder.feature_count).astype(np.float64)
        return self.encoder.encode(features)

    def convert_embeddings(self, embeddings: NDArray[np.float32]) -> Floats:
        """Return `embeddings` in the counter's coordinates."""
        rows = embeddings.astype(np.float64)
        return self.encoder.decode(rows) if self.counts_features else rows


class SiteModel:
    """Counts people at one site. Not thread-safe; `copy.copy` gives an independent model.

    In mode `sharing` the site counts with its blends, as far as its held-out samples support them.
    In mode `shadow` it reports what they would gain, but counts without them. In mode `none` it
    ignores blends and uploads no prototypes.
    """

    def __init__(self, encoder: Encoder, *, mode: Mode = "sharing") -> None:
        self.mode = mode
        self._local = _LocalState(encoder, SampleWindow.create_empty(encoder.feature_count))
        self._memory: BlendMemory | None = None
        self._unlabelled = UnlabelledRows.create_empty(encoder.feature_count)
        self._cached_fit: BlendFit | None = None
        # The counters of the last prediction. Copies share the dict, so it is never modified.
        self._adapted: dict[FittedCounter, Counter | AdaptedCounter] = {}

    @property
    def mode(self) -> Mode:
        return self._mode

    @mode.setter
    def mode(self, mode: Mode) -> None:
        if mode not in get_args(Mode):
            raise ValueError(f"mode is {mode!r}; expected one of {', '.join(get_args(Mode))}")
        self._mode = mode

    @property
    def encoder(self) -> Encoder:
        return self._local.encoder

    @property
    def can_predict(self) -> bool:
        """Whether the site has a labelled sample or a blend to count with."""
        has_blend = self.mode == "sharing" and self._memory is not None
        return has_blend or len(self._local.window.labels) > 0

    def add_samples(
        self, features: ArrayLike, labels: ArrayLike, times: ArrayLike | None = None
    ) -> None:
        """Add ground-truth samples. Invalid input raises `ValueError` and adds nothing.

        `times` is in seconds. Without it, each call counts as one later instant.
        """
        window = self._local.window.add_samples(features, labels, times)
        self._set_state(dataclasses.replace(self._local, window=window), self._memory)

    def add_unlabelled_rows(self, features: ArrayLike) -> None:
        """Let the counter adapt to rows without ground truth. They never affect an upload.

        Added rows take effect together, once there are `count_rows_until_adaptation` of them.
        """
        previous = self._unlabelled
        self._unlabelled = previous.add_rows(convert_features(features, self.encoder.feature_count))
        if self._unlabelled.refresh_index != previous.refresh_index:
            self._adapted = {}

    def count_rows_until_adaptation(self) -> int:
        """Return how many more unlabelled rows make the counter adapt again; at least 1."""
        return self._unlabelled.count_rows_until_refresh()

    def set_encoder(self, encoder: Encoder) -> None:
        """Switch to another encoder. The samples stay, and so do blends that can be decoded."""
        if encoder.feature_count != self.encoder.feature_count:
            raise ValueError(
                f"encoder {encoder.space} has feature_count {encoder.feature_count}, but the "
                f"site's samples have {self.encoder.feature_count} features"
            )
        local = _LocalState(encoder, self._local.window)
        memory = self._memory if self._local.counts_features else None
        self._set_state(local, memory and memory.map_means(local.convert_features))

    def build_upload(self, tags: Mapping[str, str] | None = None) -> Upload:
        """Return the site's current prototypes, with `tags` and the model's own tags."""
        if tags and len(tags) > MAX_SITE_TAG_COUNT:
            raise ValueError(f"tags has {len(tags)} entries; the limit is {MAX_SITE_TAG_COUNT}")
        published = self._local.window.select_published().compute_class_means()
        if self.mode == "none":
            published = published.select(slice(0))
        return create_upload(
            self.encoder.space,
            published.labels.tolist(),
            published.counts.astype(int).tolist(),
            self.encoder.encode(published.means),
            {**(tags or {}), PEERS_ONLY_TAG: "true", **self._build_status_tags()},
        )

    def apply_blend(self, blend: Blend) -> None:
        """Learn from `blend`. One of another space is ignored, and repeating one has no effect."""
        prototypes = blend.get_prototypes()
        space = (self.encoder.space, self.encoder.dimension)
        if self.mode == "none" or (blend.space, prototypes.shape[1]) != space:
            return
        is_new_round = self._memory is None or self._memory.round != blend.round
        retained = self._memory and self._memory.retained
        if self._memory is not None and is_new_round:
            retained = decay_support(self._fit_blends(self._memory).blend)
        means = self._local.convert_embeddings(prototypes)
        latest = ClassMeans(np.array(blend.classes), np.array(blend.support, np.float64), means)
        must_train = is_new_round and self.encoder.trains_locally
        local = self._local.train_encoder(latest) if must_train else self._local
        self._set_state(local, BlendMemory(blend.round, latest, retained))

    def predict(self, features: ArrayLike) -> NDArray[np.int64]:
        """Return the count for each row of `features`; zeros unless `can_predict`."""
        rows = self._local.convert_features(features)
        counters, local_weights = self._select_counters()
        if not counters:
            return np.zeros(len(rows), np.int64)
        self._adapted = {counter: self._adapt_counter(counter) for counter in counters}
        posteriors = [self._adapted[counter].compute_probabilities(rows) for counter in counters]
        if local_weights is None:
            return select_counts(posteriors[0])
        return select_counts(pool_probabilities(posteriors[0], posteriors[1], local_weights))

    def save(self, path: str | Path) -> None:
        """Write the whole model atomically. The file holds raw samples, so its mode is 0600."""
        write_archive(
            path,
            _FORMAT_NAME,
            {"mode": self.mode, "training_round_count": self._local.training_round_count}
            | add_prefix("encoder", self.encoder.to_arrays())
            | add_prefix("window", self._local.window.to_arrays())
            | add_prefix("unlabelled", self._unlabelled.to_arrays())
            | add_prefix("memory", self._memory.to_arrays() if self._memory else {}),
        )

    @classmethod
    def load(cls, path: str | Path) -> "SiteModel":
        """Read a file that `save` wrote. Raises `ValueError` if `path` is not one."""
        return read_archive(path, _FORMAT_NAME, cls._from_arrays)

    @classmethod
    def _from_arrays(cls, arrays: Arrays) -> "SiteModel":
        encoder = Encoder.from_arrays(select_prefix("encoder", arrays))
        window = SampleWindow.from_arrays(select_prefix("window", arrays))
        memory = select_prefix("memory", arrays)
        model = cls(encoder, mode=cast(Mode, str(arrays["mode"])))
        model._set_state(
            _LocalState(encoder, window, int(arrays["training_round_count"])),
            BlendMemory.from_arrays(memory) if memory else None,
        )
        model._unlabelled = UnlabelledRows.from_arrays(select_prefix("unlabelled", arrays))
        return model

    def _set_state(self, local: _LocalState, memory: BlendMemory | None) -> None:
        if local is not self._local:
            self._adapted = {}
        self._local, self._memory, self._cached_fit = local, memory, None

    def _select_counters(self) -> tuple[list[FittedCounter], Floats | None]:
        """Return the counters in use. If there are two, the second has the returned weights."""
        statistics = self._local.statistics
        local = [] if statistics is None else [statistics.local_counter]
        if self.mode != "sharing" or self._memory is None:
            return local, None
        fit = self._fit_blends(self._memory)
        return [fit.counter, *([] if fit.local_weights is None else local)], fit.local_weights

    def _adapt_counter(self, counter: FittedCounter) -> Counter | AdaptedCounter:
        if counter in self._adapted:
            return self._adapted[counter]
        rows = self._local.convert_features(self._unlabelled.select_sample())
        return adapt_counter(counter, rows, min(self._unlabelled.refresh_index, MAX_SPAN))

    def _fit_blends(self, memory: BlendMemory) -> BlendFit:
        if self._cached_fit is None:
            statistics = self._local.statistics
            fit = fit_cold_start if statistics is None else statistics.fit_blends
            self._cached_fit = fit(memory.list_candidates())
        return self._cached_fit

    def _build_status_tags(self) -> dict[str, str]:
        if self.mode == "none":
            return {}
        tags: dict[str, str] = {MODE_TAG: self.mode}
        if self._memory is not None:
            fit = self._fit_blends(self._memory)
            if fit.gain is not None:
                tags[GAIN_TAG] = f"{fit.gain:.2f}"
            if fit.is_fallback and self.mode == "sharing":
                tags[MODE_TAG] = "fallback"
        return tags
