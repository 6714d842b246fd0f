"""Recomputes a stored round with other settings, and compares the blends by cohort."""

import collections
import hashlib
import heapq
from collections.abc import Awaitable, Callable, Mapping, Sequence

import msgspec
from msgspec.structs import replace

from protoblend.admin.client.settings import assign_parameters
from protoblend.admin.verification import RoundVerifier
from protoblend.protocol.explanations import ClassExplanation
from protoblend.protocol.rounds import Manifest, Strategy
from protoblend.protocol.uploads import HARDWARE_TAG, ROOM_TYPE_TAG, Upload


class CohortChange(msgspec.Struct):
    room_type: str
    hardware: str
    site_count: int = 0
    # The sites for which a class has another set of peers, or is gained or lost.
    changed_site_ids: list[str] = []
    # The mean over the sites of the share of a class's weight that goes to other peers.
    moved_weight: float = 0.0
    gained_class_count: int = 0
    lost_class_count: int = 0


class Replay(msgspec.Struct):
    round: int
    strategy: Strategy
    parameters: dict[str, float]
    site_count: int
    cohorts: list[CohortChange]


async def replay_round(
    manifest: Manifest,
    get_uploads: Callable[[set[str]], Awaitable[Mapping[str, Upload]]],
    strategy: Strategy | None,
    assignments: Sequence[str],
    sample_size: int,
) -> Replay:
    """Compare up to `sample_size` sites, the same ones in each run. Raises `AdminError`."""
    record = manifest.record
    parameters = record.parameters if strategy in (None, record.strategy) else {}
    record = replace(
        record,
        strategy=strategy or record.strategy,
        parameters=assign_parameters(parameters, assignments),
    )
    old = RoundVerifier(manifest, 1, [])
    new = RoundVerifier(replace(manifest, record=record), 1, [], is_strict=bool(assignments))
    site_ids = heapq.nsmallest(
        sample_size, old.site_ids, key=lambda site_id: hashlib.sha256(site_id.encode()).digest()
    )
    uploads = await get_uploads({*old.reference_ids, *new.reference_ids, *site_ids})
    rounds = old.prepare_round(uploads), new.prepare_round(uploads)
    cohorts: dict[tuple[str, str], CohortChange] = {}
    for site_id, upload in old.select_uploads(uploads, sorted(site_ids)).items():
        key = upload.tags.get(ROOM_TYPE_TAG, ""), upload.tags.get(HARDWARE_TAG, "")
        before, after = (
            item.explain_blend(site_id, upload=upload, max_peer_count=None) for item in rounds
        )
        _add_site(cohorts.setdefault(key, CohortChange(*key)), site_id, before, after)
    changes = [cohorts[key] for key in sorted(cohorts)]
    return Replay(record.round, record.strategy, record.parameters, len(old.site_ids), changes)


def _add_site(
    cohort: CohortChange,
    site_id: str,
    before: list[ClassExplanation],
    after: list[ClassExplanation],
) -> None:
    is_changed, moved_weights = False, []
    for old, new in zip(before, after, strict=True):
        old_weights, new_weights = _collect_weights(old), _collect_weights(new)
        is_changed |= old_weights.keys() != new_weights.keys()
        cohort.gained_class_count += bool(new.peers and not old.peers)
        cohort.lost_class_count += bool(old.peers and not new.peers)
        if old.peers and new.peers:
            keys = sorted(old_weights.keys() | new_weights.keys())
            moved_weights.append(sum(abs(old_weights[k] - new_weights[k]) for k in keys) / 2)
    cohort.site_count += 1
    cohort.changed_site_ids += [site_id] * is_changed
    moved_weight = sum(moved_weights) / max(len(moved_weights), 1)
    cohort.moved_weight += (moved_weight - cohort.moved_weight) / cohort.site_count


def _collect_weights(explanation: ClassExplanation) -> dict[str, float]:
    return collections.defaultdict(float, {peer.site_id: peer.weight for peer in explanation.peers})
