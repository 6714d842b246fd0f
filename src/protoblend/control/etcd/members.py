"""etcd's membership and maintenance calls. Every method raises `UnavailableError` on failure."""

import asyncio
import re
import time
from collections.abc import Collection
from typing import NamedTuple

import msgspec

from protoblend.control.etcd.client import EtcdClient
from protoblend.control.etcd.comparison import ABSENT_KEY
from protoblend.control.etcd.process import ENTRIES_PER_SNAPSHOT
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import UnavailableError

_STATUS_TIMEOUT_SECONDS = 2.0
_TRANSFER_TIMEOUT_SECONDS = 2.0
_DEFRAGMENT_TIMEOUT_SECONDS = 60.0
_PADDING_BATCH_SIZE = 20


class _Member(msgspec.Struct):
    member_id: int = msgspec.field(name="ID")
    # Empty until the member has started once.
    name: str = ""
    peer_urls: list[str] = msgspec.field(name="peerURLs", default_factory=list)
    is_learner: bool = msgspec.field(name="isLearner", default=False)


class _Header(msgspec.Struct):
    member_id: int
    cluster_id: int = 0
    revision: int = 0
    raft_term: int = 0


class _Response(msgspec.Struct):
    header: _Header


class _MemberList(_Response):
    members: list[_Member] = []


class Learner(NamedTuple):
    member_id: int
    cluster_id: int
    # Of every member, by name.
    peer_urls: dict[str, str]


class MemberStatus(msgspec.Struct, rename="camel"):
    header: _Header
    leader: int = 0
    raft_term: int = 0
    raft_index: int = 0
    is_learner: bool = False
    db_size: int = 0
    db_size_in_use: int = 0
    errors: list[str] = []

    @property
    def is_leader(self) -> bool:
        return self.leader == self.header.member_id

    @property
    def alarms(self) -> list[str]:
        """The active alarms of all members."""
        return re.findall(r"alarm:\s*(\w+)", " ".join(self.errors))


class _Alarm(msgspec.Struct):
    alarm: str = "NONE"
    member_id: int = msgspec.field(name="memberID", default=0)


class _AlarmList(msgspec.Struct):
    alarms: list[_Alarm] = []


