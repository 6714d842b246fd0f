"""Sends the upload in the outbox until it has a receipt.

Invariants: an upload is saved before it is sent, and the site never gives one (round, sequence) to
two different uploads. See journal/stale-uploads.md.
"""

import asyncio
import collections
from collections.abc import Awaitable, Callable

import msgspec

from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.messages import Receipt
from protoblend.protocol.uploads import Upload, compute_upload_digest, downgrade_upload
from protoblend.site.client import timing
from protoblend.site.client.failover import Dispatcher
from protoblend.site.client.outcomes import Acknowledged, Discarded
from protoblend.site.client.requests import build_receipt_request
from protoblend.site.client.schedule import RoundSchedule
from protoblend.site.client.state import Outbox, SiteState
from protoblend.site.errors import AuthenticationError, RequestRefusedError

UploadSource = Upload | Callable[[], Upload | Awaitable[Upload]]


class Uploader:
    def __init__(
        self,
        site_id: str,
        dispatcher: Dispatcher,
        schedule: RoundSchedule,
        state: SiteState,
        *,
        sends_deltas: bool,
    ) -> None:
        self._site_id = site_id
        self._dispatcher = dispatcher
        self._schedule = schedule
        self._state = state
        self._lock, self._queue_lock = asyncio.Lock(), asyncio.Lock()
        self._sends_deltas = sends_deltas
        self._delta_base: tuple[Receipt, Upload] | None = None

    async def save_upload(self, upload: UploadSource) -> None:
        """Queue a value, since the process may end before a node names the open round."""
        if not callable(upload):
            if not isinstance(upload, Upload):
                name = type(upload).__name__
                raise TypeError(f"upload must come from create_upload, but its type is {name}")
            # This raises for a field of another type, which would make the state file unreadable.
            compute_upload_digest(upload)
        # Calls must reach the second lock in their order, however long a save takes.
        async with self._queue_lock:
            outbox = self._state.outbox
            is_idle = not (self._lock.locked() or outbox.pending or outbox.queued)
            # With a known round, an idle client's next step saves the upload under its key.
            if not (callable(upload) or (is_idle and self._schedule.is_round_open)):
                await self.queue_upload(upload)

    async def send_upload(self, upload: UploadSource) -> Receipt:
        """Return once an upload is the site's highest sequence in the round that accepted it.

        Call this directly after `save_upload`.
        """
        replaced = self._state.outbox.queued
        async with self._lock:
            return await self._send_upload(upload if callable(upload) else lambda: upload, replaced)

    async def queue_upload(self, upload: Upload | None) -> None:
        """Keep `upload` for `flush_outbox`, unless it is the pending one."""
        outbox = self._state.outbox
        if (queued := None if upload == outbox.pending else upload) != outbox.queued:
            await self._state.save_outbox(msgspec.structs.replace(outbox, queued=queued))

    async def flush_outbox(self) -> Acknowledged | Discarded | None:
        async with self._queue_lock:
            # An earlier `send_upload` has now saved its upload, and sends it first.
            pass
        async with self._lock:
            if (queued := self._state.outbox.queued) is not None:
                return Acknowledged(await self._send_upload(lambda: queued, queued))
            outcome = await self._request_receipt(is_lookup=True)
            return outcome or await self._request_receipt(is_lookup=False)

    async def _send_upload(
        self, build_upload: Callable[[], Upload | Awaitable[Upload]], replaced: Upload | None
    ) -> Receipt:
        """Needs the lock. Another queued upload than `replaced` is newer than this call."""
        outcome = await self._request_receipt(is_lookup=True)
        refusal_counts: collections.Counter[int] = collections.Counter()
        while True:
            round_number, algorithm_version = await self._schedule.get_open_round()
            built = build_upload()
            upload = await built if isinstance(built, Awaitable) else built
            upload = downgrade_upload(upload, algorithm_version)
            if receipt := self._get_effective_receipt(round_number, upload):
                # The cached round may have been closed early.
                current = await self._schedule.fetch_current_round()
                if not self._get_effective_receipt(current.round, upload):
                    continue
                if outcome == Acknowledged(receipt) or await self._is_held(receipt, upload):
                    if self._state.outbox.queued is replaced:
                        await self.queue_upload(None)
                    return receipt
            await self._save_pending(round_number, upload, replaced)
            outcome = await self._request_receipt(is_lookup=False)
            receipt = self._get_effective_receipt(round_number, upload)
            if receipt and outcome == Acknowledged(receipt):
                return receipt
            # One refusal in a round is routine. More mean that a clone competes for sequences.
            if refusal_count := refusal_counts[round_number]:
                cap_seconds = timing.REFUSED_BACKOFF_CAP_SECONDS
                await asyncio.sleep(timing.draw_backoff_seconds(refusal_count, cap_seconds))
            refusal_counts[round_number] += 1

    def _get_effective_receipt(self, round_number: int, upload: Upload) -> Receipt | None:
        sequence = self._state.get_highest_sequence(round_number)
        receipt = Receipt(self._site_id, round_number, sequence, compute_upload_digest(upload))
        return receipt if receipt == self._state.outbox.last_receipt else None

    async def _is_held(self, receipt: Receipt, upload: Upload) -> bool:
        """Look up a saved `receipt`, which may come from a cluster that has been replaced."""
        request = build_receipt_request(
            self._site_id, receipt.round, receipt.sequence, upload, is_lookup=True
        )
        return (await self._dispatcher.send_request(request)).receipt == receipt

    async def _save_pending(
        self, round_number: int, upload: Upload, replaced: Upload | None
    ) -> None:
        outbox = self._state.outbox
        sequence = self._state.get_highest_sequence(round_number)
        if (outbox.round, outbox.sequence, outbox.pending) != (round_number, sequence, upload):
            sequence += 1
        queued = None if outbox.queued is replaced else outbox.queued
        await self._state.save_outbox(
            Outbox(round_number, sequence, upload, outbox.last_receipt, queued=queued)
        )

    async def _request_receipt(self, *, is_lookup: bool) -> Acknowledged | Discarded | None:
        """Look up or send the pending upload. Return None if its outcome stays unknown."""
        outbox = self._state.outbox
        if outbox.pending is None:
            return None
        request = build_receipt_request(
            self._site_id,
            outbox.round,
            outbox.sequence,
            outbox.pending,
            is_lookup=is_lookup,
            base=self._delta_base,
        )
        try:
            answer = await self._dispatcher.send_request(request)
        except AuthenticationError:
            raise
        except RequestRefusedError:
            await self._state.save_outbox(msgspec.structs.replace(self._state.outbox, pending=None))
            raise
        if answer.code == ErrorCode.RECEIPT_NOT_FOUND:
            # An earlier attempt may still be committing, so the key stays taken.
            return None
        sequence = max(outbox.sequence, answer.highest_sequence)
        if answer.code == ErrorCode.SEQUENCE_CONFLICT or sequence > outbox.sequence:
            self._state.record_conflicting_upload(outbox.round, sequence)
        receipt = answer.receipt or outbox.last_receipt
        queued = self._state.outbox.queued
        await self._state.save_outbox(Outbox(outbox.round, sequence, None, receipt, queued=queued))
        if answer.receipt:
            if self._sends_deltas:
                self._delta_base = answer.receipt, outbox.pending
            return Acknowledged(answer.receipt)
        if answer.code != ErrorCode.SEQUENCE_CONFLICT:
            self._schedule.forget_round()
        return Discarded(outbox.round, outbox.sequence, answer.code)
