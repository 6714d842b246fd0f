"""In-process HTTPS nodes that speak the site API and misbehave on request."""

import asyncio
import contextlib
import ssl
import time

import msgspec
import numpy as np
from aiohttp import web

from protoblend.admin.provisioning import certificates
from protoblend.protocol.blends import Blend, encode_blend
from protoblend.protocol.deltas import BASE_UPLOAD_HEADER, DELTA_UPLOADS_HEADER, decode_delta
from protoblend.protocol.errors import PROBLEM_MEDIA_TYPE, ErrorCode, Problem
from protoblend.protocol.messages import (
    HIGHEST_SEQUENCE_HEADER,
    JSON_MEDIA_TYPE,
    MSGPACK_MEDIA_TYPE,
    OWNERS_HEADER,
    CurrentRound,
    Receipt,
)
from protoblend.protocol.spaces import SpaceDefinition
from protoblend.protocol.uploads import compute_upload_digest, decode_upload, encode_canonical

SITE_ID = "bus-17"
TOKEN = "token-of-bus-17"


def write_server_certificates(directory):
    """Write a new CA and a server certificate to `directory`, and return it."""
    authority = certificates.create_authority(directory)
    key = certificates.create_key(directory / "server.key")
    certificate = authority.issue_certificate(key, "mock", [], certificates.SERVER_USAGES)
    certificates.write_certificates(directory / "server.pem", [certificate])
    return directory


def build_problem_response(code, headers=None):
    problem = Problem(code.value, code.status, code.value, f"mock {code.value}")
    body = msgspec.json.encode(problem)
    return web.Response(
        status=code.status, body=body, content_type=PROBLEM_MEDIA_TYPE, headers=headers
    )


def build_message_response(message, status=200, headers=None, request=None):
    """Answer in MessagePack, unless `request` does not ask for it."""
    is_json = request is not None and request.headers.get("Accept") != MSGPACK_MEDIA_TYPE
    media_type = JSON_MEDIA_TYPE if is_json else MSGPACK_MEDIA_TYPE
    if isinstance(message, Blend):
        body = encode_blend(message, media_type)
    else:
        body = (msgspec.json if is_json else msgspec.msgpack).encode(message)
    return web.Response(status=status, body=body, content_type=media_type, headers=headers)


