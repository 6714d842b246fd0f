"""Nodes in one process, for tests that script one interleaving step by step.

The commit log is a list and the network is direct calls. Replicas, followers and state are real.
"""

import asyncio
import contextlib
from unittest.mock import AsyncMock

import msgspec

from protoblend.control.archive.checkpointer import Checkpointer
from protoblend.control.archive.lost_records import LOST_RECORDS_FILE, LostRecords
from protoblend.control.archive.manifests import ReceiptArchive
from protoblend.control.archive.reader import RecordReader
from protoblend.control.archive.repair import Repairer
from protoblend.control.archive.retention import delete_expired_segments
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.log.interface import Checkpoint, CompactedError, LogPage
from protoblend.control.state.commands import CloseRound, CommitUploads, UploadReference
from protoblend.control.state.initial_state import create_initial_state
from protoblend.control.state.snapshots import encode_state
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import UnavailableError
from protoblend.protocol.rounds import RoundSettings
from protoblend.protocol.uploads import compute_digest, create_upload, encode_canonical
from protoblend.replication.disk import StoreRequest
from protoblend.replication.replicator import Replicator
from protoblend.replication.segment_copy import SegmentCopier, read_segment_range
from protoblend.replication.voters import Membership, Voter
from protoblend.storage.segments import SegmentKey, SegmentStore
from tests.support.replicas import create_replica


class Gate:
    """Holds the first call of a coroutine function until the test opens the gate."""

    def __init__(self, owner, name, *, is_after=False):
        self._is_reached, self._is_open = asyncio.Event(), asyncio.Event()
        function = getattr(owner, name)

        async def call_held(*arguments, **options):
            setattr(owner, name, function)
            result = await function(*arguments, **options) if is_after else None
            self._is_reached.set()
            await self._is_open.wait()
            return result if is_after else await function(*arguments, **options)

        setattr(owner, name, call_held)

    @contextlib.asynccontextmanager
    async def hold(self, coroutine):
        """Run `coroutine` up to the gate, then the block, then the rest of `coroutine`."""
        task = asyncio.create_task(coroutine)
        await self.wait_until_reached()
        yield
        self.open()
        await task

    async def wait_until_reached(self):
        await asyncio.wait_for(self._is_reached.wait(), 60)

    def open(self):
        self._is_open.set()


class Clock:
    """Stands in for the `time` module of the code under test."""

    def __init__(self):
        self.seconds = 1000.0

    def monotonic(self):
        return self.seconds


class MemoryLog:
    def __init__(self):
        self.entries = []
        self.checkpoint = None
        self.oldest_index = 0

    async def append(self, entry, after_index):
        self.entries.append(entry)
        return await self.read(after_index)

    async def read(self, after_index):
        if after_index + 1 < self.oldest_index:
            raise CompactedError
        entries = dict(enumerate(self.entries[after_index:], after_index + 1))
        return LogPage(entries, len(self.entries), len(self.entries))

    async def read_linearizable(self, after_index):
        return await self.read(after_index)

    async def get_checkpoint(self):
        return self.checkpoint

    async def set_checkpoint(self, checkpoint):
        if checkpoint.log_index > self.checkpoint.log_index:
            self.checkpoint = checkpoint

    async def compact(self, index):
        self.oldest_index = max(self.oldest_index, index)


class ScriptedNode:
    def __init__(self, cluster, address, directory):
        self.address = address
        self.directory = directory
        self.is_reachable = True
        self._cluster = cluster
        self.store = SegmentStore(directory)
        self.replica = create_replica(address.name, self.store, is_cache=address.role == "worker")
        self.replicator = Replicator(self.replica, cluster, self._list_live_nodes)
        self.follower = LogFollower(cluster.log, self.replicator, lambda: 0, AsyncMock())
        self.reader = RecordReader(self.follower, self.replicator)
        self.archive = ReceiptArchive(self.follower, self.reader)
        copier = SegmentCopier(self.replica, cluster, self._list_live_nodes)
        lost_records = LostRecords(directory / LOST_RECORDS_FILE)
        self.repairer = Repairer(
            self.follower, self.replicator, self.reader, self.archive, copier, lost_records
        )
        self.checkpointer = Checkpointer(self.follower, self.replicator, self.archive, lambda: True)

    def clear_upload_cache(self):
        for _ in range(2):
            self.replica.disk.uploads.expire_caches(round_seconds=0)
        self.replica.disk.uploads.expire_caches(round_seconds=600)

    def get_path(self, kind, number):
        return self.directory / f"{number}.{kind}"

    def _list_live_nodes(self):
        nodes = self._cluster.nodes.values()
        return [node.address for node in nodes if node.is_reachable and node is not self]