class EtcdMembers:
    def __init__(self, client: EtcdClient, own_address: NodeAddress) -> None:
        self._client = client
        self._own_address = own_address
        self._own_url = own_address.format_url(own_address.etcd_client_port)
        self._status: MemberStatus | None = None
        self._status_time = 0.0

    async def get_own_status(self, max_age_seconds: float = 0.0) -> MemberStatus:
        if self._status is None or time.monotonic() - self._status_time >= max_age_seconds:
            self._status = await self.get_status(self._own_address)
            self._status_time = time.monotonic()
        return self._status

    async def get_status(self, address: NodeAddress) -> MemberStatus:
        """The member answers by itself, without its disk or the other members."""
        url = address.format_url(address.etcd_client_port)
        return await self._client.call_member(
            url, "maintenance/status", {}, MemberStatus, _STATUS_TIMEOUT_SECONDS
        )

    async def read_own_revision(self) -> tuple[int, int]:
        """Return the revision and the Raft term of a linearizable read of this node's member."""
        request = {"key": b"\0", "count_only": True}
        response = await self._client.call_member(
            self._own_url, "kv/range", request, _Response, _STATUS_TIMEOUT_SECONDS
        )
        return response.header.revision, response.header.raft_term

    async def transfer_leadership(self, leader: NodeAddress, successor_id: int) -> None:
        """Return once the member of `leader` knows that `successor_id` leads."""
        url, request = leader.format_url(leader.etcd_client_port), {"targetID": successor_id}
        await self._client.call_member(
            url, "maintenance/transfer-leadership", request, dict, _TRANSFER_TIMEOUT_SECONDS
        )

    async def get_any_status(self) -> MemberStatus:
        return await self._client.call("maintenance/status", {}, MemberStatus)

    async def get_cluster_version(self) -> tuple[int, ...]:
        """Return (major, minor), or () while the members have not agreed on one."""
        version = await self._client.get_cluster_version()
        return tuple(map(int, re.findall(r"\d+", version)[:2]))

    async def verify_own_vote(self, timeout_seconds: float) -> None:
        """A linearizable read needs a voting member that exchanges messages with the leader."""
        request = {"key": b"protoblend", "count_only": True}
        await self._client.call_member(self._own_url, "kv/range", request, dict, timeout_seconds)

    async def has_own_member(self) -> bool:
        peer_url = self._own_address.format_url(self._own_address.etcd_peer_port)
        return any(peer_url in member.peer_urls for member in await self._list_members())

    async def list_member_names(self, address: NodeAddress) -> set[str]:
        """Return the names in the configuration that the member at `address` has applied."""
        url = address.format_url(address.etcd_client_port)
        result = await self._client.call_member(
            url, "cluster/member/list", {}, _MemberList, _STATUS_TIMEOUT_SECONDS
        )
        return {member.name for member in result.members}

    async def replace_own_member(self) -> Learner:
        """Remove this node's old member and add a learner.

        The new member has a new identifier, so the old disk's votes and log can never return.
        """
        name = self._own_address.name
        peer_url = self._own_address.format_url(self._own_address.etcd_peer_port)
        for member in await self._list_members():
            # etcd allows one learner, and any other is from a superseded change.
            if member.name == name or peer_url in member.peer_urls or member.is_learner:
                await self._change_members("remove", {"ID": member.member_id})
        result = await self._change_members("add", {"peerURLs": [peer_url], "isLearner": True})
        (learner_id,) = (item.member_id for item in result.members if peer_url in item.peer_urls)
        peer_urls = {
            name if peer_url in member.peer_urls else member.name or str(member.member_id): url
            for member in result.members
            for url in member.peer_urls
        }
        return Learner(learner_id, result.header.cluster_id, peer_urls)

    async def force_first_snapshot(self) -> None:
        """Make the next learner get the leader's database, instead of a replay of the Raft log."""
        while (await self.get_any_status()).raft_index <= ENTRIES_PER_SNAPSHOT:
            calls = [
                self._client.call("kv/deleterange", {"key": ABSENT_KEY}, dict)
                for _ in range(_PADDING_BATCH_SIZE)
            ]
            await asyncio.gather(*calls)

    async def promote_member(self, status: MemberStatus) -> None:
        await self._change_members("promote", {"ID": status.header.member_id})

    async def remove_members(self, names: Collection[str]) -> None:
        """This node's own member goes last, because it may be the one that answers."""
        own_name = self._own_address.name
        for member in sorted(await self._list_members(), key=lambda item: item.name == own_name):
            if member.name in names:
                await self._change_members("remove", {"ID": member.member_id})

    async def defragment_own_member(self) -> None:
        await self._client.call_member(
            self._own_url, "maintenance/defragment", {}, dict, _DEFRAGMENT_TIMEOUT_SECONDS
        )

    async def clear_space_alarms(self) -> None:
        """Clear those of every member, because one that is down or removed cannot."""
        result = await self._client.call("maintenance/alarm", {"action": "GET"}, _AlarmList)
        for alarm in result.alarms:
            if alarm.alarm == "NOSPACE":
                request = {"action": "DEACTIVATE", "memberID": alarm.member_id, "alarm": "NOSPACE"}
                await self._client.call("maintenance/alarm", request, dict)

    async def _list_members(self) -> list[_Member]:
        return (await self._client.call("cluster/member/list", {}, _MemberList)).members

    async def _change_members(self, verb: str, request: dict[str, object]) -> _MemberList:
        """A repeated change fails, so the caller starts again from the member list."""
        result = await self._client.call(f"cluster/member/{verb}", request, _MemberList)
        if not result.members:
            raise UnavailableError(f"etcd returned no members for {verb}")
        return result
