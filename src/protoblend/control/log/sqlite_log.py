"""The commit log of a one-node cluster, in SQLite.

SQLite verifies neither its pages nor the length of its write-ahead log. So each row has a checksum,
and no entry is returned before the head file records its index. See
journal/bugs/bug-damaged-sqlite-log-drops-uploads.md.
"""

import asyncio
import contextlib
import sqlite3
import zlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple, TypeVar

from protoblend.config.node import ConfigError
from protoblend.control.log.head_file import create_head_file, read_head_index, write_head_file
from protoblend.control.log.interface import Checkpoint, CompactedError, LogPage
from protoblend.protocol.errors import UnavailableError

_Result = TypeVar("_Result")

_PAGE_SIZE = 120
_APPEND_TIMEOUT_SECONDS = 10.0
_HEAD_FILE = "log-head"
_REMEDY = "put commit-log.sqlite and its -wal file back, or run `protoblend recover`"
# The statements that lead to each format version, from 1 on.
_MIGRATIONS = [
    """
    CREATE TABLE IF NOT EXISTS entries (log_index INTEGER PRIMARY KEY AUTOINCREMENT, entry BLOB);
    CREATE TABLE IF NOT EXISTS checkpoint (id INTEGER PRIMARY KEY, log_index INTEGER, digest BLOB);
    """,
    """
    CREATE TABLE cluster AS SELECT get_cluster_id() AS cluster_id;
    ALTER TABLE entries ADD COLUMN checksum INTEGER;
    ALTER TABLE checkpoint ADD COLUMN checksum INTEGER;
    UPDATE entries SET checksum = compute_checksum(log_index, entry);
    UPDATE checkpoint SET checksum = compute_checksum(log_index, digest);
    """,
]
_HEAD_QUERY = "SELECT ifnull(max(log_index), 0) FROM entries"
# SQLite quotes a damaged schema in its message, which Python then fails to decode.
_DATABASE_ERRORS = (sqlite3.Error, UnicodeDecodeError, OSError)


class _Tail(NamedTuple):
    """Every entry above `after_index` that a call may have returned."""

    after_index: int
    entries: dict[int, bytes]


class SqliteLog:
    def __init__(self, path: Path, cluster_id: str) -> None:
        """Raises `ConfigError` if the log is another cluster's, or has lost a returned entry."""
        self._executor = ThreadPoolExecutor(1, "commit-log")
        self._head_path = path.with_name(_HEAD_FILE)
        # None unless a page has reached the head. Only the executor's thread assigns it.
        self._tail: _Tail | None = None
        # Why the last write failed, or None.
        self.write_failure: str | None = None
        self._has_written = False
        try:
            self._head_index = _read_required_index(self._head_path)
            _verify_database(path, self._head_index)
            self._connection = _open_database(path, cluster_id)
            if not self._head_index:
                create_head_file(self._head_path, 0)
        except _DATABASE_ERRORS as error:
            raise ConfigError(f"cannot open the commit log {path}: {error}") from None

    def close(self) -> None:
        self._executor.shutdown()
        self._connection.close()

    async def append(self, entry: bytes, after_index: int) -> LogPage:
        def insert_and_read() -> LogPage:
            index = self._query_head_index() + 1
            self._connection.execute(
                "INSERT INTO entries VALUES (?1, ?2, compute_checksum(?1, ?2))", (index, entry)
            )
            return self._read_page(after_index)

        try:
            async with asyncio.timeout(_APPEND_TIMEOUT_SECONDS):
                return await self._run_write(insert_and_read)
        except TimeoutError:
            raise UnavailableError(
                f"commit log: the disk did not finish a write within {_APPEND_TIMEOUT_SECONDS:g} s"
            ) from None

    async def read(self, after_index: int) -> LogPage:
        """A read at the head needs no disk. An unfinished append is ordered after it."""
        if (tail := self._tail) is None or after_index < tail.after_index:
            return await self._run_operation(lambda: self._read_page(after_index))
        entries = {index: entry for index, entry in tail.entries.items() if index > after_index}
        last_index = max(entries, default=after_index)
        return LogPage(entries, last_index, last_index)

    async def read_linearizable(self, after_index: int) -> LogPage:
        return await self.read(after_index)

    async def list_writers(self) -> set[str]:
        return set()

    async def get_checkpoint(self) -> Checkpoint | None:
        def read_checkpoint() -> Checkpoint | None:
            query = "SELECT log_index, digest, checksum FROM checkpoint"
            rows = self._connection.execute(query).fetchall()
            if rows and _is_intact(*rows[0]):
                return Checkpoint(*rows[0][:2])
            if rows or self._query_head_index():
                raise _create_damage_error("its checkpoint is absent or fails its checksum")
            return None

        return await self._run_operation(read_checkpoint)

    async def set_checkpoint(self, checkpoint: Checkpoint) -> None:
        await self._execute_statement(
            "INSERT INTO checkpoint VALUES (1, ?1, ?2, compute_checksum(?1, ?2)) ON CONFLICT (id) "
            "DO UPDATE SET log_index = ?1, digest = ?2, checksum = excluded.checksum "
            "WHERE log_index < ?1",
            *checkpoint,
        )

    async def compact(self, index: int) -> None:
        def delete_entries() -> None:
            self._connection.execute("DELETE FROM entries WHERE log_index < ?", (index,))
            if self._tail is not None and self._tail.after_index < index:
                self._tail = self._tail._replace(after_index=index - 1)

        await self._run_operation(delete_entries)

    async def probe_writes(self) -> None:
        """Keep `write_failure` current while nothing is appended. Raises `UnavailableError`."""

        def rewrite_files() -> None:
            self._connection.execute(f"PRAGMA user_version = {len(_MIGRATIONS)}")
            write_head_file(self._head_path, self._head_index)

        if self.write_failure is not None or not self._has_written:
            await self._run_write(rewrite_files)

    async def _run_write(self, write: Callable[[], _Result]) -> _Result:
        try:
            result = await self._run_operation(write)
        except UnavailableError as error:
            self.write_failure = error.detail
            raise
        self.write_failure, self._has_written = None, True
        return result

    def _query_head_index(self) -> int:
        index: int = self._connection.execute(_HEAD_QUERY).fetchone()[0]
        if index < self._head_index:
            raise _create_damage_error(f"it ends at index {index}, before {self._head_index}")
        return index

    def _read_page(self, after_index: int) -> LogPage:
        head_index = self._query_head_index()
        if head_index <= after_index:
            self._tail = self._tail or _Tail(head_index, {})
            return LogPage({}, after_index, after_index)
        query = (
            "SELECT log_index, entry, checksum FROM entries WHERE log_index > ? "
            "ORDER BY log_index LIMIT ?"
        )
        rows = self._connection.execute(query, (after_index, _PAGE_SIZE)).fetchall()
        # Indexes have no gaps in this backend.
        if rows and _is_intact(*rows[0]) and rows[0][0] > after_index + 1:
            raise CompactedError
        # A page ends before a damaged entry, so that a recovery gets all earlier ones.
        entries: dict[int, bytes] = {}
        for index, entry, checksum in rows:
            if index != after_index + len(entries) + 1 or not _is_intact(index, entry, checksum):
                break
            entries[index] = entry
        if (last_index := after_index + len(entries)) == after_index:
            raise _create_damage_error(f"entry {after_index + 1} is absent or fails its checksum")
        if last_index > self._head_index:
            write_head_file(self._head_path, last_index)
            self._head_index = last_index
            if last_index < head_index:
                self._tail = None
        if last_index == head_index:
            self._tail = _Tail(after_index, entries)
        return LogPage(entries, last_index, head_index)

    async def _execute_statement(self, statement: str, *values: object) -> None:
        await self._run_operation(lambda: self._connection.execute(statement, values).fetchall())

    async def _run_operation(self, operation: Callable[[], _Result]) -> _Result:
        try:
            return await asyncio.get_running_loop().run_in_executor(self._executor, operation)
        except _DATABASE_ERRORS as error:
            raise UnavailableError(f"commit log: {error}") from None


