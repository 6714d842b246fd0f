"""The routes that other nodes call. Mutual TLS on the node port is their authentication."""

import functools
from collections.abc import Awaitable, Callable
from typing import Any, get_args

import msgspec
from aiohttp import web

from protoblend.config.node import NodeBundle
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.consensus.level_4 import WitnessRequest
from protoblend.control.consensus.record_log import RecordRequest
from protoblend.control.membership.heartbeats import FailureDetector
from protoblend.protocol.admin import NodeAddress
from protoblend.replication.disk import ReadRequest, StoreRequest
from protoblend.replication.node_client import format_node_path
from protoblend.replication.replica import Replica
from protoblend.replication.segment_copy import RangeRequest, read_segment_range
from protoblend.reporting.dashboard.activity import Activity
from protoblend.rounds.compute_client import ComputeClient
from protoblend.rounds.messages import AnswerNode, NodeMethod
from protoblend.routes.context import create_msgpack_response


def create_node_routes(
    bundle: NodeBundle,
    follower: LogFollower,
    replica: Replica,
    heartbeats: FailureDetector,
    activity: Activity,
    compute: ComputeClient,
) -> list[web.RouteDef]:
    config = bundle.config

    def create_route(
        method: str, request_type: object, answer: Callable[[Any], Awaitable[object]]
    ) -> web.RouteDef:
        decoder = msgspec.msgpack.Decoder(request_type)

        async def handle_call(request: web.Request) -> web.Response:
            body = await request.content.read()
            return create_msgpack_response(await answer(decoder.decode(body)))

        return web.post(format_node_path(config.cluster_id, method), handle_call)

    def create_compute_route(method: NodeMethod) -> web.RouteDef:
        async def handle_call(request: web.Request) -> web.Response:
            body = await compute.call(AnswerNode(method, await request.content.read()), bytes)
            return create_msgpack_response(msgspec.Raw(body))

        return web.post(format_node_path(config.cluster_id, method), handle_call)

    routes = [
        *map(create_compute_route, get_args(NodeMethod)),
        create_route("heartbeat", NodeAddress, heartbeats.answer_heartbeat),
        create_route("apply-log", int, follower.apply_entries),
        create_route("read-records", ReadRequest, replica.serve_records),
        create_route("read-segment", RangeRequest, functools.partial(read_segment_range, replica)),
        create_route("read-activity", None, activity.read_activity),
    ]
    if config.node.role == "aggregator":
        routes.append(create_route("store-records", StoreRequest, replica.store_records))
    if log := follower.record_log:
        routes += [
            create_route("exchange-record", RecordRequest, log.answer_request),
            create_route("witness-log", WitnessRequest, log.level_4.answer_request),
            create_route("read-published-log", int, log.level_4.answer_read),
        ]
    return routes
