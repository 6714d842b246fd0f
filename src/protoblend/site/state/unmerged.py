"""The samples of a site whose state files were replaced while it was open, as by a late mount.

That site leaves the new files alone and writes a log of its own, which the next start merges.
The files under a mount point outlast the merge, so a log may also hold outdated samples.
"""

import contextlib
import glob
import logging
import time
from collections.abc import Mapping
from pathlib import Path

import numpy as np

from protoblend.site.model.digests import LABEL_BITS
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
    return content.model.sample_window.compute_current_digests().astype("<i8").tobytes()


def save_unmerged_log(log: RecordLog, records: Mapping[str, bytes], loaded_digests: bytes) -> None:
    """`loaded_digests` is the result of `encode_sample_digests` when the site was opened."""
    log.save({**records, _LOADED_DIGESTS_KEY: loaded_digests} if loaded_digests else records)


def merge_unmerged_logs(directory: Path, content: SiteContent) -> list[Path]:
    """Add the logs' samples to `content`. Returns the files to archive once it is saved."""
    names = sorted(glob.glob("state-*.unmerged", root_dir=directory))
    for name in names:
        try:
            other, records = SiteContent(), RecordLog(directory, [name]).load()
            loaded_digests = records.pop(_LOADED_DIGESTS_KEY, b"")
            other.import_records(records)
            _merge_samples(content, other, loaded_digests)
        except ValueError as error:
            _logger.warning("the samples in %s are kept, but not used: %s", directory / name, error)
    return [directory / name for name in names]


def _merge_samples(content: SiteContent, other: SiteContent, loaded_digests: bytes) -> None:
    if not (content.model and other.model):
        raise ValueError("there is no model")
    if content.settings.site_id != other.settings.site_id:
        raise ValueError(f"they belong to site {other.settings.site_id!r}")
    samples = other.model.get_current_samples()
    features, labels, times = samples["features"], samples["label"], samples["time"]
    names, other_names = content.settings.feature_names, other.settings.feature_names
    if names and other_names:
        with contextlib.suppress(ValueError):
            features, other_names = features[:, list(map(other_names.index, names))], names
    if names != other_names:
        raise ValueError("they have other features")
    digests = other.model.sample_window.compute_current_digests()
    merged_digests = np.frombuffer(content.merged_digests, "<i8")
    is_new = ~np.isin(digests, merged_digests)
    # The other state may have started as a copy of this one, before corrections or a reset.
    is_loaded = is_new & np.isin(digests, np.frombuffer(loaded_digests, "<i8"))
    is_added, is_retired = content.model.sample_window.find_known_rows(features, times)
    is_new &= ~(is_loaded & (is_added | is_retired[is_loaded].any()))
    if other.upload and other.upload.classes:
        content.model.adopt_blocks(other.model)
    is_untimed, is_timed = is_new & np.isnan(times), is_new & ~np.isnan(times)
    content.model.set_labels(features[is_untimed], labels[is_untimed])
    content.model.set_labels(features[is_timed], labels[is_timed], times[is_timed])
    merged_digests = merged_digests[~np.isin(merged_digests >> LABEL_BITS, digests >> LABEL_BITS)]
    content.merged_digests = np.append(merged_digests, digests).astype("<i8").tobytes()
