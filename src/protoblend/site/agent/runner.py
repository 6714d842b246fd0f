"""The site agent: prints counts for its input, and takes part in rounds meanwhile.

Invariant: no failure of the cluster, the token or the disk ends the counting. One that remains at
the end of the input is raised then.
"""

import contextlib
import logging
import os
import queue
import signal
import threading
import time
from collections.abc import Callable, Iterator

from protoblend.csv_input.rows import InvalidRow, Row, RowReader
from protoblend.site.agent.arrivals import TimedFile
from protoblend.site.agent.count_writer import CountWriter
from protoblend.site.agent.processor import RowProcessor
from protoblend.site.errors import ClusterUnavailableError, SiteError, StateError
from protoblend.site.rounds import log_blend, log_failure
from protoblend.site.site import Site
from protoblend.site.state.remote_calls import answer_calls
from protoblend.site.state.store import SiteStore

MAX_BATCH_SIZE = 256
# How long an unreachable cluster may delay the first count, and the exit.
SYNC_TIMEOUT_SECONDS = 5.0
SAVE_RETRY_SECONDS = 1.0
# A signal that arrives just before a wait, or at another thread, is handled only after that wait.
_SIGNAL_CHECK_SECONDS = 1.0
# Below the 10 s after which `docker stop` sends SIGKILL.
_SLOW_SAVE_SECONDS = 5.0
_SLOW_SAVE_MESSAGE = "still saving the state before the exit; SIGKILL would lose the recent rows"
# With the wait for the output, below the service's `TimeoutStopSec`.
_SAVE_TIMEOUT_SECONDS = 20.0

_logger = logging.getLogger("protoblend.site")


def run_agent(
    site: Site,
    reader: RowReader,
    processor: RowProcessor,
    output: CountWriter,
    file: TimedFile | None,
    *,
    wait_for_blend: bool,
) -> int:
    """Process every row of `file`, then upload once more. Returns the number of invalid rows."""
    handle_sigterm(site, output)
    output.set_silence_callback(site.set_sensor_silent)
    batches = _read_batches(reader, file)
    try:
        site.fetch_blend(SYNC_TIMEOUT_SECONDS)
    except SiteError as error:
        log_failure(error)
    site.start()
    output.write_counts([], has_rows=False)
    next_save_time, is_warming_up = 0.0, False
    for batch in batches:
        for row in batch:
            if isinstance(row, InvalidRow) and not row.is_warm_up:
                _logger.error("skipped %s", row.message)
            elif isinstance(row, InvalidRow) and not is_warming_up:
                _logger.warning("skipping rows until every feature has a value; %s", row.message)
            is_warming_up = isinstance(row, InvalidRow) and row.is_warm_up
        rows = [row for row in batch if isinstance(row, Row)]
        counts = processor.process_rows(rows)
        # A count is printed only after the labels before it are on disk.
        if processor.has_unsaved_samples and time.monotonic() >= next_save_time:
            try:
                site.save()
                processor.has_unsaved_samples = False
            except StateError:
                next_save_time = time.monotonic() + SAVE_RETRY_SECONDS
        output.write_counts(counts, has_rows=any(row.features.size for row in rows))
    output.end_input()
    site.stop()
    try:
        _send_last_upload(site, wait_for_blend=wait_for_blend)
    finally:
        try:
            site.save()
        except StateError:
            if processor.has_unsaved_samples:
                raise
    return reader.invalid_row_count + processor.invalid_row_count


def wait_for_header(
    read_header: Callable[[], RowReader],
    store: SiteStore,
    output: CountWriter,
    open_site: Callable[[], Site] | None,
) -> RowReader:
    """Meanwhile, answer the calls of commands for `store`.

    Once the sensor is silent, upload `no_data` from `open_site`. That site ends closed.
    """
    results, answers_calls = queue.Queue[RowReader | Exception](), True

    def read_result() -> None:
        try:
            results.put(read_header())
        except Exception as error:
            results.put(error)

    threading.Thread(target=read_result, daemon=True).start()
    with contextlib.ExitStack() as stack:
        while True:
            with contextlib.suppress(queue.Empty):
                result = results.get(timeout=_SIGNAL_CHECK_SECONDS)
                break
            if open_site and output.is_silent:
                site, open_site = stack.enter_context(open_site()), None
                handle_sigterm(site, output)
                site.set_sensor_silent(True)
                site.start()
                answers_calls = False
            if answers_calls:
                try:
                    answer_calls(store)
                except OSError as error:
                    _logger.error("cannot answer the calls in %s: %s", store.directory, error)
                    answers_calls = False
    if isinstance(result, Exception):
        raise result
    return result


