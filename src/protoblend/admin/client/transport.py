"""Admin requests with failover between nodes."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Mapping, Sequence
from urllib.parse import urlsplit

import aiohttp
import msgspec

from protoblend.admin.client.tls import (
    create_client_context,
    get_certificate_name,
    save_cutoff_times,
)
from protoblend.config.cluster import Cluster
from protoblend.config.cutoffs import read_cutoff_times
from protoblend.protocol.admin import CLUSTER_HEADER, NodeAddress
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError, decode_problem
from protoblend.protocol.limits import MIN_SHED_DELAY_SECONDS
from protoblend.protocol.messages import JSON_MEDIA_TYPE
from protoblend.site.client.cutoffs import CutoffConnector, OutdatedCertificateError
from protoblend.site.client.tls import update_date_check

_CONNECT_TIMEOUT_SECONDS = 1.5
_RETRY_DELAY_SECONDS = 0.25

# A node, or the URL of a load balancer.
Target = NodeAddress | str


class NodeUnreachableError(UnavailableError):
    """No node of the cluster was reached, so the request had no effect."""

    def __init__(self, detail: str, *, is_timeout: bool) -> None:
        super().__init__(detail)
        self.is_timeout = is_timeout


class AdminTransport:
    """Each request has its own connection: a paused node then fails the TLS handshake within
    the connect timeout, and never receives a request that it could apply much later."""

    def __init__(
        self, cluster: Cluster, retry_seconds: float, outdated_names: Sequence[str]
    ) -> None:
        self._cluster = cluster
        nodes = sorted(cluster.nodes, key=lambda node: node.role != "aggregator")
        # A balancer comes second, for an operator who cannot reach the nodes themselves.
        self._targets: list[Target] = [nodes[0], *cluster.balancer_urls, *nodes[1:]]
        self._retry_seconds = retry_seconds
        self._context = create_client_context(cluster)
        self._cutoff_times = read_cutoff_times(cluster.directory)
        self._session = aiohttp.ClientSession(
            connector=CutoffConnector(
                self._cutoff_times,
                outdated_names,
                ssl=self._context,
                force_close=True,
            ),
            headers={
                "Authorization": f"Bearer {cluster.admin_token}",
                CLUSTER_HEADER: cluster.config.cluster_id,
            },
        )

    async def close(self) -> None:
        await self._session.close()
        # An operator's copy of the directory may be read-only.
        with contextlib.suppress(OSError):
            save_cutoff_times(self._cluster.directory, self._cutoff_times)

    async def request(
        self,
        method: str,
        path: str,
        message: object = None,
        *,
        nodes: Sequence[NodeAddress] | None = None,
        timeout_seconds: float = 20.0,
        is_idempotent: bool = True,
        headers: Mapping[str, str] = {},
    ) -> bytes:
        """Return the first successful response body from `nodes` (default: every node).

        Raises `ProblemError` for a refusal, and `UnavailableError` if no node can answer.
        """
        deadline = time.monotonic() + self._retry_seconds
        for pass_number in itertools.count(1):
            errors: dict[str, ProblemError] = {}
            for node in list(nodes or self._targets):
                name = node if isinstance(node, str) else node.name
                connect_timeout_seconds = pass_number * _CONNECT_TIMEOUT_SECONDS
                try:
                    body = await self.request_once(
                        node,
                        method,
                        path,
                        message,
                        timeout_seconds,
                        connect_timeout_seconds,
                        headers,
                    )
                except ProblemError as error:
                    if error.code.status < 500 and error.code != ErrorCode.RATE_LIMITED:
                        raise
                    if not is_idempotent and not isinstance(error, NodeUnreachableError):
                        raise UnavailableError(
                            f"{name} may or may not have applied the change "
                            f"({error.detail}); run the command again"
                        ) from None
                    errors[name] = error
                else:
                    self._targets.sort(key=lambda other: other != node)
                    return body
            # A balancer fails in the same way when it has chosen a dead node.
            is_down = errors.keys().isdisjoint(self._cluster.balancer_urls) and all(
                isinstance(error, NodeUnreachableError) and not error.is_timeout
                for error in errors.values()
            )
            if is_down or time.monotonic() > deadline:
                break
            await asyncio.sleep(_RETRY_DELAY_SECONDS)
        causes = "; ".join(f"{name}: {error.detail}" for name, error in sorted(errors.items()))
        raise UnavailableError(f"no node could answer {method} {path} ({causes})")

    async def request_once(
        self,
        node: Target,
        method: str,
        path: str,
        message: object = None,
        timeout_seconds: float = 20.0,
        connect_timeout_seconds: float = _CONNECT_TIMEOUT_SECONDS,
        headers: Mapping[str, str] = {},
    ) -> bytes:
        """Return one node's or balancer's response body. Raises `ProblemError`."""
        url = node if isinstance(node, str) else self._cluster.get_direct_url(node)
        start_time = time.monotonic()
        update_date_check(self._context)
        name = None if isinstance(node, str) else get_certificate_name(self._cluster, node)

        async def send_request(certificate_name: str | None) -> aiohttp.ClientResponse:
            try:
                return await self._session.request(
                    method,
                    url + path,
                    server_hostname=certificate_name,
                    data=None if message is None else msgspec.json.encode(message),
                    headers=headers
                    if message is None
                    else {**headers, "Content-Type": JSON_MEDIA_TYPE},
                    timeout=aiohttp.ClientTimeout(
                        connect=connect_timeout_seconds, sock_read=timeout_seconds
                    ),
                    allow_redirects=False,
                )
            except aiohttp.ClientConnectorCertificateError:
                # An operator's own certificate may predate the public URL, and name only the host.
                if certificate_name not in (None, urlsplit(url).hostname):
                    with contextlib.suppress(aiohttp.ClientConnectorCertificateError):
                        return await send_request(None)
                raise

        try:
            async with await send_request(name) as response:
                body = await response.read()
        except aiohttp.ClientConnectorCertificateError as error:
            detail = f"its certificate is not trusted: {error.certificate_error}"
            raise NodeUnreachableError(detail, is_timeout=False) from None
        except OutdatedCertificateError as error:
            raise NodeUnreachableError(str(error), is_timeout=False) from None
        except aiohttp.ClientConnectorError:
            # An overloaded node closes a connection that has queued for this long.
            is_shed = time.monotonic() - start_time >= MIN_SHED_DELAY_SECONDS
            detail = f"cannot connect to {url}" + ", which may be overloaded" * is_shed
            raise NodeUnreachableError(detail, is_timeout=is_shed) from None
        except aiohttp.ConnectionTimeoutError:
            detail = f"no TLS connection to {url} within {connect_timeout_seconds:g} s"
            raise NodeUnreachableError(detail, is_timeout=True) from None
        except TimeoutError:
            raise UnavailableError(f"no response within {timeout_seconds:g} s") from None
        except aiohttp.ClientError as error:
            raise UnavailableError(f"the connection failed: {error}") from None
        if response.status >= 300:
            raise _convert_refusal(response.status, body)
        return body


def _convert_refusal(status: int, body: bytes) -> ProblemError:
    problem = decode_problem(body)
    if problem is None or problem.code not in set(ErrorCode):
        return UnavailableError(f"HTTP {status} without a known problem document")
    if problem.code == ErrorCode.WRONG_CLUSTER:
        detail = f"{problem.detail}; after a restore, use the new cluster directory"
        return NodeUnreachableError(detail, is_timeout=False)
    return ProblemError(ErrorCode(problem.code), problem.detail, open_round=problem.open_round)
