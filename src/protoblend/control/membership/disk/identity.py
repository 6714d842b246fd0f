"""A data directory's identity and progress counter, format version 1. Blocking.

A counter rises every second. It is stored beside the segments and beside etcd's WAL, and other
nodes keep the highest value that they have received. Each copy names a sentinel: a file whose inode
and birth time no file copy preserves.
"""

import secrets
import shutil
import zlib
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from protoblend.config.node import ConfigError
from protoblend.control.etcd.versions import MinorVersion
from protoblend.control.etcd.wal import (
    WalPosition,
    advance_wal_position,
    find_wal_start,
    verify_wal_position,
)
from protoblend.control.membership.disk.history import has_history
from protoblend.control.membership.disk.level_4 import has_witnessed_entries
from protoblend.control.membership.disk.reserve import write_reserved_file
from protoblend.control.membership.disk.sentinels import (
    SENTINEL_PREFIX,
    Sentinel,
    has_sentinel_inode,
    renew_sentinel,
    verify_sentinel,
)
from protoblend.protocol.admin import NodeAddress
from protoblend.runtime.files import create_directory, is_path_present
from protoblend.storage.segments import (
    SEGMENT_DIRECTORY,
    UNREADABLE_FILE_ERRNOS,
    suppress_file_damage,
)

MEMBER_DIRECTORY = "etcd/member"
_FORMAT_VERSION = 1
_PROGRESS_FILE = "progress"
# A restore into the existing files keeps their birth times, so it must find a newer sentinel. The
# data directory gets one with each count, and etcd's directory at this interval.
_COUNTS_PER_MEMBER_SENTINEL = 10

# `new`: has never held etcd state. `lost`: may have forgotten a vote or a write, so must rejoin.
# `copied`: passes every check, except that a sentinel has changed. `intact`: passes all.
DiskStatus = Literal["new", "lost", "copied", "intact"]


class Progress(msgspec.Struct, frozen=True):
    disk_id: str
    disk_epoch: int = 0
    counter: int = 0

    def is_behind(self, other: "Progress") -> bool:
        if self.disk_epoch != other.disk_epoch:
            return self.disk_epoch < other.disk_epoch
        return self.disk_id != other.disk_id or self.counter < other.counter


