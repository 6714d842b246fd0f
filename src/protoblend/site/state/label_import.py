"""Applies periods of labels to a site's recorded rows, also on behalf of another process.

Only the holder of the directory's lock may change the state. Any other process writes a request
file, which the holder replaces with a result file.
"""

import contextlib
import glob
import itertools
import logging
import math
import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from protoblend.runtime.files import write_file
from protoblend.site.encoder import convert_features
from protoblend.site.errors import StateError
from protoblend.site.labels import (
    NO_LABEL,
    SAMPLES_PER_LABEL_AND_HOUR,
    LabelPeriods,
    LabelResult,
    find_periods,
    select_samples,
)
from protoblend.site.model import SiteModel
from protoblend.site.state.directory_lock import DirectoryLockedError
from protoblend.site.state.label_ledger import LabelLedger, Period, create_row_period
from protoblend.site.state.row_history import RETENTION_SECONDS, RowHistory
from protoblend.site.state.store import SiteStore

RESULT_TIMEOUT_SECONDS = 60.0
_RESULT_POLL_SECONDS = 0.1
_BATCH_SIZE = 512

_logger = logging.getLogger("protoblend.site")


class _Sample(NamedTuple):
    """A recorded row's sample."""

    label: int
    # Of the recorded row that it came from, which may be an equal one at another time.
    origin_index: int
    # Whether it has no recorded row's time, so that no import has added it.
    is_direct: bool


def add_direct_samples(
    store: SiteStore, features: ArrayLike, labels: ArrayLike, times: ArrayLike | None
) -> int:
    """Like `SiteModel.add_samples`. No source can take these labels back, even if it agrees."""
    model, history, ledger = store.model, store.row_history, store.label_ledger
    assert model
    assert history
    rows = convert_features(features, model.encoder.feature_count)
    changed_count = model.add_samples(rows, labels, times)
    if not ledger.hours:
        return changed_count
    found = model.find_samples(rows, np.full(len(rows), np.nan) if times is None else times)
    samples = {float(sample["time"]): sample for sample in found if sample is not None}
    sample_times = np.sort(list(samples))
    sources = ledger.find_labels(sample_times)[1]
    if len(sample_times := sample_times[[source is not None for source in sources]]):
        history.write_rows()
        # If the rows cannot be read, no import can change their samples either.
        with contextlib.suppress(OSError):
            periods = {
                create_row_period(seconds, int(samples[seconds]["label"]))
                for seconds, row in history.read_rows(sample_times)
                if seconds in samples and np.array_equal(row, samples[seconds]["features"])
            }
            store.label_ledger = ledger.add_layer(None, sorted(periods), sample_times)
    return changed_count


def import_labels(store: SiteStore, labels: LabelPeriods) -> LabelResult:
    """Change the samples of `store.model`, without saving. Raises `StateError`, `ValueError`."""
    if store.settings.has_local_times and not (labels.is_wall_clock or labels.has_utc_rows):
        raise ValueError(
            "the sensor's rows were recorded by their local date and time; pass their zone as "
            "--row-time-zone"
        )
    if labels.has_local_times and store.settings.has_naive_times:
        raise ValueError(
            "the times of the sensor's rows have no offset. If they are local, pass their zone as "
            "--row-time-zone; otherwise pass --row-time-zone UTC"
        )
    if labels.is_wall_clock and not store.settings.has_naive_times:
        raise ValueError("the times of the sensor's rows need no zone; leave out --row-time-zone")
    label_count = len(labels.labels) - labels.labels.count(NO_LABEL)
    try:
        times = store.row_history.read_times() if store.row_history else np.empty(0)
        if not len(times):
            _report_unmatched_labels(labels, set(), 0)
            return LabelResult(label_count, 0, 0, 0, None)
        is_matched, changed_count = _apply_labels(store, labels, times)
    except OSError as error:
        raise StateError(f"cannot read the recorded rows in {store.directory}: {error}") from error
    assert store.row_history
    matched_indices = set(find_periods(labels.periods, times[is_matched]).tolist())
    _report_unmatched_labels(labels, matched_indices, store.row_history.interval_seconds)
    return LabelResult(
        label_count,
        len(matched_indices),
        int(is_matched.sum()),
        changed_count,
        (float(times[0]), float(times[-1])),
    )


def _report_unmatched_labels(
    labels: LabelPeriods, matched_indices: set[int], row_interval_seconds: float
) -> None:
    """A period of up to `row_interval_seconds` may lie between two rows, and is not reported."""
    start_times = [
        start
        for index, (start, end) in enumerate(labels.periods)
        if index not in matched_indices
        and labels.labels[index] != NO_LABEL
        and end - start > row_interval_seconds
    ]
    if start_times:
        _logger.warning(
            "%d of the labels matched no recorded row, the first at Unix time %.0f",
            len(start_times),
            start_times[0],
        )


