"""Authenticates each site call, and hands it to the component that answers it."""

from protoblend.control.consensus.follower import LogFollower
from protoblend.control.state.machine import ClusterState
from protoblend.ingest.uploads import Ingest
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.routes.registry_calls import RegistryCalls
from protoblend.serving.access.authentication import (
    Authenticator,
    SiteCredential,
    create_token_error,
)
from protoblend.serving.calls import SharedWaits, SiteCall
from protoblend.serving.ipc import messages


class Dispatcher:
    def __init__(
        self,
        authenticator: Authenticator,
        follower: LogFollower,
        ingest: Ingest,
        registry: RegistryCalls,
    ) -> None:
        self._authenticator = authenticator
        self._follower = follower
        self._ingest = ingest
        self._registry = registry
        self._waits = SharedWaits()

    def handle_call(self, call: SiteCall, message: messages.Call) -> None:
        if isinstance(message.query, messages.JoinSite):
            self._registry.join_site(call, message.query)
        # After a pause, even a refusal must not rest on a token that was revoked meanwhile.
        elif self._follower.is_stale or not self._try_call(call, message):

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
            case messages.CheckToken():
                call.send_reply(messages.TokenAccepted())
            case messages.ProposeDefinition() as query:
                self._registry.define_space(call, query.proposal)
            case messages.Refuse() as query:
                call.send_reply(query.failure)