class MockNode:
    """`fault`, if set, replaces the handler: `await fault(request, handler)`."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.fault = None
        # (method, path) of every request, and the client port of every connection.
        self.requests = []
        self.client_ports = set()

    async def start(self, directory):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(directory / "server.pem", directory / "server.key")
        application = web.Application(middlewares=[self._intercept_request])
        upload_path = "/v1/sites/{site_id}/rounds/{round}/uploads/{sequence}"
        application.router.add_get("/v1/rounds/current", self.cluster.get_current_round)
        application.router.add_put(upload_path, self.cluster.put_upload)
        application.router.add_get(upload_path, self.cluster.get_receipt)
        application.router.add_get("/v1/sites/{site_id}/blend", self.cluster.get_blend)
        application.router.add_put("/v1/sites/{id}/space-definition", self.cluster.define_space)
        self._runner = web.AppRunner(application, handler_cancellation=True, shutdown_timeout=0.01)
        await self._runner.setup()
        await web.TCPSite(self._runner, "127.0.0.1", 0, ssl_context=context).start()
        self.url = f"https://127.0.0.1:{self._runner.addresses[0][1]}"

    async def stop(self):
        await self._runner.cleanup()

    @property
    def connection_count(self):
        return len(self._runner.server.connections)

    def count_requests(self, method, path_part=""):
        return sum(seen == method and path_part in path for seen, path in self.requests)

    @web.middleware
    async def _intercept_request(self, request, handler):
        self.requests.append((request.method, request.path))
        self.client_ports.add(request.transport.get_extra_info("peername")[1])
        self.cluster.bodies.append(await request.read())
        if request.headers.get("Authorization") != f"Bearer {TOKEN}":
            return build_problem_response(ErrorCode.UNAUTHORIZED)
        return await (self.fault(request, handler) if self.fault else handler(request))


class MockCluster:
    """One site's view of a cluster. A blend is the site's own upload plus 1."""

    def __init__(self, certificate_directory, node_count=3):
        self.ca_path = certificate_directory / "ca.pem"
        self.nodes = [MockNode(self) for _ in range(node_count)]
        self.owners = self.nodes[:2]
        self.round = 1
        self.close_time = time.monotonic() + 600
        # By (round, sequence).
        self.uploads = {}
        self.bodies = []
        # None for a cluster that lacks the route.
        self.space_definitions = {}
        # A watch of one of these nodes is held.
        self.computing_nodes = []
        self.algorithm_version = 1
        self.expected_blend_seconds = 0.0
        self.extra_round_headers = {}
        self._previous_close_time = None
        self._closed = asyncio.Event()

    async def __aenter__(self):
        for node in self.nodes:
            await node.start(self.ca_path.parent)
        return self

    async def __aexit__(self, *exception_info):
        for node in self.nodes:
            await node.stop()

    @property
    def urls(self):
        return [node.url for node in self.nodes]

    def set_fault(self, fault):
        for node in self.nodes:
            node.fault = fault

    def count_requests(self, method, path_part=""):
        return sum(node.count_requests(method, path_part) for node in self.nodes)

    def schedule_close(self, delay_seconds, *, is_repeated=False):
        """A round without an upload is extended, so a site on a busy machine cannot miss it."""

        def close_or_extend():
            has_upload = self._get_highest_sequence(self.round) is not None
            if has_upload:
                self.close_round()
            if is_repeated or not has_upload:
                self.schedule_close(delay_seconds, is_repeated=is_repeated)

        self.close_time = time.monotonic() + delay_seconds
        asyncio.get_running_loop().call_later(delay_seconds, close_or_extend)

    def close_round(self):
        self.round += 1
        self._previous_close_time = time.monotonic()
        self.close_time = time.monotonic() + 600
        self._closed.set()
        self._closed = asyncio.Event()

    def build_blend(self, round_number):
        upload = self.uploads[round_number, self._get_highest_sequence(round_number)]
        prototypes = (upload.get_prototypes() + np.float32(1)).tobytes()
        support = (30.0,) * len(upload.classes)
        return Blend(SITE_ID, round_number, upload.space, "0", upload.classes, prototypes, support)

    async def get_current_round(self, request):
        deadline = time.monotonic() + float(request.query.get("wait", 0))
        while time.monotonic() < deadline and any(
            node.url == request.query["watch"] for node in self.computing_nodes
        ):
            await asyncio.sleep(0.02)
        remaining_seconds = max(0.0, self.close_time - time.monotonic())
        current = CurrentRound(self.round, 1.8e9 + remaining_seconds, remaining_seconds, 1)
        current = msgspec.structs.replace(
            current,
            algorithm_version=self.algorithm_version,
            expected_blend_seconds=self.expected_blend_seconds,
            seconds_since_close=time.monotonic() - (self._previous_close_time or time.monotonic()),
        )
        owners = ", ".join(node.url for node in self.owners)
        headers = {OWNERS_HEADER: owners} | self.extra_round_headers
        return build_message_response(current, headers=headers, request=request)

    async def define_space(self, request):
        if self.space_definitions is None:
            return build_problem_response(ErrorCode.NOT_FOUND)
        proposal = msgspec.msgpack.decode(await request.read(), type=SpaceDefinition)
        return build_message_response(self.space_definitions.setdefault(proposal.key, proposal))

    async def put_upload(self, request):
        key = self._parse_key(request)
        body = await request.read()
        if base_key := request.headers.get(BASE_UPLOAD_HEADER):
            assert DELTA_UPLOADS_HEADER in self.extra_round_headers
            if not (base := self.uploads.get(tuple(map(int, base_key.split("/"))))):
                return build_problem_response(ErrorCode.MALFORMED_BODY)
            body = decode_delta(body, encode_canonical(base))
        upload = decode_upload(body, request.content_type)
        if key not in self.uploads:
            if key[0] != self.round:
                is_closed = key[0] < self.round
                code = ErrorCode.ROUND_CLOSED if is_closed else ErrorCode.ROUND_NOT_OPEN
                return build_problem_response(code)
            self.uploads[key] = upload
            return self._build_receipt_response(request, key, 201)
        if self.uploads[key] != upload:
            return build_problem_response(ErrorCode.SEQUENCE_CONFLICT, self._build_headers(key))
        return self._build_receipt_response(request, key, 200)

    async def get_receipt(self, request):
        key = self._parse_key(request)
        if key not in self.uploads:
            return build_problem_response(ErrorCode.RECEIPT_NOT_FOUND, self._build_headers(key))
        return self._build_receipt_response(request, key, 200)

    async def get_blend(self, request):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(float(request.query["wait"])):
                while True:
                    latest = max((key[0] for key in self.uploads if key[0] < self.round), default=0)
                    if latest > int(request.query["after"]):
                        return build_message_response(self.build_blend(latest), request=request)
                    await self._closed.wait()
        return web.Response(status=204)

    def _parse_key(self, request):
        return int(request.match_info["round"]), int(request.match_info["sequence"])

    def _get_highest_sequence(self, round_number):
        return max((key[1] for key in self.uploads if key[0] == round_number), default=None)

    def _build_headers(self, key):
        sequence = self._get_highest_sequence(key[0])
        return {} if sequence is None else {HIGHEST_SEQUENCE_HEADER: str(sequence)}

    def _build_receipt_response(self, request, key, status):
        receipt = Receipt(SITE_ID, *key, compute_upload_digest(self.uploads[key]))
        return build_message_response(receipt, status, self._build_headers(key), request)


def is_upload(request):
    return request.method == "PUT" and "/uploads/" in request.path


async def never_answer(request, handler):
    await asyncio.Event().wait()


async def lose_upload_response(request, handler):
    """Commit an upload, but never tell the client."""
    response = await handler(request)
    return await never_answer(request, handler) if is_upload(request) else response


async def lose_upload_request(request, handler):
    return await (never_answer(request, handler) if is_upload(request) else handler(request))


def answer_with(build_response):
    """Return a fault that answers every request with `build_response()`."""

    async def fault(request, handler):
        return build_response()

    return fault


def delay_responses(delay_seconds, path_part=""):
    async def fault(request, handler):
        response = await handler(request)
        if path_part in request.path:
            await asyncio.sleep(delay_seconds)
        return response

    return fault
