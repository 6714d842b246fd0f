"""What an aggregator stores below feature level 5, in place of votes in the commit record."""

import asyncio
import contextlib
import shutil
import time
from pathlib import Path

import msgspec

from protoblend.control.consensus.record_log import RecordLog
from protoblend.control.etcd import wal
from protoblend.control.etcd.members import EtcdMembers
from protoblend.control.log.head_file import read_head_index
from protoblend.control.log.record.chain import Frame
from protoblend.control.log.record.files import RecordFiles
from protoblend.control.membership.disk.reserve import write_reserved_file
from protoblend.protocol.errors import UnavailableError
from protoblend.replication.replica import Replica
from protoblend.runtime.files import create_directory
from protoblend.runtime.tasks import spawn_task
from protoblend.storage.parts import find_fallback_checkpoint

# etcd's log has the entries since the checkpoint before the newest, so the copy may lag.
LEVEL_4_WRITE_INTERVAL_SECONDS = 0.5
_RECORD_DIRECTORY = "level-4"
_WITNESS_FILE = "wal-witness"
# Release 0.3.1 stores the number of a WAL file times 2**32, plus the offset of its last entry.
_RELEASED_WITNESS_FILE = "wal-head"
_WITNESS_TIMEOUT_SECONDS = 4.0
_DELETION_INTERVAL_SECONDS = 10.0


class WalWitness:
    """Stores a checksum of etcd's log up to its end, which the guard verifies before a start."""

    def __init__(self, member_directory: Path, members: EtcdMembers) -> None:
        self._directory = member_directory
        self._members = members
        # Returns the witnessed revision and its Raft term.
        self._update: asyncio.Task[tuple[int, int]] | None = None

    async def record_index(self, index: int) -> int:
        """Return the Raft term, once the checksum covers the committed entry at `index`."""
        try:
            async with asyncio.timeout(_WITNESS_TIMEOUT_SECONDS):
                # An update in progress may have started before the commit.
                for _ in range(2):
                    if self._update is None or self._update.done():
                        self._update = spawn_task(self._store_position())
                    revision, term = await asyncio.shield(self._update)
                    if revision >= index:
                        return term
        except OSError as error:
            raise UnavailableError(f"cannot record the end of etcd's log: {error!r}") from None
        raise UnavailableError(f"this node's etcd member lacks revision {index}")

    async def _store_position(self) -> tuple[int, int]:
        """A member may apply an entry while it still writes it. But it handles Raft's batches one
        at a time, so a linearizable read returns only after every write that began before it.
        """
        directory = self._directory / "wal"

        def find_end() -> tuple[wal.WalPosition, int]:
            start = wal.find_wal_start(directory)
            with contextlib.suppress(ValueError):
                start = wal.find_wal_start(directory, _read_position(self._directory))
            return start, wal.find_last_frame(directory, start).stop

        def write_position() -> None:
            content = msgspec.json.encode(wal.extend_wal_position(directory, start, end_offset))
            write_reserved_file(self._directory / _WITNESS_FILE, content)

        revision, term = await self._members.read_own_revision()
        await self._members.read_own_revision()
        start, end_offset = await asyncio.to_thread(find_end)
        await self._members.read_own_revision()
        await asyncio.to_thread(write_position)
        return revision, term


def has_witnessed_entries(member_directory: Path, verified: wal.WalPosition) -> bool:
    """Return whether etcd's log, which is intact up to `verified`, has all of them. Blocking."""
    directory = member_directory / "wal"
    try:
        position = _read_position(member_directory)
        location = read_head_index(member_directory / _RELEASED_WITNESS_FILE)
    except ValueError:
        return False
    if location:
        start = wal.find_wal_start(directory, verified)
        end = int(start.file_name[:16], 16), wal.find_last_frame(directory, start).stop
        if end <= divmod(location, 1 << 32):
            return False
    return position is None or position <= verified or wal.verify_wal_position(directory, position)


def _read_position(member_directory: Path) -> wal.WalPosition | None:
    """Raises `ValueError` if the file is damaged."""
    with contextlib.suppress(FileNotFoundError):
        content = (member_directory / _WITNESS_FILE).read_bytes()
        return msgspec.json.decode(content, type=wal.WalPosition)
    return None


class Level4Writer:
    """Copies the confirmed entries for `recover`, until a checkpoint on this disk covers them.

    etcd compacts its log also if this disk is too full for the checkpoint. At feature level 5,
    this deletes the copy and the witness's files.
    """

    def __init__(
        self, data_directory: Path, member_directory: Path, log: RecordLog, replica: Replica
    ) -> None:
        self._member_directory = member_directory
        self._directory = data_directory / _RECORD_DIRECTORY
        self._files = RecordFiles(self._directory)
        self._log = log
        self._replica = replica
        self._has_files = self._directory.is_dir()
        # The last index in the files, or None before they are read.
        self._stored_index: int | None = None
        self._deletion_time = 0.0

    async def write_entries(self) -> None:
        chain = self._log.level_4.chain
        if not self._has_files and (self._log.is_active or chain.base_index == chain.last_index):
            return
        if self._stored_index is None:
            self._stored_index = await asyncio.to_thread(self._open_files)
        start_index = max(self._stored_index, chain.base_index)
        if entries := chain.list_entries(start_index):
            frame = Frame(chain.get_position(start_index), entries, 0, 0, is_base=True)
            await asyncio.to_thread(self._files.append_frame, frame)
            self._stored_index = start_index + len(entries)
        is_deletable = self._log.is_active or self._files.find_expired_number(chain.base_index)
        if is_deletable and time.monotonic() > self._deletion_time:
            self._deletion_time = time.monotonic() + _DELETION_INTERVAL_SECONDS
            archived_index = self._replica.archived_index
            store = self._replica.store
            found = await self._replica.disk.run_read(
                lambda: find_fallback_checkpoint(store, archived_index)
            )
            await asyncio.to_thread(self._delete_entries, found.log_index if found else 0)

    def _open_files(self) -> int:
        create_directory(self._directory)
        self._has_files, stored = True, self._files.load()
        if stored.damage:
            self._files.delete_files()
        return 0 if stored.damage else stored.chain.last_index

    def _delete_entries(self, checkpoint_index: int) -> None:
        if self._log.is_active and checkpoint_index >= (self._stored_index or 0):
            for name in (_WITNESS_FILE, _RELEASED_WITNESS_FILE):
                (self._member_directory / name).unlink(missing_ok=True)
            shutil.rmtree(self._directory)
            self._has_files, self._stored_index = False, None
        else:
            self._files.delete_expired_files(checkpoint_index)


def read_copied_entries(data_directory: Path) -> dict[int, bytes]:
    """Return the entries of `Level4Writer` by index, up to any damage. Blocking."""
    stored = RecordFiles(data_directory / _RECORD_DIRECTORY).load()
    return {
        index: entry
        for chain in (*stored.earlier_chains, stored.chain)
        for index, entry in enumerate(chain.list_entries(chain.base_index), chain.base_index + 1)
    }
