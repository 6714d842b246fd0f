"""The ZIP container of round exports and backups.

    header.json                 ArchiveHeader
    rounds/R/manifest           Manifest, as MessagePack
    rounds/R/uploads/K          a MessagePack array of the next 256 distinct canonical uploads
    rounds/R/intact-uploads/K   in its place, if some of those 256 are lost: the others

Exports and backups add their own members. Archives are written with mode 0600.
"""

import asyncio
import re
import time
import zipfile
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Literal

import msgspec

from protoblend.admin.client.api import AdminClient, split_batches
from protoblend.admin.errors import AdminError
from protoblend.config.cluster import Cluster
from protoblend.protocol.rounds import Manifest
from protoblend.protocol.uploads import compute_digest
from protoblend.runtime.files import open_atomically

ArchiveKind = Literal["round export", "backup"]
FORMAT_VERSION = 1
DAMAGE_ERRORS = (zipfile.BadZipFile, zlib.error, msgspec.DecodeError, KeyError, EOFError)
_HEADER_MEMBER = "header.json"
# Part of the format.
_UPLOADS_PER_MEMBER = 256
_CONCURRENT_REQUEST_COUNT = 4


class ArchiveHeader(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int
    kind: ArchiveKind
    cluster_id: str
    created_at: float
    # The cluster directory that the archive was made from.
    cluster_directory: str | None = None


@contextmanager
def create_archive(path: Path, kind: ArchiveKind, cluster: Cluster) -> Iterator[zipfile.ZipFile]:
    """Yield an archive that appears at `path` only once it is complete."""
    if path.exists():
        raise AdminError(f"{path} already exists; choose another file name")
    header = ArchiveHeader(
        format_version=FORMAT_VERSION,
        kind=kind,
        cluster_id=cluster.config.cluster_id,
        created_at=time.time(),
        cluster_directory=str(cluster.directory),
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
    except DAMAGE_ERRORS as error:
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
) -> set[bytes]:
    """Copy the acknowledged uploads of a closed round into `archive`. Return the lost digests."""
    round_number, lost_digests = manifest.record.round, set()
    for members in split_batches(list(_list_upload_members(manifest)), _CONCURRENT_REQUEST_COUNT):
        requests = (client.get_upload_records(round_number, digests) for _, digests in members)
        for (name, digests), payloads in zip(members, await asyncio.gather(*requests), strict=True):
            if lost := set(digests).difference(map(compute_digest, payloads)):
                lost_digests |= lost
                name = name.replace("/uploads/", "/intact-uploads/")
            archive.writestr(name, msgspec.msgpack.encode(payloads))
    return lost_digests


def read_uploads(archive: zipfile.ZipFile, manifest: Manifest) -> Iterator[dict[bytes, bytes]]:
    """Yield a round's canonical uploads by digest, in batches."""
    for member_name, digests in _list_upload_members(manifest):
        payloads = msgspec.msgpack.decode(archive.read(member_name), type=list[bytes])
        if list(map(compute_digest, payloads)) != digests:
            raise AdminError(
                f"the uploads of {member_name} in {archive.filename} do not match the digests of "
                "their receipts"
            )
        yield dict(zip(digests, payloads, strict=True))


def list_payload_members(archive: zipfile.ZipFile) -> Iterator[tuple[int, str]]:
    """Yield the round and name of each member that holds a manifest or uploads."""
    for name in archive.namelist():
        if match := re.fullmatch(r"rounds/([0-9]+)/(manifest|(intact-)?uploads/[0-9]+)", name):
            yield int(match[1]), name


def _list_upload_members(manifest: Manifest) -> Iterator[tuple[str, list[bytes]]]:
    digests = list(dict.fromkeys(manifest.get_all_digests()))
    for index, batch in enumerate(split_batches(digests, _UPLOADS_PER_MEMBER)):
        yield f"rounds/{manifest.record.round}/uploads/{index}", batch
