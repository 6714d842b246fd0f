"""The state of a site model, and its two stored forms: a file, and records."""

import hashlib
import io
import weakref
import zipfile
from collections.abc import Iterator, Mapping
from typing import Literal, NamedTuple, cast

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.archive import Arrays, add_prefix, select_prefix
from protoblend.site.arrays import ClassMeans, Floats
from protoblend.site.encoder import Encoder, FeatureEncoder, MissingEncoder
from protoblend.site.model.counting.signal_check import SignalHistory
from protoblend.site.model.history import BlendHistory
from protoblend.site.model.parameters import Parameters
from protoblend.site.model.shared_mean import SharedMean
from protoblend.site.model.unlabelled import UnlabelledRows, create_row_dtype
from protoblend.site.samples.block_log import validate_entries
from protoblend.site.samples.label_log import LabelLog, LogChunk
from protoblend.site.samples.mask_secret import get_default_secret
from protoblend.site.samples.store import RowRun, SampleStore, create_sample_dtype
from protoblend.site.samples.upgrade import (
    create_released_dtype,
    upgrade_samples,
    upgrade_version_1,
)

Mode = Literal["sharing", "shadow", "none"]
FORMAT_NAME = "protoblend-site-model"
FORMAT_VERSION = 4
# An encoder is immutable and can be large, so its record is built once.
_ENCODER_RECORDS: weakref.WeakKeyDictionary[Encoder, tuple[str, bytes]] = (
    weakref.WeakKeyDictionary()
)


class ModelState(NamedTuple):
    """Immutable. It holds no fitted value: the classifier is a function of it."""

    encoder: FeatureEncoder
    window: SampleStore
    unlabelled: UnlabelledRows
    history: BlendHistory | None = None
    shared_mean: SharedMean | None = None
    mode: Mode = "sharing"
    capacity: int | None = None
    shares_unlabelled_mean: bool = True
    # Identifies the tags of the last upload.
    tags_digest: str = ""
    # The filter's state after the last counted row.
    belief: Floats = np.empty(0)
    signal_history: SignalHistory | None = None
    # Not stored.
    parameters: Parameters = Parameters()

    @property
    def max_occupancy(self) -> int:
        """The most people that the room may hold. It can exceed the highest class."""
        return self.capacity or CLASS_COUNT - 1

    def drop_blends(self) -> "ModelState":
        return self._replace(history=None)


def export_arrays(state: ModelState) -> Arrays:
    """Return the arrays of a model file."""
    encoder = state.encoder.to_arrays() if isinstance(state.encoder, Encoder) else {}
    return (
        _export_header(state)
        | _export_lengths(state.window)
        | _export_stream(state)
        | add_prefix("encoder", encoder)
        | _export_history(state.history)
        | _export_mean(state.shared_mean)
        | {"samples": state.window.samples, "digests": state.window.log.to_array()}
        | {"blocks": state.window.block_log.to_array()}
        | {"rows": np.concatenate(state.unlabelled[:2]), "means": state.unlabelled.means}
    )


def import_arrays(arrays: Arrays, encoder: FeatureEncoder | None) -> ModelState:
    """Invert `export_arrays`, or read version 1. `encoder` replaces one that is not stored."""
    if int(arrays["format_version"]) == 1:
        return _import_version_1(arrays)
    if int(arrays["format_version"]) == 2:
        lengths, row_count = np.split(arrays["lengths"], [3])
        width = np.array(len(arrays["last_row"]))
        arrays = arrays | {"feature_count": width, "lengths": lengths, "row_count": row_count}
    space, feature_count = str(arrays["space"]), int(arrays["feature_count"])
    if stored := select_prefix("encoder", arrays):
        encoder = Encoder.from_arrays(stored)
    elif encoder is None or (encoder.space, encoder.feature_count) != (space, feature_count):
        encoder = MissingEncoder(space, feature_count)
    history, mean = select_prefix("history", arrays), select_prefix("mean", arrays)
    if "initial_weights" in stored:
        # Both are in the coordinates of trained weights, which `from_arrays` has discarded.
        history, mean = {}, {}
    scalars = {name: array.item() for name, array in mean.items() if name != "embedding"}
    return ModelState(
        encoder,
        _import_window(arrays, feature_count),
        _import_stream(arrays, feature_count),
        _import_history(history) if history else None,
        SharedMean(**scalars, embedding=mean["embedding"]) if mean else None,
        cast(Mode, str(arrays["mode"])),
        None if arrays["capacity"] < 0 else int(arrays["capacity"]),
        bool(arrays["shares_unlabelled_mean"]),
        str(arrays["tags_digest"]),
        arrays.get("belief", np.empty(0)),
        SignalHistory(**signal) if (signal := select_prefix("signal", arrays)) else None,
    )


