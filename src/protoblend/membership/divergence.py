"""Proves from write-ahead logs that this node's member has committed an entry that etcd lost.

Such a member follows no later leader. After a restart it answers no request either, so
`MemberComparator` has no verdict. See journal/bug-diverged-member-never-rejoins.md.
"""

import asyncio
import contextlib
import sys
from collections.abc import Callable
from pathlib import Path

from protoblend.commit_log.etcd_log import RaftPosition
from protoblend.membership.disk.identity import MEMBER_DIRECTORY
from protoblend.membership.etcd.wal import find_committed_position
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import ProblemError
from protoblend.replication.node_client import NodeClient

_TIMEOUT_SECONDS = 20.0


async def read_committed_position(data_directory: Path, max_index: int) -> RaftPosition:
    """See `find_committed_position`."""
    directory = data_directory / MEMBER_DIRECTORY / "wal"
    return await asyncio.to_thread(find_committed_position, directory, max_index)


async def has_diverged(
    data_directory: Path, client: NodeClient, list_aggregators: Callable[[], list[NodeAddress]]
) -> bool:
    """Return whether a member has committed a later term at or below this member's commit index.

    Terms never fall within one log, so a member that only lags or is cut off gets False.
    """
    own = await read_committed_position(data_directory, sys.maxsize)

    async def read_term(address: NodeAddress) -> int:
        with contextlib.suppress(ProblemError):
            position = await client.call(
                address, "read-committed-position", own.raft_index, RaftPosition, _TIMEOUT_SECONDS
            )
            return position.term
        return 0

    terms = await asyncio.gather(*map(read_term, list_aggregators()))
    return any(term > own.term for term in terms)
