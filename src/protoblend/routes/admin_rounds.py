"""Admin routes for rounds."""

import asyncio
import weakref

from aiohttp import web

from protoblend.control.archive.manifests import ReceiptArchive
from protoblend.control.archive.reader import RecordReader
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.state.snapshots import iterate_manifest_chunks
from protoblend.protocol.admin import (
    RoundSummary,
    SiteSelection,
)
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.messages import (
    MSGPACK_MEDIA_TYPE,
    CurrentRound,
)
from protoblend.protocol.rounds import Manifest, PayloadKey
from protoblend.reporting.status import list_round_summaries
from protoblend.rounds.clock import RoundClock
from protoblend.rounds.compute_client import ComputeClient
from protoblend.rounds.errors import create_blend_expired_error
from protoblend.rounds.messages import HashBlends
from protoblend.routes import context
from protoblend.runtime.tasks import iterate_batches, spawn_task
from protoblend.serving.access.changes import ChangeCommitter
from protoblend.serving.http.operations import CLOSED_ROUND_ERRORS, MSGPACK_ONLY, Operation


class RoundRoutes:
    def __init__(
        self,
        follower: LogFollower,
        clock: RoundClock,
        archive: ReceiptArchive,
        reader: RecordReader,
        compute: ComputeClient,
        committer: ChangeCommitter,
    ) -> None:
        self._committer = committer
        self._follower = follower
        self._clock = clock
        self._archive = archive
        self._reader = reader
        self._compute = compute
        # Concurrent requests share a round's encoded manifest: 60 MB for a million sites.
        self._encodings = weakref.WeakValueDictionary[int, asyncio.Task[list[bytes]]]()

    @Operation(
        "GET /v1/admin/rounds",
        "List the retained rounds",
        {200: list[RoundSummary]},
        token="viewer",
        is_served_without_writes=True,
    )
    async def list_rounds(self, request: web.Request) -> web.Response:
        state = await self._follower.synchronize_blends(is_lazy=False)
        return context.create_response(request, list_round_summaries(state))

    @Operation(
        "POST /v1/admin/rounds/{round}/close",
        "Close a round now, unless it is closed",
        {200: CurrentRound},
        errors=(ErrorCode.ROUND_NOT_OPEN,),
    )
    async def close_round(self, request: web.Request) -> web.Response:
        round_number = context.parse_integer("round", request.match_info["round"])
        open_round = (await self._follower.synchronize()).round
        if round_number > open_round:
            raise ProblemError(
                ErrorCode.ROUND_NOT_OPEN,
                f"round {round_number} is not open yet",
                open_round=open_round,
            )
        audit = context.create_audit_entry(request, "rounds close", str(round_number))
        if round_number == open_round:
            await self._committer.commit_change(
                request[context.CHANGE],
                lambda _: (self._clock.create_manual_close(round_number, audit), None),
            )
        return context.create_response(request, self._clock.get_current_round())

    @Operation(
        "GET /v1/admin/rounds/{round}/manifest",
        "Get every receipt of a closed round",
        {200: Manifest},
        errors=(ErrorCode.NOT_FOUND, ErrorCode.RECEIPT_EXPIRED),
        media_types=MSGPACK_ONLY,
    )
    async def get_manifest(self, request: web.Request) -> web.StreamResponse:
        manifest = await self._load_closed_round(request)
        if (task := self._encodings.get(manifest.record.round)) is None:
            task = self._encodings[manifest.record.round] = spawn_task(_encode_manifest(manifest))
        return await context.send_parts(request, await asyncio.shield(task), MSGPACK_MEDIA_TYPE)

    @Operation(
        "POST /v1/admin/rounds/{round}/uploads",
        "Get the canonical bytes of the selected sites' effective uploads",
        {200: dict[str, bytes]},
        request=SiteSelection,
        errors=CLOSED_ROUND_ERRORS,
        media_types=MSGPACK_ONLY,
    )
    async def get_uploads(self, request: web.Request) -> web.Response:
        _, keys = await self._select_sites(request)
        payloads = await self._reader.read_uploads(keys.values())
        return context.create_msgpack_response(
            {site_id: payloads[digest] for site_id, (_, digest) in keys.items()}
        )

    @Operation(
        "POST /v1/admin/rounds/{round}/blend-digests",
        "Get the SHA-256 of the selected sites' MessagePack blends",
        {200: dict[str, str]},
        request=SiteSelection,
        errors=CLOSED_ROUND_ERRORS,
    )
    async def get_blend_digests(self, request: web.Request) -> web.Response:
        round_number, keys = await self._select_sites(request)
        blend_digests = await self._compute.call(
            HashBlends(round_number, list(keys)), dict[str, str]
        )
        return context.create_response(request, blend_digests)

    async def _load_closed_round(self, request: web.Request) -> Manifest:
        round_number = context.parse_integer("round", request.match_info["round"], minimum=1)
        open_round = (await self._follower.synchronize()).round
        if round_number >= open_round:
            raise ProblemError(
                ErrorCode.NOT_FOUND,
                f"round {round_number} is not closed; the open round is {open_round}",
                open_round=open_round,
            )
        return await self._archive.get_manifest(round_number)

    async def _select_sites(self, request: web.Request) -> tuple[int, dict[str, PayloadKey]]:
        """Return the round, and the effective payload key of each selected site that is in it."""
        receipts = await self._load_closed_round(request)
        round_number = receipts.record.round
        if round_number < self._follower.state.oldest_upload_round:
            raise create_blend_expired_error(round_number)
        site_ids = (await context.read_message(request, SiteSelection)).site_ids
        return round_number, {
            site_id: key for site_id in site_ids if (key := receipts.get_payload_key(site_id))
        }


async def _encode_manifest(manifest: Manifest) -> list[bytes]:
    return [chunk async for (chunk,) in iterate_batches(iterate_manifest_chunks(manifest), 1)]
