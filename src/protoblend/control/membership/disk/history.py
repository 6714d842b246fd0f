"""Detects segments that are newer than the commit log beside them. Blocking."""

import contextlib
from pathlib import Path

from protoblend.config.node import RESTORE_FILE, RESTORED_ROUND_FILE
from protoblend.control.state.initial_state import get_min_first_round
from protoblend.control.state.machine import ClusterState
from protoblend.control.state.snapshots import decode_state
from protoblend.runtime.files import is_path_present, write_file
from protoblend.storage.segments import SEGMENT_DIRECTORY, SegmentStore


def read_restore_snapshot(data_directory: Path) -> ClusterState | None:
    path = data_directory / RESTORE_FILE
    return decode_state(path.read_bytes()) if is_path_present(path) else None


def read_restored_round(data_directory: Path) -> int | None:
    """Return the round of the state from which the disk was restored, if it is readable."""
    with contextlib.suppress(OSError, ValueError):
        return int((data_directory / RESTORED_ROUND_FILE).read_bytes())
    with contextlib.suppress(OSError, ValueError):
        if (snapshot := read_restore_snapshot(data_directory)) is not None:
            return snapshot.round
    return None


def delete_restore_snapshot(data_directory: Path) -> None:
    """Keep only its round, because its receipts expire and its sites may be deleted."""
    with contextlib.suppress(OSError):
        if is_path_present(path := data_directory / RESTORE_FILE):
            try:
                if (round_number := read_restored_round(data_directory)) is not None:
                    write_file(data_directory / RESTORED_ROUND_FILE, b"%d" % round_number)
            finally:
                path.unlink()


def has_segments_after(data_directory: Path, log_index: int, round_number: int) -> bool:
    """A checkpoint or an upload is stored only after its log index or round is committed."""
    store = SegmentStore(data_directory / SEGMENT_DIRECTORY)
    return (
        max(store.list_numbers("checkpoint"), default=0) > log_index
        or max(store.list_numbers("uploads"), default=0) > round_number
    )


def has_history(data_directory: Path) -> bool:
    """Return whether a running cluster, and not only a restore, has written segments here."""
    first_round = get_min_first_round(read_restore_snapshot(data_directory))
    return has_segments_after(data_directory, 0, first_round - 1)
