"""Calls to etcd's v3 JSON gateway, with failover between members."""

import asyncio
import itertools
import logging
import time
from collections.abc import Callable, Mapping
from typing import TypeVar

import aiohttp
import msgspec

from protoblend.commit_log.interface import CompactedError
from protoblend.protocol.errors import UnavailableError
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
# The member that answered last is tried first for this long. Then the nearest member is.
_PREFERENCE_SECONDS = 10.0


class _Versions(msgspec.Struct):
    etcdcluster: str


class EtcdClient:
    def __init__(
        self,
        session: aiohttp.ClientSession,
        get_urls: Callable[[], list[str]],
        get_stall_seconds: Callable[[], float] = lambda: 0.0,
    ) -> None:
        """`get_stall_seconds` says for how long this node itself may stall when it is healthy."""
        self._get_stall_seconds = get_stall_seconds
        self._session = session
        self._get_urls = get_urls
        self._preferred_url = ""
        self._preference_expiry_time = 0.0
        self._mean_latency_seconds = 0.0
        self._logged_causes: list[str] = []

    async def call(
        self,
        path: str,
        request: Mapping[str, object],
        response_type: type[_Response],
        validate: Callable[[_Response], object] = lambda response: None,
    ) -> _Response:
        """Send a request that is safe to repeat, until a member's answer passes `validate`."""
        failures: dict[str, str] = {}
        if time.monotonic() > self._preference_expiry_time:
            self._preferred_url = ""
            self._preference_expiry_time = time.monotonic() + _PREFERENCE_SECONDS

        async def attempt(url: str) -> tuple[str, _Response]:
            start_time = time.monotonic()
            try:
                response = await self.call_member(url, path, request, response_type)
                validate(response)
            except UnavailableError as error:
                failures[url] = error.detail
                raise
            self._record_latency(time.monotonic() - start_time)
            return url, response

        timeout_seconds = max(_TIMEOUT_SECONDS, self._get_stall_seconds())
        try:
            async with asyncio.timeout(timeout_seconds):
                while True:
                    urls = sorted(self._get_urls(), key=self._preferred_url.__ne__)
                    targets = itertools.islice(itertools.cycle(urls), _MAX_ATTEMPTS_IN_FLIGHT)
                    try:
                        self._preferred_url, response = await call_hedged(
                            attempt, targets, self._get_hedge_delay()
                        )
                        return response
                    except UnavailableError:
                        await asyncio.sleep(_RETRY_DELAY_SECONDS)
        except TimeoutError:
            raise self._create_timeout_error(
                timeout_seconds, sorted(set(failures.values()))
            ) from None

    async def get_cluster_version(self) -> str:
        """Return the oldest version that may join, such as "3.5.0". Raises `UnavailableError`."""

        async def get_version(url: str) -> str:
            return (
                await self._send_request(f"{url}/version", None, _Versions, _TIMEOUT_SECONDS)
            ).etcdcluster

        return await call_hedged(get_version, self._get_urls(), self._get_hedge_delay())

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
            async with (
                asyncio.timeout(timeout_seconds),
                self._session.request("GET" if data is None else "POST", url, data=data) as reply,
            ):
                body = await reply.read()
            if reply.status == 200:
                # The gateway writes 64-bit integers as strings.
                return msgspec.json.decode(body, type=response_type, strict=False)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise UnavailableError(f"etcd at {url}: {type(error).__name__}") from None
        if b"required revision has been compacted" in body:
            raise CompactedError
        raise UnavailableError(f"etcd at {url}: {body[:200].decode(errors='replace')}")

    def _create_timeout_error(self, timeout_seconds: float, causes: list[str]) -> UnavailableError:
        """`protoblend status` shows the message, so transport errors are only logged."""
        if causes and causes != self._logged_causes:
            self._logged_causes = causes
            logger.warning("no etcd member completed a call: %s", "; ".join(causes))
        if any("database space exceeded" in cause for cause in causes):
            return UnavailableError("the commit log is full (etcd's NOSPACE alarm)")
        summary = f"a majority of aggregators did not answer within {timeout_seconds:.3g} s"
        rejections = [cause for cause in causes if not cause.startswith("etcd at ")]
        return UnavailableError("; ".join([summary, *rejections]))

    def _record_latency(self, seconds: float) -> None:
        error_seconds = min(seconds, _MAX_HEDGE_DELAY_SECONDS) - self._mean_latency_seconds
        self._mean_latency_seconds += _LATENCY_SMOOTHING * error_seconds

    def _get_hedge_delay(self) -> float:
        seconds = _HEDGE_LATENCY_FACTOR * self._mean_latency_seconds
        return min(max(seconds, _MIN_HEDGE_DELAY_SECONDS), _MAX_HEDGE_DELAY_SECONDS)
