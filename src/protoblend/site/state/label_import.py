"""Applies periods of labels to a site's recorded rows, also on behalf of another process.

Only the holder of the directory's lock may change the state. Any other process writes a request
file, which the holder replaces with a result file.
"""

import contextlib
import glob
import itertools
import os
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.runtime.files import write_file
from protoblend.site.errors import StateError
from protoblend.site.labels import (
    NO_LABEL,
    LabelPeriods,
    LabelResult,
    LabelSource,
    find_periods,
    merge_periods,
    select_samples,
)
from protoblend.site.state.row_history import RETENTION_SECONDS
from protoblend.site.state.store import DirectoryLockedError, SiteStore

RESULT_TIMEOUT_SECONDS = 60.0
_RESULT_POLL_SECONDS = 0.1
_BATCH_SIZE = 512
_MAX_SOURCE_COUNT = 64


def import_labels(store: SiteStore, labels: LabelPeriods) -> LabelResult:
    """Change the samples of `store.model`, without saving. Raises `StateError`, `ValueError`."""
    if labels.has_local_times and store.settings.has_naive_times:
        raise ValueError(
            "the times of the sensor's rows have no offset. If they are local, pass their zone as "
            "--row-time-zone; otherwise pass --row-time-zone UTC"
        )
    if labels.is_wall_clock and not store.settings.has_naive_times:
        raise ValueError("the times of the sensor's rows need no zone; leave out --row-time-zone")
    try:
        times = store.row_history.read_times() if store.row_history else np.empty(0)
        indices = find_periods(labels.periods, times)
        row_labels = np.array([*labels.labels, NO_LABEL])[indices]
        is_matched = row_labels != NO_LABEL
        is_affected = is_matched | _update_sources(store, labels, times)
        changed_count = _set_labels(store, times[is_affected], row_labels[is_affected])
    except OSError as error:
        raise StateError(f"cannot read the recorded rows in {store.directory}: {error}") from error
    return LabelResult(
        len(labels.labels) - labels.labels.count(NO_LABEL),
        len(np.unique(indices[is_matched])),
        int(is_matched.sum()),
        changed_count,
        (float(times[0]), float(times[-1])) if len(times) else None,
    )


def _update_sources(
    store: SiteStore, labels: LabelPeriods, times: NDArray[np.float64]
) -> NDArray[np.bool_]:
    """Record the import. Marks the rows at `times` that no source labels any longer."""
    if labels.source is None or not labels.periods or not len(times):
        return np.zeros(len(times), bool)
    sources = dict(store.label_sources)
    previous = sources.pop(labels.source, LabelSource())
    sources[labels.source] = previous.add_import(labels, times[len(times) // 2] - RETENTION_SECONDS)
    store.label_sources = dict(list(sources.items())[-_MAX_SOURCE_COUNT:])
    coverage = merge_periods([period for item in sources.values() for period in item.coverage])
    return (find_periods(previous.coverage, times) >= 0) & (find_periods(coverage, times) < 0)


def _set_labels(store: SiteStore, times: NDArray[np.float64], labels: NDArray[np.int64]) -> int:
    """Label a selection of the rows at `times`, and each of them that is a sample already."""
    if not (store.model and store.row_history):
        return 0
    is_selected = labels != NO_LABEL
    is_selected[is_selected] = select_samples(times[is_selected], labels[is_selected])
    sample_hashes = {hash(row.tobytes()) for row in store.model.get_samples()[0]}
    samples = (
        (row, labels[index], time)
        for time, row in store.row_history.read_rows(times)
        if is_selected[index := times.searchsorted(time)] or hash(row.tobytes()) in sample_hashes
    )
    changed_count = 0
    while batch := list(itertools.islice(samples, _BATCH_SIZE)):
        changed_count += store.model.set_labels(*zip(*batch, strict=True))
    return changed_count


def submit_request(directory: Path, labels: LabelPeriods) -> LabelResult | None:
    """Import and save `labels`, here or in the site that holds `directory`. Raises `StateError`.

    Returns None if that site does not answer in time. The request then stays for it.
    """
    for path in directory.glob("labels-*.result"):
        with contextlib.suppress(FileNotFoundError):
            if abs(time.time() - path.stat().st_mtime) > RESULT_TIMEOUT_SECONDS:
                path.unlink()
    result_path = directory / f"labels-{time.time_ns()}-{os.getpid()}.result"
    write_file(result_path.with_suffix(".request"), msgspec.msgpack.encode(labels))
    deadline = time.monotonic() + RESULT_TIMEOUT_SECONDS
    while not result_path.exists():
        if time.monotonic() > deadline:
            return None
        try:
            _answer_without_site(directory)
        except DirectoryLockedError:
            time.sleep(_RESULT_POLL_SECONDS)
    result: LabelResult | str = msgspec.msgpack.Decoder(LabelResult | str).decode(
        result_path.read_bytes()
    )
    result_path.unlink()
    if isinstance(result, str):
        raise StateError(result)
    return result


def list_requests(directory: Path) -> list[Path]:
    """A directory that cannot be read has none."""
    return [directory / name for name in sorted(glob.glob("labels-*.request", root_dir=directory))]


def answer_request(path: Path, add_labels: Callable[[LabelPeriods], LabelResult]) -> None:
    """Raises `OSError`. After a crash the request is answered again, which changes nothing."""
    result: LabelResult | str
    try:
        result = add_labels(msgspec.msgpack.decode(path.read_bytes(), type=LabelPeriods))
    except (ValueError, StateError) as error:
        result = str(error)
    path.unlink()
    write_file(path.with_suffix(".result"), msgspec.msgpack.encode(result))


def _answer_without_site(directory: Path) -> None:
    def add_labels(labels: LabelPeriods) -> LabelResult:
        result = import_labels(store, labels)
        store.save()
        return result

    with SiteStore(directory) as store:
        for path in list_requests(directory):
            answer_request(path, add_labels)
