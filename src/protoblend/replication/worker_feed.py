"""Sends the uploads that this node has committed to the workers, which keep them in memory.

No quorum waits for a worker, so uploads are held back for a while. They then travel in large
messages, and one that its site has replaced meanwhile is not sent. A worker fetches what it lacks.
"""

import asyncio
from collections.abc import Callable

from protoblend.commit_log.commands import UploadReference
from protoblend.replication.follower import LogFollower
from protoblend.replication.replicator import Replicator, split_digests
from protoblend.storage.segments import SegmentKey

MAX_FEED_DELAY_SECONDS = 2.0
_MIN_FEED_DELAY_SECONDS = 0.05
# The share of the time until the close for which uploads are held back.
_DELAY_FRACTION = 0.25


class WorkerFeed:
    def __init__(
        self,
        follower: LogFollower,
        replicator: Replicator,
        count_workers: Callable[[], int],
        get_seconds_until_close: Callable[[], float],
    ) -> None:
        self._follower = follower
        self._replicator = replicator
        self._count_workers = count_workers
        self._get_seconds_until_close = get_seconds_until_close
        # The digest and payload of each site's latest upload, by round.
        self._pending: dict[int, dict[str, tuple[bytes, bytes]]] = {}

    def add_upload(self, round_number: int, upload: UploadReference, payload: bytes) -> None:
        """`upload` must have a receipt."""
        self._pending.setdefault(round_number, {})[upload.site_id] = upload.digest, payload

    @property
    def has_workers(self) -> bool:
        return self._count_workers() > 0

    async def send_uploads(self) -> None:
        """Wait for the delay or for a close, and send every pending upload that still counts."""
        if self._pending.keys() <= {self._follower.state.round}:
            seconds = _DELAY_FRACTION * self._get_seconds_until_close()
            await self._follower.round_signal.wait(
                min(max(seconds, _MIN_FEED_DELAY_SECONDS), MAX_FEED_DELAY_SECONDS)
            )
        pending, self._pending = self._pending, {}
        for round_number, uploads in pending.items():
            if (receipts := self._follower.state.get_unsealed_receipts(round_number)) is None:
                continue
            records = {
                digest: payload
                for site_id, (digest, payload) in uploads.items()
                if receipts.get_effective_digest(site_id) == digest
            }
            for batch in split_digests(list(records)):
                key = SegmentKey("uploads", round_number)
                self._replicator.send_to_workers(key, {digest: records[digest] for digest in batch})
                await asyncio.sleep(0)