def _read_required_index(head_path: Path) -> int:
    try:
        return read_head_index(head_path)
    except ValueError as error:
        raise ConfigError(
            f"{error}, so the end of the commit log cannot be verified; run `protoblend recover`, "
            "or delete that file if the disk has no other damage"
        ) from None


def _verify_database(path: Path, head_index: int) -> None:
    """The connection is read-only, because closing any other discards a damaged -wal file."""
    last_index = 0
    if path.exists():
        uri = f"{path.absolute().as_uri()}?mode=ro"
        with contextlib.closing(sqlite3.connect(uri, uri=True)) as connection:
            (version,) = connection.execute("PRAGMA user_version").fetchone()
            if not 0 <= version <= len(_MIGRATIONS):
                raise ConfigError(f"{path} has format version {version}; upgrade protoblend")
            (result,) = connection.execute("PRAGMA quick_check(1)").fetchone()
            if result != "ok":
                raise ConfigError(f"the commit log {path} is damaged ({result!r}); {_REMEDY}")
            last_index = connection.execute(_HEAD_QUERY).fetchone()[0] if version else 0
    if last_index < head_index:
        raise ConfigError(
            f"the commit log {path} ends at index {last_index}, but had reached {head_index}. It "
            f"is damaged, missing or older than the segments beside it; {_REMEDY}"
        )


def _open_database(path: Path, cluster_id: str) -> sqlite3.Connection:
    connection = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
    connection.create_function("compute_checksum", 2, _compute_checksum, deterministic=True)
    connection.create_function("get_cluster_id", 0, lambda: cluster_id)
    connection.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;")
    (version,) = connection.execute("PRAGMA user_version").fetchone()
    if statements := "".join(_MIGRATIONS[version:]):
        connection.executescript(
            f"BEGIN; {statements} PRAGMA user_version = {len(_MIGRATIONS)}; COMMIT;"
        )
    saved_ids = [row[0] for row in connection.execute("SELECT cluster_id FROM cluster")]
    if saved_ids != [cluster_id]:
        raise ConfigError(
            f"{path} belongs to cluster {', '.join(map(repr, saved_ids))}, but cluster_id is "
            f"{cluster_id!r}; move {path.parent} away to start this cluster"
        )
    return connection


def _compute_checksum(index: int, content: bytes) -> int:
    return zlib.crc32(content, zlib.crc32(b"%d" % index))


def _is_intact(index: object, content: object, checksum: object) -> bool:
    """Damage can give a column any type."""
    if not (isinstance(index, int) and isinstance(content, bytes)):
        return False
    return _compute_checksum(index, content) == checksum


def _create_damage_error(cause: str) -> UnavailableError:
    return UnavailableError(f"the commit log is damaged: {cause}; {_REMEDY}")
