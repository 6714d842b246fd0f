"""A closed round with everything that determines its blends, from a cluster or a file."""

from dataclasses import dataclass
from pathlib import Path

import msgspec

from protoblend.admin import archives
from protoblend.admin.client.api import AdminClient
from protoblend.admin.errors import AdminError
from protoblend.protocol.rounds import Manifest
from protoblend.protocol.uploads import Upload, decode_canonical

_BLEND_DIGESTS_MEMBER = "blend_digests.json"


@dataclass(frozen=True)
class RoundExport:
    manifest: Manifest
    # Each site's effective upload.
    uploads: dict[str, Upload]
    # The hex SHA-256 of each site's MessagePack blend, as the cluster served it.
    blend_digests: dict[str, str]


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
        if lost_digests := await archives.download_uploads(client, archive, manifest):
            raise AdminError(
                f"{len(lost_digests)} uploads of round {round_number} are lost or have expired"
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
        uploads = {
            digest: decode_canonical(payload)
            for records in archives.read_uploads(archive, manifest)
            for digest, payload in records.items()
        }
        return RoundExport(
            manifest,
            {site_id: uploads[key] for site_id, key in manifest.get_effective_digests().items()},
            msgspec.json.decode(archive.read(_BLEND_DIGESTS_MEMBER), type=dict[str, str]),
        )
