"""A site's state directory, and the changes that its content can undergo.

Every save is one transaction over all of it.
"""

import contextlib
import dataclasses
import functools
import logging
import math
import os
import re
from collections.abc import Callable, Collection, Mapping, Sequence
from datetime import tzinfo
from os import PathLike
from pathlib import Path
from typing import Self

import numpy as np

from protoblend.protocol.limits import MAX_INTEGER
from protoblend.protocol.spaces import SpaceDefinition
from protoblend.protocol.uploads import HARDWARE_TAG, ROOM_TYPE_TAG, Upload
from protoblend.site import spaces
from protoblend.site.arrays import Floats
from protoblend.site.client.state import Outbox
from protoblend.site.encoder import (
    Encoder,
    FeatureEncoder,
    has_trained_weights,
    is_default_encoder,
    is_untrained_encoder,
)
from protoblend.site.errors import StateError, validate_process
from protoblend.site.labels import convert_from_wall_clock, convert_to_clock_times
from protoblend.site.model import SiteModel
from protoblend.site.model.estimator import compute_tags_digest
from protoblend.site.state.content import SiteContent, SiteSettings
from protoblend.site.state.directory_lock import LOCK_FILE_NAME, DirectoryLock
from protoblend.site.state.label_table import LabelTable
from protoblend.site.state.migration import LEGACY_FILE_NAMES, LegacyStateFiles
from protoblend.site.state.record_log import FILE_NAMES, RecordLog, archive_file
from protoblend.site.state.row_history import SCAN_INTERVAL_SECONDS, RowHistory
from protoblend.site.state.unmerged import (
    create_unmerged_log,
    describe_loaded_state,
    load_unmerged_logs,
    merge_unmerged_logs,
    save_unmerged_log,
)

_logger = logging.getLogger("protoblend.site")


def has_state_files(directory: Path) -> bool:
    """Return whether a site of any version has used `directory`."""
    names = (LOCK_FILE_NAME, *FILE_NAMES, *LEGACY_FILE_NAMES)
    return any(os.path.lexists(directory / name) for name in names)


