"""One SDK site in virtual time, whose nodes lose power. One of them may be paused afterwards.

The model has what loopback tests lack: connections that die without a reset, and handshakes that
an overloaded node delays or sheds.
"""

import asyncio
import contextlib
import math
import random
import time
from dataclasses import dataclass
from types import SimpleNamespace
from urllib.parse import parse_qsl, urlsplit

import msgspec

from protoblend.protocol.blends import Blend
from protoblend.protocol.errors import UnavailableError
from protoblend.protocol.messages import OWNERS_HEADER, RETRY_HERE_HEADER, CurrentRound
from protoblend.serving.http.responses import encode_problem
from protoblend.serving.ipc.messages import Failure
from protoblend.site.client import transport
from protoblend.site.client.connections import ConnectionOpener
from protoblend.site.client.failover import Dispatcher
from protoblend.site.client.polling import BlendPoll
from protoblend.site.client.routing import NodeRanking
from protoblend.site.client.schedule import RoundSchedule
from protoblend.site.client.state import SiteState
from protoblend.site.client.timing import LatencyEstimate
from tests.support.virtual_time import run_in_virtual_time

URLS = tuple(f"https://node{index}" for index in range(3))
CLOSE_TIME = 300.0
_BOOT_SECONDS, _START_SECONDS, _COMPUTE_SECONDS, _TAKEOVER_SECONDS = 2.0, 5.0, 2.0, 3.0
_STEP_SECONDS = 0.1


@dataclass
class Outage:
    power_off_time: float
    # From then on, a host answers packets.
    power_on_time: float
    # For this long after the start, `shed_fraction` of the handshakes fail, and all are slow.
    overload_seconds: float = 0.0
    shed_fraction: float = 0.0
    paused_url: str = ""
    pause_time: float = 0.0
    expected_blend_seconds: float = 0.3
    # The site's latency in its earlier rounds, if it has had one.
    usual_seconds: float | None = None
    # The nodes that lose power, which include the site's owner and standby, and the others.
    urls: tuple[str, ...] = URLS
    surviving_urls: tuple[str, ...] = ()

    @property
    def ready_time(self):
        return 0.0 if self.surviving_urls else self.power_on_time + _START_SECONDS


async def sleep_until(is_met):
    while not is_met():
        await asyncio.sleep(_STEP_SECONDS)


