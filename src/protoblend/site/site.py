"""`Site`: combines the counting model, its durable state and the client."""

import logging
import time
from collections.abc import Mapping, Sequence
from concurrent.futures import Future
from datetime import tzinfo
from os import PathLike
from typing import Literal, Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

from protoblend.protocol.blends import Blend
from protoblend.protocol.messages import Receipt
from protoblend.site.client.asynchronous import DEFAULT_TIMEOUT_SECONDS, AsyncSiteClient
from protoblend.site.client.blocking import BackgroundLoop
from protoblend.site.client.outcomes import RoundResult
from protoblend.site.client.tls import CertificateAuthority
from protoblend.site.client.tokens import TokenSource
from protoblend.site.client.transport import Observer
from protoblend.site.encoder import FeatureEncoder, convert_features
from protoblend.site.errors import raise_problems_as_value_errors
from protoblend.site.joining import Joiner, JoinToken
from protoblend.site.label_requests import LabelRequest
from protoblend.site.labels import (
    DEFAULT_MAX_HOLD_SECONDS,
    LabelResult,
    convert_times,
    create_periods,
)
from protoblend.site.model import CountEstimates, SiteModel
from protoblend.site.onnx_encoder import load_encoder
from protoblend.site.options import SiteOptions
from protoblend.site.rounds import RoundRunner
from protoblend.site.samples.keys import SampleIds
from protoblend.site.spaces import normalize_names, validate_column_order
from protoblend.site.state.maintenance import run_maintenance
from protoblend.site.state.migration import remove_learned_rows
from protoblend.site.state.open_requests import RequestQuery
from protoblend.site.state.saved_model import SavedModel
from protoblend.site.state.store import SiteStore

_SENSOR_WARNING = "the sensor is stuck or dead, so its rows get no count"
_IGNORED_SAMPLES_WARNING = (
    "some labelled samples are not used, because their rows look like those of a dead or corrupt "
    "sensor: they have one value in every feature, or a value far outside its feature's range"
)
_SHADOW_WARNING = "the site has a blend but no label, and counts without its blend in shadow mode"
_MOVED_WARNING = (
    "the rows no longer match the labelled room, so the site has stopped publishing prototypes. "
    "If the device was moved, run `protoblend site reset`"
)
_UNNAMED_WARNING = (
    "the site shares nothing and uses no new blend, because nothing shows that its columns are in "
    "the order of other sites' columns. Pass feature_names, with a name for each column"
)

_logger = logging.getLogger("protoblend.site")


