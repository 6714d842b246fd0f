"""A site's labels in one file, for its replacement. The file holds no token or unlabelled row."""

import hashlib
import logging
from collections.abc import Mapping
from pathlib import Path

import msgspec

from protoblend.runtime.files import write_file
from protoblend.site.errors import StateError
from protoblend.site.model import SiteModel
from protoblend.site.samples.store import WINDOW_SIZE
from protoblend.site.state.content import UNLABELLED_PREFIX, SiteContent
from protoblend.site.state.migration import LegacyStateFiles
from protoblend.site.state.record_log import RecordLog, archive_file
from protoblend.site.state.store import SiteStore
from protoblend.site.state.unmerged import load_unmerged_logs, merge_unmerged_logs

# It names the format version. The SHA-256 of the rest follows, and then the state's records.
_MAGIC = b"protoblend site backup 1\n"

_logger = logging.getLogger("protoblend.site")


def write_backup(directory: Path, path: Path) -> int:
    """Return the number of samples. Takes no lock: any prefix of a log is a saved state."""
    if path.resolve().parent == directory.resolve():
        raise StateError(f"{path} is in the state directory; choose a file on another disk")
    # A starting agent saves the merged samples before it renames their files, so they go first.
    unmerged_logs, content = load_unmerged_logs(directory), SiteContent()
    if records := RecordLog(directory).load():
        _import_payload(content, _encode_payload(records), directory)
    LegacyStateFiles(directory).import_samples(content)
    merge_unmerged_logs(unmerged_logs, content)
    _require_model(content, directory)
    payload = _encode_payload(content.export_records())
    # The file may hold the only copy of a lost device's labels.
    if path.is_file() and path.stat().st_size and not _is_earlier_backup(path, content):
        _logger.warning(
            "%s is not an earlier backup of these labels, so it is kept as %s",
            path,
            archive_file(path, "replaced"),
        )
    write_file(path, _MAGIC + hashlib.sha256(payload).digest() + payload)
    return _count_samples(content)


def restore_backup(path: Path, directory: Path) -> int:
    """Return the number of samples. The site then accepts any site id, as after a reset."""
    payload = _read_payload(path)
    with SiteStore(directory) as store:
        if sample_count := _count_samples(store):
            raise StateError(
                f"{directory} has {sample_count:,} labelled samples, which the backup would "
                "replace; run `protoblend site reset` first"
            )
        cutoff_times = store.outbox.cutoff_times
        _import_payload(store, payload, path)
        model = _require_model(store, path)
        # This retires the directory's recorded rows, and would forget the order of the columns.
        plan, table = store.settings.applied_plan, store.label_table
        store.replace_model(model)
        store.settings.applied_plan, store.label_table = plan, table
        store.reset(keeps_labels=True)
        for name, time in cutoff_times.items():
            store.outbox.cutoff_times[name] = max(time, store.outbox.cutoff_times.get(name, 0))
        store.save()
        return _count_samples(store)


def _read_payload(path: Path) -> bytes:
    with path.open("rb") as file:
        if file.read(len(_MAGIC)) != _MAGIC:
            raise StateError(f"{path} is not a site backup of this or an earlier release")
        digest, payload = file.read(hashlib.sha256().digest_size), file.read()
    if digest != hashlib.sha256(payload).digest():
        raise StateError(f"{path} is damaged or truncated: its checksum does not match")
    return payload


def _is_earlier_backup(path: Path, content: SiteContent) -> bool:
    """Whether `content` still has most of the file's samples, as after a day of new labels."""
    earlier = SiteContent()
    try:
        _import_payload(earlier, _read_payload(path), path)
    except StateError:
        return False
    old_rows, new_rows = (
        {row.tobytes() for row in each.model.get_samples()[0]} if each.model else set()
        for each in (earlier, content)
    )
    # A full window replaces its samples, so a busy site may share none with its last backup.
    return 2 * len(old_rows & new_rows) >= len(old_rows) or 2 * len(new_rows) > WINDOW_SIZE


def _encode_payload(records: Mapping[str, bytes]) -> bytes:
    return msgspec.msgpack.encode(
        {key: records[key] for key in records if not key.startswith(UNLABELLED_PREFIX)}
    )


def _import_payload(content: SiteContent, payload: bytes, source: Path) -> None:
    try:
        content.import_records(msgspec.msgpack.decode(payload, type=dict[str, bytes]))
    # The file may come from anywhere, and `zipfile` raises many types for an invalid archive.
    except Exception as error:
        raise StateError(f"cannot use the state in {source}: {error}") from error


def _require_model(content: SiteContent, source: Path) -> SiteModel:
    if content.model is None:
        raise StateError(f"{source} holds no site's state")
    return content.model


def _count_samples(content: SiteContent) -> int:
    return len(content.model.get_samples()[1]) if content.model else 0
