"""Commits an operator's change only onto the state against which it was checked."""

import asyncio
import time
from collections.abc import Callable
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from protoblend.control.consensus.follower import LogFollower
from protoblend.control.membership.upgrades import get_upgrade_reason
from protoblend.control.state import commands
from protoblend.control.state.machine import STALE_EPOCH, ClusterState
from protoblend.control.state.registry import CONCURRENT_CHANGE, Refusal
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.serving.access.authentication import Authenticator, OperatorCredential

_Answer = TypeVar("_Answer")

# The caller of an older request may have given up, and then have made a later change.
_MAX_REQUEST_AGE_SECONDS = 10.0
_MAX_ATTEMPT_COUNT = 100

# Checks a request against a state, and returns its command and the answer to a successful commit.
# The command is None if nothing needs to change.
Preparation = Callable[[ClusterState], tuple[commands.OperatorCommand | None, _Answer]]


class ChangeRequest(NamedTuple):
    caller: OperatorCredential
    # The monotonic time and the applied revision at the request's arrival.
    arrival_time: float
    arrival_revision: int
    # The revision that the caller has read, if it names one.
    expected_revision: int | None = None
    change_id: str | None = None

    def is_applied(self, state: ClusterState) -> bool:
        """Return whether an earlier attempt, whose response may be lost, has taken effect."""
        return self.change_id is not None and state.has_applied_change(self.change_id)

    @property
    def is_delayed(self) -> bool:
        return time.monotonic() - self.arrival_time > _MAX_REQUEST_AGE_SECONDS


class ChangeCommitter:
    def __init__(self, follower: LogFollower, authenticator: Authenticator) -> None:
        self._follower = follower
        self._authenticator = authenticator
        # Without it, concurrent requests to this node would void each other's log entries.
        self._lock = asyncio.Lock()

    async def commit_change(self, request: ChangeRequest, prepare: Preparation[_Answer]) -> _Answer:
        """Call `prepare` again after each concurrent change. Raises `ProblemError`."""
        if reason := get_upgrade_reason(self._follower.state):
            raise UnavailableError(reason)
        async with self._lock:
            for _ in range(_MAX_ATTEMPT_COUNT):
                state = self._follower.state
                self._authenticator.require_current(request.caller)
                command, answer = prepare(state)
                if command is None:
                    return answer
                _require_no_conflict(request, command, state)
                if request.is_applied(state):
                    return answer
                command = replace(
                    command,
                    base_revision=state.change_revisions.current,
                    change_id=request.change_id,
                )
                outcome = await self._follower.submit(command)
                if not isinstance(outcome, Refusal):
                    return answer
                if outcome is not CONCURRENT_CHANGE and (
                    outcome is not STALE_EPOCH or request.is_delayed
                ):
                    raise ProblemError(ErrorCode.CHANGE_REFUSED, outcome.reason)
        raise UnavailableError(CONCURRENT_CHANGE.reason)


def _require_no_conflict(
    request: ChangeRequest, command: commands.AdminCommand, state: ClusterState
) -> None:
    revisions = state.change_revisions
    if request.expected_revision is not None:
        if revisions.has_conflict(command, request.expected_revision):
            raise ProblemError(
                ErrorCode.REVISION_CONFLICT,
                f"revision is {request.expected_revision}, but the sites, settings or operators "
                f"that this request concerns have changed since; it is now {revisions.current}",
            )
    elif request.is_delayed and revisions.has_conflict(command, request.arrival_revision):
        raise UnavailableError(
            f"the request was delayed for over {_MAX_REQUEST_AGE_SECONDS:g} s, and is dropped "
            "because it could undo a later change"
        )
