"""One declaration for each route determines its routing, authorization and OpenAPI entry."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any, Literal, TypeVar

from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.messages import JSON_MEDIA_TYPE, MSGPACK_MEDIA_TYPE

MSGPACK_ONLY = (MSGPACK_MEDIA_TYPE,)
CLOSED_ROUND_ERRORS = (ErrorCode.NOT_FOUND, ErrorCode.RECEIPT_EXPIRED, ErrorCode.BLEND_EXPIRED)


_Method = TypeVar("_Method", bound=Callable[..., Any])


@dataclass(frozen=True)
class Operation:
    """As a decorator, it declares a method to be the handler of this operation."""

    # The method and the path.
    route: str
    summary: str
    # The type of the body for each successful status, or None if there is no body.
    responses: Mapping[int, object]
    # With "optional", anyone gets an answer, and an operator gets more.
    token: Literal["site", "join", "viewer", "admin", "any", "optional", "none"] = "admin"
    # Whether an operator's token must be valid at the head of the commit log.
    needs_quorum: bool = True
    # Whether a majority suffices that confirms the closes and admin changes, but cannot write.
    is_served_without_writes: bool = False
    # Whether a signature of the CA replaces a token that the node cannot check.
    accepts_ca_signature: bool = False
    request: object = None
    query: tuple[str, ...] = ()
    headers: tuple[str, ...] = ()
    # Besides the errors that follow from having a token, a parameter or a body.
    errors: tuple[ErrorCode, ...] = ()
    media_types: tuple[str, ...] = (JSON_MEDIA_TYPE, MSGPACK_MEDIA_TYPE)

    def __call__(self, method: _Method) -> _Method:
        vars(method)["operation"] = self
        return method


def collect_operations(*route_classes: type) -> dict[str, Operation]:
    """Return the operations that `route_classes` declare, by the name of their handler."""
    return {
        name: member.operation
        for route_class in route_classes
        for name, member in vars(route_class).items()
        if hasattr(member, "operation")
    }
