"""Remembers which labelled rows the agent has learned, so that re-reading its input is harmless."""

import hashlib
import sqlite3
from pathlib import Path

from protoblend.site.agent.rows import Row

# About 30 MB on disk.
MAX_ROW_COUNT = 1_000_000


class LearnedRows:
    """The digests of the most recent labelled rows. The table name carries the format version."""

    def __init__(self, path: Path) -> None:
        self._database = sqlite3.connect(path)
        self._database.execute("CREATE TABLE IF NOT EXISTS rows_v1 (digest BLOB UNIQUE NOT NULL)")

    def add_row(self, row: Row) -> bool:
        """Record `row` until the next `commit`. Returns whether it is new."""
        content = f"{row.label} {row.time} ".encode() + row.features.astype("f4").tobytes()
        digest = hashlib.blake2b(content, digest_size=8).digest()
        cursor = self._database.execute("INSERT OR IGNORE INTO rows_v1 VALUES (?)", [digest])
        return cursor.rowcount == 1

    def commit(self) -> None:
        self._database.execute(
            "DELETE FROM rows_v1 WHERE rowid <= (SELECT max(rowid) FROM rows_v1) - ?",
            [MAX_ROW_COUNT],
        )
        self._database.commit()

    def close(self) -> None:
        self._database.close()
