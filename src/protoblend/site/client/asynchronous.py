"""The asynchronous client, which exchanges uploads and blends for one site."""

import time
from collections.abc import Sequence
from os import PathLike
from pathlib import Path
from typing import Self

from protoblend.protocol import uploads
from protoblend.protocol.blends import Blend
from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.joins import JoinRequest
from protoblend.protocol.messages import CurrentRound, Receipt
from protoblend.protocol.spaces import SpaceDefinition
from protoblend.site.client.connections import ConnectionOpener
from protoblend.site.client.failover import Dispatcher
from protoblend.site.client.outcomes import Acknowledged, Discarded, RoundResult
from protoblend.site.client.polling import BlendPoll
from protoblend.site.client.requests import (
    build_blend_request,
    build_definition_request,
    build_join_request,
)
from protoblend.site.client.routing import NodeRanking
from protoblend.site.client.schedule import RoundSchedule
from protoblend.site.client.state import ClientStorage, SiteState
from protoblend.site.client.state_file import StateFile
from protoblend.site.client.timing import LatencyEstimate
from protoblend.site.client.tls import CertificateAuthority
from protoblend.site.client.tokens import TokenSource
from protoblend.site.client.transport import Observer, Transport
from protoblend.site.client.uploading import Uploader, UploadSource
from protoblend.site.errors import (
    BlendExpiredError,
    ClusterUnavailableError,
    raise_problems_as_value_errors,
)

DEFAULT_TIMEOUT_SECONDS = 60.0
# Twice the time within which a cluster with a quorum delivers every blend.
BLEND_TIMEOUT_SECONDS = 120.0

# The protocol's constructor, raising `ValueError` like the rest of the SDK.
create_upload = raise_problems_as_value_errors()(uploads.create_upload)


