"""What a site client keeps across restarts: its outbox and its last blend.

Invariants: a save returns only after fsync, and the saved blend's round never decreases, even if
two processes use one file. No file descriptor stays open between saves.
"""

import asyncio
import contextlib
import sqlite3
import threading
from collections.abc import Iterator
from pathlib import Path

import msgspec

from protoblend.protocol.blends import Blend
from protoblend.protocol.messages import Receipt
from protoblend.protocol.uploads import Upload
from protoblend.site.errors import StateError

FORMAT_VERSION = 1
_SCHEMA = """
CREATE TABLE site (
    site_id TEXT NOT NULL, outbox BLOB NOT NULL, blend_round INTEGER NOT NULL, blend BLOB
)
"""


class Outbox(msgspec.Struct, frozen=True):
    """One slot is enough: a newer upload replaces an older one, so there is never a backlog."""

    round: int = 0
    # The highest sequence that the site has used, or knows to be taken, in `round`.
    sequence: int = 0
    # The upload with that key, until its outcome is known.
    pending: Upload | None = None
    last_receipt: Receipt | None = None


class SiteState:
    """The state in memory, written through to the SQLite file at `path` unless that is None."""

    def __init__(self, site_id: str, path: Path | None) -> None:
        self.outbox = Outbox()
        self.blend: Blend | None = None
        self._site_id = site_id
        self._path = path
        self._write_lock = threading.Lock()
        if path:
            self._load_file(site_id, path)

    @property
    def blend_version(self) -> int:
        return self.blend.round if self.blend else 0

    async def save_outbox(self, outbox: Outbox) -> None:
        self.outbox = outbox
        if self._path:
            await asyncio.to_thread(self._write_outbox, self._path)

    async def save_blend(self, blend: Blend) -> Blend:
        """Keep `blend` unless a newer one is held. Returns the newest."""
        if self._path:
            await asyncio.to_thread(self._write_blend, self._path, blend)
        if self.blend is None or blend.round > self.blend.round:
            self.blend = blend
        return self.blend

    def _write_outbox(self, path: Path) -> None:
        # The value is read under the lock, so the thread of a cancelled save cannot undo a later
        # save.
        with self._open_transaction(path) as database:
            database.execute("UPDATE site SET outbox = ?", [msgspec.msgpack.encode(self.outbox)])

    def _write_blend(self, path: Path, blend: Blend) -> None:
        with self._open_transaction(path) as database:
            database.execute(
                "UPDATE site SET blend_round = :round, blend = :blend WHERE blend_round < :round",
                {"round": blend.round, "blend": msgspec.msgpack.encode(blend)},
            )

    def _load_file(self, site_id: str, path: Path) -> None:
        with self._open_transaction(path) as database:
            (format_version,) = database.execute("PRAGMA user_version").fetchone()
            if format_version != FORMAT_VERSION:
                raise StateError(
                    f"state file {path} has format version {format_version}; "
                    f"expected {FORMAT_VERSION}"
                )
            owner, outbox, _, blend = database.execute("SELECT * FROM site").fetchone()
            if owner != site_id:
                raise StateError(f"state file {path} belongs to site {owner!r}, not {site_id!r}")
            self.outbox = msgspec.msgpack.decode(outbox, type=Outbox)
            self.blend = msgspec.msgpack.decode(blend, type=Blend) if blend else None

    @contextlib.contextmanager
    def _open_transaction(self, path: Path) -> Iterator[sqlite3.Connection]:
        try:
            if not path.exists():
                path.parent.mkdir(parents=True, exist_ok=True)
                path.touch(mode=0o600)
            with self._write_lock, contextlib.closing(sqlite3.connect(path)) as database, database:
                # EXTRA also syncs the directory, without which power loss can undo a commit.
                database.execute("PRAGMA synchronous = EXTRA")
                database.execute("BEGIN IMMEDIATE")
                if not database.execute("SELECT 1 FROM sqlite_master").fetchone():
                    database.execute(_SCHEMA)
                    database.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
                    outbox = msgspec.msgpack.encode(self.outbox)
                    database.execute(
                        "INSERT INTO site VALUES (?, ?, 0, NULL)", [self._site_id, outbox]
                    )
                yield database
        except (OSError, sqlite3.Error, msgspec.DecodeError, UnicodeDecodeError) as error:
            raise StateError(f"cannot use state file {path}: {error}") from error
