"""The last blend of each site that has stopped uploading.

A site is only ever served the blend of its latest round, so one row a site is enough. Blends can
be recomputed, so any failure here is a cache miss.
"""

import asyncio
import logging
import sqlite3
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from typing import TypeVar

from protoblend.protocol.blends import Blend, decode_blend, encode_blend
from protoblend.protocol.uploads import compute_digest

logger = logging.getLogger(__name__)

_Result = TypeVar("_Result")

_STALL_SECONDS = 1.0
_STALL_CHECK_INTERVAL_SECONDS = 0.25
_SCHEMA = """
PRAGMA synchronous = OFF;
CREATE TABLE IF NOT EXISTS blends_1 (site_id TEXT PRIMARY KEY, round INT, digest BLOB, body BLOB);
"""


class BlendCache:
    """Blocking and thread-safe."""

    def __init__(self, path: Path, get_round_identity: Callable[[int], str | None]) -> None:
        """`get_round_identity` tells a closed round from any other cluster's of the same number.

        It returns None for a round that this node does not know.
        """
        self._get_round_identity = get_round_identity
        self._path = path
        self._lock = threading.Lock()

    def get_blend(self, site_id: str, round_number: int) -> Blend | None:
        query = "SELECT digest, body FROM blends_1 WHERE site_id = ?"
        for digest, body in self._execute_statement(query, [(site_id,)]):
            if isinstance(body, bytes) and self._hash_blend(round_number, body) == digest:
                blend = decode_blend(body)
                if (blend.site_id, blend.round) == (site_id, round_number):
                    return blend
        return None

    def put_blends(self, blends: Iterable[Blend]) -> None:
        known = (blend for blend in blends if self._is_round_known(blend.round))
        encoded = ((blend.site_id, blend.round, encode_blend(blend)) for blend in known)
        self._execute_statement(
            "INSERT INTO blends_1 VALUES (?1, ?2, ?3, ?4) ON CONFLICT (site_id) "
            "DO UPDATE SET round = ?2, digest = ?3, body = ?4 "
            "WHERE round <= ?2 OR NOT is_round_known(round)",
            (
                (site, number, self._hash_blend(number, body), body)
                for site, number, body in encoded
            ),
        )

    def delete_below(self, oldest_round: int) -> None:
        self._execute_statement("DELETE FROM blends_1 WHERE round < ?", [(oldest_round,)])

    def _is_round_known(self, round_number: int) -> bool:
        return self._get_round_identity(round_number) is not None

    def _hash_blend(self, round_number: int, body: bytes) -> bytes:
        return compute_digest(f"{self._get_round_identity(round_number)}\0".encode() + body)

    def _execute_statement(
        self, statement: str, parameter_rows: Iterable[tuple[object, ...]]
    ) -> list[tuple[object, ...]]:
        """Run `statement` for each row of parameters. Discard the file if it is unusable."""
        with self._lock:
            try:
                with closing(sqlite3.connect(self._path)) as connection, connection:
                    connection.create_function("is_round_known", 1, self._is_round_known)
                    connection.executescript(_SCHEMA)
                    cursors = (connection.execute(statement, values) for values in parameter_rows)
                    return [row for cursor in cursors for row in cursor]
            # SQLite quotes a damaged schema in its message, which Python then fails to decode.
            except (sqlite3.Error, UnicodeDecodeError) as error:
                logger.warning("discarding the blend cache: %s", error)
                with suppress(OSError):
                    self._path.unlink()
                return []


class AsyncBlendCache:
    """Calls a `BlendCache` in a thread of its own, and skips every call while one is stalled."""

    def __init__(self, cache: BlendCache) -> None:
        self._cache = cache
        self._executor = ThreadPoolExecutor(1, "blend-cache")
        # The monotonic start time of the call in progress.
        self._start_time: float | None = None

    async def get_blend(self, site_id: str, round_number: int) -> Blend | None:
        return await self._run_call(lambda: self._cache.get_blend(site_id, round_number))

    async def put_blends(self, blends: Iterable[Blend]) -> None:
        await self._run_call(lambda: self._cache.put_blends(blends))

    async def delete_below(self, oldest_round: int) -> None:
        await self._run_call(lambda: self._cache.delete_below(oldest_round))

    def _is_stalled(self) -> bool:
        start_time = self._start_time
        return start_time is not None and time.monotonic() - start_time > _STALL_SECONDS

    async def _run_call(self, call: Callable[[], _Result]) -> _Result | None:
        """The wait in a queue that moves has no timeout, because a miss costs a computation."""

        def run_timed_call() -> _Result:
            self._start_time = time.monotonic()
            try:
                return call()
            finally:
                self._start_time = None

        if self._is_stalled():
            return None
        future = asyncio.get_running_loop().run_in_executor(self._executor, run_timed_call)
        try:
            while not (future.done() or self._is_stalled()):
                await asyncio.wait([future], timeout=_STALL_CHECK_INTERVAL_SECONDS)
            return future.result() if future.done() else None
        finally:
            future.cancel()