class _ProgressFile(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = _FORMAT_VERSION
    progress: Progress
    sentinel: Sentinel | None = msgspec.field(default=None, name="mark")


class _MemberFile(_ProgressFile, frozen=True):
    wal_position: WalPosition | None = None


class DiskRecord(_ProgressFile, frozen=True):
    cluster_id: str
    phase: Literal["new", "lost", "active"]
    progress_by_node: dict[str, Progress] = msgspec.field(
        default_factory=dict, name="peer_progress"
    )
    # The last known aggregators, which the guard queries before etcd runs.
    voters: list[NodeAddress] = []
    membership_epoch: int = 0
    etcd_cluster_version: MinorVersion = ()
    # The node for which the commit log admitted `disk_id`. A node before 0.3.1 omits it.
    node_name: str | None = None
    # The commit record's files must reach this location. See `RecordFiles`.
    record_location: int = 0

    def find_owner_name(self, own_name: str) -> str | None:
        """A disk without `node_name` has recorded the progress of every voter but its own."""
        if self.node_name is not None or own_name not in self.progress_by_node:
            return self.node_name
        names = {voter.name for voter in self.voters} - self.progress_by_node.keys()
        return names.pop() if len(names) == 1 else None


_File = TypeVar("_File", bound=_ProgressFile)


def create_disk_id() -> str:
    return secrets.token_hex(16)


def read_disk_record(data_directory: Path) -> DiskRecord | None:
    return _read_file(data_directory, DiskRecord)


def force_rejoin(data_directory: Path) -> None:
    """Make a stopped node's disk `lost`. It keeps its records, and verifies each in the rejoin."""
    (data_directory / MEMBER_DIRECTORY / _PROGRESS_FILE).unlink(missing_ok=True)


class Disk:
    def __init__(self, data_directory: Path, cluster_id: str) -> None:
        self.directory = data_directory
        self.member_directory = data_directory / MEMBER_DIRECTORY
        self.etcd_directory = self.member_directory.parent
        self._cluster_id = cluster_id
        self._member_file: _MemberFile | None = None
        # By directory, the content that a write has left in the file although it then failed.
        self._unflushed_files: dict[Path, _ProgressFile] = {}
        # Set by the supervisor. A start cuts off a torn write, which no checksum may cover.
        self.has_member_started = False
        self.record = DiskRecord(cluster_id=cluster_id, phase="lost", progress=Progress(""))

    def load(self) -> tuple[DiskStatus, str]:
        """Read the disk, and return its status with the reason."""
        self._unflushed_files.clear()
        self.has_member_started = False
        create_directory(self.directory / SEGMENT_DIRECTORY)
        record = _try_read_file(self.directory, DiskRecord)
        if record is None:
            is_empty = not (
                is_path_present(self.etcd_directory)
                or self._has_progress_file()
                or has_history(self.directory)
            )
            record = DiskRecord(
                cluster_id=self._cluster_id,
                phase="new" if is_empty else "lost",
                progress=Progress(create_disk_id()),
            )
            self.save(record)
        if record.cluster_id != self._cluster_id:
            raise ConfigError(
                f"{self.directory} belongs to cluster {record.cluster_id}, but cluster_id is "
                f"{self._cluster_id}; move that directory away to join this cluster"
            )
        self.record = record
        if record.phase == "new":
            return "new", "the data directory is empty"
        if record.phase == "lost":
            return "lost", "the disk is empty, old or damaged"
        member = self._member_file = _try_read_file(self.member_directory, _MemberFile)
        if member is None or not self._is_wal_intact(member.wal_position):
            return "lost", "etcd's files are missing or damaged"
        # The member's copy is written first, so a crash can leave it one ahead.
        counter_difference = member.progress.counter - record.progress.counter
        if member.progress.disk_id != record.progress.disk_id or counter_difference not in (0, 1):
            return "lost", "etcd's directory and the segments are from different times"
        if not self._has_valid_sentinels():
            return "copied", "the files were copied or restored"
        return "intact", "the disk is intact"

    def is_unchanged(self) -> bool:
        """Return whether the files are still those that this process last wrote."""
        return self._has_content(self.directory, self.record)

    def _has_content(self, directory: Path, saved: _ProgressFile) -> bool:
        return _read_file(directory, type(saved)) == self._unflushed_files.get(directory, saved)

    def _write_content(self, directory: Path, content: _ProgressFile) -> None:
        try:
            _write_file(directory, content)
        except OSError:
            # The directory's flush can fail after the rename.
            if _try_read_file(directory, type(content)) == content:
                self._unflushed_files[directory] = content
            raise
        self._unflushed_files.pop(directory, None)

    def is_member_unchanged(self) -> bool:
        """Return whether etcd's directory is the one that was last counted, and not a copy.

        Only the sentinel's inode is compared, which `chown` keeps on every file system.
        """
        member = self._member_file
        if member is None or not self._has_content(self.member_directory, member):
            return False
        return has_sentinel_inode(self.member_directory, member.sentinel)

    def _is_wal_intact(self, position: WalPosition | None) -> bool:
        with suppress_file_damage(UNREADABLE_FILE_ERRNOS):
            return (
                position is not None
                and verify_wal_position(self.wal_directory, position)
                and has_witnessed_entries(self.member_directory, position)
            )
        return False

    def get_wal_position(self) -> WalPosition | None:
        return self._member_file.wal_position if self._member_file else None

    def _advance_wal_position(self) -> WalPosition:
        directory = self.wal_directory
        position = self.get_wal_position() or find_wal_start(directory)
        return advance_wal_position(directory, position) if self.has_member_started else position

    def _has_valid_sentinels(self) -> bool:
        member_sentinel = self._member_file.sentinel if self._member_file else None
        return verify_sentinel(self.directory, self.record.sentinel) and verify_sentinel(
            self.member_directory, member_sentinel
        )

    def has_wal(self) -> bool:
        return self.wal_directory.is_dir()

    def save(self, record: DiskRecord) -> None:
        self._write_content(self.directory, record)
        self.record = record

    def advance(self, record: DiskRecord, *, renew_sentinels: bool = False) -> None:
        """Save `record` as active, with the next counter, in both directories."""
        progress = msgspec.structs.replace(record.progress, counter=record.progress.counter + 1)
        previous = self._member_file
        renew_sentinels |= (
            progress.counter % _COUNTS_PER_MEMBER_SENTINEL == 0 or not self._has_valid_sentinels()
        )
        member = _MemberFile(
            progress=progress,
            sentinel=renew_sentinel(self.member_directory, previous.sentinel if previous else None)
            if renew_sentinels or previous is None
            else previous.sentinel,
            wal_position=self._advance_wal_position(),
        )
        self._write_content(self.member_directory, member)
        self._member_file = member
        sentinel = renew_sentinel(self.directory, self.record.sentinel)
        self.save(
            msgspec.structs.replace(record, phase="active", progress=progress, sentinel=sentinel)
        )

    def delete_etcd_state(self) -> None:
        self._member_file = None
        if self.etcd_directory.exists():
            shutil.rmtree(self.etcd_directory)

    @property
    def wal_directory(self) -> Path:
        return self.member_directory / "wal"

    def _has_progress_file(self) -> bool:
        return is_path_present(self.directory / _PROGRESS_FILE)


def _read_file(directory: Path, file_type: type[_File]) -> _File | None:
    """Return None if the file is missing or damaged."""
    path = directory / _PROGRESS_FILE
    try:
        checksum, _, body = path.read_bytes().partition(b" ")
    except FileNotFoundError:
        return None
    if checksum != b"%08x" % zlib.crc32(body) or not body:
        return None
    if (version := msgspec.json.decode(body)["format_version"]) > _FORMAT_VERSION:
        raise ConfigError(f"{path} has format version {version}; upgrade protoblend")
    return msgspec.json.decode(body, type=file_type)


def _try_read_file(directory: Path, file_type: type[_File]) -> _File | None:
    """Like `_read_file`, but also return None if the device cannot read the file."""
    with suppress_file_damage(UNREADABLE_FILE_ERRNOS):
        return _read_file(directory, file_type)
    return None


def _write_file(directory: Path, content: _ProgressFile) -> None:
    body = msgspec.json.encode(content)
    write_reserved_file(directory / _PROGRESS_FILE, b"%08x %s" % (zlib.crc32(body), body))
    for path in directory.glob(f"{SENTINEL_PREFIX}*"):
        if content.sentinel is None or path.name != content.sentinel.name:
            path.unlink(missing_ok=True)
