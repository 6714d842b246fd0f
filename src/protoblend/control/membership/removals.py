"""Tracks the removed nodes that etcd's quorum may still count.

etcd's leader removes a member only after the commit log has removed its node. Until then, stopping
that node is one failure more than the remaining aggregators expect.
"""

import asyncio
from collections.abc import Callable

from protoblend.control.consensus.follower import LogFollower
from protoblend.control.etcd.members import EtcdMembers
from protoblend.protocol.admin import NodeAddress
from protoblend.replication.voters import get_majority_size


class RemovalMonitor:
    def __init__(
        self,
        follower: LogFollower,
        members: EtcdMembers,
        list_aggregators: Callable[[], list[NodeAddress]],
    ) -> None:
        self._follower = follower
        self._members = members
        self._list_aggregators = list_aggregators
        # The removed nodes that a majority of the aggregators' members no longer lists.
        self._confirmed_names: set[str] = set()

    def list_pending_names(self) -> list[str]:
        state = self._follower.current_state
        removed_names = state.membership.removed_names if state else ()
        return [name for name in removed_names if name not in self._confirmed_names]

    async def confirm_removals(self) -> None:
        """Any later quorum then includes a member that has applied the removal."""
        if not (pending_names := self.list_pending_names()):
            return
        calls = map(self._members.list_member_names, self._list_aggregators())
        answers = await asyncio.gather(*calls, return_exceptions=True)
        for name in pending_names:
            absence_count = sum(isinstance(names, set) and name not in names for names in answers)
            if absence_count >= get_majority_size(len(answers)):
                self._confirmed_names.add(name)
