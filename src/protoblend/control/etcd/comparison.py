"""Compares this node's etcd member with the others, because etcd's database has no checksums.

A log index is an etcd revision. One damaged bit can make a member skip or repeat entries, and so
number all later ones differently. See journal/bugs/bug-etcd-revision-shift.md.
"""

import asyncio
import contextlib
import enum
from collections.abc import Callable

import msgspec

from protoblend.control.etcd.client import EtcdClient
from protoblend.control.etcd.log import has_valid_checksum
from protoblend.control.log.interface import CompactedError
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import UnavailableError
from protoblend.replication.voters import get_majority_size

_KEY_RANGE = {"key": b"protoblend/", "range_end": b"protoblend0"}
# The values can take tens of megabytes, so only their checksums are verified, locally.
_KEYS_ONLY = {**_KEY_RANGE, "keys_only": True}
_LOCAL_READ_TIMEOUT_SECONDS = 10.0
# Outside `_KEY_RANGE`, and never written.
ABSENT_KEY = b"protoblend"


class _Item(msgspec.Struct):
    key: bytes
    mod_revision: int = 0
    version: int = 0
    value: bytes = b""


class _Header(msgspec.Struct):
    revision: int


class _Range(msgspec.Struct):
    header: _Header
    kvs: list[_Item] = []


_NO_ITEMS = _Range(_Header(0))


class Verdict(enum.Enum):
    EQUAL = enum.auto()
    # This member must be replaced.
    DIFFERENT = enum.auto()
    # This member applies entries, but another differs, and no majority is known for either.
    SPLIT = enum.auto()
    UNKNOWN = enum.auto()


class MemberComparator:
    def __init__(
        self,
        client: EtcdClient,
        own_address: NodeAddress,
        list_aggregators: Callable[[], list[NodeAddress]],
    ) -> None:
        self._client = client
        self._own_address = own_address
        self._list_aggregators = list_aggregators

    async def compare_members(self) -> Verdict:
        """Return whether a majority of the members holds what this node's member holds."""
        own = self._connect_member(self._own_address)
        others = [node for node in self._list_aggregators() if node.name != self._own_address.name]
        majority_size = get_majority_size(len(others) + 1)
        try:
            # This goes through Raft without making a revision, also while the quota is exceeded. A
            # member answers it only once it has stopped skipping entries.
            await own.call("kv/deleterange", {"key": ABSENT_KEY}, dict)
            is_applying, damaged = True, await self._read_damaged_items()
        except UnavailableError:
            is_applying, damaged = False, _NO_ITEMS
        verdicts = [Verdict.EQUAL]
        tasks = {
            asyncio.create_task(_compare_pair(own, self._connect_member(node), damaged)): node
            for node in others
        }
        try:
            for task in asyncio.as_completed(tasks):
                verdicts.append(await task)
                if verdicts.count(Verdict.EQUAL) >= majority_size:
                    break
        finally:
            for pending in tasks:
                pending.cancel()
        if is_applying and verdicts.count(Verdict.EQUAL) >= majority_size:
            return Verdict.EQUAL
        if verdicts.count(Verdict.DIFFERENT) < majority_size:
            is_split = is_applying and Verdict.DIFFERENT in verdicts
            return Verdict.SPLIT if is_split else Verdict.UNKNOWN
        if not is_applying:
            return Verdict.DIFFERENT
        equal_nodes, different_nodes = (
            [node for task, node in tasks.items() if task.result() is verdict]
            for verdict in (Verdict.EQUAL, Verdict.DIFFERENT)
        )
        own_group = [self._own_address, *equal_nodes]
        return await self._rank_groups(own_group, different_nodes, majority_size)

    async def ignores_leader(self, leader: NodeAddress) -> bool:
        """Return whether this member has no vote, although it can connect to `leader`'s member."""
        if not await self._client.is_reachable(leader.format_url(leader.etcd_peer_port)):
            return False
        with contextlib.suppress(UnavailableError):
            await self._connect_member(self._own_address).call(
                "kv/range", {"key": ABSENT_KEY}, dict
            )
            return False
        return True

    async def _rank_groups(
        self, own_group: list[NodeAddress], nodes: list[NodeAddress], majority_size: int
    ) -> Verdict:
        """`nodes` are a majority, and differ from `own_group`, but perhaps also from each other.

        Without an equal majority, only one member of the smallest group is replaced at a time, so
        that etcd keeps its quorum.
        """
        groups: list[list[NodeAddress]] = []
        for node in nodes:
            for group in groups:
                member, other = self._connect_member(node), self._connect_member(group[0])
                verdict = await _compare_pair(member, other)
                if verdict is Verdict.UNKNOWN:
                    return verdict
                if verdict is Verdict.EQUAL:
                    group.append(node)
                    break
            else:
                groups.append([node])
        if max(map(len, groups)) >= majority_size:
            return Verdict.DIFFERENT
        _, name = max((-len(group), node.name) for group in (own_group, *groups) for node in group)
        return Verdict.DIFFERENT if name == self._own_address.name else Verdict.SPLIT

    async def _read_damaged_items(self) -> _Range:
        url = self._own_address.format_url(self._own_address.etcd_client_port)
        result = await self._client.call_member(
            url, "kv/range", _KEY_RANGE, _Range, _LOCAL_READ_TIMEOUT_SECONDS
        )
        items = [item for item in result.kvs if not has_valid_checksum(item.key, item.value)]
        return _Range(result.header, items)

    def _connect_member(self, node: NodeAddress) -> EtcdClient:
        return self._client.select_members(lambda: [node.format_url(node.etcd_client_port)])


async def _compare_pair(own: EtcdClient, other: EtcdClient, damaged: _Range = _NO_ITEMS) -> Verdict:
    """Each read is linearizable, so equal members report revisions that never fall."""
    with contextlib.suppress(UnavailableError, CompactedError):
        earlier = await other.call("kv/range", {"key": ABSENT_KEY}, _Range)
        try:
            actual = await own.call("kv/range", _KEYS_ONLY, _Range)
        except UnavailableError:
            return Verdict.DIFFERENT if await _has_undone_item(own, other) else Verdict.UNKNOWN
        later = await other.call("kv/range", {"key": ABSENT_KEY}, _Range)
        revision = actual.header.revision
        if not earlier.header.revision <= revision <= later.header.revision:
            return Verdict.DIFFERENT
        for item in damaged.kvs:
            request = {"key": item.key, "revision": damaged.header.revision}
            if (await other.call("kv/range", request, _Range)).kvs != [item]:
                return Verdict.DIFFERENT
        expected = await other.call("kv/range", {**_KEYS_ONLY, "revision": revision}, _Range)
        return Verdict.EQUAL if actual.kvs == expected.kvs else Verdict.DIFFERENT
    return Verdict.UNKNOWN


async def _has_undone_item(own: EtcdClient, other: EtcdClient) -> bool:
    """A member that has committed an entry which the leader lacks never follows that leader."""
    keys = await own.call("kv/range", {**_KEYS_ONLY, "serializable": True}, _Range)
    revision = keys.header.revision
    if (await other.call("kv/range", {"key": ABSENT_KEY}, _Range)).header.revision < revision:
        return True
    request = {**_KEY_RANGE, "revision": revision, "min_mod_revision": revision}
    actual = await own.call("kv/range", {**request, "serializable": True}, _Range)
    return actual.kvs != (await other.call("kv/range", request, _Range)).kvs
