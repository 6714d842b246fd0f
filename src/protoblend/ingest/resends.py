"""Stores the payload of a resent upload again, if no node can supply it."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import NamedTuple

from protoblend.control.archive.reader import RecordReader
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.rounds import PayloadKey
from protoblend.replication.replicator import MAX_RECORDS_PER_READ
from protoblend.runtime.tasks import log_failure, spawn_task
from protoblend.serving.calls import SiteCall
from protoblend.serving.ipc.payload_buffer import PayloadHandle, PayloadReader
from protoblend.storage.segments import SegmentKey
from protoblend.storage.uploads import get_upload_segment

# A read that hangs shows no loss, and must not withhold a receipt that is already committed.
_READ_TIMEOUT_SECONDS = 1.0


class _Resend(NamedTuple):
    digest: bytes
    payload: PayloadHandle
    call: SiteCall
    step: Callable[[], None]


class PayloadRestorer:
    def __init__(self, reader: RecordReader) -> None:
        self._reader = reader
        self._payloads = PayloadReader()
        # The batch of each segment that has yet to start.
        self._batches: dict[SegmentKey, list[_Resend]] = {}

    def restore_payload(
        self, key: PayloadKey, payload: PayloadHandle, call: SiteCall, step: Callable[[], None]
    ) -> None:
        """Run `step` once the payload is readable. `call` fails if it cannot be stored again."""
        segment = get_upload_segment(key[0])
        batch = self._batches.get(segment)
        if batch is None or len(batch) == MAX_RECORDS_PER_READ:
            batch = self._batches[segment] = []
            spawn_task(self._run_batch(segment, batch))
        batch.append(_Resend(key[1], payload, call, step))

    async def _run_batch(self, segment: SegmentKey, batch: list[_Resend]) -> None:
        self._batches.pop(segment, None)
        digests = {resend.digest for resend in batch}
        missing: set[bytes] = set()
        try:
            with contextlib.suppress(ProblemError, TimeoutError):
                async with asyncio.timeout(_READ_TIMEOUT_SECONDS):
                    missing = await self._reader.find_missing(segment, digests)
            if missing:
                handles = ((digest, handle) for digest, handle, *_ in batch if digest in missing)
                await self._reader.restore_records(segment, self._payloads.read_payloads(handles))
        except Exception as error:
            log_failure(f"resent uploads of round {segment.number} were not restored", error)
            for resend in batch:
                if resend.digest in missing:
                    resend.call.fail(error)
        for resend in batch:
            resend.call.run_step(resend.step)
