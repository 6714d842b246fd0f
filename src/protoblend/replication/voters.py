"""Which disks count toward a quorum, and how that set changes.

Invariant: every committed record is on a majority of `voters`. During a change, a write needs a
majority of `voters` and of `next_voters`; the change ends when earlier records are backfilled.
"""

from collections.abc import Collection

import msgspec

from protoblend.protocol.admin import NodeAddress


def get_majority_size(node_count: int) -> int:
    return node_count // 2 + 1


class Voter(msgspec.Struct, frozen=True):
    address: NodeAddress
    disk_id: str
    # The epoch that admitted the disk. It orders the disks that one node has had.
    disk_epoch: int = 0


def _has_majority(voters: dict[str, Voter], disk_ids: Collection[str]) -> bool:
    count = sum(voter.disk_id in disk_ids for voter in voters.values())
    return count >= get_majority_size(len(voters))


class Membership(msgspec.Struct, frozen=True, kw_only=True):
    epoch: int = 0
    voters: dict[str, Voter]
    next_voters: dict[str, Voter] | None = None
    # The node that the unfinished change adds, replaces or removes.
    changing_name: str | None = None
    backfilled_disk_ids: tuple[str, ...] = ()
    # A removed node may not join again under its name.
    removed_names: tuple[str, ...] = ()
    # Level 4: the aggregators whose removal is accepted and unfinished, also a superseded one.
    leaving_names: tuple[str, ...] = ()

    @property
    def all_voters(self) -> dict[str, Voter]:
        return self.voters | (self.next_voters or {})

    def has_quorum(self, disk_ids: Collection[str]) -> bool:
        return _has_majority(self.voters, disk_ids) and _has_majority(
            self.next_voters or self.voters, disk_ids
        )

    def admit_disk(self, address: NodeAddress, disk_id: str) -> "Membership":
        voter = Voter(address, disk_id, self.epoch + 1)
        return self._begin_change(address.name, self.voters | {address.name: voter})

    def remove_voter(self, name: str) -> "Membership":
        remaining = {other: voter for other, voter in self.voters.items() if other != name}
        return self._begin_change(name, remaining)

    def confirm_backfill(self, disk_id: str) -> "Membership":
        if self.next_voters is None or self.changing_name is None:
            return self
        disk_ids = tuple(sorted({*self.backfilled_disk_ids, disk_id}))
        removed_names = self.removed_names
        if admitted := self.next_voters.get(self.changing_name):
            # A majority of the old set and the new disk make a majority of the new set.
            is_complete = admitted.disk_id in disk_ids
        else:
            is_complete = _has_majority(self.next_voters, disk_ids)
            removed_names += (self.changing_name,)
        if not is_complete:
            return msgspec.structs.replace(self, backfilled_disk_ids=disk_ids)
        leaving_names = tuple(name for name in self.leaving_names if name not in removed_names)
        membership = Membership(
            epoch=self.epoch + 1,
            voters=self.next_voters,
            removed_names=removed_names,
            leaving_names=leaving_names,
        )
        return membership.remove_voter(leaving_names[0]) if leaving_names else membership

    def _begin_change(self, name: str, next_voters: dict[str, Voter]) -> "Membership":
        return Membership(
            epoch=self.epoch + 1,
            voters=self.voters,
            next_voters=next_voters,
            changing_name=name,
            removed_names=self.removed_names,
            leaving_names=self.leaving_names,
        )
