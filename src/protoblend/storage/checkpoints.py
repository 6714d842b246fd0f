"""Finds checkpoints without the commit log. Blocking."""

from protoblend.storage.segments import SegmentKey, SegmentStore


def find_newest_checkpoint(store: SegmentStore) -> tuple[int, bytes] | None:
    """Return the log index and payload of the newest intact checkpoint in `store`."""
    for index in reversed(store.list_numbers("checkpoint")):
        key = SegmentKey("checkpoint", index)
        for payload in store.read(key, store.list_digests(key)).values():
            return index, payload
    return None
