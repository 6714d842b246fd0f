"""A whole site: the model that counts, joined to the client that shares its prototypes."""

import asyncio
import fcntl
import logging
import random
import threading
from collections.abc import Mapping, Sequence
from concurrent.futures import Future
from os import PathLike
from pathlib import Path
from typing import BinaryIO, Literal, Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

from protoblend.protocol.blends import Blend
from protoblend.protocol.messages import Receipt
from protoblend.protocol.uploads import Upload
from protoblend.site.client.asynchronous import DEFAULT_TIMEOUT_SECONDS, AsyncSiteClient
from protoblend.site.client.blocking import BackgroundLoop
from protoblend.site.client.outcomes import RoundResult
from protoblend.site.client.tls import CertificateAuthority
from protoblend.site.client.transport import Observer
from protoblend.site.encoder import Encoder, convert_features
from protoblend.site.errors import (
    ClusterUnavailableError,
    SiteError,
    StateError,
    raise_problems_as_value_errors,
)
from protoblend.site.model.estimator import SiteModel

# After a failure that needs an operator, such as a revoked token or a full disk.
ERROR_DELAY_SECONDS = 60.0

_logger = logging.getLogger("protoblend.site")


class Site:
    """Counts people, learns from labelled samples and takes part in rounds. Thread-safe.

    `state_directory` keeps the model, the outbox and the last blend; one `Site` at a time may use
    it. In `mode` "shadow" the site receives blends and reports their gain, but counts without
    them. `add_samples` and `predict` never need the network. See `AsyncSiteClient` for the other
    parameters.
    """

    def __init__(
        self,
        site_id: str,
        token: str,
        urls: str | Sequence[str],
        *,
        ca: CertificateAuthority,
        encoder: Encoder,
        state_directory: str | PathLike[str],
        tags: Mapping[str, str] | None = None,
        mode: Literal["sharing", "shadow"] = "sharing",
        observer: Observer | None = None,
    ) -> None:
        if mode not in ("sharing", "shadow"):
            raise ValueError(f"mode is {mode!r}; expected 'sharing' or 'shadow'")
        self._tags = dict(tags or {})
        with raise_problems_as_value_errors():
            SiteModel(encoder).build_upload(self._tags)
        self.encoder = encoder
        self.state_directory = directory = Path(state_directory)
        self._model_path = directory / "model.npz"
        self._model_lock = threading.RLock()
        self._lock_file = _lock_directory(directory)
        try:
            state_path = directory / "client.sqlite"
            self._client = AsyncSiteClient(
                site_id, token, urls, ca=ca, state_path=state_path, observer=observer
            )
            self._model = _load_model(self._model_path, encoder)
            self._model.mode = mode
            # The process may have stopped between saving a blend and saving the model.
            if self._client.last_blend:
                self._model.apply_blend(self._client.last_blend)
        except BaseException:
            self._lock_file.close()
            raise
        self._may_have_missed_blend = True
        self._background_rounds: Future[None] | None = None
        self._loop = BackgroundLoop()

    @property
    def can_predict(self) -> bool:
        """Whether the site has a labelled sample or a blend to count with."""
        with self._model_lock:
            return self._model.can_predict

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
    ) -> None:
        """Learn from ground-truth samples. With `save=False`, call `save` after the last batch."""
        with self._model_lock:
            self._model.add_samples(features, labels, times)
            if save:
                self.save()

    def predict(self, features: ArrayLike) -> NDArray[np.int64]:
        """Return the count for each row of `features`. Raises `ValueError` unless `can_predict`.

        The counter also adapts to these rows, which stay at the site and never become labels.
        """
        with self._model_lock:
            if not self._model.can_predict:
                raise ValueError("the site has neither a labelled sample nor a blend to count with")
            self._model.add_unlabelled_rows(features)
            return self._model.predict(features)

    def predict_in_order(self, features: ArrayLike) -> NDArray[np.int64]:
        """Return what `predict` gives for one row at a time: no count depends on a later row."""
        rows = convert_features(features, self.encoder.feature_count)
        counts = [np.empty(0, np.int64)]
        with self._model_lock:
            while len(rows):
                # The row that causes an adaptation goes alone, after the rows before it.
                row_count = max(self._model.count_rows_until_adaptation() - 1, 1)
                counts.append(self.predict(rows[:row_count]))
                rows = rows[row_count:]
        return np.concatenate(counts)

    def save(self) -> None:
        """Write the model to the state directory."""
        with self._model_lock:
            try:
                self._model.save(self._model_path)
            except OSError as error:
                raise StateError(f"cannot write model file {self._model_path}: {error}") from error

    def fetch_blend(self, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> Blend | None:
        """Learn from the site's newest blend, without waiting for a close."""
        return self._apply_blend(self._loop.run(self._client.fetch_blend(timeout_seconds)))

    def send_upload(self, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> Receipt:
        """Send the current prototypes, without waiting for their blend."""
        self._may_have_missed_blend = True
        return self._loop.run(self._client.send_upload(self._build_upload, timeout_seconds))

    def run_round(self, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> RoundResult:
        """Send the current prototypes, wait for the round to close and learn from the blend."""
        return self._loop.run(self._run_round(timeout_seconds))

    def start(self) -> None:
        """Take part in every round from a background thread. Failures are logged and retried."""
        if self._background_rounds is None:
            self._background_rounds = self._loop.submit(self._run_rounds())

    def stop(self) -> None:
        """End the background rounds."""
        if self._background_rounds:
            self._background_rounds.cancel()
            self._background_rounds = None

    def close(self) -> None:
        self._loop.close(self._client)
        self._lock_file.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    async def _run_round(self, timeout_seconds: float) -> RoundResult:
        if self._may_have_missed_blend:
            self._apply_blend(await self._client.fetch_blend(timeout_seconds))
        self._may_have_missed_blend = True
        result = await self._client.run_round(self._build_upload, timeout_seconds)
        self._apply_blend(result.blend)
        self._may_have_missed_blend = False
        return result

    async def _run_rounds(self) -> None:
        while True:
            try:
                blend = (await self._run_round(DEFAULT_TIMEOUT_SECONDS)).blend
                _logger.info("round %d: blend with %d classes", blend.round, len(blend.classes))
                # Random delays keep a fleet's requests away from the delivery of its blends.
                await asyncio.sleep(random.uniform(0, 1))
                current = await self._client.get_current_round()
                await asyncio.sleep(random.uniform(0, current.seconds_until_close / 2))
            except ClusterUnavailableError as error:
                _logger.warning("offline, counting with the saved model: %s", error)
            except Exception as error:
                _logger.error("round failed: %s", error, exc_info=not isinstance(error, SiteError))
                await asyncio.sleep(ERROR_DELAY_SECONDS)

    def _build_upload(self) -> Upload:
        # The model records what it has published. Saving that first keeps uploads from before and
        # after a crash from differing by fewer samples than the privacy rule allows.
        with self._model_lock:
            upload = self._model.build_upload(self._tags)
            self.save()
        return upload

    def _apply_blend(self, blend: Blend | None) -> Blend | None:
        if blend:
            with self._model_lock:
                self._model.apply_blend(blend)
                self.save()
        return blend


def _lock_directory(directory: Path) -> BinaryIO:
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        lock_file = (directory / "lock").open("wb")
    except OSError as error:
        raise StateError(f"cannot use state directory {directory}: {error}") from error
    try:
        fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        lock_file.close()
        raise StateError(f"state directory {directory} is in use by another site") from None
    return lock_file


def _load_model(path: Path, encoder: Encoder) -> SiteModel:
    if not path.exists():
        return SiteModel(encoder)
    try:
        model = SiteModel.load(path)
        if model.encoder.space != encoder.space:
            model.set_encoder(encoder)
    except (OSError, ValueError) as error:
        raise StateError(f"cannot use model file {path}: {error}") from error
    return model
