"""Rules that compare a closed round's manifest and blends with the clients' own records."""

import functools
import itertools
import multiprocessing
import random
import sys
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass, field

import numpy as np

from protoblend.aggregation import BlendTile, PreparedRound, select_references
from protoblend.protocol.blends import encode_blend
from protoblend.protocol.messages import JSON_MEDIA_TYPE, MSGPACK_MEDIA_TYPE
from protoblend.protocol.rounds import Manifest, RoundRecord, compute_input_digest
from protoblend.protocol.sketches import compute_sketch
from protoblend.protocol.uploads import (
    Upload,
    compute_digest,
    compute_upload_digest,
    decode_canonical,
)
from protoblend.runtime.cpus import get_cpu_count
from protoblend.simulation.history.files import HistoryError, HistoryPart
from protoblend.simulation.history.records import PayloadLocation
from protoblend.simulation.history.site_history import SiteHistory
from protoblend.simulation.history.timeline import Timeline
from protoblend.simulation.history.upload_rules import find_unanswered_uploads
from protoblend.simulation.history.violations import Finding, Rule
from protoblend.simulation.synthetic_uploads import UploadRecipe, generate_upload

# From this many sites in a round on, a random sample of its blends is recomputed.
SAMPLING_THRESHOLD = 40_000
SAMPLE_SIZE = 2_000

UploadSource = UploadRecipe | tuple[HistoryPart, PayloadLocation] | Upload
# (site_id, is_json, SHA-256 of the response body, node_url)
ReceivedBlend = tuple[str, bool, bytes, str]


@dataclass
class RoundEvidence:
    """What clients saw of one round."""

    receipts: dict[tuple[str, int], bytes] = field(default_factory=dict)
    # ((site_id, sequence), digest) of each upload that may be committed without a receipt.
    unanswered: set[tuple[tuple[str, int], bytes]] = field(default_factory=set)
    blends: set[ReceivedBlend] = field(default_factory=set)
    # One site that received each distinct `input_digest`.
    input_digests: dict[bytes, str] = field(default_factory=dict)


@dataclass(frozen=True)
class Recomputation:
    """The input of one round's recomputation, and the blends to compare with it."""

    record: RoundRecord
    # Each site's effective upload: its digest and where its content comes from.
    uploads: dict[str, tuple[bytes, UploadSource]]
    blends: list[ReceivedBlend]


def collect_evidence(
    site: SiteHistory, timeline: Timeline, rounds: defaultdict[int, RoundEvidence]
) -> None:
    for (round_number, sequence), digest in find_unanswered_uploads(site, timeline):
        rounds[round_number].unanswered.add(((site.site_id, sequence), digest))
    for (round_number, sequence), exchange in site.acknowledgements.items():
        rounds[round_number].receipts[site.site_id, sequence] = exchange.answer_digest
    for exchange in site.exchanges:
        if exchange.kind == "blend" and exchange.is_success:
            evidence = rounds[exchange.answer_round]
            evidence.input_digests.setdefault(exchange.input_digest, site.site_id)
            evidence.blends.add(
                (
                    site.site_id,
                    exchange.is_json,
                    exchange.answer_digest,
                    sys.intern(exchange.node_url),
                )
            )


def check_manifest(
    manifest: Manifest, evidence: RoundEvidence, recorded_sites: set[str]
) -> Iterator[Finding]:
    """Check that the manifest lists every receipt, and besides only unanswered uploads."""
    keys = zip(manifest.site_ids, manifest.sequences, strict=True)
    listed = dict(zip(keys, manifest.get_all_digests(), strict=True))
    subject = f"the manifest of round {manifest.record.round}"
    for (site_id, sequence), _ in sorted(evidence.receipts.items() - listed.items()):
        yield Rule.LOST_UPLOAD, f"{subject} lacks acknowledged sequence {sequence} of {site_id}"
    for site_id, sequence in sorted(listed.keys() - evidence.receipts.keys()):
        key = site_id, sequence
        if site_id in recorded_sites and (key, listed[key]) not in evidence.unanswered:
            detail = f"lists sequence {sequence} of {site_id}, which was not sent or was refused"
            yield Rule.PHANTOM_UPLOAD, f"{subject} {detail}"


def select_effective_digests(
    manifest: Manifest, evidence: RoundEvidence, recorded_sites: set[str]
) -> dict[str, bytes]:
    """Return each site's effective digest. The manifest decides only what no client was told."""
    digests = {
        site_id: digest
        for site_id, digest in manifest.get_effective_digests().items()
        if site_id not in recorded_sites
    }
    receipts = evidence.receipts | {
        (site_id, sequence): digest
        for (site_id, sequence), digest in evidence.unanswered
        if manifest.get_site_receipts(site_id).get(sequence) == digest
    }
    return digests | {site_id: digest for (site_id, _), digest in sorted(receipts.items())}