class SiteStore(SiteContent):
    """Holds the directory's lock. Change the attributes, then call `save`. Not thread-safe.

    Opening writes nothing but the lock file, and succeeds without it on a read-only disk. It waits
    for a store that `is_temporary`, such as that of an import of labels.
    """

    def __init__(self, directory: str | PathLike[str], *, is_temporary: bool = False) -> None:
        super().__init__()
        # The program may change its working directory later.
        self.directory = Path(directory).absolute()
        # Present with the model.
        self.row_history: RowHistory | None = None
        self._log = RecordLog(self.directory)
        self._legacy_files: LegacyStateFiles | None = LegacyStateFiles(self.directory)
        self._lock = DirectoryLock(self.directory, is_temporary=is_temporary)
        self._process_id = os.getpid()
        # Set once the directory holds another state than this one.
        self._unmerged_log: RecordLog | None = None
        self.is_closed = False
        try:
            with contextlib.suppress(OSError):
                self._lock.acquire()
            self._load_state(self._legacy_files)
            self._merged_paths = merge_unmerged_logs(load_unmerged_logs(self.directory), self)
            self._loaded_records = describe_loaded_state(self)
            if self.model:
                self._open_row_history(self.model)
        except BaseException:
            self.close()
            raise

    def set_site_id(self, site_id: str) -> None:
        if self.settings.site_id not in (None, site_id):
            raise StateError(
                f"state directory {self.directory} belongs to site {self.settings.site_id!r}, not "
                f"{site_id!r}; to rename the site, run `protoblend site reset --keep-labels`"
            )
        self.settings.site_id = site_id

    def set_feature_names(self, names: list[str], *, is_rename: bool = False) -> None:
        """Raises `StateError` unless each saved column provably keeps its index.

        With `is_rename`, the caller declares that new names have the indices of the old ones.
        """
        saved_names = self.settings.feature_names or names
        keys, saved_keys = map(spaces.normalize_names, (names, saved_names))
        # All names may have another prefix or suffix, such as a unit.
        stems, saved_stems = map(_remove_common_affixes, (keys, saved_keys))
        if set(stems) == set(saved_stems):
            keys_by_stem = dict(zip(saved_stems, saved_keys, strict=True))
            keys = [keys_by_stem[stem] for stem in stems]
        indices = {name: index for index, name in enumerate(saved_keys)}
        pairs = zip(keys, saved_keys, strict=False)
        changed_names = [name for name, saved_name in pairs if name != saved_name]
        if len(names) == len(saved_names):
            if moved_names := [name for name in changed_names if name in indices]:
                raise StateError(
                    f"the samples in {self.directory} have their features in another order, which "
                    f"starts with {saved_names[:5]}, and has {moved_names[0]!r} at index "
                    f"{indices[moved_names[0]]}; pass the features in that order, with a renamed "
                    "one at its old index. To give a feature another one's name, rename that one "
                    "first"
                )
            if len(changed_names) > 1 and not is_rename:
                raise StateError(
                    f"{len(changed_names)} feature names, such as {changed_names[0]!r}, are not "
                    f"those of the state in {self.directory}, which start with {saved_names[:5]}. "
                    "Pass renamed_features, which maps each old name to its new one"
                )
        self.settings.feature_names = names

    def rename_features(self, new_names: Mapping[str, str], names: list[str]) -> None:
        """Replace the saved names that are keys of `new_names`, unless they are already `names`."""
        if (saved_names := self.settings.feature_names) and saved_names != names:
            self.settings.feature_names = [new_names.get(name, name) for name in saved_names]

    def set_naive_times(self, has_naive_times: bool, time_zone: tzinfo | None = None) -> None:
        """The next save converts recorded rows of the other kind of time, or else retires them.

        `time_zone` is that of the times without an offset, which are the recorded or the next ones.
        """
        if has_naive_times == self.settings.has_naive_times:
            return
        self.settings.has_naive_times, self.settings.row_clock_offset = has_naive_times, None
        if self.model and time_zone:
            convert = convert_to_clock_times if has_naive_times else convert_from_wall_clock
            self._convert_times(functools.partial(convert, time_zone=time_zone))
        elif self.model:
            self.settings.row_time_zone = None
            if self.row_arrival_times:
                _logger.warning(
                    "the rows' times %s an offset now, so no label matches the earlier rows",
                    "lack" if has_naive_times else "have",
                )
            self._retire_rows(self.model)

    def expire_rows(self) -> None:
        """Erase the recorded rows that are past their retention. Raises `OSError`."""
        if self.row_history and not self.is_inherited:
            self.row_arrival_times = self.row_history.expire_rows(
                self.row_arrival_times, (self.row_scan_time or math.inf) + SCAN_INTERVAL_SECONDS
            )

    def set_outbox(self, outbox: Outbox) -> None:
        self.outbox, settings, receipt = outbox, self.settings, outbox.last_receipt
        if outbox.pending and outbox.pending is not self.upload:
            self.upload = outbox.pending
            is_waiting = settings.awaits_receipt or settings.min_blend_round > outbox.round
            if is_waiting and not self.has_unnamed_columns:
                settings.min_blend_round, settings.awaits_receipt = outbox.round, True
        is_effective = receipt and (receipt.round, receipt.sequence) == (
            outbox.round,
            outbox.sequence,
        )
        if settings.awaits_receipt and is_effective:
            settings.awaits_receipt = False
            self.set_blend(self.blend)

    def drop_foreign_blends(self, tags: Mapping[str, str]) -> None:
        """Use no blend that answered another device, room type or hardware than `tags` name."""
        assert self.model
        previous_tags = self.upload.tags if self.upload else {}
        names = {ROOM_TYPE_TAG, HARDWARE_TAG} & tags.keys() & previous_tags.keys()
        if any(_fold_tag(tags, name) != _fold_tag(previous_tags, name) for name in names):
            self.model.forget_blends(keeps_mean=True)
            self.ignore_earlier_blends()
        elif not (self.upload or self.outbox.last_receipt):
            # After a reset that kept the labels, only the digest of the previous tags is known.
            if self.model.tags_digest not in ("", compute_tags_digest(tags)):
                self.model.forget_blends(keeps_mean=True)
            self.ignore_earlier_blends()

    def ignore_earlier_blends(self) -> None:
        """Apply no further blend but those that answer the next upload, or a later one."""
        self.settings.min_blend_round = MAX_INTEGER
        self.require_checkpoint()

    @property
    def comparable_upload(self) -> Upload | None:
        """The latest upload, unless the tags or the column order have changed since."""
        return self.upload if self.settings.min_blend_round < MAX_INTEGER else None

    def set_encoder(self, encoder: FeatureEncoder) -> None:
        """Create the model, or switch it to `encoder`. Raises `StateError`."""
        self.restore_encoder(encoder)
        if self.model is None:
            self.replace_model(SiteModel(encoder))
        elif self.encoder.feature_count != encoder.feature_count and not self.model.can_predict:
            self.replace_model(self.model.create_successor(encoder))
        assert self.model
        previous = self.encoder
        if isinstance(previous, Encoder) and isinstance(encoder, Encoder):
            if previous.trains_locally and previous.space in (encoder.space, encoder.name):
                self._discard_training(encoder)
            elif self.upload and (definition := spaces.describe_encoder(previous)):
                # The name belongs to the encoder that has uploaded under it.
                self.settings.definitions.setdefault(definition.key, definition.value)
        try:
            if self.settings.legacy_space and spaces.is_same_encoder(encoder, previous):
                self._update_space_plan()
            self.settings.legacy_space = None
            self._apply_space_plan(encoder)
        except ValueError as error:
            raise StateError(f"cannot use the model in {self.directory}: {error}") from error

    def list_definitions(self, requested_keys: Collection[str] = ()) -> list[SpaceDefinition]:
        """Return the definitions that the space rests on, and the site's own for those keys."""
        definitions = {item.key: item for item in self._plan_space(self.encoder)[1]}
        if requested_keys:
            own = spaces.plan_space(self.encoder, self.settings.feature_names, {})[1]
            definitions |= {item.key: item for item in own if item.key in requested_keys}
        return list(definitions.values())

    def set_definition(self, key: str, value: str) -> None:
        self.settings.definitions[key] = value
        self._update_space_plan()

    def replace_model(self, model: SiteModel) -> None:
        """The next save keeps the previous state and its recorded rows in renamed files."""
        self._switch_model(model)
        self._retire_rows(model)

    def select_features(self, indices: Sequence[int]) -> None:
        """Keep only these columns of every sample and row, and switch to their default encoder."""
        assert self.model
        assert self.row_history
        try:
            self._switch_model(self.model.select_features(indices, self.row_history.list_rows()))
        except OSError as error:
            raise StateError(
                f"cannot read the recorded rows in {self.directory}: {error}"
            ) from error
        self.settings.row_layout = self.row_history.select_features(indices)
        if names := self.settings.feature_names:
            self.settings.feature_names = [names[index] for index in indices]
        self._apply_space_plan(self.model.encoder)
        self.set_blend(self.blend)

    def reset(self, *, keeps_labels: bool) -> None:
        """Forget the site id and the rounds and, unless `keeps_labels`, all but the encoder."""
        self.outbox = Outbox(cutoff_times=self.outbox.cutoff_times)
        self.upload = self.blend = None
        self.settings.site_id, self.settings.node_urls = None, None
        self.settings.central = SiteSettings().central
        if not keeps_labels:
            if self.model:
                self.replace_model(self.model.create_successor(self.encoder))
            self.settings = SiteSettings(min_blend_round=MAX_INTEGER)
            self.legacy_row_digests = None

    @property
    def has_own_encoder(self) -> bool:
        """Whether the model has another encoder than the default one."""
        return self.model is not None and not is_default_encoder(self.encoder)

    @property
    def has_unnamed_columns(self) -> bool:
        """Whether nothing declares the order of the columns, so that the site must not share."""
        is_unnamed = self.model is not None and not self.settings.feature_names
        return is_unnamed and is_untrained_encoder(self.encoder)

    @property
    def is_inherited(self) -> bool:
        """Whether this process was forked from the one that opened the store."""
        return self._process_id != os.getpid()

    @property
    def is_replaced(self) -> bool:
        """Whether `detect_replacement` has found another state in the directory."""
        return self._unmerged_log is not None

    def detect_replacement(self) -> None:
        """Raises `StateError` if a file cannot be read."""
        if not (self.is_closed or self.is_replaced) and self._log.detect_replacement():
            self._unmerged_log = create_unmerged_log(self.directory)
            self._lock.release()

    def validate_process(self) -> None:
        validate_process(self._process_id, f"the site in {self.directory}")

    def validate_directory(self) -> None:
        if self.is_replaced:
            raise StateError(
                f"the state files in {self.directory} were replaced while the site was open, as by "
                "a late mount. Restart the site, which adds its new samples to that state"
            )

    def save(self, records: Mapping[str, bytes] | None = None) -> None:
        """Raises `StateError`. A later save still writes everything that is not on disk."""
        self.validate_process()
        if self.is_closed:
            raise StateError(f"the site in {self.directory} is closed")
        records = self.export_records() if records is None else records
        self.detect_replacement()
        if self._unmerged_log and self.model and len(self.model.get_samples()[1]):
            save_unmerged_log(self._unmerged_log, records, self._loaded_records)
        self.validate_directory()
        try:
            self._lock.acquire()
            rows = self.row_history
            with rows.archive_obsolete_file() if rows else contextlib.nullcontext():
                self._log.save(records)
            if self._legacy_files:
                self._legacy_files.archive_files()
                self._legacy_files = None
            while self._merged_paths:
                archive_file(self._merged_paths[-1], "replaced")
                self._merged_paths.pop()
        except OSError as error:
            raise StateError(f"cannot use state directory {self.directory}: {error}") from error

    def close(self) -> None:
        self.is_closed = True
        self._lock.release()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _retire_rows(self, model: SiteModel) -> None:
        self.label_table, self.row_arrival_times = LabelTable(), {}
        self.settings.row_layout = None
        self._open_row_history(model).mark_file_obsolete()

    def _convert_times(self, convert: Callable[[Floats], Floats]) -> None:
        """A sample keeps its key, so it is still recognized in a recording with its old time."""
        assert self.model
        assert self.row_history
        store = self.model.sample_store
        samples, is_converted = store.samples.copy(), store.samples["is_direct"] == 0
        with contextlib.suppress(OSError):
            is_converted |= np.isin(samples["time"], self.row_history.read_times())
        samples["time"][is_converted] = convert(samples["time"][is_converted])
        self.model.sample_store = dataclasses.replace(store, samples=samples)
        self.label_table = self.label_table.convert_times(convert)
        self.requested_starts = convert(np.array(self.requested_starts)).tolist()
        self.row_arrival_times = {
            int(seconds // 3600): arrival_time
            for hour, arrival_time in self.row_arrival_times.items()
            for seconds in convert(3600.0 * hour + np.array([0, 3599]))
        }
        self._open_row_history(self.model).mark_file_obsolete(convert)

    def _open_row_history(self, model: SiteModel) -> RowHistory:
        feature_count, layout = model.encoder.feature_count, self.settings.row_layout
        self.row_history = RowHistory(self.directory, feature_count, layout, self._is_writable)
        return self.row_history

    def _is_writable(self) -> bool:
        """Thread-safe. A copy into the directory keeps the lock file, but replaces the log."""
        return self._lock.is_held() and not self._log.peek_replacement()

    def _switch_model(self, model: SiteModel) -> None:
        self._log.require_rewrite()
        self.require_checkpoint()
        if self.model and self.model.can_predict:
            self._log.archive_records("replaced")
        self.model, self.settings.applied_plan = model, None

    def _plan_space(
        self, encoder: FeatureEncoder
    ) -> tuple[spaces.SpacePlan, list[SpaceDefinition]]:
        return spaces.plan_space(encoder, self.settings.feature_names, self.settings.definitions)

    def _update_space_plan(self) -> None:
        assert self.model
        previous_plan = self.settings.applied_plan
        self._apply_space_plan(self.encoder)
        if self.settings.applied_plan != previous_plan:
            # They came from embeddings with another meaning.
            self.model.forget_blends()
            self.ignore_earlier_blends()

    def _discard_training(self, encoder: Encoder) -> None:
        assert self.model
        if has_trained_weights(self.encoder, encoder):
            plan = (self.settings.applied_plan or [spaces.SpacePlan(self.encoder.space)])[0]
            self.model.set_encoder(spaces.apply_plan(encoder, plan))
            self.require_checkpoint()

    def _apply_space_plan(self, encoder: FeatureEncoder) -> None:
        assert self.model
        names = self.settings.feature_names
        if names and len(names) != encoder.feature_count:
            self.settings.feature_names = None
        plan, current = self._plan_space(encoder)[0], self.model.encoder
        current_plan = (self.settings.applied_plan or [spaces.SpacePlan(current.space)])[0]
        if plan != current_plan or not spaces.is_same_encoder(encoder, self.encoder):
            self.model.set_encoder(spaces.apply_plan(encoder, plan))
            self.require_checkpoint()
            if names and plan.input_indices and not is_untrained_encoder(encoder):
                _logger.warning(
                    "the encoder gets the features in the order of its space's first site, which "
                    "starts with %s. If this site's order is right, run `protoblend spaces replace "
                    "%s --from-site ID`",
                    [names[index] for index in np.argsort(plan.input_indices)[:5]],
                    plan.space,
                )
        self.settings.applied_plan = plan, encoder.space

    def _load_state(self, legacy_files: LegacyStateFiles) -> None:
        try:
            records = self._log.load()
            if has_records := bool(records):
                self.import_records(records)
        except ValueError as error:
            # The checksums match, so this is no damage: a later version may have written it.
            raise StateError(f"cannot use the state in {self.directory}: {error}") from error
        legacy_files.import_samples(self)
        if not has_records and (client_state := legacy_files.read_client_state()):
            self.settings.site_id, outbox, blend = client_state
            self.set_outbox(outbox)
            self.set_blend(blend)


def _remove_common_affixes(names: list[str]) -> list[str]:
    prefix = os.path.commonprefix(names)  # noqa: RUF071
    stems = [name.removeprefix(prefix) for name in names]
    suffix = os.path.commonprefix([stem[::-1] for stem in stems])[::-1]  # noqa: RUF071
    return [stem.removesuffix(suffix) for stem in stems]


def _fold_tag(tags: Mapping[str, str], name: str) -> list[str]:
    """Room types that differ only in case or punctuation are the same."""
    return (
        re.findall(r"\d+|[^\W_]", tags[name].casefold()) if name == ROOM_TYPE_TAG else [tags[name]]
    )
