"""Reads the disks of a cluster's aggregators without their nodes, and changes nothing on them."""

import asyncio
import contextlib
import functools
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from protoblend.admin.backup import disk_identity
from protoblend.admin.backup.stored_log import open_stored_log
from protoblend.admin.errors import AdminError
from protoblend.config.cluster import DEFAULT_FILES, Cluster
from protoblend.config.node import NODE_CONFIG_FILE, ConfigError, NodeBundle, load_node_bundle
from protoblend.control.log.head_file import read_head_index
from protoblend.control.log.interface import CompactedError
from protoblend.control.log.record.chain import EMPTY_ENTRY
from protoblend.control.log.record.entries import advance_digest, get_state_position, uses_record
from protoblend.control.log.record.files import RecordFiles
from protoblend.control.log.sqlite_log import SqliteLog
from protoblend.control.membership.disk.identity import MEMBER_DIRECTORY, Progress, read_disk_record
from protoblend.control.membership.disk.level_4 import read_copied_entries
from protoblend.control.state.commands import FEATURE_LEVEL_0_3_1, SealRound, decode_command
from protoblend.control.state.machine import ClusterState
from protoblend.control.state.registry import Registry
from protoblend.control.state.snapshots import decode_state
from protoblend.protocol.errors import UnavailableError
from protoblend.replication.voters import Membership, get_majority_size
from protoblend.storage.parts import find_newest_checkpoint, iterate_stored_checkpoints
from protoblend.storage.segments import SEGMENT_DIRECTORY, UNREADABLE_FILE_ERRNOS, SegmentStore

_HEAD_FILE = "log-head"
# A node of any release confirms these only once a majority has stored a checkpoint.
_CHECKPOINTED_ACTIONS = {
    *("sites revoke", "sites rotate", "sites exclude", "sites delete"),
    *("sites rotate --keep-uploads", "operators remove", "secrets rotate admin"),
}


class _Disk(NamedTuple):
    # Of the bundle that refers to it.
    node_name: str
    bundle: Path
    store: SegmentStore
    # None on a one-node cluster, on a worker, and if its file is damaged.
    progress: Progress | None


class Disks(NamedTuple):
    stores: list[SegmentStore]
    # From the newest intact checkpoint and the committed log entries after it.
    state: ClusterState | None
    # Whether a majority of the aggregators has an intact last checkpoint.
    is_majority: bool = False
    # The log index of that checkpoint.
    checkpoint_index: int = 0
    # A sentence on each disk or commit log that could not be read to its end.
    log_failures: Sequence[str] = ()
    # Yields the older checkpoints, oldest first, each with the log entries that follow it.
    iterate_earlier_states: Callable[[], Iterable[ClusterState]] = tuple
    # False if the commit log may have had entries after `state`.
    has_whole_log: bool = False

    def has_every_revocation(self, newest: Registry, recorded_index: int) -> bool:
        """Return whether the disks are sure to hold every confirmed revocation.

        They are old copies if they lack a revocation of `newest`, the cluster's newest known
        registry, or the checkpoint at `recorded_index`, which a majority has stored.
        """
        if self.state is None or not self.is_majority or self.checkpoint_index < recorded_index:
            return False
        later_entries = newest.audit_log[::-1][: newest.revision - self.state.revision]
        return not any(entry.action in _CHECKPOINTED_ACTIONS for entry in later_entries)


def decode_saved_state(snapshot: bytes) -> ClusterState:
    try:
        return decode_state(snapshot)
    except msgspec.DecodeError as error:
        raise AdminError(
            f"this version of protoblend cannot read the saved state: {error}"
        ) from None


def get_change_time(registry: Registry) -> float:
    """Return the Unix time of the last change by an operator, or of the last close if later."""
    times = [entry.time for entry in registry.audit_log[-1:]]
    if isinstance(registry, ClusterState):
        record = registry.open_round.record
        times.append(record.closes_at - record.duration_seconds)
    return max(times, default=0.0)


