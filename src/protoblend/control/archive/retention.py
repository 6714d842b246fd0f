"""Which segments a state needs, and the deletion of all others."""

from collections.abc import Collection

from protoblend.control.state.commands import FEATURE_LEVEL_0_3_1
from protoblend.control.state.machine import ClusterState
from protoblend.protocol.errors import UnavailableError
from protoblend.protocol.rounds import ROUNDS_PER_DELTA_BASE, DeltaBase
from protoblend.replication.replica import Replica
from protoblend.runtime.threads import run_disk_call
from protoblend.storage.parts import (
    COPY_KINDS,
    has_payload,
    list_base_segments,
    list_newest_checkpoint_numbers,
)
from protoblend.storage.segments import SegmentKey, SegmentKind, SegmentStore
from protoblend.storage.uploads import get_upload_segment


def get_oldest_manifest_round(state: ClusterState) -> int:
    """Earlier manifests are deleted, even if their segments stay. The result never falls.

    Only references from before a change of the retentions keep such a segment.
    """
    if state.feature_level < FEATURE_LEVEL_0_3_1:
        return 0
    first = next(iter(state.closed_rounds), 0)
    return first - first % ROUNDS_PER_DELTA_BASE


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
        if closed.manifest_digest is not None and number >= get_oldest_manifest_round(state):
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


async def delete_expired_segments(replica: Replica, state: ClusterState) -> None:
    """An aggregator follows retention. A worker keeps what the newest closed round needs."""
    is_worker = replica.is_cache
    rounds = state.list_stored_rounds()[-1 if is_worker else 0 :]
    oldest_round = rounds[0][0] if rounds else 0
    oldest_payload_round = state.oldest_payload_round
    if is_worker and rounds:
        oldest_payload_round = oldest_round - rounds[0][1].max_payload_age
    rounds = [item for item in rounds if item[0] >= get_oldest_manifest_round(state)]
    # For each kind, the oldest number to keep, and the older ones that are bases.
    limits: dict[SegmentKind, tuple[int, Collection[int]]] = {
        "uploads": (oldest_payload_round, ()),
        "manifest": (
            max(oldest_round, get_oldest_manifest_round(state)),
            {closed.manifest_base.number for _, closed in rounds if closed.manifest_base},
        ),
    }
    failures: list[Exception] = []
    try:
        limits["checkpoint"] = await _find_checkpoint_limit(replica, state)
    except OSError as error:
        failures.append(error)
    limits |= {COPY_KINDS[kind]: limit for kind, limit in limits.items() if kind in COPY_KINDS}
    for kind, (oldest_number, kept_numbers) in limits.items():
        try:
            await replica.call_store(
                kind, SegmentStore.delete_below, kind, oldest_number, kept_numbers
            )
        except (OSError, UnavailableError) as error:
            failures.append(error)
    if is_worker:
        await replica.call_store("uploads", SegmentStore.limit_cached_uploads)
    if failures:
        raise failures[0]


async def _find_checkpoint_limit(replica: Replica, state: ClusterState) -> tuple[int, set[int]]:
    """`recover` needs an intact checkpoint up to `archived_index`, and all that follow it.

    A disk that is full, or has yet to fetch a manifest, has none among those of `state`.
    """
    store, archived_index = replica.store, replica.archived_index
    oldest_number = min(state.checkpoint_digests)
    kept_numbers = {base.number for base in state.checkpoint_bases.values()}
    checkpoints = [
        list_payload_segments(
            SegmentKey("checkpoint", index), digest, state.checkpoint_bases.get(index)
        )
        for index, digest in state.checkpoint_digests.items()
        if index <= archived_index
    ]

    def list_fallback_numbers() -> set[int]:
        numbers = {number for number in store.list_numbers("checkpoint") if number < oldest_number}
        numbers |= {n for n in store.list_numbers("checkpoint-copy") if n < oldest_number}
        numbers -= kept_numbers
        if not numbers or any(
            all(has_payload(store, *item) for item in segments.items()) for segments in checkpoints
        ):
            return set()
        # A checkpoint and its base have two numbers. They are not read again in every pass.
        if len(numbers) <= 2:
            return numbers
        # A later checkpoint may have an earlier one as its base. An empty file is no checkpoint.
        later_keys = [SegmentKey("checkpoint", n) for n in numbers if n > archived_index]
        if any(version and version[1] for version in store.get_versions(later_keys).values()):
            return numbers
        return list_newest_checkpoint_numbers(store, archived_index)

    if not replica.is_cache:
        kept_numbers |= await run_disk_call(list_fallback_numbers)
    return oldest_number, kept_numbers
