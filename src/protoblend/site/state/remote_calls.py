"""Calls from a command to the process that holds a site's state directory.

Only the holder of the directory's lock may change the state. Any other process writes a request
file, which the holder replaces with a result file.
"""

import contextlib
import glob
import logging
import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import msgspec

from protoblend.runtime.files import write_file
from protoblend.site.errors import StateError
from protoblend.site.labels import LabelPeriods, LabelResult
from protoblend.site.state.directory_lock import DirectoryLockedError
from protoblend.site.state.label_import import import_labels
from protoblend.site.state.open_requests import RequestList, RequestQuery, issue_requests
from protoblend.site.state.store import SiteStore

RESULT_TIMEOUT_SECONDS = 60.0
_RESULT_POLL_SECONDS = 0.1
# The files' prefixes. An agent of version 0.3.1 answers the first kind, and ignores the second.
_LABELS_PREFIX, _QUERY_PREFIX = "labels-", "query-"

_Result = TypeVar("_Result")

_logger = logging.getLogger("protoblend.site")


class _SaveError(OSError):
    """Unlike a `StateError`, it ends `answer_call` without a result."""


def submit_labels(directory: Path, labels: LabelPeriods) -> LabelResult | None:
    """Import and save `labels`, here or in the site that holds `directory`. Raises `StateError`.

    Returns None if that site does not answer in time. The labels then stay queued for it.
    """
    path = _write_call(directory, _LABELS_PREFIX, labels)
    try:
        result = _wait_for_result(path, LabelResult)
    except BaseException:
        # A command that has failed must not take effect later.
        with contextlib.suppress(OSError):
            path.unlink()
        raise
    if result is None and not path.exists():
        raise StateError(
            f"the process that uses {directory} has not confirmed the labels; see its log, and "
            "import them again"
        )
    return result


def submit_query(directory: Path, query: RequestQuery) -> RequestList | None:
    """Like `submit_labels`, but a query without an answer is withdrawn."""
    path = _write_call(directory, _QUERY_PREFIX, query)
    try:
        return _wait_for_result(path, RequestList)
    finally:
        path.unlink(missing_ok=True)


def list_calls(directory: Path) -> list[Path]:
    """A directory that cannot be read has none."""
    return [directory / name for name in sorted(glob.glob("*-*.request", root_dir=directory))]


def answer_call(
    path: Path,
    add_labels: Callable[[LabelPeriods], LabelResult],
    list_requests: Callable[[RequestQuery], RequestList],
    *,
    is_own: bool = False,
) -> None:
    """Raises `OSError`. After a crash the call is answered again, which changes nothing.

    A refusal is logged unless the call `is_own`, because its sender may have stopped waiting.
    """
    result: LabelResult | RequestList | str
    try:
        if path.name.startswith(_QUERY_PREFIX):
            result = list_requests(msgspec.msgpack.decode(path.read_bytes(), type=RequestQuery))
        else:
            result = add_labels(msgspec.msgpack.decode(path.read_bytes(), type=LabelPeriods))
    except (ValueError, StateError) as error:
        result = str(error)
    if not is_own and isinstance(result, str):
        _logger.error("the call %s has failed: %s", path.name, result)
    elif not is_own and isinstance(result, LabelResult) and result.has_no_match:
        _logger.error("the call %s has failed: no label matched a recorded row", path.name)
    path.unlink()
    write_file(path.with_suffix(".result"), msgspec.msgpack.encode(result))


def answer_calls(store: SiteStore, own_path: Path | None = None) -> None:
    """Answer for a `store` that no site uses. Raises `OSError`.

    If the state cannot be saved, the calls of others stay queued, since `store` may be closed next.
    """

    def save_state(result: _Result) -> _Result:
        # An empty state would look like another site's to an agent whose disk was mounted late.
        if store.model:
            try:
                store.save()
            except StateError as error:
                raise _SaveError(str(error)) from error
        return result

    for path in list_calls(store.directory):
        answer_call(
            path,
            lambda labels: save_state(import_labels(store, labels)),
            lambda query: save_state(issue_requests(store, query)),
            is_own=path == own_path,
        )


def _write_call(directory: Path, prefix: str, argument: LabelPeriods | RequestQuery) -> Path:
    for path in directory.glob(f"{prefix}*.result"):
        with contextlib.suppress(FileNotFoundError):
            if abs(time.time() - path.stat().st_mtime) > RESULT_TIMEOUT_SECONDS:
                path.unlink()
    path = directory / f"{prefix}{time.time_ns()}-{os.getpid()}.request"
    write_file(path, msgspec.msgpack.encode(argument))
    return path


def _wait_for_result(path: Path, result_type: type[_Result]) -> _Result | None:
    result_path, deadline = path.with_suffix(".result"), time.monotonic() + RESULT_TIMEOUT_SECONDS
    while not result_path.exists():
        if time.monotonic() > deadline:
            return None
        try:
            with SiteStore(path.parent, is_temporary=True) as store:
                answer_calls(store, path)
        except _SaveError as error:
            raise StateError(str(error)) from error
        except DirectoryLockedError:
            time.sleep(_RESULT_POLL_SECONDS)
    result = msgspec.msgpack.decode(result_path.read_bytes())
    result_path.unlink()
    if isinstance(result, str):
        raise StateError(result)
    return msgspec.convert(result, result_type)
