"""Recorded HTTP requests that go to a different node each time. It shares no logic with the SDK."""

import asyncio
import math
import random
import ssl
import time
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple, TypeVar

import aiohttp
import msgspec

from protoblend.protocol.deltas import BASE_UPLOAD_HEADER, UPLOAD_DIGEST_HEADER, encode_delta
from protoblend.protocol.errors import ErrorCode, decode_problem
from protoblend.protocol.limits import MIN_SHED_DELAY_SECONDS
from protoblend.protocol.messages import JSON_MEDIA_TYPE, MSGPACK_MEDIA_TYPE, RETRY_HERE_HEADER
from protoblend.protocol.uploads import compute_upload_digest, decode_upload
from protoblend.site.client.transport import Attempt, Observer

_Answer = TypeVar("_Answer")

# How long a node is left out after an attempt on it got no answer.
_EXCLUSION_SECONDS = 5.0
_MAX_RETRY_DELAY_SECONDS = 1.0
# The backoff after a sign of overload: a slow failure, or the advice to retry on the same node.
_MIN_OVERLOAD_DELAY_SECONDS, _MAX_OVERLOAD_DELAY_SECONDS = 2.0, 15.0
# A node holds a request for up to 30 s while it computes the blend.
_MAX_TIMEOUT_SECONDS = 35.0


class DeltaBase(NamedTuple):
    round: int
    sequence: int
    # The canonical form of that upload.
    payload: bytes


class RoundRobinSession:
    """Keeps connections alive and uses the nodes in rotation, from a random one on.

    Without `backs_off`, it ignores every sign of overload, and retries within a second. With
    `retry_delay_seconds`, both that delay and the timeout are constant.
    """

    def __init__(
        self,
        urls: Sequence[str],
        ssl_context: ssl.SSLContext,
        observer: Observer,
        media_type: str = MSGPACK_MEDIA_TYPE,
        initial_timeout_seconds: float = 10.0,
        backs_off: bool = True,
        retry_delay_seconds: float | None = None,
    ) -> None:
        self._retry_delay_seconds = retry_delay_seconds
        self._backs_off = backs_off
        self.media_type = media_type
        self._urls = random.sample(urls, len(urls))
        self._ssl_context = ssl_context
        self._observer = observer
        self._initial_timeout_seconds = initial_timeout_seconds
        self._failure_times = dict.fromkeys(urls, -math.inf)
        self._session: aiohttp.ClientSession | None = None

    async def send_until_answered(
        self,
        site_id: str,
        token: str,
        path: str,
        body: bytes | None = None,
        *,
        final_codes: Collection[str] = (),
        base: DeltaBase | None = None,
    ) -> Attempt:
        """GET `path`, or PUT `body`, until a node answers with success or one of `final_codes`."""
        delay_seconds, timeout_seconds = 0.02, self._initial_timeout_seconds
        start_time, url = time.monotonic(), None
        while True:
            attempt = await self.send_request(
                site_id, token, path, body, timeout_seconds, base, url
            )
            if attempt.status in (200, 201, 204) or read_problem_code(attempt) in final_codes:
                return attempt
            if base and read_problem_code(attempt) == ErrorCode.BASE_UPLOAD_MISSING:
                base = None
            if self._retry_delay_seconds is not None:
                await asyncio.sleep(self._retry_delay_seconds)
                continue
            if attempt.error == "timeout":
                timeout_seconds = min(2 * timeout_seconds, _MAX_TIMEOUT_SECONDS)
            retries_here = self._backs_off and RETRY_HERE_HEADER in attempt.headers
            url = attempt.node_url if retries_here else None
            is_slow = attempt.duration_seconds >= MIN_SHED_DELAY_SECONDS
            if retries_here or (self._backs_off and attempt.error and is_slow):
                retry_after_seconds = int(attempt.headers.get("Retry-After", 0))
                limit_seconds = max(
                    (time.monotonic() - start_time) / 3, _MIN_OVERLOAD_DELAY_SECONDS
                )
                limit_seconds = min(limit_seconds, _MAX_OVERLOAD_DELAY_SECONDS)
                await asyncio.sleep(retry_after_seconds + random.uniform(0, limit_seconds))
            else:
                await asyncio.sleep(random.uniform(0, delay_seconds))
                delay_seconds = min(2 * delay_seconds, _MAX_RETRY_DELAY_SECONDS)

    async def send_request(
        self,
        site_id: str,
        token: str,
        path: str,
        body: bytes | None,
        timeout_seconds: float,
        base: DeltaBase | None = None,
        url: str | None = None,
    ) -> Attempt:
        """Make one attempt and report it to the observer, also if it is cancelled.

        With `base`, a delta is sent, and the attempt still holds the whole `body`.
        """
        url = url or self._choose_url()
        method = "PUT" if body else "GET"
        request_headers = {"Authorization": f"Bearer {token}", "Accept": self.media_type}
        if body:
            request_headers["Content-Type"] = self.media_type
        data = body
        if body and base:
            request_headers[BASE_UPLOAD_HEADER] = f"{base.round}/{base.sequence}"
            upload = decode_upload(body, self.media_type)
            request_headers[UPLOAD_DIGEST_HEADER] = compute_upload_digest(upload)
            data = encode_delta(body, base.payload)
        headers: Mapping[str, str] = {}
        status, content = None, b""
        error: str | None = "cancelled"
        started_at, started_monotonic = time.time(), time.monotonic()
        try:
            async with (
                asyncio.timeout(timeout_seconds),
                self._get_session().request(
                    method, url + path, data=data, headers=request_headers, allow_redirects=False
                ) as response,
            ):
                content = await response.read()
            status, headers, error = response.status, response.headers, None
        except (aiohttp.ClientError, OSError) as exception:
            error = "timeout" if isinstance(exception, TimeoutError) else type(exception).__name__
            self._failure_times[url] = time.monotonic()
        finally:
            attempt = Attempt(
                site_id=site_id,
                method=method,
                node_url=url,
                path=path,
                request_body=body,
                started_at=started_at,
                finished_at=time.time(),
                started_monotonic=started_monotonic,
                finished_monotonic=time.monotonic(),
                status=status,
                headers=headers,
                body=content,
                error=error,
            )
            self._observer(attempt)
        return attempt

    def decode_answer(self, attempt: Attempt, answer_type: type[_Answer]) -> _Answer:
        codec = msgspec.json if self.media_type == JSON_MEDIA_TYPE else msgspec.msgpack
        answer: _Answer = codec.decode(attempt.body, type=answer_type)
        return answer

    async def close(self) -> None:
        """Close every connection. The next request opens a new one."""
        if self._session:
            session, self._session = self._session, None
            await session.close()

    def _choose_url(self) -> str:
        failed_before = time.monotonic() - _EXCLUSION_SECONDS
        url = min(self._urls, key=lambda url: max(self._failure_times[url], failed_before))
        self._urls.remove(url)
        self._urls.append(url)
        return url

    def _get_session(self) -> aiohttp.ClientSession:
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(
                    ssl=self._ssl_context, limit=0, keepalive_timeout=1800
                ),
                cookie_jar=aiohttp.DummyCookieJar(),
            )
        return self._session


def format_upload_path(site_id: str, round_number: int, sequence: int) -> str:
    return f"/v1/sites/{site_id}/rounds/{round_number}/uploads/{sequence}"


def read_problem_code(attempt: Attempt) -> str:
    """Return the code of the attempt's problem document, or "" if it has none."""
    problem = decode_problem(attempt.body)
    return problem.code if problem else ""