class SimulatedTransport:
    def __init__(self, outage):
        self.attempts = []
        self._outage = outage
        self._idle_connections = {url: [] for url in outage.urls + outage.surviving_urls}

    async def close_connections(self, kept_urls=()):
        for url in self._idle_connections.keys() - kept_urls:
            self._idle_connections[url].clear()

    async def send_request(self, url, method, path, body, timeout_seconds, headers):
        attempt = SimpleNamespace(node_url=url, path=path, status=None, headers={}, body=b"")
        start_time, attempt.error = time.monotonic(), "cancelled"
        try:
            async with asyncio.timeout(timeout_seconds):
                attempt.status, attempt.headers, attempt.body = await self._exchange(url, path)
                attempt.error = None
        except OSError as error:
            attempt.error = "timeout" if isinstance(error, TimeoutError) else repr(error)
        finally:
            attempt.duration_seconds = time.monotonic() - start_time
            self.attempts.append((start_time, attempt))
        return attempt

    async def _exchange(self, url, path):
        """As aiohttp does, this repeats a request once after its connection has been reset."""
        with contextlib.suppress(BrokenPipeError):
            return await self._use_connection(url, path)
        return await self._use_connection(url, path)

    async def _use_connection(self, url, path):
        outage, idle = self._outage, self._idle_connections[url]
        connection = idle.pop() if idle else await self._connect(url)
        connection.probe_time = math.inf if self._is_alive(connection) else time.monotonic()

        def set_option(level, name, value):
            connection.probe_time = min(connection.probe_time, time.monotonic() + 4)

        transport._request_sockets[asyncio.current_task()] = SimpleNamespace(setsockopt=set_option)
        query, start_time = dict(parse_qsl(urlsplit(path).query)), time.monotonic()
        while True:
            await asyncio.sleep(_STEP_SECONDS)
            if not self._is_alive(connection):
                if time.monotonic() > max(connection.probe_time, outage.power_on_time + 2):
                    raise BrokenPipeError
            elif not self._is_paused(url) and (response := self._answer(path, query, start_time)):
                idle.append(connection)
                return response

    async def _connect(self, url):
        outage = self._outage
        async with asyncio.timeout(transport.CONNECT_TIMEOUT_SECONDS):
            await sleep_until(lambda: self._has_power(url))
            seconds = time.monotonic() - outage.power_on_time
            if 0 <= seconds < _BOOT_SECONDS:
                raise ConnectionRefusedError
            is_overloaded = 0 <= seconds < outage.overload_seconds
            await asyncio.sleep(random.uniform(1, 7) if is_overloaded else _STEP_SECONDS)
            await sleep_until(lambda: not self._is_paused(url))
            if is_overloaded and random.random() < outage.shed_fraction:
                raise ConnectionResetError
        return SimpleNamespace(url=url, open_time=time.monotonic())

    def _has_power(self, url):
        outage = self._outage
        is_outage = outage.power_off_time <= time.monotonic() < outage.power_on_time
        return not is_outage or url in outage.surviving_urls

    def _is_alive(self, connection):
        outage = self._outage
        is_older = connection.open_time < outage.power_on_time <= time.monotonic()
        return self._has_power(connection.url) and not is_older

    def _is_paused(self, url, delay_seconds=0.0):
        outage = self._outage
        return url == outage.paused_url and time.monotonic() > outage.pause_time + delay_seconds

    def _answer(self, path, query, start_time):
        """Return the status, the headers and the body, or None while the request is held."""
        outage, now = self._outage, time.monotonic()
        if outage.power_on_time < now < outage.ready_time:
            headers, body = encode_problem(Failure.from_error(UnavailableError("starting")))
            return 503, headers | {RETRY_HERE_HEADER: "1"}, body
        close_time = CLOSE_TIME
        if outage.power_off_time < CLOSE_TIME + _COMPUTE_SECONDS:
            close_time = max(CLOSE_TIME, outage.ready_time)
        urls = filter(self._has_power, self._idle_connections)
        urls = [url for url in urls if not self._is_paused(url, _TAKEOVER_SECONDS)]
        headers = {OWNERS_HEADER: ",".join(urls[:2])}
        if "/blend" not in path:
            is_closed = now >= close_time
            seconds = CLOSE_TIME * (1 + is_closed) - now
            current = CurrentRound(
                1 + is_closed,
                0,
                max(0, seconds),
                1,
                outage.expected_blend_seconds,
                now - is_closed * CLOSE_TIME,
            )
            return 200, headers, msgspec.msgpack.encode(current)
        if now > close_time + _COMPUTE_SECONDS:
            return 200, headers, msgspec.msgpack.encode(Blend("site", 1, "", "", (), b"", ()))
        if close_time > now > start_time + int(query["wait"]):
            return 204, headers, b""
        return None


def simulate_outage(outage):
    """Return the seconds to the blend since the close or the later start, and the attempts."""

    async def wait_for_blend():
        dispatcher = Dispatcher(network, NodeRanking(outage.urls + outage.surviving_urls))
        schedule, latency = RoundSchedule(dispatcher, SiteState(None, {})), LatencyEstimate()
        if outage.usual_seconds is not None:
            latency.add_sample(outage.usual_seconds)
        await asyncio.sleep(CLOSE_TIME - 150)
        opener = ConnectionOpener(dispatcher.ranking, schedule)
        await BlendPoll(dispatcher, schedule, opener, latency, 1).wait_for_blend("site")
        return time.monotonic() - max(CLOSE_TIME, outage.ready_time)

    network = SimulatedTransport(outage)
    return run_in_virtual_time(wait_for_blend()), network.attempts


def draw_outage(seed, expected_blend_seconds, overload_seconds, shed_fraction=0.5):
    """`seed` also decides the SDK's delays. The nodes start within 40 s of the close."""
    random.seed(seed)
    power_on_time = CLOSE_TIME + random.uniform(-40, 40)
    return Outage(
        power_off_time=min(power_on_time - random.uniform(5, 40), CLOSE_TIME + 1),
        power_on_time=power_on_time,
        overload_seconds=overload_seconds,
        shed_fraction=shed_fraction,
        paused_url=random.choice(URLS),
        pause_time=power_on_time + random.uniform(_BOOT_SECONDS, 30),
        expected_blend_seconds=expected_blend_seconds,
        usual_seconds=random.choice([None, _COMPUTE_SECONDS]),
    )
