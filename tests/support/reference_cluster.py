"""The site API's contract in one process and in memory, with defects that can be switched on.

It serves every node address of a cluster directory, and only the admin routes that a simulation
uses. It exists to show that the driver and the checker pass a correct server and fail a wrong one.
"""

import asyncio
import contextlib
import ssl
import time
from collections import defaultdict

import msgspec
from aiohttp import web

from protoblend.aggregation import PreparedRound
from protoblend.protocol.blends import encode_blend
from protoblend.protocol.errors import ErrorCode, Problem, ProblemError
from protoblend.protocol.messages import (
    JSON_MEDIA_TYPE,
    MSGPACK_MEDIA_TYPE,
    CurrentRound,
    Receipt,
)
from protoblend.protocol.rounds import Manifest, RoundRecord, RoundSettings, compute_input_digest
from protoblend.protocol.uploads import compute_upload_digest, decode_upload

# The first node acknowledges its first upload, which no node stores, even if it is resent.
UNREPLICATED_ACKNOWLEDGEMENT = "unreplicated_acknowledgement"
# Blends leave one upload out, and still carry the digest of the whole round.
PARTIAL_BLEND = "partial_blend"
# The first node answers a request without `after` from the round before the latest.
STALE_READ = "stale_read"
# Halfway through the first round, every receipt so far is forgotten.
EMPTY_DISK_VOTE = "empty_disk_vote"


