"""Authenticates each site call, and hands it to the component that answers it."""

from msgspec.structs import replace

from protoblend.control.consensus.follower import LogFollower
from protoblend.control.state.machine import ClusterState
from protoblend.ingest.uploads import Ingest
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.rounds.clock import RoundClock
from protoblend.rounds.owners import Owners
from protoblend.serving.access.authentication import (
    Authenticator,
    SiteCredential,
    create_token_error,
)
from protoblend.serving.calls import SharedWaits, SiteCall
from protoblend.serving.ipc import messages

# For this long after the scheduled close, a request for the open round waits for the next one.
_CLOSE_TIMEOUT_SECONDS = 0.5


class Dispatcher:
    def __init__(
        self,
        authenticator: Authenticator,
        follower: LogFollower,
        clock: RoundClock,
        owners: Owners,
        ingest: Ingest,
    ) -> None:
        self._authenticator = authenticator
        self._follower = follower
        self._clock = clock
        self._owners = owners
        self._ingest = ingest
        self._waits = SharedWaits()

    def handle_call(self, call: SiteCall, message: messages.Call) -> None:
        # After a pause, even a refusal must not rest on a token that was revoked meanwhile.
        if self._follower.is_stale or not self._try_call(call, message):

            def retry_call(state: ClusterState) -> None:
                if not self._try_call(call, message):
                    raise create_token_error()

            self._waits.run_after(self._follower.synchronize, (), call, retry_call)

    def _try_call(self, call: SiteCall, message: messages.Call) -> bool:
        """Return False if the token may be newer than the applied state."""
        call.credential = self._authenticator.try_authenticate(
            message.authorization, is_counted=message.is_first
        )
        if call.credential is not None:
            self._route_call(call, message)
        return call.credential is not None

    def _route_call(self, call: SiteCall, message: messages.Call) -> None:
        credential = call.credential
        own_site_id = credential.site_id if isinstance(credential, SiteCredential) else None
        if message.site_id is not None and message.site_id != own_site_id:
            raise ProblemError(ErrorCode.FORBIDDEN, "this path needs the token of its own site")
        match message.query:
            case messages.PutUpload() as query:
                self._ingest.put_upload(call, query)
            case messages.PutDigest() as query:
                self._ingest.put_digest(call, query)
            case messages.ProbeUpload() as query:
                self._ingest.probe_upload(call, query)
            case messages.GetReceipt() as query:
                self._ingest.get_receipt(call, query)
            case messages.Refuse() as query:
                call.send_reply(query.failure)
            case messages.GetRound():
                self._waits.run_after(
                    self._read_open_round,
                    (),
                    call,
                    lambda state: self._send_round(call, own_site_id, state),
                )

    async def _read_open_round(self) -> ClusterState:
        """A site cannot upload to a round whose close is being committed, and would back off."""
        await self._follower.synchronize()
        if 0 < (overdue_seconds := self._clock.get_overdue_seconds()) < _CLOSE_TIMEOUT_SECONDS:
            await self._follower.round_signal.wait(_CLOSE_TIMEOUT_SECONDS - overdue_seconds)
        return self._follower.state

    def _send_round(self, call: SiteCall, site_id: str | None, state: ClusterState) -> None:
        assert call.credential is not None
        self._authenticator.require_current(call.credential)
        highest_sequence = owners = None
        current_round = self._clock.get_current_round()
        if site_id is not None:
            configuration = state.get_site_configuration(site_id)
            current_round = replace(current_round, configuration=configuration)
            highest_sequence = max(state.open_round.get_site_receipts(site_id), default=None)
            owners = self._owners.format_owners(site_id)
        call.send_reply(messages.RoundReply(current_round, highest_sequence, owners))
