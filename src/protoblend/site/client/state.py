"""What a site client keeps across restarts: its outbox and its last blend."""

import asyncio
import logging
import threading
from typing import Protocol, runtime_checkable

import msgspec

from protoblend.protocol.blends import Blend, restore_deviations
from protoblend.protocol.messages import Receipt
from protoblend.protocol.uploads import Upload

_logger = logging.getLogger("protoblend.site")


class Outbox(msgspec.Struct, frozen=True):
    """One slot is enough: a newer upload replaces an older one, so there is never a backlog."""

    round: int = 0
    # The highest sequence that the site has used, or knows to be taken, in `round`.
    sequence: int = 0
    # The upload with that key, until its outcome is known.
    pending: Upload | None = None
    last_receipt: Receipt | None = None
    # By CA name: server certificates that start before this Unix time are refused.
    cutoff_times: dict[str, int] = {}
    # A newer upload than `pending`. It has no key, because no node has named the open round.
    queued: Upload | None = None


@runtime_checkable
class ClientStorage(Protocol):
    """Writes are called one at a time, in a worker thread."""

    def read_state(self) -> tuple[Outbox, Blend | None]: ...

    def write_outbox(self, outbox: Outbox) -> None: ...

    def write_blend(self, blend: Blend) -> None:
        """Keep `blend`, unless a newer one is stored."""


class SiteState:
    """The state in memory, written through to `storage` unless that is None."""

    def __init__(self, storage: ClientStorage | None, cutoff_times: dict[str, int]) -> None:
        """The transport raises `cutoff_times`. They are loaded here, and saved with each write."""
        self.outbox, self.blend = storage.read_state() if storage else (Outbox(), None)
        # The latest (round, sequence) that the cluster holds for the site from another sender.
        self.conflicting_upload_key = (0, 0)
        # The latest round in which that sender may still have been using the site id.
        self.duplicate_round = 0
        # Whether this process has enrolled the site, so that no earlier sender has a valid token.
        self.has_joined = False
        cutoff_times.update(self.outbox.cutoff_times)
        self._cutoff_times = cutoff_times
        self._storage = storage
        self._write_lock = threading.Lock()

    @property
    def blend_version(self) -> int:
        return self.blend.round if self.blend else 0

    def get_highest_sequence(self, round_number: int) -> int:
        """Return the highest sequence that is known to be taken in a round, or 0."""
        keys = (self.outbox.round, self.outbox.sequence), self.conflicting_upload_key
        return max((sequence for key, sequence in keys if key == round_number), default=0)

    def record_conflicting_upload(self, round_number: int, sequence: int) -> None:
        self.conflicting_upload_key = max(self.conflicting_upload_key, (round_number, sequence))
        if self.has_joined and self.outbox.last_receipt is None:
            return
        # Without storage, the other sender is usually an earlier run of the same program.
        if self._storage and round_number > self.duplicate_round:
            _logger.warning(
                "round %d: another device has uploaded with this site id, and only the last "
                "upload counts. Unless this device replaces it, enroll one under a new site id",
                round_number,
            )
        self.duplicate_round = max(self.duplicate_round, round_number)

    async def save_outbox(self, outbox: Outbox) -> None:
        self.outbox = msgspec.structs.replace(outbox, cutoff_times=self._cutoff_times.copy())
        if self._storage:
            await asyncio.to_thread(self._write_outbox, self._storage)

    async def save_blend(self, blend: Blend) -> Blend:
        """Keep `blend` unless a newer one is held. Returns the newest."""
        if self.outbox.cutoff_times != self._cutoff_times:
            await self.save_outbox(self.outbox)
        blend = restore_deviations(blend, self.blend)
        if self._storage:
            await asyncio.to_thread(self._write_blend, self._storage, blend)
        if self.blend is None or blend.round > self.blend.round:
            self.blend = blend
        return self.blend

    def _write_outbox(self, storage: ClientStorage) -> None:
        # The value is read under the lock, so the thread of a cancelled save cannot undo a later
        # save.
        with self._write_lock:
            storage.write_outbox(self.outbox)

    def _write_blend(self, storage: ClientStorage, blend: Blend) -> None:
        with self._write_lock:
            storage.write_blend(blend)
