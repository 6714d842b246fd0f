"""Liveness, readiness, metrics and the OpenAPI document. They need no token."""

from collections.abc import Callable

from aiohttp import hdrs, web
from prometheus_client import CollectorRegistry, Metric
from prometheus_client.exposition import CONTENT_TYPE_PLAIN_0_0_4, generate_latest
from prometheus_client.registry import Collector

from protoblend.protocol.errors import ErrorCode, UnavailableError
from protoblend.protocol.messages import JSON_MEDIA_TYPE
from protoblend.routes import context
from protoblend.serving.http.operations import Operation

_PUBLIC_OUTCOME_METRICS = (
    "protoblend_summarized_round",
    "protoblend_device_faults",
    "protoblend_fleet_sites",
)


class _PublicOutcomes(Collector):
    """The report's metrics that hold neither a tag nor a gain."""

    def __init__(self, outcomes: Collector) -> None:
        self._outcomes = outcomes

    def collect(self) -> list[Metric]:
        return [item for item in self._outcomes.collect() if item.name in _PUBLIC_OUTCOME_METRICS]


class HealthRoutes:
    def __init__(
        self,
        get_unready_reason: Callable[[], str | None],
        get_isolation_reason: Callable[[], str | None],
        registry: CollectorRegistry,
        outcomes: Collector,
        encode_openapi_document: Callable[[], bytes],
    ) -> None:
        self._get_unready_reason = get_unready_reason
        self._get_isolation_reason = get_isolation_reason
        self._registry = registry
        self._outcomes = outcomes
        self._encode_openapi_document = encode_openapi_document

    @Operation("GET /healthz", "Check that the process runs", {200: dict[str, str]}, token="none")
    async def get_liveness(self, request: web.Request) -> web.Response:
        return context.create_response(request, {"status": "alive"})

    @Operation(
        "GET /readyz",
        "Check that the node can vote, commit and compute",
        {200: dict[str, str]},
        token="none",
        query=("serving",),
        errors=(ErrorCode.UNAVAILABLE,),
    )
    async def get_readiness(self, request: web.Request) -> web.Response:
        is_balancer = request.query.get("serving") == "true"
        if reason := self._get_isolation_reason() if is_balancer else self._get_unready_reason():
            raise UnavailableError(reason)
        return context.create_response(request, {"status": "ready"})

    @Operation(
        "GET /metrics",
        "Get Prometheus metrics; cohorts and gains need an operator's token",
        {200: str},
        token="optional",
        media_types=("text/plain",),
    )
    async def get_metrics(self, request: web.Request) -> web.Response:
        outcomes = (
            self._outcomes if context.OPERATOR in request else _PublicOutcomes(self._outcomes)
        )
        body = generate_latest(self._registry) + generate_latest(outcomes)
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
