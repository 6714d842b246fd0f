"""Turns every failure into an RFC 9457 problem document."""

import logging

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler, Middleware
from prometheus_client import Counter

from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.serving.http.responses import encode_problem
from protoblend.serving.ipc.messages import Failure

logger = logging.getLogger(__name__)


def create_problem_reporter(refusals: Counter) -> Middleware:
    """Return the middleware. `refusals` has the error code as its label."""

    @web.middleware
    async def report_problems(request: web.Request, handler: Handler) -> web.StreamResponse:
        headers: dict[str, str] = {}
        try:
            return await handler(request)
        except ProblemError as error:
            problem = error
        except web.HTTPNotFound:
            problem = ProblemError(ErrorCode.NOT_FOUND, f"there is no route {request.path[:200]!r}")
        except web.HTTPMethodNotAllowed as error:
            allowed = headers[hdrs.ALLOW] = error.headers[hdrs.ALLOW]
            problem = ProblemError(ErrorCode.METHOD_NOT_ALLOWED, f"this path allows {allowed}")
        except Exception:
            logger.exception("%s %r failed", request.method, request.path[:200])
            problem = ProblemError(ErrorCode.INTERNAL_ERROR, "see this node's log")
        code = problem.code
        if request.path.startswith("/v1/") or code is ErrorCode.INTERNAL_ERROR:
            refusals.labels(code.value).inc()
        problem_headers, body = encode_problem(Failure.from_error(problem))
        return web.Response(body=body, status=code.status, headers=problem_headers | headers)

    return report_problems