class AsyncSiteClient:
    """Sends a site's uploads and receives its blends, through whichever node answers.

    `token` may be a function that returns the current token. `proxy` is the URL of an HTTP proxy.
    `urls` lists some of the cluster's nodes. `ca` is the cluster's CA certificate, or a verifying
    `ssl.SSLContext` that many clients can share. `state_path` is the SQLite file for the outbox and
    the last blend; with None they last only as long as this object. `observer` is called with
    every finished HTTP attempt. `sends_deltas` compresses each upload against the previous one.

    Every call retries until `timeout_seconds` have passed, then raises `ClusterUnavailableError`.
    """

    def __init__(
        self,
        site_id: str,
        token: TokenSource,
        urls: str | Sequence[str],
        *,
        ca: CertificateAuthority,
        state_path: str | PathLike[str] | ClientStorage | None,
        observer: Observer | None = None,
        proxy: str | None = None,
        sends_deltas: bool = False,
    ) -> None:
        with raise_problems_as_value_errors():
            validate_identifier("site_id", site_id)
        self.site_id = site_id
        cutoff_times: dict[str, int] = {}
        transport = Transport(site_id, token, ca, observer, proxy, cutoff_times)
        self.ranking = NodeRanking(urls)
        self._dispatcher = Dispatcher(transport, self.ranking)
        # `Site` passes its own storage. Its uploads mostly repeat, so it sends deltas.
        sends_deltas |= isinstance(state_path, ClientStorage)
        self._state_file: StateFile | None = None
        if isinstance(state_path, str | PathLike):
            state_path = self._state_file = StateFile(site_id, Path(state_path))
        self._state = SiteState(state_path, cutoff_times)
        self.schedule = RoundSchedule(self._dispatcher, self._state)
        self._newest_upload: UploadSource | None = None
        self._uploader = Uploader(
            site_id, self._dispatcher, self.schedule, self._state, sends_deltas=sends_deltas
        )
        self._opener = ConnectionOpener(self._dispatcher.ranking, self.schedule)
        self._blend_latency = LatencyEstimate()

    @property
    def last_blend(self) -> Blend | None:
        """The newest blend that this site has received. Its round never decreases."""
        return self._state.blend

    @property
    def last_receipt(self) -> Receipt | None:
        return self._state.outbox.last_receipt

    async def get_current_round(
        self, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> CurrentRound:
        """Ask a node for the open round."""
        async with self._dispatcher.limit_duration("open round", timeout_seconds):
            return await self.schedule.fetch_current_round()

    async def join_cluster(self, request: JoinRequest, timeout_seconds: float) -> int:
        """Return the generation of the site's token. The client's token must be a join token."""
        async with self._dispatcher.limit_duration("answer to the join", timeout_seconds):
            generation = await self._dispatcher.send_request(
                build_join_request(self.site_id, request)
            )
        self._state.has_joined = True
        return generation

    async def define_space(
        self, proposal: SpaceDefinition, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> SpaceDefinition | None:
        """Return the definition that is in force, or None below feature level 3."""
        request = build_definition_request(self.site_id, proposal)
        async with self._dispatcher.limit_duration("space definition", timeout_seconds):
            return await self._dispatcher.send_request(request)

    async def send_upload(
        self, upload: UploadSource, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> Receipt:
        """Make `upload` the site's contribution to the open round, and return its receipt.

        If the round closes first, the upload goes to the next one; a callable is then called again
        for the current prototypes. An upload that the open round already holds is not sent again.
        """
        self._newest_upload = upload
        # Outside the timeout, whose error tells the caller that the outbox has the upload.
        await self._uploader.save_upload(upload)
        try:
            async with self._dispatcher.limit_duration("receipt", timeout_seconds):
                return await self._uploader.send_upload(upload)
        except ClusterUnavailableError:
            if self._newest_upload is upload and not callable(upload):
                await self._uploader.queue_upload(upload)
            raise

    async def flush_outbox(
        self, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> Acknowledged | Discarded | None:
        """Settle the upload that a timeout or a restart left in the outbox, if there is one."""
        async with self._dispatcher.limit_duration("receipt", timeout_seconds):
            return await self._uploader.flush_outbox()

    async def fetch_blend(self, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> Blend | None:
        """Return the site's newest blend without waiting for a close, or None if it has none."""
        request = build_blend_request(self.site_id, self._state.blend_version, 0)
        try:
            async with self._dispatcher.limit_duration("blend", timeout_seconds):
                blend = await self._dispatcher.send_request(request)
        except BlendExpiredError:
            blend = None
        return await self._state.save_blend(blend) if blend else self._state.blend

    async def wait_for_blend(self, timeout_seconds: float | None = None) -> Blend:
        """Return the blend of the round of `last_receipt`, or a newer one.

        By default, the timeout expires 120 s after that round's scheduled close.
        """
        receipt = self.last_receipt
        if receipt is None:
            raise ValueError("no upload is acknowledged, so no blend is due; call send_upload")
        if self._state.blend and self._state.blend.round >= receipt.round:
            return self._state.blend
        subject = f"blend for round {receipt.round}"
        if timeout_seconds is None:
            async with self._dispatcher.limit_duration(subject, BLEND_TIMEOUT_SECONDS):
                close_time = await self.schedule.get_close_time(receipt.round)
            timeout_seconds = max(0, close_time - time.monotonic()) + BLEND_TIMEOUT_SECONDS
        poll = BlendPoll(
            self._dispatcher, self.schedule, self._opener, self._blend_latency, receipt.round
        )
        async with self._dispatcher.limit_duration(subject, timeout_seconds):
            blend = await poll.wait_for_blend(self.site_id)
        blend = await self._state.save_blend(blend)
        self._opener.start_opening()
        return blend

    async def run_round(
        self, upload: UploadSource, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> RoundResult:
        """Send `upload` within `timeout_seconds`, then wait for its round's blend."""
        receipt = await self.send_upload(upload, timeout_seconds)
        return RoundResult(receipt, await self.wait_for_blend())

    async def disconnect(self) -> None:
        """Close every connection, as after a change of network. Calls reconnect by themselves."""
        self._opener.stop_opening()
        self.schedule.forget_round()
        await self._dispatcher.disconnect()

    async def close(self) -> None:
        """Cancel the requests in flight, close every connection and release the state file."""
        self._opener.stop_opening()
        await self._dispatcher.cancel_attempts()
        await self.disconnect()
        if self._state_file:
            self._state_file.release_lock()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()
