"""The messages about polls and the open round between a front end and its state process.

They are never stored or sent to another node, so they have no format version.
"""

import msgspec

from protoblend.protocol.blends import Blend
from protoblend.protocol.messages import CurrentRound
from protoblend.rounds.board import BoardStatus
from protoblend.rounds.messages import Call, FailRequests, FindBlend, RequestBlends
from protoblend.rounds.owners import NodeProgress
from protoblend.serving.ipc.messages import Failure


class CheckPolls(Call):
    """Answered by `PollChecks`, after a read of the log that begins after this arrives."""

    batch_id: int
    # While this round is open, no blend is due, so the follower's next read suffices. 0 if one is.
    lazy_round: int
    # The Authorization header, the site in the path, and whether it counts toward the rate limit.
    # Renewals are left out, so it may be empty.
    polls: list[tuple[str, str, bool]]


class SiteRounds(Call, gc=False):
    # The latest closed round that the site took part in, or 0.
    latest_round: int
    has_open_receipt: bool


class CheckedState(msgspec.Struct, frozen=True):
    open_round: int = 0
    oldest_upload_round: int = 0
    # A restore or a withdrawal may have dropped the uploads of earlier rounds.
    first_kept_round: int = 0
    # The first round whose blends are still to come. Their latency is measured.
    pending_round: int = 0
    # See `DeliveryStatus`.
    registry_version: int = 0


class PollChecks(Call):
    batch_id: int
    state: CheckedState
    # Why the node follows the log no longer, so that no poll may wait.
    log_failure: str | None
    results: list[SiteRounds | Failure]


class CheckRoundRequests(Call):
    """Answered by `RoundChecks`, after a read of the log that begins after this arrives."""

    batch_id: int
    # The Authorization header of each request for the open round.
    authorizations: list[str]


class RoundCaller(Call, gc=False):
    # Into `RoundChecks.rounds`.
    round_index: int
    # Both are None for an operator's token.
    site_id: str | None
    highest_sequence: int | None


class RoundChecks(Call):
    batch_id: int
    # The open round, once for each distinct `configuration`.
    rounds: list[CurrentRound]
    results: list[RoundCaller | Failure]


class DeliveryStatus(Call):
    """From the state process, after each change."""

    # 0 while the node does not follow the log.
    open_round: int = 0
    # Rises with every command of an operator. A token must have been checked at the current one.
    registry_version: int = 0
    # See `ComputeStatus`.
    started_round: int = 0
    boards: tuple[BoardStatus, ...] = ()
    nodes: tuple[NodeProgress, ...] = ()
    # Of this node.
    node_name: str = ""


class FoundBlend(Call):
    request: FindBlend
    outcome: Blend | None
    failure: Failure | None


class RefusePolls(Call):
    """Sends this fraction of the polls that wait for a close to other nodes, up to `max_count`."""

    fraction: float
    max_count: int
    reason: str
    # Also those whose round has closed, but has no board yet.
    includes_due_polls: bool = False


class CountBlends(Call):
    """From a front end, after it has sent blends."""

    sent_count: int
    # By round, those whose sites were waiting before the blends were ready.
    awaited_counts: dict[int, int]
    # Whether blends are ready faster than the front end can send them.
    has_backlog: bool


FrontEndMessage = CheckPolls | CheckRoundRequests | RequestBlends | FindBlend | CountBlends
PollMessage = PollChecks | DeliveryStatus | FoundBlend | FailRequests | RefusePolls
StateMessage = PollMessage | RoundChecks