def check_recipients(
    round_number: int, effective_digests: dict[str, bytes], evidence: RoundEvidence
) -> Iterator[Finding]:
    for site_id, _, _, node_url in evidence.blends:
        if site_id not in effective_digests:
            detail = f"{node_url} served a blend of round {round_number}, in which it has no upload"
            yield Rule.WRONG_BLEND, f"site {site_id}: {detail}"


def check_input_digests(
    round_number: int, effective_digests: dict[str, bytes], evidence: RoundEvidence
) -> Iterator[Finding]:
    expected = compute_input_digest(effective_digests.items())
    for input_digest, site_id in evidence.input_digests.items():
        if input_digest.hex() != expected:
            yield (
                Rule.PARTIAL_ROUND,
                f"site {site_id}: the blend of round {round_number} has input_digest "
                f"{input_digest.hex()}, but the acknowledged uploads give {expected}",
            )


def select_blends(
    evidence: RoundEvidence, effective_digests: dict[str, bytes]
) -> list[ReceivedBlend]:
    """Return the received blends that are to be recomputed."""
    blends = sorted(blend for blend in evidence.blends if blend[0] in effective_digests)
    if len(effective_digests) < SAMPLING_THRESHOLD:
        return blends
    return random.sample(blends, min(SAMPLE_SIZE, len(blends)))


def recompute_blends(recomputation: Recomputation) -> list[Finding]:
    """Compute the round, and compare each received body with the expected one."""
    received: dict[str, list[ReceivedBlend]] = defaultdict(list)
    for entry in recomputation.blends:
        received[entry[0]].append(entry)
    record, sources = recomputation.record, recomputation.uploads
    input_digest = compute_input_digest((site, digest) for site, (digest, _) in sources.items())
    # Small rounds are recomputed side by side, on one core each.
    if len(sources) < SAMPLING_THRESHOLD:
        core_count = 1
        uploads = {site_id: _load_upload(source) for site_id, source in sources.items()}
        prepared = PreparedRound(record, uploads, input_digest)
    else:
        core_count = get_cpu_count()
        uploads = {site_id: _load_upload(sources[site_id]) for site_id in received}
        references = _load_references(recomputation, core_count)
        prepared = PreparedRound.from_references(record, references, input_digest, core_count)
    planned_tiles = prepared.plan_tiles(
        {site_id: uploads[site_id] for site_id in received}, core_count
    )
    findings = []
    with ThreadPoolExecutor(core_count) as threads:
        tiles = threads.map(BlendTile.compute_blends, planned_tiles)
        for blend in itertools.chain.from_iterable(tiles):
            for site_id, is_json, body_digest, node_url in received[blend.site_id]:
                body = encode_blend(blend, JSON_MEDIA_TYPE if is_json else MSGPACK_MEDIA_TYPE)
                if compute_digest(body) != body_digest:
                    subject = f"site {site_id}: the blend of round {blend.round} from {node_url}"
                    findings.append((Rule.WRONG_BLEND, f"{subject} differs from the recomputation"))
    return findings


def _load_references(recomputation: Recomputation, process_count: int) -> dict[str, Upload]:
    """Choose the reference set from the clients' own uploads, and keep only its uploads."""
    sources = recomputation.uploads
    site_ids = sorted(sources)
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as processes:
        load_sketch = functools.partial(_load_sketch, recomputation.record.algorithm_version)
        sketches = processes.map(load_sketch, map(sources.__getitem__, site_ids), chunksize=1024)
        flags = select_references(recomputation.record, site_ids, np.fromiter(sketches, np.uint64))
        site_ids = list(itertools.compress(site_ids, flags))
        uploads = processes.map(_load_upload, map(sources.__getitem__, site_ids), chunksize=1024)
        return dict(zip(site_ids, uploads, strict=True))


def _load_sketch(algorithm_version: int, recorded: tuple[bytes, UploadSource]) -> int:
    return compute_sketch(_load_upload(recorded), algorithm_version)


def _load_upload(recorded: tuple[bytes, UploadSource]) -> Upload:
    digest, source = recorded
    if isinstance(source, UploadRecipe):
        upload = generate_upload(source)
    elif isinstance(source, Upload):
        upload = source
    else:
        try:
            upload = decode_canonical(source[0].read_payload(source[1]))
        except (OSError, ValueError) as error:
            raise HistoryError(f"{source[0].payloads_path} is damaged: {error}") from None
    if compute_upload_digest(upload) != digest.hex():
        raise HistoryError(f"the content recorded for upload {digest.hex()} has another digest")
    return upload
