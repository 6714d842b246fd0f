"""Single HTTP requests over kept-alive TLS connections.

Invariant: the token only travels over a connection whose certificate and host name were verified.
URLs must be HTTPS, the context must verify, and neither redirects nor proxy variables are followed.
An explicit proxy only tunnels that connection.
"""

import asyncio
import contextlib
import socket
import struct
import time
import weakref
from collections.abc import Callable, Collection, Mapping
from typing import Any
from urllib.parse import urlsplit

import aiohttp
import msgspec

from protoblend.protocol.deltas import UPLOAD_DIGEST_HEADER
from protoblend.protocol.messages import MSGPACK_MEDIA_TYPE
from protoblend.site.client.cutoffs import CutoffConnector
from protoblend.site.client.resolver import DaemonResolver
from protoblend.site.client.tls import CertificateAuthority, resolve_ssl_context, update_date_check
from protoblend.site.client.tokens import TokenSource, parse_token, read_token

# Covers the TLS handshake, which queues at a node when many sites reconnect at once.
CONNECT_TIMEOUT_SECONDS = 10.0
# Longer than a default round, so that the standby connection is opened only once, and shorter than
# a node's idle timeout.
KEEPALIVE_SECONDS = 1500.0
# Probes for `enable_keepalive`. Not every system has each option.
_KEEPALIVE_OPTIONS = {"TCP_KEEPIDLE": 4, "TCP_KEEPINTVL": 2, "TCP_KEEPCNT": 4}

# The socket and the transport of each task whose request has been sent.
_request_sockets = weakref.WeakKeyDictionary[asyncio.Task[Any], socket.socket]()
_request_transports = weakref.WeakKeyDictionary[asyncio.Task[Any], asyncio.Transport]()
# Of each task whose request is in flight.
_request_timeouts: dict[asyncio.Task[Any], asyncio.Timeout] = {}


class Attempt(msgspec.Struct, frozen=True, kw_only=True):
    """One HTTP request and how it ended. It never contains the token."""

    site_id: str
    method: str
    node_url: str
    # Includes the query.
    path: str
    request_body: bytes | None
    # `time.time()`, for observers only: the SDK never reads the wall clock to decide anything.
    started_at: float
    finished_at: float
    started_monotonic: float
    finished_monotonic: float
    # None if there was no complete response; `error` then says why.
    status: int | None
    headers: Mapping[str, str]
    body: bytes
    error: str | None
    # If `request_body` is a delta: the hex digest of the upload that it expands to.
    upload_digest: str | None = None

    @property
    def duration_seconds(self) -> float:
        return self.finished_monotonic - self.started_monotonic


Observer = Callable[[Attempt], None]


class _Response(aiohttp.ClientResponse):
    """aiohttp shows a request's connection only here, until the response arrives."""

    async def start(self, connection: aiohttp.connector.Connection) -> aiohttp.ClientResponse:
        if connection.transport and (task := asyncio.current_task()):
            _request_sockets[task] = connection.transport.get_extra_info("socket")
            _request_transports[task] = connection.transport
        return await super().start(connection)


def is_request_sent(task: asyncio.Task[Attempt] | None) -> bool:
    """Return False while the request of `task` waits for its connection."""
    return task in _request_sockets


def enable_keepalive(task: asyncio.Task[Attempt]) -> None:
    """Make the request of `task` fail if its host is down, or has restarted without a reset."""

    def set_options(_: object = None) -> None:
        # uvloop raises `ValueError` for a closed socket.
        with contextlib.suppress(OSError, ValueError):
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, not task.done())
            for name, value in _KEEPALIVE_OPTIONS.items():
                if option := getattr(socket, name, None):
                    connection.setsockopt(socket.IPPROTO_TCP, option, value)

    if _request_sockets.get(task) is not None:
        connection = _request_sockets[task]
        set_options()
        task.add_done_callback(set_options)


def expire_request(task: asyncio.Task[Attempt]) -> None:
    """Make the request of `task` time out now. After a disconnection, aiohttp would resend it."""
    if (timeout := _request_timeouts.get(task)) and not timeout.expired():
        timeout.reschedule(0)


def _reset_connection(task: asyncio.Task[Attempt]) -> None:
    """Discard the rest of a request's body, which the kernel would still send after a close."""
    if task in _request_transports and _request_sockets[task] is not None:
        with contextlib.suppress(OSError, ValueError):
            zero_linger = struct.pack("ii", 1, 0)
            _request_sockets[task].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, zero_linger)
        # In some Python versions, a closed TLS transport raises `AttributeError`.
        with contextlib.suppress(AttributeError):
            _request_transports[task].abort()