class ScriptedCluster:
    """An async context manager with the aggregators `a`, `b` and `c`."""

    def __init__(self, directory, names="abc", feature_level=3, **settings):
        self._names = names
        self._feature_level = feature_level
        self.log = MemoryLog()
        self.nodes = {}
        self._directory = directory
        self._settings = RoundSettings(**settings)
        self._tasks = []

    async def __aenter__(self):
        voters = {name: Voter(_create_address(name), name) for name in self._names}
        state = create_initial_state(self._settings, Membership(voters=voters), 0.0, None)
        state.feature_level = self._feature_level
        payload = encode_state(state)
        self.log.checkpoint = Checkpoint(0, compute_digest(payload))
        for name in voters:
            records = {self.log.checkpoint.digest: payload}
            SegmentStore(self._directory / name).append(SegmentKey("checkpoint", 0), records)
            await self.start_node(name)
        return self

    async def __aexit__(self, *exception_info):
        for task in self._tasks:
            task.cancel()

    async def start_node(self, name):
        """Start the node, or start it again on the same disk."""
        node = self.nodes[name] = ScriptedNode(self, _create_address(name), self._directory / name)
        await node.follower.read_to_head()
        self._tasks.append(asyncio.create_task(node.follower.run()))
        while node.follower.failure is not None:
            await asyncio.sleep(0)
        return node

    async def call(self, address, method, request, response_type, timeout_seconds):
        node = self.nodes[address.name]
        if not node.is_reachable:
            raise UnavailableError(f"node {address.name}: timeout")
        if method == "read-records":
            return await node.replica.serve_records(request)
        if method == "read-segment":
            return await read_segment_range(node.replica, request)
        return await node.replica.store_records(
            msgspec.msgpack.decode(msgspec.msgpack.encode(request), type=StoreRequest)
        )

    async def commit_uploads(self, site_ids, holders="abc", sequence=1):
        """Store an upload of each site on `holders`, commit them, and return their digests."""
        state = await self.nodes[holders[0]].follower.synchronize()
        records, references = {}, []
        for site_id in site_ids:
            value = sum(site_id.encode()) / 1e4 + sequence + state.round
            upload = create_upload("test", [0, 1], [9, 9], [[value], [2 * value]], {"id": site_id})
            digest = compute_digest(payload := encode_canonical(upload))
            records[digest] = payload
            references.append(UploadReference(site_id, sequence, digest, "test/1"))
        for name in holders:
            request = StoreRequest(SegmentKey("uploads", state.round), records)
            await self.nodes[name].replica.store_records(request)
            self.nodes[name].clear_upload_cache()
        command = CommitUploads(round=state.round, epoch=state.membership.epoch, uploads=references)
        await self.submit(command)
        return set(records)

    async def close_round(self):
        round_number = (await self.nodes["a"].follower.synchronize()).round
        await self.submit(CloseRound(round=round_number, closed_at=0.0, is_scheduled=False))

    async def maintain_disks(self):
        """Seal and checkpoint, and then let every node repair and apply retention."""
        await self.nodes["a"].checkpointer.maintain_log()
        for node in self.nodes.values():
            # A write returns with a majority, and a repair would repeat the last node's write.
            while node.replica.disk._queues:
                await asyncio.sleep(0.001)
            await node.repairer.repair()
            await delete_expired_segments(node.replica, node.follower.state)

    async def submit(self, command):
        """Commit `command`, and let every node apply it."""
        await self.nodes["a"].follower.submit_or_raise(command)
        for node in self.nodes.values():
            await node.follower.synchronize()


def _create_address(name):
    role = "worker" if name.startswith("worker") else "aggregator"
    return NodeAddress(name=name, host=name, port=1, peer_port=2, role=role)
