"""The members that every restore needs, and their repair in a damaged backup."""

import contextlib
import struct
import tomllib
import zipfile
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec

from protoblend.admin import archives
from protoblend.admin.backup.survivors import decode_saved_state, get_change_time
from protoblend.control.state.machine import ClusterState
from protoblend.control.state.snapshots import encode_state
from protoblend.storage.segments import UNREADABLE_FILE_ERRNOS, suppress_file_damage

CLUSTER_PREFIX = "cluster/"
# Equal copies. Backups of 0.3.0 and earlier have only the first.
SNAPSHOT_MEMBERS = "snapshot", "snapshot-copy"
# Between them, and padded so that no disk block holds a part of both. Older backups lack it.
_ID_COPY_MEMBER = "cluster-id-copy.toml"
_BLOCK_SIZE_BYTES = 4096
_READ_SIZE_BYTES = 1 << 20
# The names of the members before it, as JSON. Backups of 0.3.0 and earlier lack it.
LIST_MEMBER = "members.json"
# Of a ZIP member: the signature, the CRC, and the sizes of the content, name and extra field.
_LOCAL_HEADER = struct.Struct("<4s10xII4xHH")
_LOCAL_SIGNATURE = b"PK\x03\x04"


def write_state(archive: zipfile.ZipFile, state: ClusterState, cluster_id: str) -> None:
    (name, copy_name), snapshot = SNAPSHOT_MEMBERS, encode_state(state)
    archive.writestr(name, snapshot)
    archive.writestr(
        _ID_COPY_MEMBER, msgspec.toml.encode({"cluster_id": cluster_id}).ljust(_BLOCK_SIZE_BYTES)
    )
    archive.writestr(copy_name, snapshot)


def read_state(archive: zipfile.ZipFile) -> ClusterState:
    name, copy_name = SNAPSHOT_MEMBERS
    with contextlib.suppress(*archives.DAMAGE_ERRORS):
        return decode_saved_state(archive.read(copy_name))
    return decode_saved_state(archive.read(name))


def verify_member_list(archive: zipfile.ZipFile) -> None:
    """Raises `BadZipFile` if a member is absent or renamed, because no reader would ask for it."""
    for member in archive.infolist():
        # With a damaged length, the comment takes in the next entries of the central directory.
        if member.comment:
            raise zipfile.BadZipFile(f"the entry of {member.filename!r} is damaged")
    record_names = {name for _, name in archives.list_record_members(archive)}
    for name in set(archive.namelist()) - record_names:
        archive.read(name)
    if LIST_MEMBER in archive.namelist():
        names = msgspec.json.decode(archive.read(LIST_MEMBER), type=set[str])
        if missing_names := names.difference(archive.namelist()):
            raise zipfile.BadZipFile(f"the member {min(missing_names)!r} is missing")


def repair_backup(path: Path, scratch_directory: Path) -> Path:
    """Return a repaired copy if the structure of `path` needs and has a repair, or else `path`."""
    with contextlib.suppress(*archives.DAMAGE_ERRORS), archives.ArchiveReader(path) as archive:
        archives.read_header(archive)
        verify_member_list(archive)
        return path
    path, copy_path = _copy_if_unreadable(path, scratch_directory), scratch_directory / "repaired"
    with contextlib.suppress(*archives.DAMAGE_ERRORS):
        with path.open("rb") as file, zipfile.ZipFile(copy_path, "x") as copy:
            for name, content in _iterate_intact_members(file, path.stat().st_size):
                copy.writestr(name, content)
            _copy_listed_members(path, copy)
            state = read_state(copy)
            if archives.HEADER_MEMBER not in copy.namelist():
                header = archives.ArchiveHeader(
                    format_version=archives.FORMAT_VERSION,
                    kind="backup",
                    cluster_id=_find_cluster_id(copy),
                    created_at=get_change_time(state),
                )
                copy.writestr(archives.HEADER_MEMBER, msgspec.json.encode(header))
        return copy_path
    return path


def _copy_if_unreadable(path: Path, scratch_directory: Path) -> Path:
    """Return `path`, or a copy with zeros for each block that the device cannot read."""
    with suppress_file_damage(UNREADABLE_FILE_ERRNOS), path.open("rb") as file:
        while file.read(_READ_SIZE_BYTES):
            pass
        return path
    with path.open("rb", 0) as source, (copy_path := scratch_directory / "read").open("xb") as copy:
        for offset in range(0, size_bytes := path.stat().st_size, _BLOCK_SIZE_BYTES):
            block = bytes(min(_BLOCK_SIZE_BYTES, size_bytes - offset))
            with suppress_file_damage(UNREADABLE_FILE_ERRNOS):
                source.seek(offset)
                block = source.read(len(block))
            copy.write(block)
    return copy_path


def _find_cluster_id(archive: zipfile.ZipFile) -> str:
    """Return "" if no intact member has it. `cluster.toml` and each `node.toml` do."""
    for name in archive.namelist():
        if name.endswith(".toml"):
            with contextlib.suppress(KeyError, ValueError):
                return str(tomllib.loads(archive.read(name).decode("utf-8-sig"))["cluster_id"])
    return ""


def _copy_listed_members(path: Path, copy: zipfile.ZipFile) -> None:
    """Add the intact members that only the central directory leads to."""
    with contextlib.suppress(*archives.DAMAGE_ERRORS), archives.ArchiveReader(path) as archive:
        copied_names = set(copy.namelist())
        for name in archive.namelist():
            if name not in copied_names:
                with contextlib.suppress(*archives.DAMAGE_ERRORS):
                    copy.writestr(name, archive.read(name))


def _iterate_intact_members(file: BinaryIO, file_size_bytes: int) -> Iterator[tuple[str, bytes]]:
    """Follow the local headers. A search for the next one could find one inside of an upload."""
    while len(header := file.read(_LOCAL_HEADER.size)) == _LOCAL_HEADER.size:
        signature, checksum, size_bytes, name_size, extra_size = _LOCAL_HEADER.unpack(header)
        if signature != _LOCAL_SIGNATURE or size_bytes > file_size_bytes:
            return
        name = file.read(name_size + extra_size)[:name_size].decode("cp437")
        content = file.read(size_bytes)
        # Zeros are the size and the CRC of an empty member without a name.
        if zlib.crc32(content) == checksum and name and "\0" not in name:
            yield name, content
