"""Calls to etcd's v3 JSON gateway, with failover between members."""

import asyncio
import contextlib
import itertools
import logging
import time
from collections.abc import Awaitable, Callable, Mapping
from typing import TypeVar

import msgspec

from protoblend.control.log.interface import CompactedError
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.replication.http_client import HttpClient
from protoblend.runtime.hedging import call_hedged

logger = logging.getLogger(__name__)

_Response = TypeVar("_Response")

# A call in flight when the leader stops hangs for 7 s, so a new one starts long before that.
_MIN_HEDGE_DELAY_SECONDS = 0.25
# When every call is slow, a fixed delay would multiply the load, so it follows the latency.
_MAX_HEDGE_DELAY_SECONDS = 1.0
_HEDGE_LATENCY_FACTOR = 3.0
_LATENCY_SMOOTHING = 0.125
_MAX_ATTEMPTS_IN_FLIGHT = 10
_RETRY_DELAY_SECONDS = 0.2
_TIMEOUT_SECONDS = 3.0
# A member that another has overtaken is tried last for up to this long.
_PREFERENCE_SECONDS = 10.0
_QUOTA_MESSAGE = "database space exceeded"
# etcd's and its gateway's refusals of a request that no member would accept.
_SIZE_MESSAGES = b"request is too large", b"grpc: received message larger than max"
# gRPC's CANCELLED, UNKNOWN, DEADLINE_EXCEEDED and UNAVAILABLE, which a lost majority causes.
_OUTAGE_CODES = 1, 2, 4, 14


class _ErrorReply(msgspec.Struct):
    code: int
    message: str


class _Versions(msgspec.Struct):
    etcdcluster: str


