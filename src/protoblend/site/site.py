"""`Site`: combines the counting model, its durable state and the client."""

import logging
from collections.abc import Mapping, Sequence
from concurrent.futures import Future
from os import PathLike
from typing import Literal, Self

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from protoblend.protocol.blends import Blend, request_compact_blend
from protoblend.protocol.messages import Receipt
from protoblend.protocol.uploads import MODE_TAG, Upload
from protoblend.runtime.memory import share_allocator_arenas
from protoblend.site.client.asynchronous import DEFAULT_TIMEOUT_SECONDS, AsyncSiteClient
from protoblend.site.client.blocking import BackgroundLoop
from protoblend.site.client.outcomes import RoundResult
from protoblend.site.client.tls import CertificateAuthority
from protoblend.site.client.tokens import TokenSource
from protoblend.site.client.transport import Observer
from protoblend.site.encoder import FeatureEncoder, convert_features
from protoblend.site.errors import StateError, raise_problems_as_value_errors
from protoblend.site.model import CountEstimates, SiteModel
from protoblend.site.onnx_encoder import OnnxEncoder, load_encoder
from protoblend.site.rounds import RoundRunner
from protoblend.site.state.saved_model import SavedModel
from protoblend.site.state.store import SiteStore
from protoblend.site.upload_budget import defer_minor_changes

_SENSOR_WARNING = "the sensor is stuck or dead, so its rows get no count"
_MOVED_WARNING = (
    "the rows no longer match the labelled room, so the site has stopped publishing prototypes. "
    "If the device was moved, run `protoblend site reset`"
)

_logger = logging.getLogger("protoblend.site")


