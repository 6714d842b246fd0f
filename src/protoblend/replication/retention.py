"""Which segments a state needs, and the deletion of all others."""

from collections.abc import Collection

from protoblend.commit_log.state import ClusterState
from protoblend.protocol.rounds import DeltaBase
from protoblend.runtime.threads import run_disk_call
from protoblend.storage.parts import COPY_KINDS, list_base_segments
from protoblend.storage.segments import SegmentKey, SegmentKind, SegmentStore
from protoblend.storage.uploads import get_upload_segment


def list_retained_segments(state: ClusterState) -> dict[SegmentKey, bytes | None]:
    """Return the segments that an aggregator must hold, newest first, without the open round's.

    The value is the digest of a manifest's or checkpoint's root record, and None for uploads.
    """
    segments: dict[SegmentKey, bytes | None] = {}
    for index, digest in state.checkpoint_digests.items():
        key = SegmentKey("checkpoint", index)
        segments |= list_payload_segments(key, digest, state.checkpoint_bases.get(index))
    oldest_payload_round = state.oldest_payload_round
    for number, closed in reversed(state.list_stored_rounds()):
        if closed.manifest_digest is not None:
            key = SegmentKey("manifest", number)
            segments |= list_payload_segments(key, closed.manifest_digest, closed.manifest_base)
        if number >= oldest_payload_round:
            segments[get_upload_segment(number)] = None
    return segments


def list_payload_segments(
    key: SegmentKey, digest: bytes, base: DeltaBase | None
) -> dict[SegmentKey, bytes]:
    """Return the root digests of a manifest or checkpoint, and of both copies of its base."""
    if base is None:
        return {key: digest}
    return {key: digest} | dict.fromkeys(list_base_segments(key.kind, base), base.digest)


async def delete_expired_segments(
    store: SegmentStore, state: ClusterState, *, is_worker: bool
) -> None:
    """An aggregator follows retention. A worker keeps what the newest closed round needs."""
    rounds = state.list_stored_rounds()[-1 if is_worker else 0 :]
    oldest_round = rounds[0][0] if rounds else 0
    oldest_payload_round = state.oldest_payload_round
    if is_worker and rounds:
        oldest_payload_round = oldest_round - rounds[0][1].max_payload_age
    # For each kind, the oldest number to keep, and the older ones that are bases.
    limits: dict[SegmentKind, tuple[int, Collection[int]]] = {
        "checkpoint": (
            min(state.checkpoint_digests),
            {base.number for base in state.checkpoint_bases.values()},
        ),
        "uploads": (oldest_payload_round, ()),
        "manifest": (
            oldest_round,
            {closed.manifest_base.number for _, closed in rounds if closed.manifest_base},
        ),
    }
    limits |= {copy_kind: limits[kind] for kind, copy_kind in COPY_KINDS.items()}
    failures = []
    for kind, (oldest_number, kept_numbers) in limits.items():
        try:
            await run_disk_call(store.delete_below, kind, oldest_number, kept_numbers)
        except OSError as error:
            failures.append(error)
    if is_worker:
        await run_disk_call(_limit_cached_uploads, store)
    if failures:
        raise failures[0]


def _limit_cached_uploads(store: SegmentStore) -> None:
    """Delete the oldest segments, until they take at most half of the available space."""
    versions = store.get_versions(map(get_upload_segment, store.list_numbers("uploads")))
    sizes = {key: version[1] for key, version in versions.items() if version}
    excess_bytes = (sum(sizes.values()) - store.get_free_bytes()) // 2
    for key, size_bytes in sizes.items():
        if excess_bytes > 0:
            store.delete_segment(key)
            excess_bytes -= size_bytes