class Site:
    """Counts people, learns from labelled samples and takes part in rounds. Thread-safe.

    A forked process can count with the site that it inherits, but neither learn labels nor send.

    `encoder` may be the path of an encoder file or an ONNX model. `state_directory` keeps the
    model, the outbox and the last blend; one `Site` at a time may use it. In `mode` "shadow" the
    site receives blends and reports their gain, but counts without them. No count exceeds
    `capacity`. Without `shares_unlabelled_mean`, only labelled rows affect an upload. Counting
    needs neither the network nor a writable disk. With `feature_names`, the site shares only with
    sites that have these features, in any order; without them, it shares nothing unless the encoder
    is trained. `renamed_features` maps saved names to their new ones. See `AsyncSiteClient` for the
    other parameters.

    With a `JoinToken` as `token`, the site enrolls itself once. The cluster's settings for the site
    win over `tags`, `mode` and `capacity`.

    The methods that adapt to rows also record them for `add_labels`. Their `times` are Unix
    seconds, by default the present; a row whose time is NaN is not recorded.
    """

    def __init__(
        self,
        site_id: str,
        token: TokenSource | JoinToken,
        urls: str | Sequence[str],
        *,
        ca: CertificateAuthority,
        encoder: FeatureEncoder | str | PathLike[str],
        state_directory: str | PathLike[str] | SiteStore,
        tags: Mapping[str, str] | None = None,
        mode: Literal["sharing", "shadow"] = "sharing",
        capacity: int | None = None,
        shares_unlabelled_mean: bool = True,
        feature_names: Sequence[str] | None = None,
        renamed_features: Mapping[str, str] | None = None,
        observer: Observer | None = None,
        proxy: str | None = None,
    ) -> None:
        if mode not in ("sharing", "shadow"):
            raise ValueError(f"mode is {mode!r}; expected 'sharing' or 'shadow'")
        # An array or the columns of a data frame have no truth value.
        feature_names = [] if feature_names is None else [str(name) for name in feature_names]
        encoder = load_encoder(encoder) if isinstance(encoder, str | PathLike) else encoder
        if (
            feature_names
            and not len({*normalize_names(feature_names)})
            == len(feature_names)
            == encoder.feature_count
        ):
            raise ValueError(
                f"feature_names must be {encoder.feature_count} distinct names, ignoring case"
            )
        site_id = _convert_text(site_id)
        tags = {_convert_text(key): _convert_text(value) for key, value in dict(tags or {}).items()}
        with raise_problems_as_value_errors():
            SiteModel(encoder, capacity=capacity).build_upload(tags)
        self._store = (
            state_directory
            if isinstance(state_directory, SiteStore)
            else SiteStore(state_directory)
        )
        self.state_directory = self._store.directory
        try:
            self._store.set_site_id(site_id)
            if feature_names:
                self._store.rename_features(renamed_features or {}, feature_names)
                self._store.set_feature_names(feature_names)
            self._store.set_encoder(encoder)
            if self._store.has_unnamed_columns:
                _logger.warning(_UNNAMED_WARNING)
                self._store.ignore_earlier_blends()
            self._state = SavedModel(self._store)
            with self._state.lock_model() as model:
                model.shares_unlabelled_mean = shares_unlabelled_mean
            self._state.recover_rows()
            if isinstance(token, JoinToken):
                token = Joiner(site_id, token, self.state_directory)
            self._client = AsyncSiteClient(
                site_id, token, urls, ca=ca, state_path=self._state, observer=observer, proxy=proxy
            )
            # It saves, which repairs a damaged copy and reports a disk that cannot be written.
            options = SiteOptions(tags, mode, capacity)
            self._rounds = RoundRunner(self._client, token, self._state, options)
        except BaseException:
            self._store.close()
            raise
        self._background_rounds: Future[None] | None = None
        self._active_warnings: set[str] = set()
        # Without names, those of the first data frame.
        self._column_names = self._store.settings.feature_names
        self._loop = BackgroundLoop()
        self._loop.submit(run_maintenance(self._state, self._store))

    @property
    def encoder(self) -> FeatureEncoder:
        with self._state.lock_model():
            return self._store.encoder

    @property
    def space(self) -> str:
        """The space of the site's uploads. The cluster may assign another before the first one."""
        with self._state.lock_model() as model:
            return model.encoder.space

    @property
    def options(self) -> SiteOptions:
        """The `tags`, `mode` and `capacity` in use, with the cluster's settings applied."""
        return self._rounds.options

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
        """The newest blend, unless a restart would return to an older one that is on disk."""
        blend = self._client.last_blend
        return self._state.saved_blend if self._is_ahead_of_disk(blend) else blend

    def add_samples(
        self,
        features: ArrayLike,
        labels: ArrayLike,
        times: ArrayLike | None = None,
        *,
        ids: SampleIds | None = None,
        save: bool = True,
    ) -> int:
        """Learn from ground-truth samples, and return how many were new or corrected.

        A sample is identified by its one of `ids`, or else by its features and time.
        With `save=False`, call `save` after the last batch. After a `StateError` the samples are in
        use, and the next save that succeeds includes them.
        """
        self._store.validate_process()
        self._validate_columns(features)
        with self._state.lock_samples() as model:
            if self._store.legacy_row_digests and ids is None:
                features, labels, times = remove_learned_rows(
                    model, self._store.legacy_row_digests, features, labels, times
                )
            new_sample_count = model.add_samples(features, labels, times, ids=ids)
        if save:
            self.save()
        return new_sample_count

    def add_labels(
        self,
        times: ArrayLike,
        labels: ArrayLike,
        end_times: ArrayLike | None = None,
        *,
        max_hold_seconds: float = DEFAULT_MAX_HOLD_SECONDS,
        source: str | PathLike[str] | None = None,
        replace: bool = False,
    ) -> LabelResult:
        """Learn from the true counts of periods in the last 7 days, and save.

        Without `end_times`, a label holds until the next, for at most `max_hold_seconds`. A label
        of None only ends the previous one. Repeating a call changes nothing, and another label for
        a row corrects it. A call with a `source` also removes that source's earlier labels within
        its span, or all of them with `replace`. Their rows return to any label of another source.
        """
        periods = create_periods(times, labels, end_times, max_hold_seconds, source, replace)
        return self._state.add_labels(periods)

    def get_label_requests(self, count: int | None = None) -> list[LabelRequest]:
        """Return the recorded periods whose true counts would teach the most, in order of time.

        Without `count`, these are the open requests, which are worth asking. Pass the answers to
        `add_labels`, with each request's `start` and `end`. Raises `StateError`.
        """
        return self._state.issue_requests(RequestQuery(count)).requests

    def add_unlabelled_rows(self, features: ArrayLike, times: ArrayLike | None = None) -> None:
        """Adapt to unlabelled rows without counting them, as a site must before its first blend."""
        with self._state.lock_model() as model:
            rows, seconds = self._convert_rows(model, features, times)
            is_faulty = model.find_sensor_faults(rows)
            model.add_unlabelled_rows(rows)
            self._record_rows(model, rows, seconds, is_faulty)

    def predict(self, features: ArrayLike, times: ArrayLike | None = None) -> NDArray[np.int64]:
        """Return the count for each row of `features`. Raises `ValueError` unless `can_predict`.

        The counter also adapts to these rows, which stay at the site. If some come from a stuck or
        dead sensor, the result is a masked array without their counts.
        """
        with self._state.lock_model() as model:
            if not model.can_predict:
                # The site finds its peers with these rows.
                self.add_unlabelled_rows(features, times)
            return self._count_rows(features, times, in_order=False).counts

    def predict_interval(self, features: ArrayLike) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        """Return the inclusive bounds of each row's 80% interval. The counter does not adapt."""
        with self._state.lock_model() as model:
            _require_counter(model)
            self._validate_columns(features)
            estimates = model.estimate_counts(features)
        is_faulty = estimates.status == "stuck"
        return _mask_counts(estimates.low, is_faulty), _mask_counts(estimates.high, is_faulty)

    def predict_in_order(
        self, features: ArrayLike, times: ArrayLike | None = None
    ) -> NDArray[np.int64]:
        """Return the counts of `estimate_counts`."""
        return self.estimate_counts(features, times).counts

    def estimate_counts(
        self, features: ArrayLike, times: ArrayLike | None = None
    ) -> CountEstimates:
        """Count the sensor's next rows. No count, interval or status depends on a later row."""
        return self._count_rows(features, times, in_order=True)

    def set_sensor_silent(self, is_silent: bool) -> None:
        """While the sensor sends no rows, uploads have the status `no_data`."""
        self._rounds.is_sensor_silent = is_silent

    def set_naive_times(self, has_naive_times: bool, time_zone: tzinfo | None = None) -> None:
        """Save whether the next rows' times are those of an unknown zone, read as UTC.

        `time_zone` is the zone of earlier such rows, which keeps them available for labels.
        """
        with self._state.change_store() as store:
            store.set_naive_times(has_naive_times, time_zone)

    def save(self) -> None:
        """Write the new samples to the state directory. Raises `StateError`."""
        self._state.save()

    def save_checkpoint(self) -> None:
        """Also write the recent rows, as `close` does. A failure is logged."""
        if not (self._store.is_closed or self._store.is_inherited):
            self._state.save_checkpoint()

    def fetch_blend(self, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> Blend | None:
        """Learn from the site's newest blend, without waiting for a close.

        Like `run_round`, raises `StateError` if the blend cannot replace an older one on disk.
        """
        blend = self._loop.run(self._rounds.fetch_blend(timeout_seconds))
        if self._is_ahead_of_disk(blend):
            self.save()
        return blend

    def send_upload(self, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> Receipt:
        """Send the current prototypes, without waiting for their blend."""
        return self._loop.run(self._rounds.send_upload(timeout_seconds))

    def run_round(self, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> RoundResult:
        """Send the current prototypes, wait for the round to close and learn from the blend."""
        result = self._loop.run(self._rounds.run_round(timeout_seconds))
        if self._is_ahead_of_disk(result.blend):
            self.save()
        return result

    def start(self) -> None:
        """Take part in every round from a background thread. Failures are logged and retried."""
        self._store.validate_process()
        if self._background_rounds is None or self._background_rounds.done():
            self._background_rounds = self._loop.submit(self._rounds.run_rounds())

    def stop(self) -> None:
        """End the background rounds."""
        if self._background_rounds and not self._store.is_inherited:
            self._background_rounds.cancel()
            self._background_rounds = None

    def close(self) -> None:
        try:
            self._loop.close(self._client)
            self.save_checkpoint()
        finally:
            self._store.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _is_ahead_of_disk(self, blend: Blend | None) -> bool:
        saved_blend = self._state.saved_blend
        return bool(blend and saved_blend and saved_blend.round < blend.round)

    def _count_rows(
        self, features: ArrayLike, times: ArrayLike | None, *, in_order: bool
    ) -> CountEstimates:
        with self._state.lock_model() as model:
            _require_counter(model)
            rows, seconds = self._convert_rows(model, features, times)
            estimates = model.count_rows(rows, in_order=in_order)
            is_faulty = estimates.status == "stuck"
            self._record_rows(model, rows, seconds, is_faulty)
        counts, low, high = (_mask_counts(values, is_faulty) for values in estimates)
        return CountEstimates(counts, low, high, estimates.status)

    def _convert_rows(
        self, model: SiteModel, features: ArrayLike, times: ArrayLike | None
    ) -> tuple[NDArray[np.float32], NDArray[np.float64]]:
        self._validate_columns(features)
        rows = convert_features(features, model.encoder.feature_count)
        times = np.full(len(rows), time.time()) if times is None else times
        return rows, convert_times("times", times, len(rows))

    def _validate_columns(self, features: ArrayLike) -> None:
        """Check the order of a data frame. One of another width fails later."""
        names = list(getattr(features, "columns", ()))
        is_named = names and all(isinstance(name, str) for name in names)
        if is_named and len(names) == self.encoder.feature_count:
            self._column_names = self._column_names or names
            if names != self._column_names:
                validate_column_order(names, self._column_names)

    def _record_rows(
        self,
        model: SiteModel,
        rows: NDArray[np.float32],
        times: NDArray[np.float64],
        is_faulty: NDArray[np.bool_],
    ) -> None:
        assert self._store.row_history
        if not self._store.is_inherited:
            self._store.row_history.add_rows(rows, np.where(is_faulty, np.nan, times))
        self._set_warning(_SENSOR_WARNING, bool(is_faulty.any()))
        self._set_warning(_MOVED_WARNING, model.is_moved)
        self._set_warning(_IGNORED_SAMPLES_WARNING, model.ignored_sample_count > 0)
        self._set_warning(_SHADOW_WARNING, model.has_blend and not model.can_predict)

    def _set_warning(self, message: str, is_active: bool) -> None:
        """Log `message` once each time that its condition begins."""
        if not is_active:
            self._active_warnings.discard(message)
        elif message not in self._active_warnings:
            self._active_warnings.add(message)
            _logger.warning(message)


def _convert_text(value: str) -> str:
    """The state cannot store a subclass of `str`, such as NumPy's. Other types fail later."""
    return "".join(value) if isinstance(value, str) else value


def _require_counter(model: SiteModel) -> None:
    if model.can_predict:
        return
    if model.has_blend:
        raise ValueError(_SHADOW_WARNING)
    raise ValueError("the site has neither a labelled sample nor a blend to count with")


def _mask_counts(counts: NDArray[np.int64], is_faulty: NDArray[np.bool_]) -> NDArray[np.int64]:
    if not is_faulty.any():
        return counts
    return np.ma.MaskedArray(np.where(is_faulty, -1, counts), is_faulty, fill_value=-1)
