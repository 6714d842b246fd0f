"""Builds the OpenAPI 3.1 document from the operations and their message types."""

import functools
import http
import itertools
import re
from collections.abc import Iterable

import msgspec

from protoblend import __version__
from protoblend.protocol.errors import PROBLEM_MEDIA_TYPE, ErrorCode, Problem
from protoblend.protocol.messages import (
    HIGHEST_SEQUENCE_HEADER,
    JSON_MEDIA_TYPE,
    MSGPACK_MEDIA_TYPE,
    OWNERS_HEADER,
    RETRY_HERE_HEADER,
)
from protoblend.routes.admin_access import AccessRoutes
from protoblend.routes.admin_backups import BackupRoutes
from protoblend.routes.admin_cluster import ClusterRoutes
from protoblend.routes.admin_rounds import RoundRoutes
from protoblend.routes.admin_sites import InventoryRoutes
from protoblend.routes.dashboard import DashboardRoutes
from protoblend.routes.health import HealthRoutes
from protoblend.routes.joins import JoinRoutes
from protoblend.routes.schemas import (
    PARAMETERS,
    Schema,
    create_schemas,
    select_message_type,
)
from protoblend.routes.site_health import SiteHealthRoutes
from protoblend.routes.spaces import SpaceRoutes
from protoblend.serving.http.operations import Operation, collect_operations
from protoblend.serving.http.site_operations import SITE_OPERATIONS

OPERATIONS = SITE_OPERATIONS | collect_operations(
    SpaceRoutes,
    JoinRoutes,
    SiteHealthRoutes,
    HealthRoutes,
    ClusterRoutes,
    BackupRoutes,
    InventoryRoutes,
    AccessRoutes,
    RoundRoutes,
    DashboardRoutes,
)

_MEDIA_TYPES = (JSON_MEDIA_TYPE, MSGPACK_MEDIA_TYPE)
_DESCRIPTION = (
    "Any node answers for any site. Responses are JSON unless the request has "
    "`Accept: application/msgpack`. In MessagePack, a field marked as base64 is a `bin` value, "
    "and prototypes are little-endian float32. Errors are RFC 9457 problem documents: branch on "
    "their `code`."
)
_SECURITY_SCHEMES = {
    "site_token": "From `protoblend sites enroll`. It opens only that site's paths.",
    "join_token": "From `protoblend sites join-token create`. It can only enroll new sites.",
    "admin_token": "`admin.token` in the cluster directory, or another admin's token.",
    "viewer_token": "From `protoblend operators add NAME --role viewer`.",
}
_SCHEMES_BY_TOKEN = {
    "site": ["site_token"],
    "join": ["join_token"],
    "admin": ["admin_token"],
    "viewer": ["viewer_token", "admin_token"],
    "any": ["site_token", "viewer_token", "admin_token"],
    "optional": ["viewer_token", "admin_token"],
    "none": [],
}
_TAGS_BY_TOKEN = {
    "site": "site",
    "join": "site",
    "any": "site",
    "viewer": "admin",
    "admin": "admin",
    "optional": "health",
    "none": "health",
}
_HEADERS: dict[str, Schema] = {
    HIGHEST_SEQUENCE_HEADER: {
        "description": "The site's highest committed sequence in the round, if it has one.",
        "schema": {"type": "integer", "minimum": 0},
    },
    OWNERS_HEADER: {
        "description": "Base URLs of the site's owner and standby nodes, separated by a comma.",
        "schema": {"type": "string"},
    },
    RETRY_HERE_HEADER: {
        "description": "Other nodes probably refuse too, so open no new connection for the retry.",
        "schema": {"type": "string"},
    },
    "Retry-After": {
        "description": "Seconds to wait before the next attempt.",
        "required": True,
        "schema": {"type": "integer", "minimum": 0},
    },
}
_TOKEN_ERRORS = (
    ErrorCode.UNAUTHORIZED,
    ErrorCode.FORBIDDEN,
    ErrorCode.RATE_LIMITED,
    ErrorCode.UNAVAILABLE,
)
_PARAMETER_ERRORS = (ErrorCode.NOT_FOUND, ErrorCode.INVALID_PARAMETER)
_BODY_ERRORS = (
    ErrorCode.MALFORMED_BODY,
    ErrorCode.REQUEST_TIMEOUT,
    ErrorCode.BODY_TOO_LARGE,
    ErrorCode.INVALID_PARAMETER,
)


