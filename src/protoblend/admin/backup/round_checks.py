"""Finds the records that a restored cluster lacks, and records them in its state."""

from collections import defaultdict
from collections.abc import Iterable

import msgspec
import numpy as np

from protoblend.admin.backup.listed_payloads import ListedPayloads, get_prefixes
from protoblend.control.state.machine import ClusterState
from protoblend.protocol.rounds import Manifest
from protoblend.storage.parts import read_stored_payload
from protoblend.storage.segments import SegmentKey, SegmentStore
from protoblend.storage.uploads import get_upload_segment, split_by_segment


def check_rounds(state: ClusterState, store: SegmentStore) -> tuple[int | None, list[int]]:
    """Move retention past the oldest rounds while `store` holds none of their uploads.

    Return the last of them, and the later rounds that lack a record. Those stay in `state`, for
    their intact records.
    """
    last_expired_round, incomplete_rounds, has_payloads = None, [], False
    listed_payloads = ListedPayloads(oldest_payload_round := state.oldest_payload_round)
    # By the number of the segment, as in `ClosedRound.lost_prefixes`.
    lost_manifests, lost_uploads = defaultdict[int, bytes](bytes), defaultdict[int, bytes](bytes)

    def read_records(key: SegmentKey, digests: list[bytes]) -> dict[bytes, bytes]:
        records = store.read(key, digests)
        lost_manifests[key.number] += _join_prefixes(set(digests) - records.keys())
        return records

    def check_payloads(manifest: Manifest) -> bool:
        number, keys = manifest.record.round, listed_payloads.add_manifest(manifest)
        for key, digests in split_by_segment(keys, len(keys)):
            lost_uploads[key.number] += _join_prefixes(store.find_missing(key, digests))
            if key.number != number and (earlier := state.get_stored_round(key.number)):
                earlier.has_unlisted_payloads = True
        ages = np.unique(np.frombuffer(manifest.payload_ages or b"\0", np.uint8)).tolist()
        lost = np.frombuffer(b"".join(lost_uploads[number - age] for age in ages), np.uint64)
        return not np.isin(get_prefixes(manifest), lost).any()

    for number, closed_round in state.list_stored_rounds():
        if (digest := closed_round.manifest_digest) is None:
            manifest: Manifest | None = state.unsealed_rounds[number].build_manifest()
        else:
            payload = read_stored_payload(read_records, SegmentKey("manifest", number), digest)
            manifest = None if payload is None else msgspec.msgpack.decode(payload, type=Manifest)
        is_intact = manifest is not None
        if number >= oldest_payload_round:
            has_payloads = has_payloads or bool(store.load_index(get_upload_segment(number)))
            is_intact = manifest is not None and check_payloads(manifest)
        is_retained = number >= state.oldest_upload_round
        if is_retained and closed_round.upload_count and not has_payloads:
            last_expired_round, state.oldest_upload_round = number, number + 1
        elif not is_intact and (is_retained or (not manifest and number in state.closed_rounds)):
            incomplete_rounds.append(number)
    oldest_payload_round = state.oldest_payload_round
    for number, closed_round in state.list_stored_rounds():
        uploads = lost_uploads[number] if number >= oldest_payload_round else b""
        closed_round.lost_prefixes = lost_manifests[number] + uploads
    return last_expired_round, incomplete_rounds


def _join_prefixes(digests: Iterable[bytes]) -> bytes:
    return b"".join(digest[:8] for digest in sorted(digests))
