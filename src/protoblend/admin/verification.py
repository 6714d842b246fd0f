"""Recomputes a closed round's blends in this process and compares their digests.

Only the reference set and one batch of other uploads are in memory at a time.
"""

import asyncio
import bisect
import itertools
import random
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor

import msgspec

from protoblend.admin.client.api import AdminClient, split_batches
from protoblend.admin.client.status import collect_status
from protoblend.admin.errors import AdminError
from protoblend.admin.exports import RoundExport
from protoblend.aggregation import (
    SUPPORTED_ALGORITHM_VERSIONS,
    BlendTile,
    PreparedRound,
    select_parameters,
    select_references,
    validate_parameters,
)
from protoblend.protocol.blends import encode_blend
from protoblend.protocol.parameters import FIRST_REFERENCE_VERSION
from protoblend.protocol.rounds import Manifest, compute_input_digest
from protoblend.protocol.sketches import compute_sketch
from protoblend.protocol.uploads import Upload, compute_digest, compute_upload_digest
from protoblend.runtime.cpus import get_cpu_count

_SITES_PER_BATCH = 20_000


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


class RoundVerifier:
    def __init__(
        self,
        manifest: Manifest,
        sample_size: int | None,
        sources: list[str],
        *,
        is_strict: bool = False,
    ) -> None:
        """Without `is_strict`, it ignores a later algorithm version's parameter, as nodes do."""
        self._record = record = manifest.record
        if record.algorithm_version not in SUPPORTED_ALGORITHM_VERSIONS:
            raise AdminError(
                f"round {record.round} has algorithm_version {record.algorithm_version}, which "
                "this version of protoblend cannot compute"
            )
        try:
            parameters = select_parameters(record.parameters, record.algorithm_version)
            parameters = record.parameters if is_strict else parameters
            validate_parameters(record.strategy, parameters, record.algorithm_version)
        except ValueError as error:
            raise AdminError(f"round {record.round} has invalid settings: {error}") from None
        self._digests = manifest.get_effective_digests()
        self.site_ids = site_ids = list(self._digests)
        self._sketches = manifest.get_effective_columns().sketches
        is_reference = select_references(record, site_ids, self._sketches)
        self.reference_ids = list(itertools.compress(site_ids, is_reference.tolist()))
        sample = sorted(random.sample(site_ids, min(sample_size or len(site_ids), len(site_ids))))
        self.batches = list(split_batches(sample, _SITES_PER_BATCH))
        self.result = Verification(
            round=record.round,
            input_digest=compute_input_digest(self._digests.items()),
            site_count=len(site_ids),
            checked_site_count=len(sample),
            mismatches={source: [] for source in sources},
            is_verified=True,
        )

    def prepare_round(self, uploads: Mapping[str, Upload]) -> PreparedRound:
        """`uploads` must include those of `reference_ids`."""
        references = self.select_uploads(uploads, self.reference_ids)
        return PreparedRound.from_references(
            self._record, references, self.result.input_digest, get_cpu_count()
        )

    def compare_batch(
        self,
        prepared: PreparedRound,
        uploads: Mapping[str, Upload],
        site_ids: list[str],
        digests_by_source: Mapping[str, Mapping[str, str]],
    ) -> None:
        thread_count, expected = get_cpu_count(), {}
        tiles = prepared.plan_tiles(self.select_uploads(uploads, site_ids), thread_count)
        with ThreadPoolExecutor(thread_count) as executor:
            for tile_digests in executor.map(_compute_blend_digests, tiles):
                expected.update(tile_digests)
        for source, digests in digests_by_source.items():
            if mismatches := [key for key in site_ids if digests.get(key) != expected[key]]:
                self.result.mismatches[source] += mismatches
                self.result.is_verified = False

    def select_uploads(
        self, uploads: Mapping[str, Upload], site_ids: list[str]
    ) -> dict[str, Upload]:
        """Raises `AdminError` unless each upload has its receipt's digest and sketch."""
        version, selected = self._record.algorithm_version, {}
        has_sketches = version >= FIRST_REFERENCE_VERSION
        for site_id in site_ids:
            row = bisect.bisect_left(self.site_ids, site_id)
            if (
                (upload := uploads.get(site_id)) is None
                or compute_upload_digest(upload) != self._digests[site_id].hex()
                or (has_sketches and compute_sketch(upload, version) != self._sketches[row])
            ):
                raise AdminError(
                    f"the upload of {site_id} in round {self._record.round} does not match its "
                    "receipt"
                )
            selected[site_id] = upload
        return selected


def verify_export(export: RoundExport, sample_size: int | None = None) -> Verification:
    """Compare recomputed blends with the digests recorded in an export."""
    verifier = RoundVerifier(export.manifest, sample_size, ["export"])
    prepared = verifier.prepare_round(export.uploads)
    for site_ids in verifier.batches:
        verifier.compare_batch(prepared, export.uploads, site_ids, {"export": export.blend_digests})
    return verifier.result


async def verify_round(
    client: AdminClient, round_number: int, sample_size: int | None = None
) -> Verification:
    """Compare recomputed blends with those that each ready node serves."""
    manifest = await client.get_manifest(round_number)
    nodes = (await collect_status(client)).nodes
    known_names = {node.name for node in client.cluster.nodes}
    names = [node.name for node in nodes if node.ready and node.name in known_names]
    if not names:
        raise AdminError("no node is ready; see `protoblend status`")
    verifier = RoundVerifier(manifest, sample_size, names)
    references = await client.get_uploads(round_number, verifier.reference_ids)
    prepared = verifier.prepare_round(references)
    for site_ids in verifier.batches:
        other_ids = itertools.filterfalse(references.__contains__, site_ids)
        uploads = references | await client.get_uploads(round_number, other_ids)
        digests = await asyncio.gather(
            *(client.get_blend_digests(round_number, site_ids, name) for name in names)
        )
        verifier.compare_batch(prepared, uploads, site_ids, dict(zip(names, digests, strict=True)))
    verifier.result.unchecked_nodes = [node.name for node in nodes if node.name not in names]
    return verifier.result


def _compute_blend_digests(tile: BlendTile) -> dict[str, str]:
    blends = tile.compute_blends()
    return {blend.site_id: compute_digest(encode_blend(blend)).hex() for blend in blends}
