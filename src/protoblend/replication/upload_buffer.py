"""Keeps the uploads of recent rounds in memory as they arrive, so a close waits for no disk."""

from protoblend.protocol.uploads import Upload, decode_canonical
from protoblend.storage.records import Records
from protoblend.storage.segments import SegmentKey

# The newest closed round, the open one, and the next one if this node lags.
_MAX_ROUND_COUNT = 3


class UploadBuffer:
    def __init__(self) -> None:
        self._uploads: dict[int, dict[bytes, Upload]] = {}
        # None until the node has read the commit log.
        self._oldest_round: int | None = None

    def add_records(self, key: SegmentKey, records: Records) -> None:
        if key.kind != "uploads" or self._oldest_round is None or key.number < self._oldest_round:
            return
        self._uploads.setdefault(key.number, {}).update(decode_records(records))
        # A node that has lost the commit log discards no round, but records still arrive.
        if len(self._uploads) > _MAX_ROUND_COUNT:
            del self._uploads[min(self._uploads)]

    def get_uploads(self, round_number: int) -> dict[bytes, Upload]:
        return self._uploads.get(round_number, {})

    def discard_uploads(self, round_number: int, digests: set[bytes]) -> None:
        uploads = self.get_uploads(round_number)
        for digest in digests:
            uploads.pop(digest, None)

    def discard_rounds_below(self, round_number: int) -> None:
        """Also ignore later records of those rounds."""
        self._oldest_round = max(self._oldest_round or 0, round_number)
        for number in [number for number in self._uploads if number < self._oldest_round]:
            del self._uploads[number]


def decode_records(records: Records) -> dict[bytes, Upload]:
    return {digest: decode_canonical(payload) for digest, payload in records.items()}
