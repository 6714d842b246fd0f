"""Shares a site's model and store between its callers and its client.

Privacy invariant: no upload depends on a sample that is not on disk. Otherwise a restart could
publish the same block with one sample replaced.
"""

import contextlib
import logging
import math
import threading
import time
from collections.abc import Collection, Iterator, Mapping

import msgspec

from protoblend.protocol.blends import Blend
from protoblend.protocol.spaces import SpaceDefinition
from protoblend.protocol.uploads import Upload, create_upload, downgrade_upload
from protoblend.runtime.forks import register_fork_handler
from protoblend.runtime.memory import release_free_memory
from protoblend.site.client.state import Outbox
from protoblend.site.errors import StateError
from protoblend.site.labels import LabelPeriods, LabelResult
from protoblend.site.model import SiteModel
from protoblend.site.state.content import SiteSettings
from protoblend.site.state.label_import import import_labels
from protoblend.site.state.label_update import label_new_rows
from protoblend.site.state.open_requests import (
    OpenRequestCounter,
    RequestList,
    RequestQuery,
    issue_requests,
)
from protoblend.site.state.store import SiteStore

_logger = logging.getLogger("protoblend.site")


class SavedModel:
    """Thread-safe. A `ClientStorage` whose writes never fail, so rounds outlast a failed disk."""

    def __init__(self, store: SiteStore) -> None:
        self._store = store
        self._has_failed = False
        # The blend that a restart would find.
        self.saved_blend = store.blend
        # The `correction_count` of the last upload that was built, and that entered the outbox.
        self._built_corrections: int | None = None
        self._sent_corrections: int | None = None
        self._request_counter = OpenRequestCounter()
        self._create_locks()
        # A thread that held a lock does not exist in a forked process, which may still count.
        register_fork_handler(self, SavedModel._create_locks)

    def _create_locks(self) -> None:
        # Counting takes only the first lock, so it never waits for the disk or for an import.
        # A thread acquires them in the reverse order.
        self._model_lock = threading.RLock()
        # Keeps `add_samples` from changing the samples from which an import derives the next ones.
        self._samples_lock = threading.RLock()
        self._disk_lock = threading.RLock()

    @contextlib.contextmanager
    def lock_model(self) -> Iterator[SiteModel]:
        with self._model_lock:
            assert self._store.model
            yield self._store.model

    @contextlib.contextmanager
    def lock_samples(self) -> Iterator[SiteModel]:
        """Like `lock_model`, for a caller that changes the samples. Waits for an import."""
        with self._samples_lock, self.lock_model() as model:
            yield model

    @contextlib.contextmanager
    def change_store(self) -> Iterator[SiteStore]:
        """Save when the block ends. A failure is logged, and the next save catches up."""
        self._store.validate_process()
        with self._disk_lock:
            with self._model_lock:
                # The block's arrays may not fit into the free blocks of the last fit.
                release_free_memory()
                yield self._store
            with contextlib.suppress(StateError):
                self.save()
            release_free_memory()

    def save(self) -> None:
        """Raises `StateError`."""
        with self._disk_lock:
            with self._model_lock:
                records, blend = self._store.export_records(), self._store.blend
            try:
                self._store.save(records)
            except StateError as error:
                if not self._has_failed and self._store.is_replaced:
                    _logger.error("%s", error)
                elif not self._has_failed:
                    _logger.error("counting goes on, but a restart loses new labels: %s", error)
                self._has_failed = True
                raise
            if self._has_failed:
                _logger.info("the state is saved again")
            self._has_failed, self.saved_blend = False, blend

    def detect_replacement(self) -> None:
        """If the directory now holds another state, report it and save beside it."""
        with self._disk_lock, contextlib.suppress(StateError):
            if not self._store.is_replaced:
                self._store.detect_replacement()
                if self._store.is_replaced:
                    self._has_failed = False
                    self.save()

    def recover_rows(self) -> None:
        """Do what a killed process has left undone for its last rows. A failure is logged."""
        scan_time = self._store.row_scan_time or math.inf
        self.expire_rows()
        arrivals = sorted(
            (seconds, hour) for hour, seconds in self._store.row_arrival_times.items()
        )
        # A backlog brings many hours at once.
        new_hours = {hour for seconds, hour in arrivals if seconds >= scan_time}
        self.label_new_rows(new_hours | {hour for _, hour in arrivals[-2:]})

    def expire_rows(self) -> None:
        """Erase the rows that are past their retention, without saving. A failure is logged."""
        with self._disk_lock:
            try:
                # Taken before the scan, so that `recover_rows` labels the hours that it finds.
                scan_time = float(time.time())
                self._store.expire_rows()
                self._store.row_scan_time = scan_time
            except OSError as error:
                _logger.error("cannot erase the expired rows: %s", error)

    def label_new_rows(self, hours: Collection[float]) -> None:
        """Apply earlier statements to the rows of `hours`, and save. A failure is logged."""
        store = self._store
        if not hours:
            return
        with self._disk_lock:
            if not store.label_table.statements:
                return
            self.detect_replacement()
            try:
                with self._samples_lock:
                    assert store.row_history
                    if store.is_replaced or not label_new_rows(
                        store, store.row_history, hours, self._model_lock
                    ):
                        return
                with self.lock_model() as model:
                    model.fit()
            except OSError as error:
                _logger.error("cannot read the recorded rows for their labels: %s", error)
            with contextlib.suppress(StateError):
                self.save()

    def save_checkpoint(self) -> None:
        """Save everything, also what can be learned again. A failure is logged."""
        self.expire_rows()
        if self._store.row_history:
            self.label_new_rows(self._store.row_history.take_new_hours(0))
        with self.change_store() as store:
            # The scanned hours have their labels, so the next start need not read them again.
            store.row_scan_time = float(time.time())
            store.require_checkpoint()
        if store.row_history:
            store.row_history.sync_rows()

    @property
    def settings(self) -> SiteSettings:
        return self._store.settings

    @property
    def comparable_upload(self) -> Upload | None:
        return self._store.comparable_upload

    @property
    def has_unsent_corrections(self) -> bool:
        """Whether a label may have changed between `comparable_upload` and the last built one."""
        return self._built_corrections != self._sent_corrections

    def list_definitions(self, requested_keys: Collection[str] = ()) -> list[SpaceDefinition]:
        with self._model_lock:
            return self._store.list_definitions(requested_keys)

    def set_definition(self, key: str, value: str) -> None:
        with self.change_store() as store:
            store.set_definition(key, value)

    def add_labels(self, labels: LabelPeriods) -> LabelResult:
        """Raises `StateError`."""
        self._store.validate_process()
        with self._disk_lock:
            self.detect_replacement()
            self._store.validate_directory()
            with self._samples_lock:
                result = import_labels(self._store, labels, self._model_lock)
            with self.lock_model() as model:
                model.fit()
            self.save()
        return result

    def issue_requests(self, query: RequestQuery) -> RequestList:
        """Raises `StateError` if the rows cannot be read. A failure to save is logged."""
        self._store.validate_process()
        with self._disk_lock:
            result = issue_requests(self._store, query)
            with contextlib.suppress(StateError):
                self.save()
        return result

    def count_open_requests(self) -> int:
        """Return 0 if only labelled rows may affect an upload."""
        with self._disk_lock:
            with self.lock_model() as model:
                if not model.shares_unlabelled_mean:
                    return 0
            return self._request_counter.count_requests(self._store)

    def build_upload(self, tags: Mapping[str, str]) -> Upload:
        """Return the current prototypes or, if they cannot be saved, the last published ones."""
        with self._disk_lock:
            with self.change_store() as store, self.lock_model() as model:
                previous_digest = model.tags_digest
                upload, shares_mean = model.build_upload(tags), model.shares_unlabelled_mean
                corrections = model.sample_store.correction_count
                if previous_digest not in ("", model.tags_digest):
                    store.ignore_earlier_blends()
                if store.has_unnamed_columns:
                    upload = create_upload(upload.space, [], [], [], upload.tags)
            if not self._has_failed:
                self._built_corrections = corrections
                return upload
            previous = self._store.comparable_upload
        if previous is None or previous.space != upload.space or not upload.classes:
            return create_upload(upload.space, [], [], [], upload.tags)
        previous = previous if shares_mean else downgrade_upload(previous, 1)
        return msgspec.structs.replace(previous, tags=upload.tags)

    def read_state(self) -> tuple[Outbox, Blend | None]:
        return self._store.outbox, self._store.blend

    def write_outbox(self, outbox: Outbox) -> None:
        previous_upload = self._store.upload
        # An outcome can wait for the next save: after a crash, the client looks it up again.
        needs_save = outbox.pending or self._store.settings.awaits_receipt
        with self.change_store() if needs_save else self._model_lock:
            self._store.set_outbox(outbox)
            if outbox.pending is not None and outbox.pending is not previous_upload:
                self._sent_corrections = self._built_corrections

    def write_blend(self, blend: Blend) -> None:
        with self.change_store() as store:
            if store.blend is None or blend.round > store.blend.round:
                store.set_blend(blend)