class StateRecords(Mapping[str, bytes]):
    """`state` as small records, for a store that writes only what changed.

    A key never maps to other bytes in a later state of the same model. Values are built on access.
    The keys that start with `unlabelled/` form a group, and so do those with `history/`. A store
    may keep an older version of a whole group, or none.
    """

    def __init__(self, state: ModelState) -> None:
        parts = [
            _encode_part("header", _export_header(state)),
            _encode_part("lengths", _export_lengths(state.window)),
            _encode_part("unlabelled/header", _export_stream(state)),
            _encode_part("history", _export_history(state.history)),
            _encode_part("mean", _export_mean(state.shared_mean)),
        ]
        if isinstance(encoder := state.encoder, Encoder):
            if encoder not in _ENCODER_RECORDS:
                arrays = add_prefix("encoder", encoder.to_arrays())
                _ENCODER_RECORDS[encoder] = _encode_part("encoder", arrays, zipfile.ZIP_DEFLATED)
            parts.append(_ENCODER_RECORDS[encoder])
        self._values: dict[str, bytes | LogChunk | NDArray[np.generic]] = dict(parts)
        self._add_table("samples", state.window.samples, state.window.compute_versions())
        for name, rows in zip(("rows", "rows", "means"), state.unlabelled[:3], strict=True):
            checksums = rows["features"].view("<u4").sum(1, np.int64)
            self._add_table(f"unlabelled/{name}", rows, checksums)
        for name, log in ("digests", state.window.log), ("blocks", state.window.block_log):
            for chunk in log.chunks:
                self._values[f"{name}/{chunk.start:012x}-{chunk.checksum:x}"] = chunk

    def _add_table(self, name: str, table: NDArray[np.void], versions: NDArray[np.int64]) -> None:
        """Add a record for each row of `table`."""
        keys = zip(table["index"].tolist(), versions.view(np.uint64).tolist(), strict=True)
        for (index, version), row in zip(keys, table[:, None], strict=True):
            self._values[f"{name}/{index:012x}-{version:x}"] = row

    def __getitem__(self, key: str) -> bytes:
        value = self._values[key]
        value = value.to_array() if isinstance(value, LogChunk) else value
        return value if isinstance(value, bytes) else value.tobytes()

    def __contains__(self, key: object) -> bool:
        return key in self._values

    def __iter__(self) -> Iterator[str]:
        return iter(self._values)

    def __len__(self) -> int:
        return len(self._values)


def import_records(records: Mapping[str, bytes], encoder: FeatureEncoder | None) -> ModelState:
    """Invert `StateRecords`. Raises `ValueError` if records are corrupt or missing."""
    names = "samples", "digests", "blocks", "retired", "rows", "means"
    tables = {name: bytearray() for name in names}
    arrays: Arrays = {}
    try:
        for key in sorted(records):
            if (name := key.removeprefix("unlabelled/").partition("/")[0]) in tables:
                tables[name] += records[key]
            else:
                arrays |= np.lib.npyio.NpzFile(io.BytesIO(records[key]), allow_pickle=False)
        if not 2 <= int(arrays["version"]) <= FORMAT_VERSION:
            raise ValueError(
                f"their version is {arrays['version']}; expected 2 to {FORMAT_VERSION}"
            )
        arrays |= {name: np.frombuffer(table, np.uint8) for name, table in tables.items()}
        return import_arrays(arrays | {"format_version": arrays["version"]}, encoder)
    except (KeyError, ValueError, TypeError, EOFError, zipfile.BadZipFile) as error:
        raise ValueError(f"cannot read the site model's records: {error}") from None


def _encode_part(
    name: str, arrays: Arrays, compression: int = zipfile.ZIP_STORED
) -> tuple[str, bytes]:
    """Return a key with a hash of the content, and the arrays in `.npz` format."""
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        for array_name, array in arrays.items():
            # `ZipInfo` has a fixed date, so equal arrays give equal bytes.
            member = zipfile.ZipInfo(f"{array_name}.npy")
            member.compress_type = compression
            with archive.open(member, "w") as file:
                np.lib.format.write_array(file, array, allow_pickle=False)
    return f"{name}/{hashlib.sha256(buffer.getbuffer()).hexdigest()[:16]}", buffer.getvalue()


def _export_header(state: ModelState) -> Arrays:
    values = {
        "version": FORMAT_VERSION,
        "space": state.encoder.space,
        "mode": state.mode,
        "capacity": -1 if state.capacity is None else state.capacity,
        "shares_unlabelled_mean": state.shares_unlabelled_mean,
        "tags_digest": state.tags_digest,
        "feature_count": state.encoder.feature_count,
        "mask_secret": np.frombuffer(state.window.mask_secret, np.uint8),
    }
    return {name: np.asarray(value) for name, value in values.items()}


