"""The ZIP container of round exports and backups.

    header.json                 ArchiveHeader
    rounds/R/manifest           Manifest, as MessagePack
    rounds/R/uploads/K          a MessagePack array of canonical uploads

Exports and backups add their own members. Archives are written with mode 0600.
"""

import time
import zipfile
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Literal

import msgspec

from protoblend.admin.client import AdminClient, split_batches
from protoblend.admin.errors import AdminError
from protoblend.admin.files import open_atomically
from protoblend.protocol.rounds import Manifest
from protoblend.protocol.uploads import compute_digest, encode_canonical

ArchiveKind = Literal["round export", "backup"]
FORMAT_VERSION = 1
_HEADER_MEMBER = "header.json"
_UPLOADS_PER_MEMBER = 1000


class ArchiveHeader(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int
    kind: ArchiveKind
    cluster_id: str
    created_at: float


@contextmanager
def create_archive(path: Path, kind: ArchiveKind, cluster_id: str) -> Iterator[zipfile.ZipFile]:
    """Yield an archive that appears at `path` only once it is complete."""
    if path.exists():
        raise AdminError(f"{path} already exists; choose another file name")
    header = ArchiveHeader(
        format_version=FORMAT_VERSION, kind=kind, cluster_id=cluster_id, created_at=time.time()
    )
    with open_atomically(path) as file, zipfile.ZipFile(file, "w") as archive:
        archive.writestr(_HEADER_MEMBER, msgspec.json.encode(header))
        yield archive


@contextmanager
def open_archive(path: Path, kind: ArchiveKind) -> Iterator[tuple[zipfile.ZipFile, ArchiveHeader]]:
    """Yield an archive of `kind`. Damage found while it is open raises `AdminError`."""
    try:
        with zipfile.ZipFile(path) as archive:
            header = msgspec.json.decode(archive.read(_HEADER_MEMBER), type=ArchiveHeader)
            if (header.kind, header.format_version) != (kind, FORMAT_VERSION):
                raise AdminError(
                    f"{path} is a {header.kind} of format version {header.format_version}; "
                    f"expected a {kind} of version {FORMAT_VERSION}"
                )
            yield archive, header
    except (zipfile.BadZipFile, zlib.error, msgspec.DecodeError, KeyError, EOFError) as error:
        raise AdminError(f"{path} is not an intact {kind}: {error}") from None


def write_manifest(archive: zipfile.ZipFile, manifest: Manifest) -> None:
    archive.writestr(f"rounds/{manifest.record.round}/manifest", msgspec.msgpack.encode(manifest))


def read_manifest(archive: zipfile.ZipFile, round_number: int) -> Manifest:
    return msgspec.msgpack.decode(archive.read(f"rounds/{round_number}/manifest"), type=Manifest)


def list_archived_rounds(archive: zipfile.ZipFile) -> list[int]:
    paths = (name.split("/") for name in archive.namelist() if name.endswith("/manifest"))
    return sorted(int(parts[1]) for parts in paths if parts[1].isdecimal())


async def download_uploads(
    client: AdminClient, archive: zipfile.ZipFile, manifest: Manifest
) -> None:
    """Copy a closed round's effective uploads into `archive`, checking each one's digest."""
    round_number, digests = manifest.record.round, manifest.get_effective_digests()
    for index, site_ids in enumerate(split_batches(list(digests), _UPLOADS_PER_MEMBER)):
        uploads = await client.get_uploads(round_number, site_ids)
        payloads = {site_id: encode_canonical(upload) for site_id, upload in uploads.items()}
        for site_id in site_ids:
            if compute_digest(payloads.get(site_id, b"")) != digests[site_id]:
                raise AdminError(
                    f"the cluster returned no upload with the receipt's digest for {site_id} in "
                    f"round {round_number}"
                )
        content = msgspec.msgpack.encode(list(payloads.values()))
        archive.writestr(f"rounds/{round_number}/uploads/{index}", content)


def read_uploads(archive: zipfile.ZipFile, manifest: Manifest) -> Iterator[dict[bytes, bytes]]:
    """Yield a round's effective canonical uploads by digest, in batches."""
    round_number, digests = manifest.record.round, manifest.get_effective_digests()
    for index, site_ids in enumerate(split_batches(list(digests), _UPLOADS_PER_MEMBER)):
        content = archive.read(f"rounds/{round_number}/uploads/{index}")
        payloads = msgspec.msgpack.decode(content, type=list[bytes])
        records = {compute_digest(payload): payload for payload in payloads}
        for site_id in site_ids:
            if digests[site_id] not in records:
                raise AdminError(
                    f"{archive.filename} has no upload with the receipt's digest for {site_id} "
                    f"in round {round_number}"
                )
        yield records