def read_disks(cluster: Cluster, directories: Sequence[Path], scratch_directory: Path) -> Disks:
    """`directories` are bundles with their data, by default those in `cluster`."""
    disks, log_failures = _open_disks(cluster, directories, scratch_directory)
    stores = [disk.store for disk in disks]
    found = {disk: item for disk in disks if (item := find_newest_checkpoint(disk.store))}
    if not found:
        return Disks(stores, None, log_failures=log_failures)
    newest_disk, (log_index, payload) = max(found.items(), key=lambda pair: pair[1][0])
    state = decode_saved_state(payload)
    replay_log = functools.partial(_replay_log, cluster, disks, scratch_directory)
    last_index, replay_failures = replay_log(newest_disk, state, log_index)
    has_whole_log = not replay_failures and (
        cluster.config.commit_log != "sqlite" or _has_reached_head(newest_disk, state, last_index)
    )

    def iterate_earlier_states() -> Iterator[ClusterState]:
        numbers = [(n, disk) for disk in found for n in disk.store.list_numbers("checkpoint")]
        last_index = -1
        for index, disk in sorted(numbers, key=lambda item: item[0]):
            if last_index < index < log_index:
                for stored in iterate_stored_checkpoints(disk.store, index):
                    earlier_state = decode_saved_state(stored.payload)
                    last_index = replay_log(disk, earlier_state, index)[0]
                    yield earlier_state

    intact_disks = [d for d in found if found[d][0] == d.store.list_numbers("checkpoint")[-1]]
    intact_names = _identify_owners(intact_disks, state.membership)
    # Either list of aggregators may be out of date. A worker's disk counts in neither.
    is_majority = all(
        len(intact_names & names) >= get_majority_size(len(names))
        for names in ({node.name for node in cluster.aggregators}, set(state.membership.voters))
    )
    log_failures += replay_failures
    return Disks(
        stores, state, is_majority, log_index, log_failures, iterate_earlier_states, has_whole_log
    )


def _has_reached_head(disk: _Disk, state: ClusterState, log_index: int) -> bool:
    """Only the head file shows that a one-node cluster's log has not lost its end."""
    with contextlib.suppress(OSError, ValueError):
        if (path := disk.store.directory.parent / _HEAD_FILE).exists():
            return read_head_index(path) <= log_index
    # Releases before 0.3.1 wrote no such file.
    return state.feature_level < FEATURE_LEVEL_0_3_1


def _replay_log(
    cluster: Cluster,
    disks: list[_Disk],
    scratch_directory: Path,
    checkpoint_disk: _Disk,
    state: ClusterState,
    log_index: int,
) -> tuple[int, list[str]]:
    """Apply the entries after `log_index`. Return the last index and `Disks.log_failures`."""
    failures: list[str] = []
    if cluster.config.commit_log == "sqlite":
        data_directory = checkpoint_disk.store.directory.parent
        with disk_identity.copy_sqlite_log(data_directory, scratch_directory, failures) as path:
            log_index = asyncio.run(_apply_log(path, cluster.config.cluster_id, state, log_index))
        return log_index, failures
    # The log of a disk that `state` does not list may be that of another founding.
    disk_ids = {voter.disk_id for voter in state.membership.all_voters.values()}
    voter_disks = (d for d in disks if d.progress and d.progress.disk_id in disk_ids)
    log_disks = list(dict.fromkeys([checkpoint_disk, *voter_disks]))
    if not uses_record(state):
        log_index, failures = _apply_etcd_logs(log_disks, state, log_index, scratch_directory)
    if uses_record(state):
        log_index, record_failures = _apply_records(disks, state, log_index)
        failures += record_failures
    return log_index, failures


def _open_disks(
    cluster: Cluster, directories: Sequence[Path], scratch_directory: Path
) -> tuple[list[_Disk], list[str]]:
    """Also return a sentence on each failed or foreign disk, which counts as a lost one."""
    own_directories = (cluster.get_bundle_directory(node.name) for node in cluster.aggregators)
    disks: dict[Path, _Disk] = {}
    names, failures = set(), []
    for directory in directories or [d for d in own_directories if (d / NODE_CONFIG_FILE).exists()]:
        bundle = load_node_bundle(directory)
        name = bundle.config.node.name
        if bundle.config.cluster_id != cluster.config.cluster_id:
            raise AdminError(f"{directory} belongs to another cluster than {cluster.directory}")
        if name in names:
            raise AdminError(f"{directory} is a second bundle of {name}")
        names.add(name)
        # On this machine, an absolute `data_directory` may hold another node's or cluster's data.
        candidates = bundle.data_directory, directory / DEFAULT_FILES.data_directory
        is_found = False
        for candidate in dict.fromkeys(candidates):
            try:
                if not (candidate / SEGMENT_DIRECTORY).is_dir():
                    continue
                path = candidate.resolve()
                if disk := _open_disk(cluster, bundle, path, scratch_directory):
                    disks.setdefault(path, disk)
                else:
                    failures.append(f"Not read: {candidate}, which has another cluster's data.")
            except OSError as error:
                if error.errno not in UNREADABLE_FILE_ERRNOS:
                    raise
                failures.append(f"Cannot read {candidate}: {error.strerror}.")
            is_found = True
        if directories and not is_found:
            raise AdminError(f"{bundle.data_directory} holds no {SEGMENT_DIRECTORY} directory")
    return list(disks.values()), failures