def handle_sigterm(site: Site | None = None, output: CountWriter | None = None) -> None:
    """On SIGTERM or SIGHUP, save `site`, flush `output` and end the process."""
    signal_numbers, is_saved = list[int](), threading.Event()

    def start_termination(number: int, frame: object) -> None:
        if is_saved.is_set():
            signal.signal(number, signal.SIG_DFL)
            signal.raise_signal(number)
            # The kernel discards that signal for PID 1, as in a container.
            os._exit(128 + number)
        signal_numbers.append(number)
        if len(signal_numbers) == 1:
            # The interrupted thread may hold the site's locks.
            threading.Thread(target=terminate_process).start()

    def terminate_process() -> None:
        try:
            if site:
                _save_with_timeout(site)
            if output:
                output.flush_lines()
        finally:
            is_saved.set()
            # Only the main thread can restore the default action, and it may be blocked.
            os.kill(os.getpid(), signal_numbers[0])
            time.sleep(2 * _SIGNAL_CHECK_SECONDS)
            os._exit(128 + signal_numbers[0])

    if threading.current_thread() is threading.main_thread():
        signal.signal(signal.SIGTERM, start_termination)
        # `nohup` ignores SIGHUP.
        if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:
            signal.signal(signal.SIGHUP, start_termination)


def _save_with_timeout(site: Site) -> None:
    """An abandoned save is safe: the labels before each printed count are on disk already."""
    (thread := threading.Thread(target=site.save_checkpoint, daemon=True)).start()
    thread.join(_SLOW_SAVE_SECONDS)
    if thread.is_alive():
        _logger.warning(_SLOW_SAVE_MESSAGE)
        thread.join(_SAVE_TIMEOUT_SECONDS - _SLOW_SAVE_SECONDS)
    if thread.is_alive():
        message = "the state is not saved after %g s; exiting without the recent rows"
        _logger.error(message, _SAVE_TIMEOUT_SECONDS)


def _send_last_upload(site: Site, *, wait_for_blend: bool) -> None:
    if wait_for_blend:
        log_blend(site.run_round().blend)
        return
    try:
        _logger.info("round %d: upload saved", site.send_upload(SYNC_TIMEOUT_SECONDS).round)
    except ClusterUnavailableError as error:
        log_failure(error)


def _read_batches(reader: RowReader, file: TimedFile | None) -> Iterator[list[Row | InvalidRow]]:
    """Yield whatever rows have arrived: large batches from a file, single rows from a sensor.

    The reader's error is raised after the rows before it. A pipe is read from this call on.
    """
    if reader.is_file:
        return _read_file_batches(reader)
    items = queue.Queue[Row | InvalidRow | Exception | None](MAX_BATCH_SIZE // 2)

    def read_rows() -> None:
        try:
            for row in reader:
                if file and isinstance(row, Row) and not reader.has_time_column:
                    row = row._replace(arrival_time=file.arrival_time)
                items.put(row)
            items.put(None)
        except Exception as error:
            items.put(error)

    def list_batches() -> Iterator[list[Row | InvalidRow]]:
        while True:
            try:
                first_item = items.get(timeout=_SIGNAL_CHECK_SECONDS)
            except queue.Empty:
                continue
            batch = [first_item, *(items.get() for _ in range(items.qsize()))]
            yield [item for item in batch if isinstance(item, Row | InvalidRow)]
            if isinstance(batch[-1], Exception):
                raise batch[-1]
            if batch[-1] is None:
                return

    threading.Thread(target=read_rows, daemon=True).start()
    return list_batches()


def _read_file_batches(reader: RowReader) -> Iterator[list[Row | InvalidRow]]:
    batch: list[Row | InvalidRow] = []
    try:
        for row in reader:
            batch.append(row)
            if len(batch) == MAX_BATCH_SIZE:
                yield batch
                batch = []
    except ValueError:
        yield batch
        raise
    yield batch
