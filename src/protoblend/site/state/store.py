"""All of a site's durable state: the model, the outbox, the last blend and the input's columns.

Every save is one transaction over all of it, so no part can be newer than another.
"""

import collections
import contextlib
import fcntl
import hashlib
import os
from collections.abc import Mapping, Sequence
from os import PathLike
from pathlib import Path
from typing import Self, TypeVar

import msgspec

from protoblend.protocol.blends import Blend
from protoblend.protocol.limits import MAX_INTEGER
from protoblend.protocol.uploads import Upload
from protoblend.runtime.files import create_directory, remove_abandoned_files
from protoblend.site.client.state import Outbox
from protoblend.site.encoder import create_encoder
from protoblend.site.errors import StateError
from protoblend.site.model import SiteModel
from protoblend.site.onnx_encoder import OnnxEncoder
from protoblend.site.state.migration import ReleasedFiles
from protoblend.site.state.record_log import RecordLog

_Value = TypeVar("_Value")

# The store's own records are named `site/NAME/HASH`. All others are the model's.
_KEY_PREFIX = "site/"


class SiteSettings(msgspec.Struct):
    site_id: str | None = None
    # The agent's input columns, in the order of the model's features.
    feature_names: list[str] | None = None
    # A blend of an earlier round describes the site before a reset.
    min_blend_round: int = 0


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
        self.released_row_digests: bytes | None = None
        self._log = RecordLog(self.directory)
        self._released_files: ReleasedFiles | None = ReleasedFiles(self.directory)
        self._encoded_values: dict[str, tuple[object, str, bytes]] = {}
        self._lock_descriptor: int | None = None
        self._is_closed = False
        try:
            with contextlib.suppress(OSError):
                self._lock_directory()
            self._load_state(self._released_files)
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

    def set_outbox(self, outbox: Outbox) -> None:
        self.outbox, self.upload = outbox, outbox.pending or self.upload
        self.settings.min_blend_round = min(self.settings.min_blend_round, outbox.round)

    def replace_model(self, model: SiteModel | None) -> None:
        """The next save keeps the previous state in a renamed file."""
        self._log.require_rewrite()
        if self.model and self.model.can_predict:
            self._log.archive_records("replaced")
        self.model = model

    def select_features(self, indices: Sequence[int]) -> None:
        """Keep only these columns of every sample, and switch to their default encoder."""
        assert self.model
        model = self.model.select_features(indices)
        if self.blend and self.blend.round >= self.settings.min_blend_round:
            model.apply_blend(self.blend)
        self.replace_model(model)
        if names := self.settings.feature_names:
            self.settings.feature_names = [names[index] for index in indices]

    def reset(self, *, keeps_labels: bool) -> None:
        """Forget the site id and the rounds and, unless `keeps_labels`, all but the encoder."""
        self.outbox, self.upload, self.blend = Outbox(), None, None
        self.settings.site_id = None
        if not keeps_labels:
            self.settings = SiteSettings(min_blend_round=MAX_INTEGER)
            self.released_row_digests = None
            self.replace_model(self.model and self.model.create_successor(self.model.encoder))

    @property
    def has_own_encoder(self) -> bool:
        """Whether the model has another encoder than the default one."""
        encoder = self.model and self.model.encoder
        return bool(encoder and encoder.space != create_encoder(encoder.feature_count).space)

    def export_records(self) -> Mapping[str, bytes]:
        """Return a snapshot for `save`, which may then run while the model changes."""
        encoder = self.model and self.model.encoder
        values = {
            "settings": msgspec.structs.replace(self.settings, feature_names=None),
            "feature_names": self.settings.feature_names,
            "outbox": (
                msgspec.structs.replace(self.outbox, pending=None),
                bool(self.outbox.pending),
            ),
            "upload": self.upload,
            "blend": self.blend,
            "onnx": encoder.content if isinstance(encoder, OnnxEncoder) else None,
            "released_row_digests": self.released_row_digests,
        }
        records = dict(self._encode_value(*item) for item in values.items() if item[1] is not None)
        model_records = self.model.export_records() if self.model else {}
        return collections.ChainMap(records, model_records)  # type: ignore[arg-type]

    def save(self, records: Mapping[str, bytes] | None = None) -> None:
        """Raises `StateError`. A later save still writes everything that is not on disk."""
        if self._is_closed:
            raise StateError(f"the site in {self.directory} is closed")
        try:
            self._lock_directory()
            self._log.save(self.export_records() if records is None else records)
            if self._released_files:
                self._released_files.archive_files()
                self._released_files = None
        except OSError as error:
            raise StateError(f"cannot use state directory {self.directory}: {error}") from error

    def close(self) -> None:
        self._is_closed = True
        if self._lock_descriptor is not None:
            os.close(self._lock_descriptor)
            self._lock_descriptor = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _lock_directory(self) -> None:
        if self._lock_descriptor is not None:
            return
        create_directory(self.directory)
        descriptor = os.open(self.directory / "lock", os.O_RDONLY | os.O_CREAT, 0o600)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            os.close(descriptor)
            raise StateError(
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

    def _load_state(self, released_files: ReleasedFiles) -> None:
        records = self._log.load()
        if not records:
            self._import_files(released_files)
            return
        own_keys = [key for key in records if key.startswith(_KEY_PREFIX)]
        values = {key.split("/")[1]: records.pop(key) for key in own_keys}

        def decode_value(name: str, value_type: type[_Value]) -> _Value | None:
            return msgspec.msgpack.decode(values[name], type=value_type) if name in values else None

        try:
            self.settings = decode_value("settings", SiteSettings) or self.settings
            self.settings.feature_names = decode_value("feature_names", list[str])
            self.upload, self.blend = decode_value("upload", Upload), decode_value("blend", Blend)
            outbox, is_pending = decode_value("outbox", tuple[Outbox, bool]) or (Outbox(), False)
            self.outbox = msgspec.structs.replace(
                outbox, pending=self.upload if is_pending else None
            )
            self.released_row_digests = values.get("released_row_digests")
            encoder = OnnxEncoder(values["onnx"]) if "onnx" in values else None
            self.model = SiteModel.from_records(records, encoder) if records else None
        except ValueError as error:
            # The checksums match, so this is no damage: a later version may have written it.
            raise StateError(f"cannot use the state in {self.directory}: {error}") from error
        # After a downgrade, version 0.1 may have learned more samples.
        if self.model and (released_model := released_files.read_model()):
            with contextlib.suppress(ValueError):
                self.model.add_samples(*released_model.get_samples())

    def _import_files(self, files: ReleasedFiles) -> None:
        self.model = files.read_model()
        if self.model:
            self.released_row_digests = files.read_row_digests(len(self.model.get_samples()[1]))
        if client_state := files.read_client_state():
            self.settings.site_id, outbox, self.blend = client_state
            self.set_outbox(outbox)
            # That version saved a blend before the model that had learned from it.
            if self.model and self.blend:
                self.model.apply_blend(self.blend)