def _open_disk(
    cluster: Cluster, bundle: NodeBundle, data_directory: Path, scratch_directory: Path
) -> _Disk | None:
    """Return None for another cluster's disk. Raises `OSError` if it cannot be listed."""
    record = None
    with contextlib.suppress(OSError):
        record = read_disk_record(data_directory)
    store = SegmentStore(data_directory / SEGMENT_DIRECTORY, is_read_only=True)
    store.list_numbers("checkpoint")
    if record is not None:
        cluster_id: str | None = record.cluster_id
    else:
        cluster_id = disk_identity.read_log_cluster_id(data_directory, scratch_directory)
    if cluster_id not in (None, cluster.config.cluster_id):
        return None
    if cluster_id is None and (checkpoint := find_newest_checkpoint(store)):
        state = decode_saved_state(checkpoint[1])
        if not disk_identity.is_own_state(cluster, bundle, data_directory, state):
            return None
    return _Disk(
        bundle.config.node.name, bundle.directory, store, record.progress if record else None
    )


def _identify_owners(disks: list[_Disk], membership: Membership) -> set[str]:
    """Return the nodes whose present disks these are. Copies of one disk have one owner."""
    owners = {voter.disk_id: name for name, voter in membership.voters.items()}
    names = (owners.get(d.progress.disk_id) if d.progress else d.node_name for d in disks)
    return set(filter(None, names))


async def _apply_log(path: Path, cluster_id: str, state: ClusterState, log_index: int) -> int:
    """Apply the entries after `log_index`, up to the first one that is lost or damaged."""
    with (
        contextlib.suppress(ConfigError, UnavailableError, CompactedError, msgspec.DecodeError),
        contextlib.closing(SqliteLog(path, cluster_id)) as log,
    ):
        while (page := await log.read(log_index)).entries:
            for entry in page.entries.values():
                _apply_entry(state, entry)
            log_index = page.last_index
    return log_index


def _apply_etcd_logs(
    disks: list[_Disk], state: ClusterState, log_index: int, scratch_directory: Path
) -> tuple[int, list[str]]:
    """Apply the entries below feature level 5. Return the last index and `Disks.log_failures`."""
    failures: list[str] = []
    later_entries: list[bytes] = []
    copies: dict[int, bytes] = {}
    for disk in disks:
        copies |= read_copied_entries(disk.store.directory.parent)
    while log_index + 1 in copies:
        if (entry := copies[log_index := log_index + 1]) != EMPTY_ENTRY:
            _apply_entry(state, entry)
        if uses_record(state):
            return log_index, failures
    # A disk that fails is read again after the others, without its write-ahead log.
    attempts = [(disk, True) for disk in disks]
    for disk, replays_wal in attempts:
        directory = disk.store.directory.parent / MEMBER_DIRECTORY
        try:
            with open_stored_log(
                load_node_bundle(disk.bundle), directory, scratch_directory, replays_wal=replays_wal
            ) as log:
                for index, entry in log.iterate_entries(log_index):
                    _apply_entry(state, entry)
                    log_index, later_entries = index, []
                    if uses_record(state):
                        return log_index, failures
                if log.last_index >= log_index:
                    later_entries += log.list_later_entries()
        except (OSError, ValueError, ConfigError, msgspec.DecodeError) as error:
            if replays_wal:
                failures.append(f"Cannot read the whole commit log in {directory}: {error}.")
                attempts.append((disk, False))
    for entry in later_entries:
        _apply_entry(state, entry)
    return log_index, failures


def _apply_records(
    disks: list[_Disk], state: ClusterState, log_index: int
) -> tuple[int, list[str]]:
    """Like `_replay_log`, for every entry that a disk has voted for."""
    directories = [disk.store.directory.parent for disk in disks]
    records = {directory: RecordFiles(directory).load() for directory in directories}
    parts = [*records.values()] + [
        record._replace(chain=chain, confirmed_index=0)
        for record in records.values()
        for chain in record.earlier_chains
    ]
    while holders := [
        record
        for record in parts
        if log_index < record.chain.last_index
        and record.chain.contains_position(get_state_position(state, log_index))
    ]:
        log_index += 1
        # The disks differ only after damage to etcd. A confirmed entry counts more than a vote.
        votes = [record.chain.get_entry(log_index) for record in holders]
        ranks = [
            (record.confirmed_index >= log_index, record.chain.last_index) for record in holders
        ]
        entry = max(
            (rank[0], votes.count(vote), rank[1], vote)
            for rank, vote in zip(ranks, votes, strict=True)
        )[-1]
        if entry != EMPTY_ENTRY:
            advance_digest(state, log_index, entry)
            _apply_entry(state, entry)
    gap = f"no checkpoint and no record has log index {log_index + 1}"
    return log_index, [
        f"Cannot read the whole commit log in {directory}: {record.damage or gap}."
        for directory, record in records.items()
        if record.damage or record.confirmed_index > log_index
    ]


def _apply_entry(state: ClusterState, entry: bytes) -> None:
    """A round stays unsealed, with its receipts, because no survivor may hold its manifest."""
    if not isinstance(command := decode_command(entry), SealRound):
        state.apply(command)