def _apply_labels(
    store: SiteStore, labels: LabelPeriods, times: NDArray[np.float64]
) -> tuple[NDArray[np.bool_], int]:
    """Mark the rows at `times` that `labels` match, and count the changed samples."""
    model, history, ledger = store.model, store.row_history, store.label_ledger
    assert model
    assert history
    if store.released_label_sources:
        ledger = LabelLedger.from_released(store.released_label_sources, times)
    old_labels, old_sources = ledger.find_labels(times)
    imported_labels = np.array([*labels.labels, NO_LABEL])[find_periods(labels.periods, times)]
    is_labelled = imported_labels != NO_LABEL
    cleared_periods = labels.list_cleared_periods(_find_week_start(labels, times))
    is_cleared = find_periods(cleared_periods, times) >= 0
    is_cleared &= [source is not None and source == labels.source for source in old_sources]
    is_read = is_labelled | is_cleared
    if store.released_label_sources:
        # Later imports replace the spans that show which source gave a sample.
        is_read |= [source is not None for source in old_sources]
    samples, is_logged, is_repeat = _find_samples(model, history, times, imported_labels, is_read)
    ledger = _add_sample_labels(ledger, times, samples, old_labels)
    samples = {i: sample for i, sample in samples.items() if is_labelled[i] or is_cleared[i]}
    ledger = ledger.add_import(labels, cleared_periods, times)
    new_labels = ledger.find_labels(times)[0]
    if replaced_count := np.count_nonzero(is_labelled & (new_labels != imported_labels)):
        _logger.warning(
            "%d rows keep the newer label of another source; to override it, pass --replace",
            replaced_count,
        )

    is_matched = is_labelled.copy()
    is_matched[is_labelled] = ~history.find_ambiguous_rows(times[is_labelled])
    # The ledger lacks the labels that version 0.3.0 gave to evicted samples, but the log has them.
    is_unknown = (old_labels == NO_LABEL) & [source is not None for source in old_sources]
    is_changed = (new_labels != old_labels) & ~(is_unknown & is_repeat)
    # `set_labels` ignores an evicted sample, so it must not use up the limit of another label.
    is_evicted = is_logged & ~np.isin(times, model.sample_window.samples["time"])
    is_candidate = is_matched & ~(is_evicted & is_changed)
    is_sample = _find_sampled_rows(model, history, times, new_labels, is_matched, is_changed)
    selected = _select_new_samples(times, new_labels, is_candidate, is_logged, is_sample, samples)
    row_labels = {int(index): int(new_labels[index]) for index in selected}
    for index, sample in samples.items():
        if is_matched[index]:
            row_labels[index] = int(new_labels[index])
        elif is_labelled[index] and sample.label != new_labels[index]:
            # The time is ambiguous, so either label may be wrong.
            row_labels[index] = NO_LABEL
        elif sample.origin_index == index or sample.label == old_labels[index]:
            row_labels[index] = int(new_labels[sample.origin_index])
    history.sync_rows()
    # Corrections go first, so that no new sample evicts a sample under its old label.
    corrected = {index for index in row_labels if is_logged[index] or index in samples}
    # Everything is read before the first change, so that a failed import changes nothing.
    changes = [
        (row, row_labels[index], times[index])
        for indices in (corrected, row_labels.keys() - corrected)
        for index, row in _read_rows(history, times, np.array(sorted(indices), np.intp))
        if index in row_labels and (index in samples or model.can_encode(row))
    ]
    evicted = _read_class_rows(model, history, times, new_labels, is_matched & ~is_candidate)
    store.label_ledger, store.released_label_sources = ledger, {}
    batches = (
        changes[start : start + _BATCH_SIZE] for start in range(0, len(changes), _BATCH_SIZE)
    )
    changed_count = sum(model.set_labels(*zip(*batch, strict=True)) for batch in batches)
    for label, rows in evicted.items():
        changed_count += model.restore_samples(
            np.array(list(rows.values())), label, times[list(rows)], SAMPLES_PER_LABEL_AND_HOUR
        )
    return is_matched, changed_count


def _read_class_rows(
    model: SiteModel,
    history: RowHistory,
    times: NDArray[np.float64],
    labels: NDArray[np.int64],
    is_selected: NDArray[np.bool_],
) -> dict[int, dict[int, NDArray[np.float32]]]:
    """Return each label's last `SAMPLES_PER_LABEL_AND_HOUR` selected rows, by index in `times`."""
    class_rows: dict[int, dict[int, NDArray[np.float32]]] = {}
    for label in np.unique(labels[is_selected]).tolist():
        indices = np.flatnonzero(is_selected & (labels == label))[-SAMPLES_PER_LABEL_AND_HOUR:]
        for index, row in _read_rows(history, times, indices):
            if index in indices and model.can_encode(row):
                class_rows.setdefault(label, {})[index] = row
    return class_rows


