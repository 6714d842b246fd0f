"""Recomputes a closed round's blends in this process and compares their digests."""

import asyncio
import random
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor

import msgspec

from protoblend.admin.client.api import AdminClient
from protoblend.admin.client.status import collect_status
from protoblend.admin.errors import AdminError
from protoblend.admin.exports import RoundExport
from protoblend.aggregation import SUPPORTED_ALGORITHM_VERSIONS, PreparedRound
from protoblend.protocol.blends import encode_blend
from protoblend.protocol.rounds import Manifest, compute_input_digest
from protoblend.protocol.uploads import Upload, compute_digest, compute_upload_digest
from protoblend.runtime.cpus import get_cpu_count


class Verification(msgspec.Struct, kw_only=True):
    round: int
    input_digest: str
    site_count: int
    checked_site_count: int
    # For each node (or "export"), the sites whose blend is missing or differs.
    mismatches: dict[str, list[str]]
    # Nodes that were not ready, and so were not checked.
    unchecked_nodes: list[str] = []
    is_verified: bool


def verify_export(export: RoundExport, sample_size: int | None = None) -> Verification:
    """Compare recomputed blends with the digests recorded in an export."""
    site_ids = _sample_sites(export.manifest, sample_size)
    return _compare_digests(
        export.manifest, export.uploads, site_ids, {"export": export.blend_digests}
    )


async def verify_round(
    client: AdminClient, round_number: int, sample_size: int | None = None
) -> Verification:
    """Compare recomputed blends with those that each ready node serves."""
    manifest = await client.get_manifest(round_number)
    digests = manifest.get_effective_digests()
    uploads = await client.get_uploads(round_number, digests)
    for site_id, digest in digests.items():
        if site_id not in uploads or compute_upload_digest(uploads[site_id]) != digest.hex():
            raise AdminError(
                f"the upload of {site_id} in round {round_number} does not match its receipt"
            )
    site_ids = _sample_sites(manifest, sample_size)
    nodes = (await collect_status(client)).nodes
    known_names = {node.name for node in client.cluster.nodes}
    names = [node.name for node in nodes if node.ready and node.name in known_names]
    if not names:
        raise AdminError("no node is ready; see `protoblend status`")
    served_digests = await asyncio.gather(
        *(client.get_blend_digests(round_number, site_ids, name) for name in names)
    )
    result = _compare_digests(
        manifest, uploads, site_ids, dict(zip(names, served_digests, strict=True))
    )
    result.unchecked_nodes = [node.name for node in nodes if node.name not in names]
    return result


def _sample_sites(manifest: Manifest, sample_size: int | None) -> list[str]:
    site_ids = list(manifest.get_effective_digests())
    return sorted(random.sample(site_ids, min(sample_size or len(site_ids), len(site_ids))))


def _compare_digests(
    manifest: Manifest,
    uploads: Mapping[str, Upload],
    site_ids: list[str],
    digests_by_source: Mapping[str, Mapping[str, str]],
) -> Verification:
    record = manifest.record
    if record.algorithm_version not in SUPPORTED_ALGORITHM_VERSIONS:
        raise AdminError(
            f"round {record.round} has algorithm_version {record.algorithm_version}, which this "
            "version of protoblend cannot compute"
        )
    input_digest = compute_input_digest(manifest.get_effective_digests().items())
    thread_count = get_cpu_count()
    prepared = PreparedRound(record, uploads, input_digest, thread_count)

    def compute_digests(tile: list[str]) -> dict[str, str]:
        blends = prepared.compute_blends(tile)
        return {blend.site_id: compute_digest(encode_blend(blend)).hex() for blend in blends}

    expected_digests: dict[str, str] = {}
    tiles = prepared.split_tiles(site_ids)
    with ThreadPoolExecutor(thread_count) as executor:
        for tile_digests in executor.map(compute_digests, tiles):
            expected_digests |= tile_digests
    mismatches = {
        source: [key for key in site_ids if digests.get(key) != expected_digests[key]]
        for source, digests in digests_by_source.items()
    }
    return Verification(
        round=record.round,
        input_digest=input_digest,
        site_count=len(uploads),
        checked_site_count=len(site_ids),
        mismatches=mismatches,
        is_verified=not any(mismatches.values()),
    )