def _parse_proxy_url(url: str) -> str:
    with contextlib.suppress(ValueError):
        parts = urlsplit(url.strip())
        if parts.scheme == "http" and parts.hostname and parts.port != 0:
            return parts.geturl()
    # The URL may hold a password, so the message does not repeat it.
    raise ValueError("proxy must have the form http://[USER:PASSWORD@]HOST[:PORT]")


class Transport:
    """One site's connections. Each node has its own pool, so it can be closed separately."""

    def __init__(
        self,
        site_id: str,
        token: TokenSource,
        ca: CertificateAuthority,
        observer: Observer | None,
        proxy: str | None,
        cutoff_times: dict[str, int],
    ) -> None:
        self._cutoff_times = cutoff_times
        self._token = token if callable(token) else parse_token(token)
        self._proxy = _parse_proxy_url(proxy) if proxy else None
        self._ssl_context = resolve_ssl_context(ca)
        self._site_id = site_id
        self._observer = observer
        self._sessions: dict[str, aiohttp.ClientSession] = {}

    async def send_request(
        self,
        node_url: str,
        method: str,
        path: str,
        body: bytes | None,
        timeout_seconds: float,
        extra_headers: Mapping[str, str] | None = None,
    ) -> Attempt:
        """Make one request and report it to the observer. A network failure is not raised."""
        # Not among the session's headers, which aiohttp also sends to a proxy in plain text.
        request_headers = {
            "Authorization": f"Bearer {read_token(self._token)}",
            "Accept": MSGPACK_MEDIA_TYPE,
            **({"Content-Type": MSGPACK_MEDIA_TYPE} if body else {}),
            **(extra_headers or {}),
        }
        update_date_check(self._ssl_context)
        started_at, started_monotonic = time.time(), time.monotonic()
        status, content = None, b""
        headers: Mapping[str, str] = {}
        error: str | None = "cancelled"
        task = asyncio.current_task()
        assert task is not None
        # That of the task's previous request may serve another task by now.
        _request_transports.pop(task, None)
        try:
            async with (
                asyncio.timeout(None) as _request_timeouts[task],
                self._get_session(node_url).request(
                    method,
                    node_url + path,
                    data=body,
                    headers=request_headers,
                    proxy=self._proxy,
                    allow_redirects=False,
                    timeout=aiohttp.ClientTimeout(timeout_seconds, connect=CONNECT_TIMEOUT_SECONDS),
                ) as response,
            ):
                content = await response.read()
                status, headers, error = response.status, response.headers, None
        except TimeoutError:
            error = "timeout"
            if body:
                _reset_connection(task)
        except aiohttp.ClientHttpProxyError as exception:
            error = f"the proxy answered {exception.status} {exception.message}"
        except aiohttp.ClientResponseError as exception:
            # The repr of this exception includes the request headers.
            error = f"invalid HTTP response: {exception.message}"
        except (aiohttp.ClientError, OSError) as exception:
            error = str(getattr(exception, "os_error", exception)) or type(exception).__name__
        finally:
            _request_timeouts.pop(task, None)
            attempt = Attempt(
                site_id=self._site_id,
                method=method,
                node_url=node_url,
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
                upload_digest=(extra_headers or {}).get(UPLOAD_DIGEST_HEADER),
            )
            if self._observer:
                self._observer(attempt)
        return attempt

    async def close_connections(self, kept_urls: Collection[str] = ()) -> None:
        """Close the connections to every node that is not in `kept_urls`."""
        sessions = [self._sessions.pop(url) for url in list(self._sessions) if url not in kept_urls]
        for session in sessions:
            await session.close()

    def _get_session(self, node_url: str) -> aiohttp.ClientSession:
        if node_url not in self._sessions:
            self._sessions[node_url] = aiohttp.ClientSession(
                connector=CutoffConnector(
                    self._cutoff_times,
                    ssl=self._ssl_context,
                    keepalive_timeout=KEEPALIVE_SECONDS,
                    resolver=DaemonResolver(),
                ),
                skip_auto_headers=("User-Agent", "Accept-Encoding"),
                response_class=_Response,
                cookie_jar=aiohttp.DummyCookieJar(),
            )
        return self._sessions[node_url]
