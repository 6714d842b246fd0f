"""Liveness, readiness, metrics and the OpenAPI document. They need no token."""

from collections.abc import Callable

from aiohttp import hdrs, web
from prometheus_client import CollectorRegistry
from prometheus_client.exposition import CONTENT_TYPE_PLAIN_0_0_4, generate_latest

from protoblend.node.http.operations import Operation
from protoblend.node.state.routes import context
from protoblend.protocol.errors import ErrorCode, UnavailableError
from protoblend.protocol.messages import (
    JSON_MEDIA_TYPE,
)


class HealthRoutes:
    def __init__(
        self,
        get_unready_reason: Callable[[], str | None],
        registry: CollectorRegistry,
        encode_openapi_document: Callable[[], bytes],
    ) -> None:
        self._get_unready_reason = get_unready_reason
        self._registry = registry
        self._encode_openapi_document = encode_openapi_document

    @Operation("GET /healthz", "Check that the process runs", {200: dict[str, str]}, token="none")
    async def get_liveness(self, request: web.Request) -> web.Response:
        return context.create_response(request, {"status": "alive"})

    @Operation(
        "GET /readyz",
        "Check that the node can serve sites",
        {200: dict[str, str]},
        token="none",
        errors=(ErrorCode.UNAVAILABLE,),
    )
    async def get_readiness(self, request: web.Request) -> web.Response:
        if reason := self._get_unready_reason():
            raise UnavailableError(reason)
        return context.create_response(request, {"status": "ready"})

    @Operation(
        "GET /metrics",
        "Get Prometheus metrics",
        {200: str},
        token="none",
        media_types=("text/plain",),
    )
    async def get_metrics(self, request: web.Request) -> web.Response:
        body = generate_latest(self._registry)
        return web.Response(body=body, headers={hdrs.CONTENT_TYPE: CONTENT_TYPE_PLAIN_0_0_4})

    @Operation(
        "GET /openapi.json",
        "Get this document",
        {200: dict},
        token="none",
        media_types=(JSON_MEDIA_TYPE,),
    )
    async def get_openapi_document(self, request: web.Request) -> web.Response:
        return web.Response(body=self._encode_openapi_document(), content_type=JSON_MEDIA_TYPE)