class EtcdClient:
    def __init__(self, client: HttpClient, get_urls: Callable[[], list[str]]) -> None:
        self._client = client
        self._get_urls = get_urls
        self._slow_urls: set[str] = set()
        self._preference_expiry_time = 0.0
        self._mean_latency_seconds = 0.0
        self._logged_causes: list[str] = []

    def select_members(self, get_urls: Callable[[], list[str]]) -> "EtcdClient":
        """Return a client for other members, on the same connections."""
        return EtcdClient(self._client, get_urls)

    async def call(
        self,
        path: str,
        request: Mapping[str, object],
        response_type: type[_Response],
        validate: Callable[[_Response], object] = lambda response: None,
    ) -> _Response:
        """Send a request that is safe to repeat, until a member's answer passes `validate`."""
        (response,) = await self.call_members(1, path, request, response_type, validate)
        return response

    async def call_members(
        self,
        member_count: int,
        path: str,
        request: Mapping[str, object],
        response_type: type[_Response],
        validate: Callable[[_Response], object],
    ) -> list[_Response]:
        """Like `call`, but return the answers of `member_count` different members."""
        return await self._collect_responses(
            member_count, lambda url: self.call_member(url, path, request, response_type), validate
        )

    async def read_ranges(
        self,
        ranges: list[dict[str, object]],
        response_type: type[_Response],
        validate: Callable[[_Response], object],
    ) -> _Response:
        """Like `call`, for a transaction of `ranges`, each of which names its revision."""

        async def read_from_member(url: str) -> _Response:
            request = {"success": [{"request_range": item} for item in ranges]}
            try:
                return await self.call_member(url, "kv/txn", request, response_type)
            except UnavailableError as error:
                if _QUOTA_MESSAGE not in error.detail:
                    raise
            # Before 3.4.20 and 3.5.7, etcd refuses even a read-only transaction above its quota.
            results = [await self.call_member(url, "kv/range", item, dict) for item in ranges]
            responses = [{"response_range": result} for result in results]
            fields = {"header": results[-1].get("header"), "responses": responses}
            return msgspec.convert(fields, response_type, strict=False)

        (response,) = await self._collect_responses(1, read_from_member, validate)
        return response

    async def _collect_responses(
        self,
        member_count: int,
        call_url: Callable[[str], Awaitable[_Response]],
        validate: Callable[[_Response], object],
    ) -> list[_Response]:
        responses: dict[str, _Response] = {}
        failures: dict[str, str] = {}
        first_urls: set[str] = set()
        is_complete = asyncio.get_running_loop().create_future()
        if time.monotonic() > self._preference_expiry_time:
            self._slow_urls.clear()
            self._preference_expiry_time = time.monotonic() + _PREFERENCE_SECONDS

        async def attempt(url: str) -> None:
            start_time = time.monotonic()
            if url not in responses:
                try:
                    response = await call_url(url)
                    # The member may have restarted since the call began.
                    if url not in self._get_urls():
                        raise UnavailableError(f"etcd at {url} is no longer in use")
                    validate(response)
                except UnavailableError as error:
                    failures[url] = error.detail
                    raise
                self._record_latency(time.monotonic() - start_time)
            if url in responses:
                raise UnavailableError(f"etcd at {url} has already answered")
            responses[url] = response
            if len(responses) == member_count:
                is_complete.set_result(None)

        async def add_response(index: int) -> None:
            """Try the member at `index`, then those at which no concurrent call starts."""
            while True:
                urls = sorted(self._get_urls(), key=self._slow_urls.__contains__)
                urls = list(dict.fromkeys(urls[index : index + 1] + urls[member_count:] + urls))
                first_urls.update(urls[:1])
                targets = itertools.islice(itertools.cycle(urls), _MAX_ATTEMPTS_IN_FLIGHT)
                try:
                    return await call_hedged(attempt, targets, self._get_hedge_delay())
                except UnavailableError:
                    await asyncio.sleep(_RETRY_DELAY_SECONDS)

        pending: set[asyncio.Future[None]] = {is_complete}
        pending.update(asyncio.create_task(add_response(index)) for index in range(member_count))
        try:
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                while not is_complete.done():
                    done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                    for future in done:
                        future.result()
        except TimeoutError:
            raise self._create_timeout_error(sorted(set(failures.values()))) from None
        finally:
            for future in pending - {is_complete}:
                future.cancel()
        self._slow_urls = self._slow_urls.union(first_urls).difference(responses)
        return list(responses.values())[:member_count]

    async def get_cluster_version(self) -> str:
        """Return the oldest version that may join, such as "3.5.0". Raises `UnavailableError`."""

        async def get_version(url: str) -> str:
            return (
                await self._send_request(f"{url}/version", None, _Versions, _TIMEOUT_SECONDS)
            ).etcdcluster

        return await call_hedged(get_version, self._get_urls(), self._get_hedge_delay())

    async def is_reachable(self, url: str) -> bool:
        """Return whether a member answers promptly at `url`, which may be that of its peer port."""
        with contextlib.suppress(UnavailableError):
            await self._send_request(f"{url}/version", None, _Versions, _MAX_HEDGE_DELAY_SECONDS)
            return True
        return False

    async def call_member(
        self,
        url: str,
        path: str,
        request: Mapping[str, object],
        response_type: type[_Response],
        timeout_seconds: float = 2 * _TIMEOUT_SECONDS,
    ) -> _Response:
        """Send one request to one member."""
        body = msgspec.json.encode(request)
        return await self._send_request(f"{url}/v3/{path}", body, response_type, timeout_seconds)

    async def _send_request(
        self, url: str, data: bytes | None, response_type: type[_Response], timeout_seconds: float
    ) -> _Response:
        try:
            status, body = await self._client.send_request(url, data, timeout_seconds)
            if status == 200:
                # The gateway writes 64-bit integers as strings.
                return msgspec.json.decode(body, type=response_type, strict=False)
        except UnavailableError as error:
            raise UnavailableError(f"etcd at {url}: {error.detail}") from None
        except msgspec.DecodeError as error:
            raise UnavailableError(f"etcd at {url}: {type(error).__name__}") from None
        if b"required revision has been compacted" in body:
            raise CompactedError
        if any(message in body for message in _SIZE_MESSAGES):
            raise ProblemError(
                ErrorCode.CHANGE_REFUSED, "the change exceeds etcd's size limit for one log entry"
            )
        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
            reply = msgspec.json.decode(body, type=_ErrorReply)
            if reply.code not in _OUTAGE_CODES:
                raise UnavailableError(f"etcd refused the request: {reply.message[:200]}")
        raise UnavailableError(f"etcd at {url}: {body[:200].decode(errors='replace')}")

    def _create_timeout_error(self, causes: list[str]) -> UnavailableError:
        """`protoblend status` shows the message, so transport errors are only logged."""
        if causes and causes != self._logged_causes:
            self._logged_causes = causes
            logger.warning("no etcd member completed a call: %s", "; ".join(causes))
        if any(_QUOTA_MESSAGE in cause for cause in causes):
            return UnavailableError("the commit log is full (etcd's NOSPACE alarm)")
        summary = f"a majority of aggregators did not answer within {_TIMEOUT_SECONDS:g} s"
        rejections = [cause for cause in causes if not cause.startswith("etcd at ")]
        return UnavailableError("; ".join([summary, *rejections]))

    def _record_latency(self, seconds: float) -> None:
        error_seconds = min(seconds, _MAX_HEDGE_DELAY_SECONDS) - self._mean_latency_seconds
        self._mean_latency_seconds += _LATENCY_SMOOTHING * error_seconds

    def _get_hedge_delay(self) -> float:
        seconds = _HEDGE_LATENCY_FACTOR * self._mean_latency_seconds
        return min(max(seconds, _MIN_HEDGE_DELAY_SECONDS), _MAX_HEDGE_DELAY_SECONDS)
