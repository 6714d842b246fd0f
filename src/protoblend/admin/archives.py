"""The ZIP container of round exports and backups.

    header.json           ArchiveHeader
    segments/N.KIND/K     a MessagePack array of up to 256 records of that segment
    rounds/R/manifest     in an export: the Manifest, as MessagePack

Format version 1 has `rounds/R/manifest` in a backup too, and the uploads of round R in the arrays
`rounds/R/uploads/K` and `rounds/R/intact-uploads/K`.

Exports and backups add their own members. Archives are written with mode 0600.
"""

import asyncio
import collections
import io
import itertools
import lzma
import re
import time
import zipfile
import zlib
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import IO, Any, Literal, get_args

import msgspec

from protoblend.admin.client.api import split_batches
from protoblend.admin.errors import AdminError
from protoblend.config.cluster import Cluster
from protoblend.protocol.rounds import Manifest, PayloadKey
from protoblend.protocol.uploads import compute_digest
from protoblend.runtime.files import open_atomically
from protoblend.storage.segments import UNREADABLE_FILE_ERRNOS, SegmentKey, SegmentKind
from protoblend.storage.uploads import get_upload_segment, split_by_segment

ArchiveKind = Literal["round export", "backup"]
FORMAT_VERSION = 2
DAMAGE_ERRORS = (
    zipfile.BadZipFile,
    zlib.error,
    msgspec.DecodeError,
    UnicodeDecodeError,
    KeyError,
    EOFError,
)
HEADER_MEMBER = "header.json"
_KIND_PATTERN = "|".join(get_args(SegmentKind))
_UPLOADS_PER_MEMBER = 256
CONCURRENT_REQUEST_COUNT = 4
# In a large fleet, each request waits up to a second for reads of the commit log. So a request
# grows to this size or duration. Its digests must stay below the limit of a request's body.
_REQUEST_SIZE_BYTES = 32 << 20
_REQUEST_SECONDS = 4.0
_MAX_REQUEST_GROWTH_FACTOR = 4
_MAX_UPLOADS_PER_REQUEST = 16_384