class Site:
    """Counts people, learns from labelled samples and takes part in rounds. Thread-safe.

    `encoder` may be the path of an encoder file or an ONNX model. `state_directory` keeps the
    model, the outbox and the last blend; one `Site` at a time may use it. In `mode` "shadow" the
    site receives blends and reports their gain, but counts without them. No count exceeds
    `capacity`. Without `shares_unlabelled_mean`, only labelled rows affect an upload. Counting
    needs neither the network nor a writable disk. See `AsyncSiteClient` for the other parameters.
    """

    def __init__(
        self,
        site_id: str,
        token: TokenSource,
        urls: str | Sequence[str],
        *,
        ca: CertificateAuthority,
        encoder: FeatureEncoder | str | PathLike[str],
        state_directory: str | PathLike[str] | SiteStore,
        tags: Mapping[str, str] | None = None,
        mode: Literal["sharing", "shadow"] = "sharing",
        capacity: int | None = None,
        shares_unlabelled_mean: bool = True,
        observer: Observer | None = None,
        proxy: str | None = None,
    ) -> None:
        if mode not in ("sharing", "shadow"):
            raise ValueError(f"mode is {mode!r}; expected 'sharing' or 'shadow'")
        encoder = load_encoder(encoder) if isinstance(encoder, str | PathLike) else encoder
        self._tags = dict(tags or {})
        with raise_problems_as_value_errors():
            SiteModel(encoder, capacity=capacity).build_upload(self._tags)
        self._store = (
            state_directory
            if isinstance(state_directory, SiteStore)
            else SiteStore(state_directory)
        )
        self.state_directory = self._store.directory
        try:
            self._store.set_site_id(site_id)
            model = _prepare_model(self._store, encoder)
            model.mode, model.capacity = mode, capacity
            model.shares_unlabelled_mean = shares_unlabelled_mean
            self._state = SavedModel(self._store)
            self._client = AsyncSiteClient(
                site_id, token, urls, ca=ca, state_path=self._state, observer=observer, proxy=proxy
            )
            # Saving now repairs a damaged copy, and reports a disk that cannot be written.
            with self._state.change_store():
                pass
        except BaseException:
            self._store.close()
            raise
        self._rounds = RoundRunner(self._client, token, self._build_upload)
        self._background_rounds: Future[None] | None = None
        self._active_warnings: set[str] = set()
        share_allocator_arenas()
        self._loop = BackgroundLoop()

    @property
    def encoder(self) -> FeatureEncoder:
        with self._state.lock_model() as model:
            return model.encoder

    @property
    def can_predict(self) -> bool:
        """Whether the site has a labelled sample or a blend to count with."""
        with self._state.lock_model() as model:
            return model.can_predict

    @property
    def is_moved(self) -> bool:
        """Whether recent rows come from another room than the labelled samples."""
        with self._state.lock_model() as model:
            return model.is_moved

    @property
    def last_blend(self) -> Blend | None:
        return self._client.last_blend

    def add_samples(
        self,
        features: ArrayLike,
        labels: ArrayLike,
        times: ArrayLike | None = None,
        *,
        save: bool = True,
    ) -> int:
        """Learn from ground-truth samples, and return how many were new.

        With `save=False`, call `save` after the last batch. After a `StateError` the samples are in
        use, and the next save that succeeds includes them.
        """
        with self._state.lock_model() as model:
            if len(indices := np.flatnonzero(_find_invalid_rows(model, features))):
                raise ValueError(f"the encoder's output for features[{indices[0]}] is not finite")
            new_sample_count = model.add_samples(features, labels, times)
        if save:
            self.save()
        return new_sample_count

    def add_unlabelled_rows(self, features: ArrayLike) -> None:
        """Adapt to unlabelled rows without counting them, as a site must before its first blend."""
        with self._state.lock_model() as model:
            self._add_unlabelled_rows(model, features)

    def predict(self, features: ArrayLike) -> NDArray[np.int64]:
        """Return the count for each row of `features`. Raises `ValueError` unless `can_predict`.

        The counter also adapts to these rows, which stay at the site and never become labels. If
        some come from a stuck or dead sensor, the result is a masked array without their counts.
        """
        with self._state.lock_model() as model:
            is_faulty = self._add_unlabelled_rows(model, features)
            _require_counter(model)
            return _mask_counts(model.predict(features), is_faulty)

    def predict_interval(self, features: ArrayLike) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        """Return the inclusive bounds of each row's 80% interval. The counter does not adapt."""
        with self._state.lock_model() as model:
            _require_counter(model)
            is_faulty = model.find_sensor_faults(features) | _find_invalid_rows(model, features)
            low, high = model.predict_interval(features)
        return _mask_counts(low, is_faulty), _mask_counts(high, is_faulty)

    def predict_in_order(self, features: ArrayLike) -> NDArray[np.int64]:
        """Return what `predict` gives for one row at a time: no count depends on a later row."""
        return self.estimate_counts(features).counts

    def estimate_counts(self, features: ArrayLike) -> CountEstimates:
        """Return the counts of `predict_in_order`, with their 80% intervals."""
        with self._state.lock_model() as model:
            _require_counter(model)
            rows = convert_features(features, model.encoder.feature_count)
            estimates, is_faulty = np.empty((3, len(rows)), np.int64), np.empty(len(rows), bool)
            start = 0
            while start < len(rows):
                # The row that causes an adaptation goes alone, after the rows before it.
                batch = slice(start, start + max(model.count_rows_until_adaptation() - 1, 1))
                is_faulty[batch] = self._add_unlabelled_rows(model, rows[batch])
                estimates[:, batch] = model.estimate_counts(rows[batch])
                start = batch.stop
        return CountEstimates(*(_mask_counts(values, is_faulty) for values in estimates))

    def select_features(self, indices: Sequence[int]) -> None:
        """Keep only these columns of every sample, and switch to their default encoder."""
        with self._state.change_store() as store:
            store.select_features(indices)

    def save(self) -> None:
        """Write all changes to the state directory. Raises `StateError`."""
        self._state.save()

    def fetch_blend(self, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> Blend | None:
        """Learn from the site's newest blend, without waiting for a close."""
        return self._loop.run(self._client.fetch_blend(timeout_seconds))

    def send_upload(self, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> Receipt:
        """Send the current prototypes, without waiting for their blend."""
        return self._loop.run(self._rounds.send_upload(timeout_seconds))

    def run_round(self, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> RoundResult:
        """Send the current prototypes, wait for the round to close and learn from the blend."""
        return self._loop.run(self._rounds.run_round(timeout_seconds))

    def start(self) -> None:
        """Take part in every round from a background thread. Failures are logged and retried."""
        if self._background_rounds is None:
            self._background_rounds = self._loop.submit(self._rounds.run_rounds())

    def stop(self) -> None:
        """End the background rounds."""
        if self._background_rounds:
            self._background_rounds.cancel()
            self._background_rounds = None

    def close(self) -> None:
        self._loop.close(self._client)
        self._store.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _add_unlabelled_rows(self, model: SiteModel, features: ArrayLike) -> NDArray[np.bool_]:
        """Returns which rows must get no count."""
        rows = convert_features(features, model.encoder.feature_count)
        is_faulty = _find_invalid_rows(model, rows)
        valid_rows = rows[~is_faulty]
        is_faulty[~is_faulty] = model.find_sensor_faults(valid_rows)
        model.add_unlabelled_rows(valid_rows)
        self._set_warning(_SENSOR_WARNING, bool(is_faulty.any()))
        self._set_warning(_MOVED_WARNING, model.is_moved)
        return is_faulty

    def _set_warning(self, message: str, is_active: bool) -> None:
        """Log `message` once each time that its condition begins."""
        if not is_active:
            self._active_warnings.discard(message)
        elif message not in self._active_warnings:
            self._active_warnings.add(message)
            _logger.warning(message)

    def _build_upload(self, is_periodic: bool) -> Upload:
        upload = self._state.build_upload(self._tags)
        if is_periodic:
            upload = defer_minor_changes(upload, self._store.upload)
        if self._client.schedule.has_foreign_upload:
            upload = msgspec.structs.replace(upload, tags=upload.tags | {MODE_TAG: "duplicate"})
        return request_compact_blend(upload, self.last_blend)


def _prepare_model(store: SiteStore, encoder: FeatureEncoder) -> SiteModel:
    model = store.model
    if model is None:
        store.replace_model(model := SiteModel(encoder))
    elif model.encoder.feature_count != encoder.feature_count and not model.can_predict:
        store.replace_model(model := model.create_successor(encoder))
    elif model.encoder.space != encoder.space:
        try:
            model.set_encoder(encoder)
        except ValueError as error:
            raise StateError(f"cannot use the model in {store.directory}: {error}") from error
    return model


def _require_counter(model: SiteModel) -> None:
    if not model.can_predict:
        raise ValueError("the site has neither a labelled sample nor a blend to count with")


def _find_invalid_rows(model: SiteModel, features: ArrayLike) -> NDArray[np.bool_]:
    if isinstance(model.encoder, OnnxEncoder):
        return model.encoder.find_invalid_rows(features)
    return np.zeros(np.shape(features)[:1], bool)


def _mask_counts(counts: NDArray[np.int64], is_faulty: NDArray[np.bool_]) -> NDArray[np.int64]:
    if not is_faulty.any():
        return counts
    return np.ma.MaskedArray(np.where(is_faulty, -1, counts), is_faulty, fill_value=-1)