def _find_week_start(labels: LabelPeriods, times: NDArray[np.float64]) -> float:
    """Return the start of the last 7 days of rows. A device may have been off for weeks since."""
    # A row that is far ahead of both the clock and the labels has a wrong time.
    max_time = max([time.time(), *(end for _, end in labels.periods[-1:])]) + RETENTION_SECONDS
    return float(times[times < max_time].max(initial=-math.inf)) - RETENTION_SECONDS


def _find_sampled_rows(
    model: SiteModel,
    history: RowHistory,
    times: NDArray[np.float64],
    labels: NDArray[np.int64],
    is_matched: NDArray[np.bool_],
    is_changed: NDArray[np.bool_],
) -> NDArray[np.bool_]:
    """Mark the retained samples, and the unchanged evicted ones in the hours of `is_matched`."""
    hours = times // 3600
    is_read = ~(is_matched | is_changed) & (labels != NO_LABEL) & np.isin(hours, hours[is_matched])
    samples, is_evicted, _ = _find_samples(model, history, times, labels, is_read)
    is_evicted[list(samples)] = False
    return np.isin(times, model.get_current_samples()["time"]) | is_evicted


def _select_new_samples(
    times: NDArray[np.float64],
    labels: NDArray[np.int64],
    is_matched: NDArray[np.bool_],
    is_logged: NDArray[np.bool_],
    is_sample: NDArray[np.bool_],
    samples: dict[int, _Sample],
) -> NDArray[np.intp]:
    """Return the indices of the matched rows that join the samples of earlier imports."""
    is_candidate = is_matched.copy()
    is_candidate[list(samples)] = False
    indices = np.flatnonzero(is_candidate | is_sample & (labels != NO_LABEL))
    # An evicted sample still counts toward the limit of its hour.
    is_preferred = ~is_candidate | is_logged
    is_selected = select_samples(times[indices], labels[indices], is_preferred[indices])
    return indices[is_selected & is_candidate[indices]]


def _read_rows(
    history: RowHistory, times: NDArray[np.float64], indices: NDArray[np.intp]
) -> Iterator[tuple[int, NDArray[np.float32]]]:
    for seconds, row in history.read_rows(times[indices]):
        # The slot may have been overwritten since its time was read.
        if (index := _find_time(times, seconds)) is not None:
            yield index, row


def _find_samples(
    model: SiteModel,
    history: RowHistory,
    times: NDArray[np.float64],
    labels: NDArray[np.int64],
    is_selected: NDArray[np.bool_],
) -> tuple[dict[int, _Sample], NDArray[np.bool_], NDArray[np.bool_]]:
    """Return the selected rows' samples by their index in `times`.

    Also mark all rows that were ever added, and those that were added with their one of `labels`.
    """
    is_logged, is_repeat = np.zeros((2, len(times)), bool)
    samples, rows = {}, _read_rows(history, times, np.flatnonzero(is_selected))
    while batch := dict(itertools.islice(rows, _BATCH_SIZE)):
        indices, features = list(batch), np.array(list(batch.values()))
        is_logged[indices], is_repeat[indices] = model.sample_window.find_logged_rows(
            features, times[indices], labels[indices]
        )
        found = model.find_samples(features, times[indices])
        for index, sample in zip(batch, found, strict=True):
            if sample is not None:
                origin_index = _find_time(times, sample["time"])
                samples[index] = _Sample(
                    int(sample["label"]),
                    index if origin_index is None else origin_index,
                    origin_index is None,
                )
    return samples, is_logged, is_repeat


def _find_time(times: NDArray[np.float64], seconds: float) -> int | None:
    index = int(times.searchsorted(seconds))
    return index if index < len(times) and times[index] == seconds else None


def _add_sample_labels(
    ledger: LabelLedger,
    times: NDArray[np.float64],
    samples: dict[int, _Sample],
    labels: NDArray[np.int64],
) -> LabelLedger:
    """Enter the labels that only the samples know: those of `add_samples` and of version 0.3.0."""
    # By depth below the top layer, and source.
    layers: dict[tuple[int, str | None], list[Period]] = {}
    permanent_labels = ledger.select_source(None).find_labels(times)[0]
    for index, (label, origin_index, is_direct) in samples.items():
        is_missing = label != labels[index] or (is_direct and permanent_labels[index] == NO_LABEL)
        if origin_index == index and is_missing:
            seconds = float(times[index])
            for key in enumerate(ledger.list_released_sources(seconds) or [None]):
                layers.setdefault(key, []).append(create_row_period(seconds, label))
    for depth, source in sorted(layers, key=lambda key: -key[0]):
        ledger = ledger.add_layer(
            source, layers[depth, source], times, is_released=source is not None
        )
    return ledger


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

    with SiteStore(directory, is_temporary=True) as store:
        for path in list_requests(directory):
            answer_request(path, add_labels)