class ReferenceCluster:
    def __init__(self, cluster, defect=None):
        self.cluster = cluster
        self.defect = defect
        self.is_available = True
        self.settings = RoundSettings()
        self.records = {}
        # round -> (site_id, sequence) -> (digest, upload)
        self.uploads = defaultdict(dict)
        self.blends = defaultdict(dict)
        self.round = 0
        self._round_opened = asyncio.Event()
        self._timer = None
        self._lost_key = None

    async def __aenter__(self):
        app = web.Application(middlewares=[self._report_problems])
        upload_path = "/v1/sites/{site}/rounds/{round}/uploads/{sequence}"
        app.router.add_put(upload_path, self._put_upload)
        app.router.add_get(upload_path, self._get_receipt)
        app.router.add_get("/v1/sites/{site}/blend", self._get_blend)
        app.router.add_get("/v1/rounds/current", self._get_current_round)
        app.router.add_route("*", "/v1/admin/settings", self._change_settings)
        app.router.add_route("*", "/v1/admin/sites", self._enroll_sites)
        app.router.add_post("/v1/admin/rounds/{round}/close", self._close_round)
        app.router.add_get("/v1/admin/rounds/{round}/manifest", self._get_manifest)
        self._runner = web.AppRunner(app, handler_cancellation=True, shutdown_timeout=0.1)
        await self._runner.setup()
        for node in self.cluster.nodes:
            bundle = self.cluster.get_bundle_directory(node.name)
            context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
            context.load_cert_chain(bundle / "server.pem", bundle / "server.key")
            await web.TCPSite(self._runner, node.host, node.port, ssl_context=context).start()
        self.open_next_round()
        return self

    async def __aexit__(self, *exception_info):
        self._timer.cancel()
        await self._runner.cleanup()

    def open_next_round(self):
        if self._timer:
            self._timer.cancel()
            self._compute_blends()
        self.round += 1
        interval_seconds = self.settings.round_interval_seconds
        self.records[self.round] = RoundRecord(
            round=self.round,
            closes_at=time.time() + interval_seconds,
            strategy=self.settings.strategy,
        )
        loop = asyncio.get_running_loop()
        self._timer = loop.call_later(interval_seconds, self.open_next_round)
        if self.defect == EMPTY_DISK_VOTE and self.round == 2:
            loop.call_later(0.7 * interval_seconds, self.uploads[self.round].clear)
        self._round_opened.set()
        self._round_opened.clear()

    def _compute_blends(self):
        entries = {site: entry for (site, _), entry in sorted(self.uploads[self.round].items())}
        uploads = {site: upload for site, (_, upload) in entries.items()}
        input_digest = compute_input_digest(
            (site, bytes.fromhex(digest)) for site, (digest, _) in entries.items()
        )
        record = self.records[self.round]
        if self.defect == PARTIAL_BLEND:
            record = msgspec.structs.replace(record, excluded_sites=tuple(uploads)[:1])
        for blend in PreparedRound(record, uploads, input_digest).compute_blends(list(uploads)):
            self.blends[blend.site_id].setdefault(self.round, blend)

    @web.middleware
    async def _report_problems(self, request, handler):
        try:
            if not self.is_available:
                raise ProblemError(ErrorCode.UNAVAILABLE, "no quorum")
            return await handler(request)
        except ProblemError as error:
            code = error.code
            problem = Problem(code.name, code.status, code.value, error.detail, error.open_round)
            return web.Response(body=msgspec.json.encode(problem), status=code.status)

    async def _put_upload(self, request):
        round_number, key = _parse_key(request)
        upload = decode_upload(await request.read(), request.content_type)
        digest = compute_upload_digest(upload)
        stored = self.uploads[round_number].get(key)
        if stored and stored[0] != digest:
            raise ProblemError(ErrorCode.SEQUENCE_CONFLICT, "other content")
        if not stored and round_number != self.round:
            is_closed = round_number < self.round
            code = ErrorCode.ROUND_CLOSED if is_closed else ErrorCode.ROUND_NOT_OPEN
            raise ProblemError(code, "not the open round", open_round=self.round)
        if self.defect == UNREPLICATED_ACKNOWLEDGEMENT and self._is_first_node(request):
            self._lost_key = self._lost_key or (round_number, key)
        if self._lost_key != (round_number, key):
            self.uploads[round_number][key] = (digest, upload)
        return _create_response(
            request, Receipt(key[0], round_number, key[1], digest), 200 + (not stored)
        )

    async def _get_receipt(self, request):
        round_number, key = _parse_key(request)
        if key not in self.uploads[round_number]:
            raise ProblemError(ErrorCode.RECEIPT_NOT_FOUND, "no receipt")
        return _create_response(
            request, Receipt(key[0], round_number, key[1], self.uploads[round_number][key][0])
        )

    async def _get_blend(self, request):
        blends = self.blends[request.match_info["site"]]
        after = int(request.query.get("after", 0))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(float(request.query.get("wait", 0))):
                while max(blends, default=0) <= after:
                    await self._round_opened.wait()
        versions = [version for version in blends if version > after]
        if self.defect == STALE_READ and not request.query and self._is_first_node(request):
            versions = versions[:-1]
        if not versions:
            return web.Response(status=204)
        media_type = _choose_media_type(request)
        body = encode_blend(blends[versions[-1]], media_type)
        return web.Response(body=body, content_type=media_type)

    async def _get_current_round(self, request):
        closes_at = self.records[self.round].closes_at
        return _create_response(
            request, CurrentRound(self.round, closes_at, max(closes_at - time.time(), 0))
        )

    async def _change_settings(self, request):
        if request.method == "PATCH":
            self.settings = msgspec.structs.replace(self.settings, **await request.json())
        return _create_response(request, self.settings)

    async def _enroll_sites(self, request):
        if request.method == "GET":
            return _create_response(request, [])
        return _create_response(request, dict.fromkeys((await request.json())["site_ids"], "token"))

    async def _close_round(self, request):
        if int(request.match_info["round"]) == self.round:
            self.open_next_round()
        return await self._get_current_round(request)

    async def _get_manifest(self, request):
        round_number = int(request.match_info["round"])
        entries = sorted(self.uploads[round_number].items())
        manifest = Manifest(
            record=self.records[round_number],
            site_ids=[site for (site, _), _ in entries],
            sequences=[sequence for (_, sequence), _ in entries],
            digests=b"".join(bytes.fromhex(digest) for _, (digest, _) in entries),
        )
        return web.Response(body=msgspec.msgpack.encode(manifest))

    def _is_first_node(self, request):
        return request.url.port == self.cluster.nodes[0].port


def _parse_key(request):
    fields = request.match_info
    return int(fields["round"]), (fields["site"], int(fields["sequence"]))


def _choose_media_type(request):
    is_msgpack = request.headers.get("Accept") == MSGPACK_MEDIA_TYPE
    return MSGPACK_MEDIA_TYPE if is_msgpack else JSON_MEDIA_TYPE


def _create_response(request, message, status=200):
    media_type = _choose_media_type(request)
    codec = msgspec.msgpack if media_type == MSGPACK_MEDIA_TYPE else msgspec.json
    return web.Response(body=codec.encode(message), status=status, content_type=media_type)
