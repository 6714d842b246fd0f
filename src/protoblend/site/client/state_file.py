"""The SQLite file of a client that is used without `Site`.

Invariants: a write returns only after fsync, and one process at a time uses the file. Among that
process's clients, none lowers the saved blend's round or overwrites another's pending upload.
"""

import contextlib
import fcntl
import os
import weakref
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from protoblend.protocol.blends import Blend
from protoblend.site.client.state import Outbox
from protoblend.site.errors import StateError

if TYPE_CHECKING:
    import sqlite3

FORMAT_VERSION = 1
_SCHEMA = """
CREATE TABLE site (
    site_id TEXT NOT NULL, outbox BLOB NOT NULL, blend_round INTEGER NOT NULL, blend BLOB
)
"""


class _ProcessLock:
    """Held until it is garbage. A forked process does not inherit a POSIX lock."""

    def __init__(self, state_path: Path) -> None:
        descriptor = os.open(f"{state_path}.lock", os.O_RDWR | os.O_CREAT, 0o600)
        close_descriptor = weakref.finalize(self, os.close, descriptor)
        try:
            fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except (BlockingIOError, PermissionError):
            close_descriptor()
            raise StateError(f"state file {state_path} is in use by another process") from None


# Closing any descriptor of a file releases a process's POSIX lock, so its clients share one.
_LOCKS: weakref.WeakValueDictionary[Path, _ProcessLock] = weakref.WeakValueDictionary()


class StateFile:
    def __init__(self, site_id: str, path: Path) -> None:
        self._site_id = site_id
        # The program may change its working directory later.
        self._path = path.absolute()
        self._lock: _ProcessLock | None = None
        # The outbox that this client last saw in the file, and the one that it then tried to write.
        self._known_outboxes: list[bytes] = []

    def read_state(self) -> tuple[Outbox, Blend | None]:
        with self._open_transaction() as database:
            path = self._path.resolve()
            self._lock = _LOCKS[path] = _LOCKS.get(path) or _ProcessLock(path)
            self._known_outboxes = [row[0] for row in database.execute("SELECT outbox FROM site")]
        owner, outbox, blend = read_state_file(self._path)
        if owner != self._site_id:
            raise StateError(
                f"state file {self._path} belongs to site {owner!r}, not {self._site_id!r}"
            )
        return outbox, blend

    def write_outbox(self, outbox: Outbox) -> None:
        with self._open_transaction() as database:
            (stored,) = database.execute("SELECT outbox FROM site").fetchone()
            is_known = stored in self._known_outboxes
            if not is_known and msgspec.msgpack.decode(stored, type=Outbox).pending:
                raise StateError(f"state file {self._path} is in use by another client")
            self._known_outboxes = [stored, content := msgspec.msgpack.encode(outbox)]
            database.execute("UPDATE site SET outbox = ?", [content])

    def write_blend(self, blend: Blend) -> None:
        with self._open_transaction() as database:
            database.execute(
                "UPDATE site SET blend_round = :round, blend = :blend WHERE blend_round < :round",
                {"round": blend.round, "blend": msgspec.msgpack.encode(blend)},
            )

    def release_lock(self) -> None:
        self._lock = None

    @contextlib.contextmanager
    def _open_transaction(self) -> Iterator["sqlite3.Connection"]:
        with open_database(self._path) as database:
            # EXTRA also syncs the directory, without which power loss can undo a commit.
            database.execute("PRAGMA synchronous = EXTRA")
            database.execute("BEGIN IMMEDIATE")
            if not database.execute("SELECT 1 FROM sqlite_master").fetchone():
                database.execute(_SCHEMA)
                database.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
                outbox = msgspec.msgpack.encode(Outbox())
                database.execute("INSERT INTO site VALUES (?, ?, 0, NULL)", [self._site_id, outbox])
            yield database


def read_state_file(path: Path) -> tuple[str, Outbox, Blend | None]:
    """Return the site id, the outbox and the blend. Raises `StateError`."""
    with open_database(path) as database:
        (format_version,) = database.execute("PRAGMA user_version").fetchone()
        if format_version != FORMAT_VERSION:
            raise StateError(
                f"state file {path} has format version {format_version}; expected {FORMAT_VERSION}"
            )
        site_id, outbox, _, blend = database.execute("SELECT * FROM site").fetchone()
        return (
            site_id,
            msgspec.msgpack.decode(outbox, type=Outbox),
            msgspec.msgpack.decode(blend, type=Blend) if blend else None,
        )


@contextlib.contextmanager
def open_database(path: Path) -> Iterator["sqlite3.Connection"]:
    """Commit when the block ends. Every failure to use the file is a `StateError`."""
    # The library takes 1 MB of memory, and a `Site` does not use it.
    import sqlite3

    try:
        if not path.exists():
            path.parent.mkdir(parents=True, exist_ok=True)
            path.touch(mode=0o600)
        with contextlib.closing(sqlite3.connect(path)) as database, database:
            yield database
    except (OSError, sqlite3.Error, msgspec.DecodeError, UnicodeDecodeError, TypeError) as error:
        raise StateError(f"cannot use state file {path}: {error}") from error
