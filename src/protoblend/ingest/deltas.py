"""Finds the base of a delta upload."""

import asyncio
import contextlib
from collections.abc import Callable

from protoblend.control.archive.reader import RecordReader
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.rounds import PayloadKey
from protoblend.runtime.tasks import spawn_task
from protoblend.serving.calls import SiteCall

# Afterwards the site is told to send the whole upload.
_READ_TIMEOUT_SECONDS = 3.0


class DeltaBases:
    def __init__(self, reader: RecordReader) -> None:
        self._reader = reader
        self._reads: list[tuple[PayloadKey, SiteCall, Callable[[bytes | None], None]]] = []

    def read_base(
        self, key: PayloadKey, call: SiteCall, step: Callable[[bytes | None], None]
    ) -> None:
        """Pass `step` the payload, or None. The calls of one loop iteration share a read."""
        if not self._reads:
            spawn_task(self._read_batch())
        self._reads.append((key, call, step))

    async def _read_batch(self) -> None:
        reads, self._reads = self._reads, []
        payloads: dict[bytes, bytes] = {}
        try:
            with contextlib.suppress(ProblemError, TimeoutError):
                async with asyncio.timeout(_READ_TIMEOUT_SECONDS):
                    payloads = await self._reader.read_uploads(key for key, _, _ in reads)
        finally:
            for (_, digest), call, step in reads:
                call.run_step(step, payloads.get(digest))
