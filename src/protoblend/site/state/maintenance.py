"""A site's schedule: its periodic writes, and its polls for calls from other processes."""

import asyncio
import contextlib
import logging
import math
import time
from pathlib import Path

from protoblend.site.errors import StateError
from protoblend.site.state.remote_calls import answer_call, list_calls
from protoblend.site.state.row_history import SCAN_INTERVAL_SECONDS
from protoblend.site.state.saved_model import SavedModel
from protoblend.site.state.store import SiteStore

# The time between two syncs of recorded rows. Each rewrites a page of flash.
ROW_WRITE_INTERVAL_SECONDS = 30.0
# The rows of a longer period, such as a backlog, do not wait for that interval.
_MAX_UNSYNCED_SPAN_SECONDS = 30.0
# The interval grows from the first to the second, because a bus may lose power after an hour.
CHECKPOINT_INTERVALS_SECONDS = 1800.0, 86400.0
_CHECKPOINT_INTERVAL_RATIO = 12
EXPIRY_INTERVAL_SECONDS = SCAN_INTERVAL_SECONDS
# Earlier labels reach an hour's rows once it has had no new row for this long. Its samples then
# spread over the hour, instead of being its first rows.
LABEL_DELAY_SECONDS = 300.0
_POLL_INTERVAL_SECONDS = 1.0

_logger = logging.getLogger("protoblend.site")


async def run_maintenance(state: SavedModel, store: SiteStore) -> None:
    """Run until cancelled."""
    await asyncio.gather(
        _write_checkpoints(state),
        _write_rows(state, store),
        _expire_rows(state),
        _label_new_rows(state, store),
        _poll_directory(state, store),
    )


async def _expire_rows(state: SavedModel) -> None:
    def expire_and_save() -> None:
        state.expire_rows()
        with contextlib.suppress(StateError):
            state.save()

    while True:
        await asyncio.sleep(EXPIRY_INTERVAL_SECONDS)
        await asyncio.to_thread(expire_and_save)


async def _label_new_rows(state: SavedModel, store: SiteStore) -> None:
    while True:
        await asyncio.sleep(LABEL_DELAY_SECONDS / 10)
        if store.row_history and (hours := store.row_history.take_new_hours(LABEL_DELAY_SECONDS)):
            await asyncio.to_thread(state.label_new_rows, hours)


async def _write_checkpoints(state: SavedModel) -> None:
    interval_seconds, max_interval_seconds = CHECKPOINT_INTERVALS_SECONDS
    while True:
        await asyncio.sleep(interval_seconds)
        await asyncio.to_thread(state.save_checkpoint)
        interval_seconds = min(_CHECKPOINT_INTERVAL_RATIO * interval_seconds, max_interval_seconds)


async def _write_rows(state: SavedModel, store: SiteStore) -> None:
    """A written row outlasts a crash of the process, and a synced one a power loss."""

    def write_rows(should_sync: bool) -> None:
        # Since the last poll, another state's rows may have been copied into the directory.
        state.detect_replacement()
        if history := store.row_history:
            (history.sync_rows if should_sync else history.write_rows)()

    sync_time = -math.inf
    while True:
        if (history := store.row_history) and history.has_unsynced_rows:
            now, is_backlog = (
                time.monotonic(),
                history.unsynced_span_seconds > _MAX_UNSYNCED_SPAN_SECONDS,
            )
            if should_sync := is_backlog or now >= sync_time + ROW_WRITE_INTERVAL_SECONDS:
                sync_time = now
            await asyncio.to_thread(write_rows, should_sync)
        await asyncio.sleep(min(_POLL_INTERVAL_SECONDS, ROW_WRITE_INTERVAL_SECONDS))


async def _poll_directory(state: SavedModel, store: SiteStore) -> None:
    def find_calls() -> list[Path]:
        state.detect_replacement()
        # Calls for the other state are answered by their senders.
        return [] if store.is_replaced else list_calls(store.directory)

    failed_paths: set[Path] = set()
    while not store.is_replaced:
        for path in await asyncio.to_thread(find_calls):
            try:
                if path not in failed_paths:
                    await asyncio.to_thread(
                        answer_call, path, state.add_labels, state.issue_requests
                    )
            except OSError as error:
                _logger.error("cannot answer the call %s: %s", path, error)
                failed_paths.add(path)
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)
