"""The samples of a site whose state files were replaced while it was open, as by a late mount.

That site leaves the new files alone and writes a log of its own, which the next start merges.
"""

import contextlib
import glob
import logging
import time
from pathlib import Path

import numpy as np

from protoblend.site.state.content import SiteContent
from protoblend.site.state.record_log import RecordLog

_logger = logging.getLogger("protoblend.site")


def create_unmerged_log(directory: Path) -> RecordLog:
    return RecordLog(directory, [f"state-{time.time_ns()}.unmerged"])


def merge_unmerged_logs(directory: Path, content: SiteContent) -> list[Path]:
    """Add the logs' samples to `content`. Returns the files to archive once it is saved."""
    names = sorted(glob.glob("state-*.unmerged", root_dir=directory))
    for name in names:
        try:
            other = SiteContent()
            other.import_records(RecordLog(directory, [name]).load())
            _merge_samples(content, other)
        except ValueError as error:
            _logger.warning("the samples in %s are kept, but not used: %s", directory / name, error)
    return [directory / name for name in names]


def _merge_samples(content: SiteContent, other: SiteContent) -> None:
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
    if other.upload and other.upload.classes:
        content.model.adopt_blocks(other.model)
    has_time = ~np.isnan(times)
    content.model.set_labels(features[~has_time], labels[~has_time])
    content.model.set_labels(features[has_time], labels[has_time], times[has_time])
