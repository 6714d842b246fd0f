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

from protoblend.site.labels import NO_LABEL
from protoblend.site.samples.block_log import merge_block_logs
from protoblend.site.samples.label_log import LABEL_BITS
from protoblend.site.samples.store import select_columns
from protoblend.site.state.content import SiteContent
from protoblend.site.state.record_log import RecordLog

# The record with the digests of the samples that the site had when it was opened.
_LOADED_DIGESTS_KEY = "site/loaded_digests/0"

_logger = logging.getLogger("protoblend.site")


def create_unmerged_log(directory: Path) -> RecordLog:
    return RecordLog(directory, [f"state-{time.time_ns()}.unmerged"])


def encode_sample_digests(content: SiteContent) -> bytes:
    if not content.model:
        return b""
    samples = content.model.sample_store.samples
    return bytes((samples["key"] | samples["label"]).astype("<i8").tobytes())


def save_unmerged_log(log: RecordLog, records: Mapping[str, bytes], loaded_digests: bytes) -> None:
    """`loaded_digests` is the result of `encode_sample_digests` when the site was opened."""
    log.save({**records, _LOADED_DIGESTS_KEY: loaded_digests} if loaded_digests else records)


def load_unmerged_logs(directory: Path) -> dict[Path, dict[str, bytes]]:
    """Return the records of each file, oldest first."""
    names = sorted(glob.glob("state-*.unmerged", root_dir=directory))
    return {directory / name: RecordLog(directory, [name]).load() for name in names}


def merge_unmerged_logs(logs: dict[Path, dict[str, bytes]], content: SiteContent) -> list[Path]:
    """Add the samples of `logs` to `content`. Returns the files to archive once it is saved."""
    for path, records in logs.items():
        try:
            other = SiteContent()
            loaded_digests = records.pop(_LOADED_DIGESTS_KEY, b"")
            other.import_records(records)
            _merge_samples(content, other, loaded_digests)
        except ValueError as error:
            _logger.warning("the samples in %s are kept, but not used: %s", path, error)
    return [*logs]


def _merge_samples(content: SiteContent, other: SiteContent, loaded_digests: bytes) -> None:
    if not (content.model and other.model):
        raise ValueError("there is no model")
    if content.settings.site_id != other.settings.site_id:
        raise ValueError(f"they belong to site {other.settings.site_id!r}")
    samples, store = other.model.sample_store.samples, content.model.sample_store
    digests, indices = samples["key"] | samples["label"], list(range(other.encoder.feature_count))
    names, other_names = content.settings.feature_names, other.settings.feature_names
    if names and other_names:
        with contextlib.suppress(ValueError):
            indices, other_names = list(map(other_names.index, names)), names
    if names != other_names or len(indices) != content.encoder.feature_count:
        raise ValueError("they have other features")
    samples = select_columns(samples, np.array(indices))
    merged_digests = np.frombuffer(content.merged_digests, "<i8")
    is_new = ~np.isin(digests, merged_digests)
    # The other state may have started as a copy of this one, before corrections or a reset.
    is_loaded = is_new & np.isin(digests, np.frombuffer(loaded_digests, "<i8"))
    is_added = store.log.find_labels(samples["key"]) != NO_LABEL
    is_retired = ~is_added & store.find_block_members(samples)
    is_new &= ~(is_loaded & (is_added | is_retired[is_loaded].any()))
    samples["is_direct"] = True
    other_blocks = other.model.sample_store.select_features(np.array(indices), ()).block_log
    store = replace(store, block_log=merge_block_logs(store.block_log, other_blocks))
    content.model.sample_store = store.set_labels(samples[is_new])[0]
    merged_digests = merged_digests[~np.isin(merged_digests >> LABEL_BITS, digests >> LABEL_BITS)]
    content.merged_digests = np.append(merged_digests, digests).astype("<i8").tobytes()
