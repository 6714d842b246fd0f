"""The routes that sites call, as a front end serves them.

The front end parses, validates and encodes. The state process authenticates every request and
decides its answer.
"""

import functools
import re
from collections.abc import Callable
from urllib.parse import parse_qsl, unquote

from protoblend.ingest.admission import UploadAdmission
from protoblend.node.frontend.blend_api import BlendApi
from protoblend.node.frontend.registry_api import RegistryApi
from protoblend.node.frontend.state_client import StateClient
from protoblend.node.frontend.upload_api import UploadApi
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.serving.http import inputs
from protoblend.serving.http.connection import Request, send_failure
from protoblend.serving.http.site_operations import (
    BLEND_PATH,
    DEFINITION_PATH,
    JOIN_PATH,
    ROUND_PATH,
    UPLOAD_PATH,
)
from protoblend.serving.ipc import messages

# A whole fleet sends few distinct queries.
_CACHED_QUERY_COUNT = 128


class SiteApi:
    def __init__(self, state: StateClient, admission: UploadAdmission, blends: BlendApi) -> None:
        self._state = state
        self._uploads = UploadApi(state, admission)
        self._blends = blends
        registry = RegistryApi(state, self._uploads.refuse_request)
        handlers: dict[str, dict[bytes, Callable[..., None]]] = {
            ROUND_PATH: {b"GET": self._get_current_round},
            BLEND_PATH: {b"GET": self._get_blend},
            UPLOAD_PATH: {b"PUT": self._uploads.put_upload, b"GET": self._uploads.get_receipt},
            DEFINITION_PATH: {b"PUT": registry.define_space},
            JOIN_PATH: {b"PUT": registry.join_site},
        }
        for methods in handlers.values():
            if b"GET" in methods:
                methods[b"HEAD"] = methods[b"GET"]
        self._routes = [
            (re.compile(re.sub(r"{\w+}", "([^/]+)", path)), methods)
            for path, methods in handlers.items()
        ]

    def route_request(self, request: Request) -> bool:
        """Start to answer `request`. Return False if its path is not a site route."""
        for pattern, handlers in self._routes:
            if match := pattern.fullmatch(request.path):
                if handler := handlers.get(request.method):
                    self._state.admit_request()
                    parameters = match.groups()
                    handler(request, *(map(unquote, parameters) if "%" in match[0] else parameters))
                else:
                    allowed = b",".join(sorted(handlers)).decode()
                    error = ProblemError(
                        ErrorCode.METHOD_NOT_ALLOWED, f"this path allows {allowed}"
                    )
                    request.throttle_response()
                    send_failure(request, messages.Failure.from_error(error), {"Allow": allowed})
                return True
        return False

    def release_held_requests(self) -> None:
        """Call this once in each status interval."""
        self._blends.maintain_polls()
        self._uploads.payloads.release_idle_memory()

    def _get_current_round(self, request: Request) -> None:
        try:
            url, wait_seconds = _parse_watch_query(request.query)
        except ProblemError as error:
            self._uploads.refuse_request(request, None, error)
        else:
            self._blends.rounds.watches.hold_request(request, url, wait_seconds)

    def _get_blend(self, request: Request, site_id: str) -> None:
        try:
            after, wait_seconds, receipt_round = _parse_poll_query(request.query)
        except ProblemError as error:
            self._uploads.refuse_request(request, site_id, error)
        else:
            self._blends.start_poll(request, site_id, after, wait_seconds, receipt_round)


@functools.lru_cache(_CACHED_QUERY_COUNT)
def _parse_watch_query(query: str) -> tuple[str, float]:
    parameters = _parse_query(query)
    return parameters.get("watch", ""), inputs.parse_wait(parameters.get("wait", "0"))


@functools.lru_cache(_CACHED_QUERY_COUNT)
def _parse_poll_query(query: str) -> tuple[int, float, int]:
    parameters = _parse_query(query)
    return (
        inputs.parse_integer("after", parameters.get("after", "0"), minimum=-1),
        inputs.parse_wait(parameters.get("wait", "0")),
        inputs.parse_integer("receipt_round", parameters.get("receipt_round", "0")),
    )


def _parse_query(query: str) -> dict[str, str]:
    """The first of a repeated parameter counts."""
    return dict(reversed(parse_qsl(query, keep_blank_values=True)))
