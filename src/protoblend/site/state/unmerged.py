"""The samples of a site whose state files were replaced while it was open, as by a late mount.

That site leaves the new files alone and writes a log of its own, which the next start merges.
The files under a mount point outlast the merge, so a log may also hold outdated samples.
"""

import contextlib
import glob
import logging
import time
from collections.abc import Mapping
from dataclasses import replace
from pathlib import Path

import numpy as np

from protoblend.site.errors import StateError
from protoblend.site.labels import NO_LABEL, LabelPeriods
from protoblend.site.samples.block_log import merge_block_logs
from protoblend.site.samples.label_log import LABEL_BITS
from protoblend.site.samples.store import select_columns
from protoblend.site.state.content import SiteContent
from protoblend.site.state.label_join import find_stated_samples
from protoblend.site.state.label_update import SampleUpdate
from protoblend.site.state.record_log import RecordLog
from protoblend.site.state.row_history import RowHistory

# The record with the digests of the samples that the site had when it was opened.
_LOADED_DIGESTS_KEY = "site/loaded_digests/0"
# The highest rank of its statements then.
_LOADED_RANK_KEY = "site/loaded_rank/0"

_logger = logging.getLogger("protoblend.site")


def create_unmerged_log(directory: Path) -> RecordLog:
    return RecordLog(directory, [f"state-{time.time_ns()}.unmerged"])


def describe_loaded_state(content: SiteContent) -> dict[str, bytes]:
    """Return the records that tell later labels from those that `content` has now."""
    records = {_LOADED_RANK_KEY: content.label_table.max_rank.to_bytes(4, "little")}
    if content.model:
        samples = content.model.sample_store.samples
        records[_LOADED_DIGESTS_KEY] = (samples["key"] | samples["label"]).astype("<i8").tobytes()
    return records


def save_unmerged_log(
    log: RecordLog, records: Mapping[str, bytes], loaded_records: Mapping[str, bytes]
) -> None:
    """`loaded_records` is the result of `describe_loaded_state` when the site was opened."""
    log.save({**records, **loaded_records})


def load_unmerged_logs(directory: Path) -> dict[Path, dict[str, bytes]]:
    """Return the records of each file, oldest first."""
    names = sorted(glob.glob("state-*.unmerged", root_dir=directory))
    return {directory / name: RecordLog(directory, [name]).load() for name in names}


def merge_unmerged_logs(logs: dict[Path, dict[str, bytes]], content: SiteContent) -> list[Path]:
    """Add the samples of `logs` to `content`. Returns the files to archive once it is saved."""
    for path, records in logs.items():
        try:
            loaded = {key: records.pop(key, b"") for key in (_LOADED_DIGESTS_KEY, _LOADED_RANK_KEY)}
            if content.model is None:
                content.import_records(dict(records))
                # It describes the rows under the mount point.
                content.settings.row_layout = None
            other = SiteContent()
            other.import_records(records)
            _merge_samples(content, other, loaded, path.parent)
        except ValueError as error:
            _logger.warning("the samples in %s are kept, but not used: %s", path, error)
        except OSError as error:
            raise StateError(f"cannot read the recorded rows in {path.parent}: {error}") from error
    return [*logs]


def _merge_samples(
    content: SiteContent, other: SiteContent, loaded: Mapping[str, bytes], directory: Path
) -> None:
    if not (content.model and other.model):
        raise ValueError("there is no model")
    # A restored or reset state accepts any site id.
    if content.settings.site_id not in (None, other.settings.site_id):
        raise ValueError(f"they belong to site {other.settings.site_id!r}")
    samples, store = other.model.sample_store.samples, content.model.sample_store
    digests, indices = samples["key"] | samples["label"], list(range(other.encoder.feature_count))
    names, other_names = content.settings.feature_names, other.settings.feature_names
    if names and other_names:
        with contextlib.suppress(ValueError):
            indices, other_names = list(map(other_names.index, names)), names
    if names not in (None, other_names) or len(indices) != content.encoder.feature_count:
        raise ValueError("they have other features")
    samples = select_columns(samples, np.array(indices))
    merged_digests = np.frombuffer(content.merged_digests, "<i8")
    is_new = ~np.isin(digests, merged_digests)
    # The other state may have started as a copy of this one, before corrections or a reset.
    is_loaded = is_new & np.isin(digests, np.frombuffer(loaded[_LOADED_DIGESTS_KEY], "<i8"))
    is_added = store.log.find_labels(samples["key"]) != NO_LABEL
    is_retired = ~is_added & store.find_block_members(samples)
    is_new &= ~(is_loaded & (is_added | is_retired[is_loaded].any()))
    if content.settings.has_naive_times == other.settings.has_naive_times:
        is_stated = is_new & find_stated_samples(other.label_table, samples)
        # Version 0.4.0 stored no rank, so only its samples tell which statements are new.
        rank = loaded[_LOADED_RANK_KEY]
        min_rank = 1 + (int.from_bytes(rank, "little") if rank else other.label_table.max_rank)
        imports = other.label_table.list_imports(min_rank, np.sort(samples["time"][is_stated]))
        _repeat_imports(content, [*imports], other.requested_starts, directory)
        samples["is_direct"], store = ~is_stated, content.model.sample_store
    else:
        samples["is_direct"] = True
    other_blocks = other.model.sample_store.select_features(np.array(indices), ()).block_log
    store = replace(store, block_log=merge_block_logs(store.block_log, other_blocks))
    content.model.sample_store = store.set_labels(samples[is_new])[0]
    merged_digests = merged_digests[~np.isin(merged_digests >> LABEL_BITS, digests >> LABEL_BITS)]
    content.merged_digests = np.append(merged_digests, digests).astype("<i8").tobytes()


def _repeat_imports(
    content: SiteContent,
    imports: list[LabelPeriods],
    requested_starts: list[float],
    directory: Path,
) -> None:
    """They keep the merged samples correctable, and also label the rows in `directory`."""
    if not imports:
        return
    layout = content.settings.row_layout
    history = RowHistory(directory, content.encoder.feature_count, layout, lambda: False)
    update = SampleUpdate(content, history)
    rows, table = update.join_rows(*(labels.periods for labels in imports)), update.table
    for labels in imports:
        table = table.add_import(labels, requested_starts=requested_starts)
    update.apply_table(table, rows)
