"""Liveness, readiness, metrics and the OpenAPI document. They need no token."""

from aiohttp import hdrs, web
from prometheus_client.exposition import CONTENT_TYPE_PLAIN_0_0_4, generate_latest

from protoblend.node.frontend import context
from protoblend.node.frontend.openapi import encode_openapi_document
from protoblend.protocol.errors import UnavailableError
from protoblend.protocol.messages import JSON_MEDIA_TYPE

routes = web.RouteTableDef()


@routes.get("/healthz")
async def get_liveness(request: web.Request) -> web.Response:
    return context.create_response(request, {"status": "alive"})


@routes.get("/readyz")
async def get_readiness(request: web.Request) -> web.Response:
    if reason := request.app[context.NODE].get_unready_reason():
        raise UnavailableError(reason)
    return context.create_response(request, {"status": "ready"})


@routes.get("/metrics")
async def get_metrics(request: web.Request) -> web.Response:
    body = generate_latest(request.app[context.NODE].metrics.registry)
    return web.Response(body=body, headers={hdrs.CONTENT_TYPE: CONTENT_TYPE_PLAIN_0_0_4})


@routes.get("/openapi.json")
async def get_openapi_document(request: web.Request) -> web.Response:
    return web.Response(body=encode_openapi_document(), content_type=JSON_MEDIA_TYPE)
