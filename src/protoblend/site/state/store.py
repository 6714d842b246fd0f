"""All of a site's durable state: the model, the outbox, the last blend and the input's columns.

Every save is one transaction. To spare the flash, what the model derives from unlabelled rows and
earlier blends is written only by a checkpoint. After a crash, the last blend is applied again.
"""

import contextlib
import fcntl
import hashlib
import os
from collections.abc import Iterator, Mapping, Sequence
from os import PathLike
from pathlib import Path
from typing import Self, TypeVar

import msgspec

from protoblend.protocol.blends import Blend, FleetDeviations
from protoblend.protocol.limits import MAX_INTEGER
from protoblend.protocol.spaces import SpaceDefinition
from protoblend.protocol.uploads import Upload
from protoblend.runtime.files import create_directory, remove_abandoned_files
from protoblend.site import spaces
from protoblend.site.client.state import Outbox
from protoblend.site.encoder import Encoder, FeatureEncoder, is_default_encoder
from protoblend.site.errors import StateError
from protoblend.site.labels import LabelSource
from protoblend.site.model import SiteModel
from protoblend.site.onnx_encoder import OnnxEncoder
from protoblend.site.state.migration import LegacyStateFiles
from protoblend.site.state.record_log import RecordLog
from protoblend.site.state.row_history import RowHistory

_Value = TypeVar("_Value")

# The store's own records are named `site/NAME/HASH`. All others are the model's.
_KEY_PREFIX = "site/"
_CHECKPOINT_PREFIXES = ("unlabelled/", "history/")


class DirectoryLockedError(StateError):
    """Another process uses the state directory."""


class SiteSettings(msgspec.Struct):
    site_id: str | None = None
    # The agent's input columns, in the order of the model's features.
    feature_names: list[str] | None = None
    # A blend of an earlier round describes the site before a reset, or in another column order.
    min_blend_round: int = 0
    # The values of the cluster's space definitions, by key.
    definitions: dict[str, str] = {}
    # What was applied to the user's encoder, and that encoder's space.
    applied_plan: tuple[spaces.SpacePlan, str] | None = None


