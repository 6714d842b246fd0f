"""The commit log of a one-node cluster, in SQLite."""

import asyncio
import sqlite3
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from protoblend.commit_log.interface import Checkpoint, CompactedError, LogPage
from protoblend.config.node import ConfigError
from protoblend.protocol.errors import UnavailableError

_Result = TypeVar("_Result")

_FORMAT_VERSION = 1
_PAGE_SIZE = 120
_SCHEMA = f"""
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS entries (log_index INTEGER PRIMARY KEY AUTOINCREMENT, entry BLOB);
CREATE TABLE IF NOT EXISTS checkpoint (id INTEGER PRIMARY KEY, log_index INTEGER, digest BLOB);
PRAGMA user_version = {_FORMAT_VERSION};
"""


class SqliteLog:
    def __init__(self, path: Path) -> None:
        self._executor = ThreadPoolExecutor(1, "commit-log")
        try:
            self._connection = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
            (version,) = self._connection.execute("PRAGMA user_version").fetchone()
            if version > _FORMAT_VERSION:
                raise ConfigError(f"{path} has format version {version}; upgrade protoblend")
            self._connection.executescript(_SCHEMA)
        except (sqlite3.Error, UnicodeDecodeError) as error:
            raise ConfigError(f"cannot open the commit log {path}: {error}") from None

    def close(self) -> None:
        self._executor.shutdown()
        self._connection.close()

    async def append(self, entry: bytes, after_index: int) -> LogPage:
        def insert_and_read() -> LogPage:
            self._connection.execute("INSERT INTO entries (entry) VALUES (?)", (entry,))
            return self._read_page(after_index)

        return await self._run_operation(insert_and_read)

    async def read(self, after_index: int) -> LogPage:
        return await self._run_operation(lambda: self._read_page(after_index))

    async def read_linearizable(self, after_index: int) -> LogPage:
        return await self.read(after_index)

    async def list_writers(self) -> set[str]:
        return set()

    async def get_checkpoint(self) -> Checkpoint | None:
        rows = await self._execute_statement("SELECT log_index, digest FROM checkpoint")
        return Checkpoint(*rows[0]) if rows else None

    async def set_checkpoint(self, checkpoint: Checkpoint) -> None:
        await self._execute_statement(
            "INSERT INTO checkpoint VALUES (1, ?1, ?2) ON CONFLICT (id) "
            "DO UPDATE SET log_index = ?1, digest = ?2 WHERE log_index < ?1",
            *checkpoint,
        )

    async def compact(self, index: int) -> None:
        await self._execute_statement("DELETE FROM entries WHERE log_index < ?", index)

    def _read_page(self, after_index: int) -> LogPage:
        rows = self._connection.execute(
            "SELECT log_index, entry, (SELECT max(log_index) FROM entries) FROM entries "
            "WHERE log_index > ? ORDER BY log_index LIMIT ?",
            (after_index, _PAGE_SIZE),
        ).fetchall()
        if not rows:
            return LogPage({}, after_index, after_index)
        # Indexes have no gaps in this backend.
        if rows[0][0] != after_index + 1:
            raise CompactedError
        return LogPage({row[0]: row[1] for row in rows}, rows[-1][0], rows[-1][2])

    async def _execute_statement(self, statement: str, *values: object) -> list[tuple[int, bytes]]:
        return await self._run_operation(
            lambda: self._connection.execute(statement, values).fetchall()
        )

    async def _run_operation(self, operation: Callable[[], _Result]) -> _Result:
        try:
            return await asyncio.get_running_loop().run_in_executor(self._executor, operation)
        except sqlite3.Error as error:
            raise UnavailableError(f"commit log: {error}") from None
