"""Checks batches of polls in the state process: their tokens, and their sites' latest rounds.

The answer follows a read of the log that began after every poll of the batch had arrived. So no
site gets a version below one that any node had served before.
"""

import time

from protoblend.control.consensus.follower import LogFollower
from protoblend.control.state.machine import ClusterState
from protoblend.delivery.messages import CheckedState, CheckPolls, PollChecks, SiteRounds
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.rounds.clock import RoundClock
from protoblend.rounds.compute_client import ComputeClient
from protoblend.serving.access.authentication import (
    Authenticator,
    SiteCredential,
    create_token_error,
)
from protoblend.serving.ipc.messages import Failure

# None if the token may be newer than the applied state.
_Verdict = SiteCredential | Failure | None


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

    def get_registry_version(self) -> int:
        state = self._follower.current_state
        if (key := state and state.registry_version) != self._registry_key:
            self._registry_version, self._registry_key = self._registry_version + 1, key
        return self._registry_version

    async def check_polls(self, batch: CheckPolls) -> PollChecks:
        """The caller must send the result before its next `await`."""
        follower, version = self._follower, self.get_registry_version()
        # After a pause, even a refusal must not rest on a token that was revoked meanwhile.
        is_stale = follower.is_stale
        verdicts = [None if is_stale else self._authenticate(*poll) for poll in batch.polls]
        refusals: list[SiteRounds | Failure] = [v for v in verdicts if isinstance(v, Failure)]
        if len(refusals) == len(verdicts):
            return PollChecks(batch.batch_id, CheckedState(), None, refusals)
        try:
            is_lazy = all(verdicts) and batch.lazy_round == follower.state.round
            state = await follower.synchronize_blends(is_lazy)
        except ProblemError as error:
            failure = Failure.from_error(error)
            refusals = [item if isinstance(item, Failure) else failure for item in verdicts]
            return PollChecks(batch.batch_id, CheckedState(), None, refusals)
        is_changed, results = version != self.get_registry_version(), list[SiteRounds | Failure]()
        for verdict, (authorization, site_id, is_counted) in zip(
            verdicts, batch.polls, strict=True
        ):
            if verdict is None or (is_changed and isinstance(verdict, SiteCredential)):
                verdict = self._authenticate(authorization, site_id, is_counted and not verdict)
            if isinstance(verdict, SiteCredential):
                has_receipt = bool(state.open_round.get_site_receipts(site_id))
                results.append(SiteRounds(state.latest_rounds.get(site_id, 0), has_receipt))
            else:
                results.append(verdict or Failure.from_error(create_token_error()))
        checked = CheckedState(
            state.round,
            state.oldest_upload_round,
            max(state.first_valid_round, state.first_restored_round),
            self._find_pending_round(state),
            self._registry_version,
        )
        return PollChecks(batch.batch_id, checked, follower.failure, results)

    def _authenticate(self, authorization: str, site_id: str, is_counted: bool) -> _Verdict:
        try:
            credential = self._authenticator.try_authenticate(authorization, is_counted=is_counted)
        except ProblemError as error:
            return Failure.from_error(error)
        if credential is None or (
            isinstance(credential, SiteCredential) and credential.site_id == site_id
        ):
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
