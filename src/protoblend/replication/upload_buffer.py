"""Holds uploads from their arrival until their receipts are applied, so that no disk is read."""

from protoblend.storage.records import Records
from protoblend.storage.segments import SegmentKey

# The size limit of each of the two generations.
_MAX_SIZE_BYTES = 128 << 20


class UploadBuffer:
    """An upload that nobody takes, such as a refused one, is dropped after two generations."""

    def __init__(self) -> None:
        self._new: dict[bytes, bytes] = {}
        self._old: dict[bytes, bytes] = {}
        self._new_size_bytes = 0

    def add_records(self, key: SegmentKey, records: Records) -> None:
        if key.kind == "uploads":
            if self._new_size_bytes > _MAX_SIZE_BYTES:
                self.start_generation()
            self._new.update(records)
            self._new_size_bytes += sum(map(len, records.values()))

    def take_payload(self, digest: bytes) -> bytes | None:
        if (payload := self._new.pop(digest, None)) is None:
            return self._old.pop(digest, None)
        self._new_size_bytes -= len(payload)
        return payload

    def start_generation(self) -> None:
        self._old, self._new, self._new_size_bytes = self._new, {}, 0
