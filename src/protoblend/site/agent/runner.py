"""The site agent: feeds rows to a `Site`, prints counts and takes part in rounds meanwhile."""

import contextlib
import itertools
import logging
import queue
import sqlite3
import threading
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TextIO

import numpy as np

from protoblend.site.agent.learned_rows import LearnedRows
from protoblend.site.agent.rows import InvalidRow, Row, RowReader
from protoblend.site.errors import ClusterUnavailableError, StateError
from protoblend.site.site import Site

MAX_BATCH_SIZE = 4096
# How long an unreachable cluster may delay the first count, and the exit.
SYNC_TIMEOUT_SECONDS = 5.0

_logger = logging.getLogger("protoblend.site")


def run_agent(site: Site, reader: RowReader, output: TextIO, *, wait_for_blend: bool) -> int:
    """Process every row, then upload once more. Returns the number of invalid rows."""
    if len(reader.feature_names) != site.encoder.feature_count:
        raise ValueError(
            f"the header names {len(reader.feature_names)} features; "
            f"the encoder takes {site.encoder.feature_count}"
        )
    with _tolerate_outage():
        site.fetch_blend(SYNC_TIMEOUT_SECONDS)
    site.start()
    print("row,time,count", file=output, flush=True)
    invalid_row_count = 0
    with _open_learned_rows(site.state_directory / "learned-rows.sqlite") as learned_rows:
        for batch in _read_batches(reader):
            for row in batch:
                if isinstance(row, InvalidRow):
                    invalid_row_count += 1
                    _logger.error("skipped %s", row.message)
            rows = [row for row in batch if isinstance(row, Row)]
            _process_rows(site, rows, learned_rows, output)
    site.stop()
    if wait_for_blend:
        blend = site.run_round().blend
        _logger.info("round %d: blend with %d classes", blend.round, len(blend.classes))
    else:
        with _tolerate_outage():
            _logger.info("round %d: upload saved", site.send_upload(SYNC_TIMEOUT_SECONDS).round)
    return invalid_row_count


def _process_rows(
    site: Site, rows: Sequence[Row], learned_rows: LearnedRows, output: TextIO
) -> None:
    """Keep the order of input, so that a count never depends on where a batch ends."""
    new_rows = [row for row in rows if row.label is None or learned_rows.add_row(row)]
    lines = []
    for is_labelled, group in itertools.groupby(new_rows, lambda row: row.label is not None):
        run = list(group)
        features = np.stack([row.features for row in run])
        if is_labelled:
            times = None if run[0].time is None else np.array([row.time for row in run])
            site.add_samples(features, np.array([row.label for row in run]), times, save=False)
        else:
            counts = (
                site.predict_in_order(features).tolist() if site.can_predict else [""] * len(run)
            )
            for row, count in zip(run, counts, strict=True):
                time_text = "" if row.time is None else f"{row.time:.16g}"
                lines.append(f"{row.number},{time_text},{count}\n")
    if len(lines) < len(new_rows):
        # In this order, a crash can repeat a batch of labels but never lose one.
        site.save()
        learned_rows.commit()
    output.writelines(lines)
    output.flush()


def _read_batches(reader: RowReader) -> Iterator[list[Row | InvalidRow]]:
    """Yield whatever rows have arrived: large batches from a file, single rows from a sensor."""
    items = queue.Queue[Row | InvalidRow | Exception | None](MAX_BATCH_SIZE)

    def read_rows() -> None:
        try:
            for row in reader:
                items.put(row)
            items.put(None)
        except Exception as error:
            items.put(error)

    threading.Thread(target=read_rows, daemon=True).start()
    while True:
        batch = [items.get(), *(items.get() for _ in range(items.qsize()))]
        yield [item for item in batch if isinstance(item, Row | InvalidRow)]
        if isinstance(batch[-1], Exception):
            raise batch[-1]
        if batch[-1] is None:
            return


@contextlib.contextmanager
def _open_learned_rows(path: Path) -> Iterator[LearnedRows]:
    try:
        with contextlib.closing(LearnedRows(path)) as learned_rows:
            yield learned_rows
    except sqlite3.Error as error:
        raise StateError(f"cannot use state file {path}: {error}") from error


@contextlib.contextmanager
def _tolerate_outage() -> Iterator[None]:
    try:
        yield
    except ClusterUnavailableError as error:
        _logger.warning("offline, counting with the saved model: %s", error)
