"""The content of a site's durable state, and its form as records. No I/O.

To spare the flash, what the model derives from unlabelled rows and earlier blends is exported only
at a checkpoint. After a crash, the last blend is applied again. See journal/flash-writes.md.
"""

import dataclasses
import hashlib
from collections.abc import Iterator, Mapping
from typing import Literal, TypeVar

import msgspec

from protoblend.protocol import site_settings
from protoblend.protocol.blends import Blend, FleetDeviations
from protoblend.protocol.uploads import Upload
from protoblend.site import spaces
from protoblend.site.client.state import Outbox
from protoblend.site.encoder import Encoder, FeatureEncoder, MissingEncoder
from protoblend.site.model import SiteModel
from protoblend.site.onnx_encoder import OnnxEncoder
from protoblend.site.state.label_table import LabelTable, StatementChunk
from protoblend.site.state.label_upgrade import upgrade_records
from protoblend.site.state.row_history import RowLayout

_Value = TypeVar("_Value")

# The store's own records are named `site/NAME/HASH`. All others are the model's.
_KEY_PREFIX = "site/"
_HISTORY_PREFIX = "history/"
UNLABELLED_PREFIX = "unlabelled/"
_STATEMENTS_PREFIX = "label_statements_"
_CHECKPOINT_PREFIXES = (UNLABELLED_PREFIX, _HISTORY_PREFIX)


class SiteSettings(msgspec.Struct):
    site_id: str | None = None
    # The agent's input columns, in the order of the model's features.
    feature_names: list[str] | None = None
    # A blend of an earlier round answers another device, or other tags or another column order.
    min_blend_round: int = 0
    # Whether the upload to that round still lacks its receipt, without which no blend is used.
    awaits_receipt: bool = False
    # Whether the agent's rows have times without an offset, which it records as UTC.
    has_naive_times: bool = False
    # The zone that was last stated for times without an offset. See `encode_time_zone`.
    row_time_zone: str | int | None = None
    # The latest hour of live times without an offset, and their lead over the device's clock.
    row_clock_offset: tuple[int, int] | None = None
    # The values of the cluster's space definitions, by key.
    definitions: dict[str, str] = {}
    # What was applied to the user's encoder, and that encoder's space.
    applied_plan: tuple[spaces.SpacePlan, str] | None = None
    # The space in which version 0.3.1 kept the site against the definitions. The site leaves it.
    legacy_space: str | None = None
    # None if the recorded rows have exactly the model's features.
    row_layout: RowLayout | None = None
    # Whether the agent has checked the first rows of the columns that it chose for a new site.
    # "none" for a site of the SDK or from before 0.4.0, whose agent only warns about ambiguities.
    column_check: Literal["none", "pending", "passed"] = "none"
    # The newest settings from the cluster, which win over the start options.
    central: site_settings.SiteSettings = site_settings.SiteSettings()
    # The configured node URLs, and the others that those nodes have named.
    node_urls: tuple[list[str], list[str]] | None = None