class SiteStore:
    """Holds the directory's lock. Change the attributes, then call `save`. Not thread-safe.

    Opening writes nothing but the lock file, and succeeds without it on a read-only disk.
    """

    def __init__(self, directory: str | PathLike[str]) -> None:
        self.directory = Path(directory)
        self.settings = SiteSettings()
        self.model: SiteModel | None = None
        self.outbox = Outbox()
        # The latest upload that entered the outbox.
        self.upload: Upload | None = None
        self.blend: Blend | None = None
        # Sorted 8-byte digests of the rows that the agent of version 0.1 learned.
        self.legacy_row_digests: bytes | None = None
        # Present with the model.
        self.row_history: RowHistory | None = None
        self.label_sources: dict[str, LabelSource] = {}
        # None if the next save is a checkpoint.
        self._checkpoint_records: dict[str, bytes] | None = None
        self._log = RecordLog(self.directory)
        self._legacy_files: LegacyStateFiles | None = LegacyStateFiles(self.directory)
        self._encoded_values: dict[str, tuple[object, str, bytes]] = {}
        self._lock_descriptor: int | None = None
        self.is_closed = False
        try:
            with contextlib.suppress(OSError):
                self._lock_directory()
            self._load_state(self._legacy_files)
            if self.model:
                self.row_history = RowHistory(self.directory, self.model.encoder.feature_count)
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

    def set_feature_names(self, names: list[str]) -> None:
        """Other names take the saved ones' positions, as after a rename."""
        saved_names = self.settings.feature_names or names
        if names != saved_names and sorted(names) == sorted(saved_names):
            raise StateError(
                f"the samples in {self.directory} have their features in another order, which "
                f"starts with {saved_names[:5]}; pass feature_names and the rows in that order"
            )
        self.settings.feature_names = names

    def set_outbox(self, outbox: Outbox) -> None:
        self.outbox = outbox
        if outbox.pending:
            self.upload = outbox.pending
            self.settings.min_blend_round = min(self.settings.min_blend_round, outbox.round)

    def set_blend(self, blend: Blend | None) -> None:
        self.blend = blend
        if self.model and blend and blend.round >= self.settings.min_blend_round:
            self.model.apply_blend(blend)

    @property
    def comparable_upload(self) -> Upload | None:
        """The latest upload, unless the column order has changed since."""
        return self.upload if self.settings.min_blend_round < MAX_INTEGER else None

    @property
    def encoder(self) -> FeatureEncoder:
        """The user's encoder. The model's may have another space and order of inputs."""
        assert self.model
        plan = self.settings.applied_plan
        return spaces.revert_plan(self.model.encoder, *plan) if plan else self.model.encoder

    def set_encoder(self, encoder: FeatureEncoder) -> None:
        """Create the model, or switch it to `encoder`. Raises `StateError`."""
        if self.model is None:
            self.replace_model(SiteModel(encoder))
        elif self.encoder.feature_count != encoder.feature_count and not self.model.can_predict:
            self.replace_model(self.model.create_successor(encoder))
        previous = self.encoder
        if isinstance(previous, Encoder) and isinstance(encoder, Encoder):
            if previous.trains_locally and previous.space in (encoder.space, encoder.name):
                encoder = encoder.replace(weights=previous.weights, bias=previous.bias)
            elif self.upload and (definition := spaces.describe_encoder(previous)):
                # The name belongs to the encoder that has uploaded under it.
                self.settings.definitions.setdefault(definition.key, definition.value)
        try:
            self._apply_space_plan(encoder)
        except ValueError as error:
            raise StateError(f"cannot use the model in {self.directory}: {error}") from error

    def list_definitions(self) -> list[SpaceDefinition]:
        """Return the definitions that the site's space rests on."""
        settings = self.settings
        return spaces.plan_space(self.encoder, settings.feature_names, settings.definitions)[1]

    def set_definition(self, key: str, value: str) -> None:
        assert self.model
        previous_plan = self.settings.applied_plan
        self.settings.definitions[key] = value
        self._apply_space_plan(self.encoder)
        if self.settings.applied_plan != previous_plan:
            # The earlier blends came from embeddings with another meaning.
            self.model.forget_blends()
            self.settings.min_blend_round = MAX_INTEGER
            self.require_checkpoint()

    def require_checkpoint(self) -> None:
        self._checkpoint_records = None

    def replace_model(self, model: SiteModel) -> None:
        """The next save keeps the previous state in a renamed file."""
        self._log.require_rewrite()
        self.require_checkpoint()
        if self.model and self.model.can_predict:
            self._log.archive_records("replaced")
        self.model, self.settings.applied_plan, self.label_sources = model, None, {}
        self.row_history = RowHistory(self.directory, model.encoder.feature_count)
        self.row_history.delete_rows()

    def select_features(self, indices: Sequence[int]) -> None:
        """Keep only these columns of every sample, and switch to their default encoder."""
        assert self.model
        self.replace_model(self.model.select_features(indices))
        if names := self.settings.feature_names:
            self.settings.feature_names = [names[index] for index in indices]
        self._apply_space_plan(self.model.encoder)
        self.set_blend(self.blend)

    def reset(self, *, keeps_labels: bool) -> None:
        """Forget the site id and the rounds and, unless `keeps_labels`, all but the encoder."""
        self.outbox, self.upload, self.blend = Outbox(), None, None
        self.settings.site_id = None
        if not keeps_labels:
            if self.model:
                self.replace_model(self.model.create_successor(self.encoder))
            self.settings = SiteSettings(min_blend_round=MAX_INTEGER)
            self.legacy_row_digests = None

    @property
    def has_own_encoder(self) -> bool:
        """Whether the model has another encoder than the default one."""
        return self.model is not None and not is_default_encoder(self.encoder)

    def export_records(self) -> Mapping[str, bytes]:
        """Return a snapshot for `save`, which may then run while the model changes."""
        encoder = self.model and self.model.encoder
        encoder = self.encoder if encoder and not isinstance(encoder, Encoder) else None
        # A large part that seldom changes has a record of its own.
        values: dict[str, object] = {
            "settings": msgspec.structs.replace(
                self.settings, feature_names=None, definitions={}, applied_plan=None
            ),
            "space": SiteSettings(
                definitions=self.settings.definitions, applied_plan=self.settings.applied_plan
            ),
            "label_sources": self.label_sources,
            "feature_names": self.settings.feature_names,
            "outbox": (
                msgspec.structs.replace(self.outbox, pending=None),
                bool(self.outbox.pending),
            ),
            "blend": self.blend and msgspec.structs.replace(self.blend, fleet_deviations=None),
            "deviations": self.blend and self.blend.fleet_deviations,
            "onnx": encoder.content if isinstance(encoder, OnnxEncoder) else None,
            "released_row_digests": self.legacy_row_digests,
        }
        if upload := self.upload:
            # Most prototypes are the same as in the previous upload.
            values["upload_fields"] = msgspec.structs.replace(upload, prototypes=b"")
            rows = zip(upload.classes, upload.get_prototypes(), strict=True)
            values |= {f"prototype_{label}": row.tobytes() for label, row in rows}
        records = dict(self._encode_value(*item) for item in values.items() if item[1] is not None)
        model_records = self.model.export_records() if self.model else {}
        if self._checkpoint_records is None:
            self._checkpoint_records = _select_checkpoint(model_records)
        return _Snapshot(records | self._checkpoint_records, model_records)

    def save(self, records: Mapping[str, bytes] | None = None) -> None:
        """Raises `StateError`. A later save still writes everything that is not on disk."""
        if self.is_closed:
            raise StateError(f"the site in {self.directory} is closed")
        try:
            self._lock_directory()
            self._log.save(self.export_records() if records is None else records)
            if self._legacy_files:
                self._legacy_files.archive_files()
                self._legacy_files = None
        except OSError as error:
            raise StateError(f"cannot use state directory {self.directory}: {error}") from error

    def close(self) -> None:
        self.is_closed = True
        if self._lock_descriptor is not None:
            os.close(self._lock_descriptor)
            self._lock_descriptor = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _apply_space_plan(self, encoder: FeatureEncoder) -> None:
        assert self.model
        names = self.settings.feature_names
        if names and len(names) != encoder.feature_count:
            names = self.settings.feature_names = None
        plan, _ = spaces.plan_space(encoder, names, self.settings.definitions)
        current = self.model.encoder
        current_plan = (self.settings.applied_plan or [spaces.SpacePlan(current.space)])[0]
        if plan != current_plan or not spaces.is_same_encoder(encoder, self.encoder):
            self.model.set_encoder(spaces.apply_plan(encoder, plan))
            self.require_checkpoint()
        self.settings.applied_plan = plan, encoder.space

    def _lock_directory(self) -> None:
        if self._lock_descriptor is not None:
            return
        create_directory(self.directory)
        descriptor = os.open(self.directory / "lock", os.O_RDONLY | os.O_CREAT, 0o600)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            os.close(descriptor)
            raise DirectoryLockedError(
                f"state directory {self.directory} is in use by another site"
            ) from None
        self._lock_descriptor = descriptor
        remove_abandoned_files(self.directory)

    def _encode_value(self, name: str, value: object) -> tuple[str, bytes]:
        """Return the record of `value`, which must not be modified afterwards."""
        if name not in self._encoded_values or self._encoded_values[name][0] is not value:
            content = value if isinstance(value, bytes) else msgspec.msgpack.encode(value)
            key = f"{_KEY_PREFIX}{name}/{hashlib.sha256(content).hexdigest()[:32]}"
            self._encoded_values[name] = value, key, content
        return self._encoded_values[name][1:]

    def _load_state(self, legacy_files: LegacyStateFiles) -> None:
        records = self._log.load()
        if not records:
            self._import_files(legacy_files)
            return
        own_keys = [key for key in records if key.startswith(_KEY_PREFIX)]
        values = {key.split("/")[1]: records.pop(key) for key in own_keys}

        def decode_value(name: str, value_type: type[_Value]) -> _Value | None:
            return msgspec.msgpack.decode(values[name], type=value_type) if name in values else None

        try:
            self.settings = decode_value("settings", SiteSettings) or self.settings
            self.settings.feature_names = decode_value("feature_names", list[str])
            if space := decode_value("space", SiteSettings):
                self.settings.definitions = space.definitions
                self.settings.applied_plan = space.applied_plan
            self.label_sources = decode_value("label_sources", dict[str, LabelSource]) or {}
            # Version 0.2 stored the upload whole.
            self.upload = decode_value("upload", Upload)
            if fields := decode_value("upload_fields", Upload):
                prototypes = b"".join(values[f"prototype_{label}"] for label in fields.classes)
                self.upload = msgspec.structs.replace(fields, prototypes=prototypes)
            outbox, is_pending = decode_value("outbox", tuple[Outbox, bool]) or (Outbox(), False)
            self.outbox = msgspec.structs.replace(
                outbox, pending=self.upload if is_pending else None
            )
            self.legacy_row_digests = values.get("released_row_digests")
            encoder: FeatureEncoder | None = (
                OnnxEncoder(values["onnx"]) if "onnx" in values else None
            )
            if encoder and self.settings.applied_plan:
                encoder = spaces.apply_plan(encoder, self.settings.applied_plan[0])
            self.model = SiteModel.from_records(records, encoder) if records else None
            self._checkpoint_records = _select_checkpoint(records) if space else None
            blend = decode_value("blend", Blend)
            if blend and (deviations := decode_value("deviations", FleetDeviations)):
                blend = msgspec.structs.replace(blend, fleet_deviations=deviations)
            self.set_blend(blend)
        except ValueError as error:
            # The checksums match, so this is no damage: a later version may have written it.
            raise StateError(f"cannot use the state in {self.directory}: {error}") from error
        # After a downgrade, version 0.1 may have learned more samples.
        if self.model and (legacy_model := legacy_files.read_model()):
            with contextlib.suppress(ValueError):
                self.model.add_samples(*legacy_model.get_samples())

    def _import_files(self, files: LegacyStateFiles) -> None:
        self.model = files.read_model()
        if self.model:
            self.legacy_row_digests = files.read_row_digests(len(self.model.get_samples()[1]))
        if client_state := files.read_client_state():
            self.settings.site_id, outbox, blend = client_state
            self.set_outbox(outbox)
            self.set_blend(blend)


class _Snapshot(Mapping[str, bytes]):
    """`records`, and the model's records outside the checkpoint, which are built on access."""

    def __init__(self, records: dict[str, bytes], model_records: Mapping[str, bytes]) -> None:
        self._records, self._model_records = records, model_records
        self._keys = [
            *records,
            *(k for k in model_records if not k.startswith(_CHECKPOINT_PREFIXES)),
        ]

    def __getitem__(self, key: str) -> bytes:
        return self._records[key] if key in self._records else self._model_records[key]

    def __iter__(self) -> Iterator[str]:
        return iter(self._keys)

    def __len__(self) -> int:
        return len(self._keys)


def _select_checkpoint(records: Mapping[str, bytes]) -> dict[str, bytes]:
    return {key: records[key] for key in records if key.startswith(_CHECKPOINT_PREFIXES)}
