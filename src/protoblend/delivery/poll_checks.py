"""Checks batches of polls, or of requests for the open round, in the state process.

The answer follows a read of the log that began after every request of the batch had arrived. So no
site gets a version below one that any node had served before, and no revoked token gets an answer.
"""

import time
from collections.abc import Awaitable, Callable, Sequence

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from protoblend.control.consensus.follower import LogFollower
from protoblend.control.state.machine import ClusterState
from protoblend.delivery import messages
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.messages import CurrentRound
from protoblend.protocol.site_settings import SiteConfiguration
from protoblend.rounds.clock import RoundClock
from protoblend.rounds.compute_client import ComputeClient
from protoblend.serving.access.authentication import (
    Authenticator,
    Credential,
    SiteCredential,
    create_token_error,
)
from protoblend.serving.ipc.messages import Failure

# For this long after the scheduled close, a request for the open round waits for the next one.
_CLOSE_TIMEOUT_SECONDS = 0.5
_CACHED_ROUND_SECONDS = 0.003

# As in `CheckPolls`. The site is None if the route takes any valid token.
_Request = tuple[str, str | None, bool]


class PollChecker:
    def __init__(
        self,
        follower: LogFollower,
        authenticator: Authenticator,
        clock: RoundClock,
        compute: ComputeClient,
    ) -> None:
        self._follower = follower
        self._authenticator = authenticator
        self._clock = clock
        self._compute = compute
        self._start_time = time.monotonic()
        self._registry_version, self._registry_key = 0, object()
        # The applied index, the monotonic expiry time, and the open round as of both.
        self._cached_round: tuple[int, float, CurrentRound] | None = None
        # No check outlasts a state that a majority has contradicted.
        follower.discard_listeners.append(self._discard_checks)

    def get_registry_version(self) -> int:
        """The result rises with every command of an operator. A join withdraws no token."""
        state = self._follower.current_state
        if (key := state and state.admin_request_ids[-1:]) != self._registry_key:
            self._registry_version, self._registry_key = self._registry_version + 1, key
        return self._registry_version

    def _discard_checks(self) -> None:
        self._registry_key, self._cached_round = object(), None

    async def check_polls(self, batch: messages.CheckPolls) -> messages.PollChecks:
        """The caller must send the result before its next `await`."""
        follower = self._follower

        def synchronize(are_tokens_known: bool) -> Awaitable[ClusterState]:
            is_lazy = are_tokens_known and batch.lazy_round == follower.state.round
            return follower.synchronize_blends(is_lazy)

        state, verdicts = await self._check_tokens(batch.polls, synchronize)
        results = list[messages.SiteRounds | Failure]()
        for verdict, (_, site_id, _) in zip(verdicts, batch.polls, strict=True):
            if isinstance(verdict, Failure):
                results.append(verdict)
            elif state is not None:
                has_receipt = bool(state.open_round.get_site_receipts(site_id))
                latest_round = state.latest_rounds.get(site_id, 0)
                results.append(messages.SiteRounds(latest_round, has_receipt))
        if state is None:
            return messages.PollChecks(batch.batch_id, messages.CheckedState(), None, results)
        checked = messages.CheckedState(
            state.round,
            state.oldest_upload_round,
            max(state.first_valid_round, state.first_restored_round),
            self._find_pending_round(state),
            self._registry_version,
        )
        return messages.PollChecks(batch.batch_id, checked, follower.failure, results)

    async def check_round_requests(
        self, batch: messages.CheckRoundRequests
    ) -> messages.RoundChecks:
        requests = [(authorization, None, True) for authorization in batch.authorizations]
        state, verdicts = await self._check_tokens(requests, lambda _: self._read_open_round())
        indexes: dict[SiteConfiguration | UnsetType, int] = {}
        results = list[messages.RoundCaller | Failure]()
        for verdict in verdicts:
            if isinstance(verdict, Failure):
                results.append(verdict)
            elif isinstance(verdict, SiteCredential) and state is not None:
                site_id = verdict.site_id
                index = indexes.setdefault(state.get_site_configuration(site_id), len(indexes))
                sequence = max(state.open_round.get_site_receipts(site_id), default=None)
                results.append(messages.RoundCaller(index, site_id, sequence))
            else:
                index = indexes.setdefault(UNSET, len(indexes))
                results.append(messages.RoundCaller(index, None, None))
        if not indexes:
            return messages.RoundChecks(batch.batch_id, [], results)
        current = self._get_current_round()
        rounds = [replace(current, configuration=configuration) for configuration in indexes]
        return messages.RoundChecks(batch.batch_id, rounds, results)

    async def _read_open_round(self) -> ClusterState:
        """A site cannot upload to a round whose close is being committed, and would back off."""
        await self._follower.synchronize_receipts()
        is_due = not self._get_current_round().seconds_until_close
        overdue_seconds = self._clock.get_overdue_seconds() if is_due else 0
        if 0 < overdue_seconds < _CLOSE_TIMEOUT_SECONDS:
            await self._follower.round_signal.wait(_CLOSE_TIMEOUT_SECONDS - overdue_seconds)
        return self._follower.state

    def _get_current_round(self) -> CurrentRound:
        """The batches of all front ends that shared a read also share this computation."""
        index, now = self._follower.applied_index, time.monotonic()
        if (cached := self._cached_round) is None or cached[0] != index or cached[1] < now:
            current = self._clock.get_current_round()
            cached = self._cached_round = index, now + _CACHED_ROUND_SECONDS, current
        return cached[2]

    async def _check_tokens(
        self, requests: Sequence[_Request], synchronize: Callable[[bool], Awaitable[ClusterState]]
    ) -> tuple[ClusterState | None, Sequence[Credential | Failure]]:
        """Return the state, or None if every request is refused, and each request's verdict.

        `synchronize` gets whether the applied state has decided every token.
        """
        version = self.get_registry_version()
        # After a pause, even a refusal must not rest on a token that was revoked meanwhile.
        is_stale = self._follower.is_stale
        verdicts = [None if is_stale else self._authenticate(*request) for request in requests]
        refusals = [verdict for verdict in verdicts if isinstance(verdict, Failure)]
        if refusals and len(refusals) == len(verdicts):
            return None, refusals
        try:
            state = await synchronize(all(verdicts))
        except ProblemError as error:
            failure = Failure.from_error(error)
            return None, [item if isinstance(item, Failure) else failure for item in verdicts]
        is_changed, results = version != self.get_registry_version(), list[Credential | Failure]()
        for verdict, (authorization, site_id, is_counted) in zip(verdicts, requests, strict=True):
            is_final = isinstance(verdict, Failure if is_changed else (Failure, SiteCredential))
            if not is_final:
                verdict = self._authenticate(authorization, site_id, is_counted and not verdict)
            results.append(verdict or Failure.from_error(create_token_error()))
        return state, results

    def _authenticate(
        self, authorization: str, site_id: str | None, is_counted: bool
    ) -> Credential | Failure | None:
        """Return None if the token may be newer than the applied state."""
        try:
            credential = self._authenticator.try_authenticate(authorization, is_counted=is_counted)
        except ProblemError as error:
            return Failure.from_error(error)
        own_site_id = credential.site_id if isinstance(credential, SiteCredential) else None
        if credential is None or site_id in (None, own_site_id):
            return credential
        detail = "this path needs the token of its own site"
        return Failure.from_error(ProblemError(ErrorCode.FORBIDDEN, detail))

    def _find_pending_round(self, state: ClusterState) -> int:
        """Return the newest closed round while this node computes it, or else the open round."""
        number = state.round - 1
        if (closed := state.closed_rounds.get(number)) and self._compute.computed_round < number:
            overdue_seconds = max(closed.closed_at - closed.closes_at, 0.0)
            age_seconds = self._clock.get_seconds_since_close(number) - overdue_seconds
            # A restarted node computes a round again whose blends may have been ready in time.
            if age_seconds <= time.monotonic() - self._start_time:
                return number
        return state.round
