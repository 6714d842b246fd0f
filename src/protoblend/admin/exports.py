"""A closed round with everything that determines its blends, from a cluster or a file."""

import functools
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from protoblend.admin import archives
from protoblend.admin.client.api import AdminClient
from protoblend.admin.errors import AdminError
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.rounds import MAX_PAYLOAD_AGE_ROUNDS, Manifest
from protoblend.protocol.uploads import Upload, decode_canonical

_BLEND_DIGESTS_MEMBER = "blend_digests.json"


@dataclass(frozen=True)
class RoundExport:
    manifest: Manifest
    # Each site's effective upload, which is read from the file on access.
    uploads: Mapping[str, Upload]
    # The hex SHA-256 of each site's MessagePack blend, as the cluster served it.
    blend_digests: dict[str, str]

    def build_arrays(self, space: str | None = None) -> tuple[list[str], dict[str, Any]]:
        """Return the site ids of `space`, and the arguments of `protoblend.aggregate` for them.

        `space` may be omitted if the round has only one. Raises `ValueError`.
        """
        from protoblend.protocol.parameters import select_parameters

        record, uploads = self.manifest.record, dict(sorted(self.uploads.items()))
        spaces = sorted({upload.space for upload in uploads.values()})
        space = spaces[0] if space is None and len(spaces) == 1 else space
        if space not in spaces:
            raise ValueError(f"space is {space!r}; the round has {spaces}")
        uploads = {site_id: item for site_id, item in uploads.items() if item.space == space}
        dimensions = sorted({upload.dimension for upload in uploads.values()} - {0}) or [1]
        if len(dimensions) > 1:
            raise ValueError(f"space {space!r} has the dimensions {dimensions}; expected one")
        prototypes = np.zeros((len(uploads), CLASS_COUNT, *dimensions), np.float32)
        sample_counts = np.zeros(prototypes.shape[:2], np.int64)
        means = np.full_like(prototypes[:, 0], np.nan)
        for site, upload in enumerate(uploads.values()):
            if classes := list(upload.classes):
                prototypes[site, classes] = upload.get_prototypes()
                sample_counts[site, classes] = upload.sample_counts
            if upload.unlabelled_count:
                means[site] = upload.get_unlabelled_mean()
        excluded_ids = set(record.excluded_sites)
        return list(uploads), {
            "prototypes": prototypes,
            "sample_counts": sample_counts,
            "tags": [upload.tags for upload in uploads.values()],
            "unlabelled_means": means,
            "excluded_sites": [site for site, key in enumerate(uploads) if key in excluded_ids],
            "space": space,
            "strategy": record.strategy,
            "parameters": select_parameters(record.parameters, record.algorithm_version),
            "algorithm_version": record.algorithm_version,
        }


class _ArchivedUploads(Mapping[str, Upload]):
    def __init__(
        self, path: Path, digests: dict[str, bytes], member_names: dict[bytes, str]
    ) -> None:
        self._digests = digests
        self._member_names = member_names
        # A pass in the order of the sites works through one member of each segment at a time.
        self._read_member = functools.lru_cache(2 * MAX_PAYLOAD_AGE_ROUNDS)(
            functools.partial(archives.read_records, archives.ArchiveReader(path))
        )

    def __getitem__(self, site_id: str) -> Upload:
        digest = self._digests[site_id]
        return decode_canonical(self._read_member(self._member_names[digest])[digest])

    def __iter__(self) -> Iterator[str]:
        return iter(self._digests)

    def __len__(self) -> int:
        return len(self._digests)


async def find_latest_round(client: AdminClient) -> int:
    """Return the newest closed round that has uploads."""
    for summary in reversed(await client.list_rounds()):
        if summary.state == "closed" and summary.site_count:
            return summary.round
    raise AdminError("the cluster retains no closed round with uploads")


async def export_round(client: AdminClient, round_number: int, path: Path) -> Manifest:
    """Write the round's receipts, uploads and blend digests to `path`."""
    manifest = await client.get_manifest(round_number)
    with archives.create_archive(path, "round export", client.cluster) as archive:
        archives.write_manifest(archive, manifest)
        keys = manifest.iterate_payload_keys()
        if lost_keys := await archives.download_uploads(client.get_records, archive, keys):
            raise AdminError(
                f"{len(lost_keys)} uploads of round {round_number} are lost or have expired"
            )
        digests = await client.get_blend_digests(round_number, manifest.get_effective_digests())
        archive.writestr(_BLEND_DIGESTS_MEMBER, msgspec.json.encode(digests))
    return manifest


def load_export(path: Path) -> RoundExport:
    """Read a file that `export_round` wrote, checking every upload against its receipt."""
    with archives.open_archive(path, "round export") as (archive, _):
        round_numbers = archives.list_archived_rounds(archive)
        if len(round_numbers) != 1:
            raise AdminError(f"{path} holds {len(round_numbers)} rounds; expected 1")
        manifest = archives.read_manifest(archive, round_numbers[0])
        member_names = {
            digest: name
            for _, name in archives.list_record_members(archive)
            for digest in archives.read_records(archive, name)
        }
        if not all(map(member_names.__contains__, manifest.iterate_digests())):
            raise AdminError(f"the uploads in {path} do not match the digests of their receipts")
        digests = manifest.get_effective_digests()
        content = archive.read(_BLEND_DIGESTS_MEMBER)
        blend_digests = msgspec.json.decode(content, type=dict[str, str])
        if manifest.site_ids != sorted(manifest.site_ids) or blend_digests.keys() - digests.keys():
            raise AdminError(f"the receipts in {path} are unsorted, or lack a site with a blend")
        return RoundExport(manifest, _ArchivedUploads(path, digests, member_names), blend_digests)
