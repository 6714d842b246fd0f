"""Turns every failure into an RFC 9457 problem document."""

import logging

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from protoblend.node.frontend.context import NODE
from protoblend.node.frontend.responses import encode_problem
from protoblend.node.gateway.messages import Failure
from protoblend.protocol.errors import ErrorCode, ProblemError

logger = logging.getLogger(__name__)


@web.middleware
async def report_problems(request: web.Request, handler: Handler) -> web.StreamResponse:
    headers: dict[str, str] = {}
    try:
        return await handler(request)
    except ProblemError as error:
        return _create_problem_response(request, error, {})
    except web.HTTPNotFound:
        code, detail = ErrorCode.NOT_FOUND, f"there is no route {request.path[:200]!r}"
    except web.HTTPMethodNotAllowed as error:
        headers[hdrs.ALLOW] = error.headers[hdrs.ALLOW]
        code, detail = ErrorCode.METHOD_NOT_ALLOWED, f"this path allows {headers[hdrs.ALLOW]}"
    except Exception:
        logger.exception("%s %r failed", request.method, request.path[:200])
        code, detail = ErrorCode.INTERNAL_ERROR, "see this node's log"
    return _create_problem_response(request, ProblemError(code, detail), headers)


def _create_problem_response(
    request: web.Request, error: ProblemError, headers: dict[str, str]
) -> web.Response:
    code = error.code
    if request.path.startswith("/v1/") or code is ErrorCode.INTERNAL_ERROR:
        request.app[NODE].metrics.refusals.labels(code.value).inc()
    problem_headers, body = encode_problem(Failure.from_error(error))
    return web.Response(body=body, status=code.status, headers=problem_headers | headers)