class SiteContent:
    """The model, the outbox, the last blend and the settings."""

    def __init__(self) -> None:
        self.settings = SiteSettings()
        self.model: SiteModel | None = None
        self.outbox = Outbox()
        # The latest upload that entered the outbox.
        self.upload: Upload | None = None
        self.blend: Blend | None = None
        # Sorted 8-byte digests of the rows that the agent of version 0.1 learned.
        self.legacy_row_digests: bytes | None = None
        # The int64 digests of the samples that unmerged logs have had. They outlast a reset.
        self.merged_digests = b""
        self.label_table = LabelTable()
        # The starts of the label requests that were handed out, the newest first.
        self.requested_starts: list[float] = []
        # See `RowHistory.expire_rows`.
        self.row_arrival_times: dict[int, float] = {}
        # When a running site last updated them. It does so every hour.
        self.row_scan_time: float | None = None
        # The records of each prefix at its last checkpoint. The next save renews an absent one.
        self._checkpoints: dict[str, dict[str, bytes]] = {}
        self._encoded_values: dict[str, tuple[object, str, bytes]] = {}

    @property
    def encoder(self) -> FeatureEncoder:
        """The user's encoder. The model's may have another space and order of inputs."""
        assert self.model
        plan = self.settings.applied_plan
        if plan and isinstance(self.model.encoder, MissingEncoder):
            return dataclasses.replace(self.model.encoder, space=plan[1])
        return spaces.revert_plan(self.model.encoder, *plan) if plan else self.model.encoder

    def set_blend(self, blend: Blend | None) -> None:
        if blend and self.blend and self.blend.classes and not blend.classes:
            # After a crash, an empty blend could not restore the previous one.
            self._checkpoints.pop(_HISTORY_PREFIX, None)
        self.blend = blend
        # Without its encoder, a model gets the blend from `restore_encoder`.
        is_ready = self.model and not isinstance(self.model.encoder, MissingEncoder)
        is_ready = is_ready and not self.settings.awaits_receipt
        if self.model and is_ready and blend and blend.round >= self.settings.min_blend_round:
            self.model.apply_blend(blend)

    def restore_encoder(self, encoder: FeatureEncoder) -> None:
        """Give the model `encoder`, if that is the one that it lacks."""
        if not (self.model and isinstance(missing := self.encoder, MissingEncoder)):
            return
        if (missing.space, missing.feature_count) == (encoder.space, encoder.feature_count):
            plan = self.settings.applied_plan
            self.model.restore_encoder(spaces.apply_plan(encoder, plan[0]) if plan else encoder)
            self.set_blend(self.blend)

    def require_checkpoint(self) -> None:
        self._checkpoints = {}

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
            "label_spans": self.label_table.latest_spans or None,
            "row_arrival_times": self.row_arrival_times or None,
            "row_scan_time": self.row_scan_time,
            "requested_starts": self.requested_starts or None,
            "feature_names": self.settings.feature_names,
            "outbox": (
                msgspec.structs.replace(self.outbox, pending=None),
                bool(self.outbox.pending),
            ),
            "blend": self.blend and msgspec.structs.replace(self.blend, fleet_deviations=None),
            "deviations": self.blend and self.blend.fleet_deviations,
            "onnx": encoder.content if isinstance(encoder, OnnxEncoder | MissingEncoder) else None,
            "released_row_digests": self.legacy_row_digests,
            "merged_digests": self.merged_digests or None,
        }
        if upload := self.upload:
            # Most prototypes are the same as in the previous upload.
            values["upload_fields"] = msgspec.structs.replace(upload, prototypes=b"")
            rows = zip(upload.classes, upload.get_prototypes(), strict=True)
            values |= {f"prototype_{label}": row.tobytes() for label, row in rows}
        values |= {
            _STATEMENTS_PREFIX + name: part for name, part in self.label_table.chunks.items()
        }
        for name in self._encoded_values.keys() - values.keys():
            del self._encoded_values[name]
        records = dict(self._encode_value(*item) for item in values.items() if item[1] is not None)
        model_records = self.model.export_records() if self.model else {}
        for prefix in _CHECKPOINT_PREFIXES:
            if prefix not in self._checkpoints:
                self._checkpoints[prefix] = _select_records(model_records, prefix)
            records |= self._checkpoints[prefix]
        return _Snapshot(records, model_records)

    def import_records(self, records: dict[str, bytes]) -> None:
        """Invert `export_records`, also that of version 0.2. Raises `ValueError`."""
        own_keys = [key for key in records if key.startswith(_KEY_PREFIX)]
        values = {key.split("/")[1]: records.pop(key) for key in own_keys}

        def decode_value(name: str, value_type: type[_Value]) -> _Value | None:
            return msgspec.msgpack.decode(values[name], type=value_type) if name in values else None

        self.settings = decode_value("settings", SiteSettings) or self.settings
        self.settings.feature_names = decode_value("feature_names", list[str])
        if space := decode_value("space", SiteSettings):
            self.settings.definitions = space.definitions
            self.settings.applied_plan = space.applied_plan
        self.row_arrival_times = decode_value("row_arrival_times", dict[int, float]) or {}
        self.row_scan_time = decode_value("row_scan_time", float)
        self.requested_starts = decode_value("requested_starts", list[float]) or []
        # Version 0.2 stored the upload whole.
        self.upload = decode_value("upload", Upload)
        if fields := decode_value("upload_fields", Upload):
            prototypes = b"".join(values[f"prototype_{label}"] for label in fields.classes)
            self.upload = msgspec.structs.replace(fields, prototypes=prototypes)
        outbox, is_pending = decode_value("outbox", tuple[Outbox, bool]) or (Outbox(), False)
        self.outbox = msgspec.structs.replace(outbox, pending=self.upload if is_pending else None)
        self.legacy_row_digests = values.get("released_row_digests")
        self.merged_digests = values.get("merged_digests", b"")
        self.model = self._import_model(records, values.get("onnx")) if records else None
        self.label_table = _import_label_table(values)
        if self.model:
            self.label_table = upgrade_records(
                values, self.label_table, self.model.sample_store.samples, self.requested_starts
            )
        prefixes = _CHECKPOINT_PREFIXES if space else ()
        self._checkpoints = {prefix: _select_records(records, prefix) for prefix in prefixes}
        blend = decode_value("blend", Blend)
        if blend and (deviations := decode_value("deviations", FleetDeviations)):
            blend = msgspec.structs.replace(blend, fleet_deviations=deviations)
        self.set_blend(blend)

    def _import_model(self, records: dict[str, bytes], onnx_content: bytes | None) -> SiteModel:
        """A model opens without its encoder, so that it can be labelled, reset or given another."""
        encoder: FeatureEncoder | None = None
        try:
            encoder = OnnxEncoder(onnx_content) if onnx_content else None
        except ValueError as error:
            model = SiteModel.from_records(records, requires_encoder=False)
            space, feature_count = model.encoder.space, model.encoder.feature_count
            model.restore_encoder(MissingEncoder(space, feature_count, str(error), onnx_content))
            return model
        if encoder and self.settings.applied_plan:
            encoder = spaces.apply_plan(encoder, self.settings.applied_plan[0])
        return SiteModel.from_records(records, encoder, requires_encoder=False)

    def _encode_value(self, name: str, value: object) -> tuple[str, bytes]:
        """Return the record of `value`, which must not be modified afterwards."""
        if name not in self._encoded_values or self._encoded_values[name][0] is not value:
            content = value if isinstance(value, bytes) else msgspec.msgpack.encode(value)
            key = f"{_KEY_PREFIX}{name}/{hashlib.sha256(content).hexdigest()[:32]}"
            self._encoded_values[name] = value, key, content
        return self._encoded_values[name][1:]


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


def _import_label_table(values: Mapping[str, bytes]) -> LabelTable:
    decode = msgspec.msgpack.decode
    table = LabelTable.from_chunks(
        decode(content, type=StatementChunk)
        for name, content in values.items()
        if name.startswith(_STATEMENTS_PREFIX)
    )
    if spans := values.get("label_spans"):
        return dataclasses.replace(
            table, latest_spans=decode(spans, type=dict[str, tuple[float, float]])
        )
    return table


def _select_records(records: Mapping[str, bytes], prefix: str) -> dict[str, bytes]:
    return {key: records[key] for key in records if key.startswith(prefix)}