class ArchiveHeader(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int
    kind: ArchiveKind
    cluster_id: str
    created_at: float
    # The cluster directory that the archive was made from.
    cluster_directory: str | None = None


class ArchiveReader(zipfile.ZipFile):
    """Raises `BadZipFile` also for an unreadable block, or a damaged offset, name or flag."""

    def __init__(self, path: Path) -> None:
        try:
            super().__init__(path)
        except (NotImplementedError, ValueError) as error:
            raise zipfile.BadZipFile(error) from None
        except OSError as error:
            if error.errno not in UNREADABLE_FILE_ERRNOS:
                raise
            raise zipfile.BadZipFile(error.strerror) from None

    def read(self, name: str | zipfile.ZipInfo, pwd: bytes | None = None) -> bytes:
        try:
            return super().read(name, pwd)
        except (OSError, OverflowError, RuntimeError, ValueError, lzma.LZMAError) as error:
            raise zipfile.BadZipFile(f"cannot read {name!r}: {error}") from None


class _MemberBuffer(io.BytesIO):
    """Holds the bytes after `_start_offset`, and uses the offsets of the whole archive."""

    _start_offset = 0

    def tell(self) -> int:
        return self._start_offset + super().tell()

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        super().seek(offset - self._start_offset if whence == io.SEEK_SET else offset, whence)
        return self.tell()

    def move_content(self, stream: IO[bytes]) -> None:
        stream.write(content := self.getvalue())
        stream.flush()
        self._start_offset += len(content)
        self.truncate(super().seek(0))


class _ArchiveWriter(zipfile.ZipFile):
    """Writes the same bytes to a pipe as to a file.

    On a pipe, `ZipFile` would omit the sizes from the local headers, which a repair follows.
    """

    def __init__(self, stream: IO[bytes]) -> None:
        self._stream, self._buffer = stream, _MemberBuffer()
        super().__init__(self._buffer, "w")

    def writestr(self, *arguments: Any, **options: Any) -> None:
        super().writestr(*arguments, **options)
        self._buffer.move_content(self._stream)

    def write_directory(self) -> None:
        """End the archive. Without this call, no reader takes the stream for a complete one."""
        self.close()
        self._buffer.move_content(self._stream)


@contextmanager
def create_archive(
    target: Path | IO[bytes], kind: ArchiveKind, cluster: Cluster
) -> Iterator[zipfile.ZipFile]:
    """Yield an archive that writes to a stream, or appears at a path once it is complete."""
    if isinstance(target, Path) and target.exists():
        raise AdminError(f"{target} already exists; choose another file name")
    header = ArchiveHeader(
        format_version=FORMAT_VERSION,
        kind=kind,
        cluster_id=cluster.config.cluster_id,
        created_at=time.time(),
        cluster_directory=str(cluster.directory),
    )
    with ExitStack() as stack:
        file = stack.enter_context(open_atomically(target)) if isinstance(target, Path) else target
        archive = stack.enter_context(_ArchiveWriter(file))
        archive.writestr(HEADER_MEMBER, msgspec.json.encode(header))
        yield archive
        archive.write_directory()


@contextmanager
def open_archive(path: Path, kind: ArchiveKind) -> Iterator[tuple[zipfile.ZipFile, ArchiveHeader]]:
    """Yield an archive of `kind`. Damage found while it is open raises `AdminError`."""
    try:
        with ArchiveReader(path) as archive:
            header = read_header(archive)
            if header.kind != kind or not 1 <= header.format_version <= FORMAT_VERSION:
                raise AdminError(
                    f"{path} is a {header.kind} of format version {header.format_version}; "
                    f"expected a {kind} of version 1 to {FORMAT_VERSION}"
                )
            yield archive, header
    except DAMAGE_ERRORS as error:
        raise AdminError(f"{path} is not an intact {kind}: {error}") from None


def read_header(archive: zipfile.ZipFile) -> ArchiveHeader:
    return msgspec.json.decode(archive.read(HEADER_MEMBER), type=ArchiveHeader)


def write_manifest(archive: zipfile.ZipFile, manifest: Manifest) -> None:
    archive.writestr(f"rounds/{manifest.record.round}/manifest", msgspec.msgpack.encode(manifest))


def read_manifest(archive: zipfile.ZipFile, round_number: int) -> Manifest:
    return msgspec.msgpack.decode(archive.read(f"rounds/{round_number}/manifest"), type=Manifest)


def list_archived_rounds(archive: zipfile.ZipFile) -> list[int]:
    paths = (name.split("/") for name in archive.namelist() if name.endswith("/manifest"))
    return sorted(int(parts[1]) for parts in paths if parts[1].isdecimal())


def write_records(archive: zipfile.ZipFile, key: SegmentKey, payloads: list[bytes]) -> None:
    name = f"segments/{key.number}.{key.kind}/{len(archive.infolist())}"
    archive.writestr(name, msgspec.msgpack.encode(payloads))


def read_records(archive: zipfile.ZipFile, name: str) -> dict[bytes, bytes]:
    """Return the records of the member `name` by digest."""
    payloads = msgspec.msgpack.decode(archive.read(name), type=list[bytes])
    return {compute_digest(payload): payload for payload in payloads}


def list_record_members(archive: zipfile.ZipFile) -> Iterator[tuple[SegmentKey, str]]:
    """Yield the segment and the name of each member that holds records."""
    for name in archive.namelist():
        if match := re.fullmatch(rf"segments/([0-9]+)\.({_KIND_PATTERN})/[0-9]+", name):
            yield msgspec.convert((match[2], int(match[1])), SegmentKey), name
        elif match := re.fullmatch(r"rounds/([0-9]+)/(intact-)?uploads/[0-9]+", name):
            yield get_upload_segment(int(match[1])), name


async def download_uploads(
    get_records: Callable[[SegmentKey, list[bytes]], Awaitable[list[bytes]]],
    archive: zipfile.ZipFile,
    keys: Iterable[PayloadKey],
    *,
    is_shuffled: bool = False,
) -> set[PayloadKey]:
    """Copy the payloads of `keys` into `archive`, and return the keys of those that are lost.

    `is_shuffled` says that the sizes of a segment's first payloads predict those of the next.
    """
    lost_keys: set[PayloadKey] = set()
    members = collections.deque(split_by_segment(keys, _UPLOADS_PER_MEMBER))
    # The segment of the last response, and the number of members in a request for it.
    sampled_key, member_count = None, 1
    loop = asyncio.get_running_loop()
    while members:
        batch: list[tuple[SegmentKey, list[bytes]]] = []
        while members and len(batch) < CONCURRENT_REQUEST_COUNT:
            key, digests = members.popleft()
            for _ in range(member_count - 1 if is_shuffled and key == sampled_key else 0):
                if members and members[0][0] == key:
                    digests += members.popleft()[1]
            batch.append((key, digests))
        start_time = loop.time()
        responses = await asyncio.gather(*itertools.starmap(get_records, batch))
        sampled_key = batch[-1][0]
        member_count = _choose_member_count(responses[-1], loop.time() - start_time)
        for (key, digests), payloads in zip(batch, responses, strict=True):
            lost_digests = set(digests).difference(map(compute_digest, payloads))
            lost_keys.update((key.number, digest) for digest in lost_digests)
            for member_payloads in split_batches(payloads, _UPLOADS_PER_MEMBER):
                write_records(archive, key, member_payloads)
    return lost_keys


def _choose_member_count(payloads: list[bytes], duration_seconds: float) -> int:
    """Return the size of the next request, after one that has returned `payloads`."""
    factor = min(
        _MAX_REQUEST_GROWTH_FACTOR,
        _REQUEST_SIZE_BYTES / max(sum(map(len, payloads)), 1),
        _REQUEST_SECONDS / max(duration_seconds, 0.001),
    )
    upload_count = min(int(len(payloads) * factor), _MAX_UPLOADS_PER_REQUEST)
    return max(upload_count // _UPLOADS_PER_MEMBER, 1)