@functools.cache
def encode_openapi_document() -> bytes:
    types = [
        select_message_type(message_type, media_type)
        for operation in OPERATIONS.values()
        for message_type in (operation.request, *operation.responses.values())
        for media_type in _MEDIA_TYPES
    ]
    schemas, components = create_schemas([Problem, *types])
    paths: dict[str, Schema] = {}
    for name, operation in OPERATIONS.items():
        method, path = operation.route.split()
        paths.setdefault(path, {})[method.lower()] = _describe_operation(name, operation, schemas)
    document = {
        "openapi": "3.1.0",
        "info": {
            "title": "protoblend",
            "version": __version__,
            "description": _DESCRIPTION,
        },
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {
                name: {"type": "http", "scheme": "bearer", "description": description}
                for name, description in _SECURITY_SCHEMES.items()
            },
        },
    }
    return msgspec.json.encode(document)


def _describe_operation(name: str, operation: Operation, schemas: dict[object, Schema]) -> Schema:
    def describe_content(message_type: object, media_types: Iterable[str]) -> Schema:
        return {
            media_type: {"schema": schemas[select_message_type(message_type, media_type)]}
            for media_type in media_types
        }

    path_names = re.findall(r"{(\w+)}", operation.route)
    responses: Schema = {}
    for status, message_type in operation.responses.items():
        responses[str(status)] = _describe_response(
            http.HTTPStatus(status).phrase, operation.headers
        )
        if message_type is not None:
            responses[str(status)]["content"] = describe_content(
                message_type, operation.media_types
            )
    for status, codes in _group_errors(operation, has_parameters=bool(path_names)).items():
        headers = ["Retry-After"] if status in (429, 503) else []
        if status == 503:
            headers.append(RETRY_HERE_HEADER)
        if HIGHEST_SEQUENCE_HEADER in operation.headers and status in (404, 409, 410, 429):
            headers.append(HIGHEST_SEQUENCE_HEADER)
        schema = {"allOf": [schemas[Problem], {"properties": {"code": {"enum": codes}}}]}
        responses[str(status)] = _describe_response(" or ".join(codes), headers) | {
            "content": {PROBLEM_MEDIA_TYPE: {"schema": schema}}
        }
    description: Schema = {
        "operationId": name,
        "summary": operation.summary,
        "tags": [_TAGS_BY_TOKEN[operation.token]],
        "security": [{scheme: []} for scheme in _SCHEMES_BY_TOKEN[operation.token]]
        + ([{}] if operation.token == "optional" else []),
        "parameters": [
            *(_describe_parameter(parameter, "path") for parameter in path_names),
            *(_describe_parameter(parameter, "query") for parameter in operation.query),
        ],
        "responses": responses,
    }
    if operation.request is not None:
        content = describe_content(operation.request, _MEDIA_TYPES)
        description["requestBody"] = {"required": True, "content": content}
    return description


def _describe_parameter(name: str, location: str) -> Schema:
    parameter_type, description = PARAMETERS[name]
    return {
        "name": name,
        "in": location,
        "required": location == "path",
        "description": description,
        "schema": msgspec.json.schema(parameter_type),
    }


def _describe_response(description: str, headers: Iterable[str]) -> Schema:
    return {"description": description, "headers": {name: _HEADERS[name] for name in headers}}


def _group_errors(operation: Operation, *, has_parameters: bool) -> dict[int, list[ErrorCode]]:
    codes = {
        *operation.errors,
        *(_TOKEN_ERRORS if operation.token != "none" else ()),
        *([ErrorCode.WRONG_CLUSTER] if operation.token in ("admin", "viewer") else ()),
        *(_PARAMETER_ERRORS if has_parameters else ()),
        *(_BODY_ERRORS if operation.request is not None else ()),
    }
    ordered = sorted(codes, key=lambda code: (code.status, code.value))
    return {status: list(group) for status, group in itertools.groupby(ordered, lambda c: c.status)}