def _export_lengths(window: SampleStore) -> Arrays:
    lengths = len(window.samples), window.log.length, window.block_log.length
    counts = window.added_count, window.correction_count
    arrays: Arrays = {"vacancies": window.vacancies} if len(window.vacancies) else {}
    return arrays | {"lengths": np.array([*lengths, *counts, *window.last_run], np.int64)}


def _import_window(arrays: Arrays, feature_count: int) -> SampleStore:
    is_released = int(arrays["format_version"]) < 4
    create_dtype = create_released_dtype if is_released else create_sample_dtype
    samples, lengths = (
        arrays["samples"].view(create_dtype(feature_count)),
        arrays["lengths"].tolist(),
    )
    entries = arrays["digests"].view("<i8")
    block_entries = arrays["retired" if is_released else "blocks"].view("<i8")
    if [len(samples), len(entries), len(block_entries)] != lengths[:3]:
        raise ValueError("samples are missing")
    if is_released:
        return upgrade_samples(samples, entries, block_entries)
    validate_entries(block_entries)
    vacancies = arrays.get("vacancies", entries[:0]).reshape(-1, 4)
    labels = np.concatenate([samples["label"], samples["queue"], vacancies[:, -1]])
    if not np.isin(labels, range(CLASS_COUNT)).all():
        raise ValueError("the samples have invalid labels")
    added_count, correction_count, *run = lengths[3:]
    logs = LabelLog().append_entries(entries), LabelLog().append_entries(block_entries)
    # Version 0.4.0 stored no secret.
    secret = arrays["mask_secret"].tobytes() if "mask_secret" in arrays else get_default_secret()
    counts = added_count, correction_count
    return SampleStore(samples, *logs, vacancies, *counts, RowRun(*run), secret)


def _export_stream(state: ModelState) -> Arrays:
    values = {
        "row_count": len(state.unlabelled.sample) + len(state.unlabelled.pending),
        "mean_count": len(state.unlabelled.means),
        "belief": state.belief,
        "total_row_count": state.unlabelled.total_row_count,
        "last_row": state.unlabelled.last_row,
        "repeat_count": state.unlabelled.repeat_count,
    }
    signal = add_prefix("signal", state.signal_history._asdict() if state.signal_history else {})
    return {name: np.asarray(value) for name, value in values.items()} | signal


def _import_stream(arrays: Arrays, feature_count: int) -> UnlabelledRows:
    if "row_count" not in arrays:
        return UnlabelledRows.create_empty(feature_count)
    rows = arrays["rows"].view(create_row_dtype(feature_count))
    if len(rows) != arrays["row_count"].item():
        raise ValueError("unlabelled rows are missing")
    if "mean_count" not in arrays:
        # Version 2 has no block means, so its rows start a new stream.
        return UnlabelledRows.create_empty(feature_count).add_rows(rows["features"])
    means = arrays["means"].view(rows.dtype)
    if len(means) != arrays["mean_count"].item():
        raise ValueError("means of unlabelled rows are missing")
    row_counts = int(arrays["total_row_count"]), int(arrays["repeat_count"])
    stream = UnlabelledRows(rows, rows, means, row_counts[0], arrays["last_row"], row_counts[1])
    is_pending = rows["index"] >= stream.refresh_index
    return stream._replace(sample=rows[~is_pending], pending=rows[is_pending])


def _export_mean(mean: SharedMean | None) -> Arrays:
    values = mean._asdict() if mean else {}
    return {f"mean.{name}": np.asarray(value) for name, value in values.items()}


def _export_history(history: BlendHistory | None) -> Arrays:
    if history is None:
        return {}
    arrays = {"round": np.array(history.round), "context": np.array(history.context)}
    arrays |= {"fleet_deviations": history.fleet_deviations}
    arrays |= add_prefix("latest", history.latest._asdict())
    arrays |= add_prefix("retained", history.retained._asdict() if history.retained else {})
    return add_prefix("history", arrays)


def _import_history(arrays: Arrays) -> BlendHistory:
    latest, retained = ClassMeans(**select_prefix("latest", arrays)), None
    if retained_arrays := select_prefix("retained", arrays):
        retained = ClassMeans(**retained_arrays)
    # Version 1 has neither a context nor fleet deviations.
    context = str(arrays.get("context", ""))
    deviations = arrays.get("fleet_deviations", latest.means[:0])
    return BlendHistory(int(arrays["round"]), context, latest, retained, deviations)


def _import_version_1(arrays: Arrays) -> ModelState:
    encoder = Encoder.from_arrays(select_prefix("encoder", arrays))
    unlabelled = UnlabelledRows.create_empty(encoder.feature_count)
    history = select_prefix("memory", arrays)
    return ModelState(
        encoder,
        upgrade_version_1(**select_prefix("window", arrays)),
        unlabelled.add_rows(arrays["unlabelled.features"]),
        _import_history(history) if history else None,
        mode=cast(Mode, str(arrays["mode"])),
    )
