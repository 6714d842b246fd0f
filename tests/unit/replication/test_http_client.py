"""The client against a TLS server whose responses each test writes."""

import asyncio
import contextlib
import gc
import random
import socket
import ssl
import tempfile
import threading
import weakref
from types import SimpleNamespace
from unittest.mock import AsyncMock

import aiofastnet
import pytest
import uvloop

from protoblend.config.node import load_node_bundle
from protoblend.config.tls import NodeTls
from protoblend.protocol.errors import UnavailableError
from protoblend.replication import http_client
from protoblend.runtime.tasks import spawn_task
from protoblend.serving.http.listener import serve_protocol
from tests.support.cluster import create_test_cluster, wait_until
from tests.support.mock_cluster import write_server_certificates

RESPONSE = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"


class Script:
    def __init__(self, ca_path):
        self.url = self.server_name = None
        self.connections, self.requests = [], asyncio.Queue()
        context = ssl.create_default_context(cafile=ca_path)
        self.client = http_client.HttpClient(context, lambda: self.server_name)

    async def read_requests(self, reader, writer):
        self.connections.append(writer)
        with contextlib.suppress(EOFError, OSError), contextlib.closing(writer):
            while True:
                head = await reader.readuntil(b"\r\n\r\n")
                body = await reader.readexactly(int(head.partition(b"Content-Length:")[2] or 0))
                self.requests.put_nowait(SimpleNamespace(head=head, body=body, writer=writer))

    async def start_call(self, body=None, timeout_seconds=20):
        call = asyncio.create_task(self.client.send_request(self.url, body, timeout_seconds))
        return call, await self.requests.get()

    async def complete_call(self, response=RESPONSE):
        call, request = await self.start_call()
        request.writer.write(response)
        return await call


@pytest.fixture
async def script(tmp_path):
    write_server_certificates(tmp_path)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "server.pem", tmp_path / "server.key")
    script = Script(tmp_path / "ca.pem")
    server = await asyncio.start_server(script.read_requests, "127.0.0.1", 0, ssl=context)
    script.url = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}/path"
    async with server, script.client:
        yield script


async def wait_until_closed(writer):
    with contextlib.suppress(OSError):
        await writer.wait_closed()


async def test_large_and_chunked_bodies_share_one_connection(script):
    body = random.randbytes(3 << 20)
    call, request = await script.start_call(body)
    assert (request.head.split()[:2], request.body) == ([b"POST", b"/path"], body)
    request.writer.write(b"HTTP/1.1 503 No\r\nTransfer-Encoding: chunked\r\n\r\n")
    request.writer.write(b"%x\r\n%b\r\n1\r\n!\r\n0\r\nTrailer: 1\r\n\r\n" % (len(body), body))
    assert await call == (503, body + b"!")
    assert (await script.complete_call(), len(script.connections)) == ((200, b"ok"), 1)


async def test_a_slow_call_delays_no_other(script):
    call, request = await script.start_call()
    assert await script.complete_call() == (200, b"ok")
    request.writer.write(RESPONSE.replace(b"ok", b"no"))
    assert await call == (200, b"no")


@pytest.mark.parametrize("response", [b"", RESPONSE[:-1], b"not HTTP\r\n\r\n"])
async def test_an_incomplete_or_invalid_response_fails_the_call(script, response):
    call, request = await script.start_call()
    request.writer.write(response)
    request.writer.close()
    with pytest.raises(UnavailableError, match=r"closed|invalid"):
        await call
    assert await script.complete_call() == (200, b"ok")


@pytest.mark.parametrize("error", [UnavailableError, asyncio.CancelledError])
async def test_a_late_response_cannot_answer_the_next_call(script, error):
    await script.complete_call()
    call, request = await script.start_call(None, 0.3 if error is UnavailableError else 20)
    if error is asyncio.CancelledError:
        call.cancel()
    with pytest.raises(error):
        await call
    await wait_until_closed(request.writer)
    assert (await script.complete_call(), len(script.connections)) == ((200, b"ok"), 2)


@pytest.mark.parametrize(
    "response", [RESPONSE + RESPONSE[:-1], RESPONSE.replace(b"OK", b"OK\r\nConnection: close")]
)
async def test_a_connection_is_not_reused_after_excess_data_or_a_close_header(script, response):
    assert await script.complete_call(response) == await script.complete_call() == (200, b"ok")
    assert len(script.connections) == 2


async def test_a_new_server_name_is_required_of_open_connections_too(script):
    await script.complete_call()
    script.server_name = "generation-2.invalid"
    with pytest.raises(UnavailableError, match="SSLCertVerificationError"):
        await script.client.send_request(script.url, None, 20)


async def test_an_idle_connection_expires(script, monkeypatch):
    monkeypatch.setattr(http_client, "_IDLE_TIMEOUT_SECONDS", 0)
    await script.complete_call()
    await script.complete_call()
    await wait_until_closed(script.connections[0])
    assert len(script.connections) == 2


async def test_every_address_is_tried_and_only_a_successful_lookup_is_cached(script, monkeypatch):
    resolve_host = AsyncMock(side_effect=[socket.gaierror(), ["127.0.0.2", "127.0.0.1"]])
    monkeypatch.setattr(http_client, "_resolve_host", resolve_host)
    with pytest.raises(UnavailableError, match="gaierror"):
        await script.client.send_request(script.url, None, 20)
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.2", http_client._parse_url(script.url)[1]))
        for _ in range(2):
            assert await script.complete_call(RESPONSE.replace(b"1.1", b"1.0")) == (200, b"ok")
    assert (len(script.connections), resolve_host.await_count) == (2, 2)


@pytest.mark.parametrize("is_silent", [False, True])
async def test_the_last_addresses_outlast_an_outage_of_the_dns(script, monkeypatch, is_silent):
    async def fail_lookup(host):
        if is_silent:
            await is_over.wait()
        raise socket.gaierror

    monkeypatch.setattr(http_client, "_ADDRESS_CACHE_SECONDS", 0)
    is_over = asyncio.Event()
    for _ in range(2):
        assert await script.complete_call(RESPONSE.replace(b"1.1", b"1.0")) == (200, b"ok")
        monkeypatch.setattr(http_client, "_resolve_host", fail_lookup)
    is_over.set()
    assert len(script.connections) == 2


async def test_a_lookup_that_outlasts_its_callers_replaces_the_last_addresses(script, monkeypatch):
    async def resolve_host(host):
        return await answers.get()

    monkeypatch.setattr(http_client, "_ADDRESS_CACHE_SECONDS", 0)
    monkeypatch.setattr(http_client, "_resolve_host", resolve_host)
    answers, get_addresses = asyncio.Queue(), script.client._get_addresses
    answers.put_nowait(["127.0.0.2"])
    for _ in range(2):
        assert await get_addresses("moved") == ["127.0.0.2"]
    answers.put_nowait(["127.0.0.3"])
    await wait_until(answers.empty)
    assert await get_addresses("moved") == ["127.0.0.3"]
    answers.put_nowait(["127.0.0.3"])
    await wait_until(answers.empty)


async def test_a_handshake_with_a_paused_server_frees_the_body_without_a_collection(script):
    class Body(bytearray):
        """Unlike `bytes`, this supports weak references."""

    reference = weakref.ref(body := Body(b"payload"))
    gc.disable()
    try:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            url = f"https://127.0.0.1:{listener.getsockname()[1]}/path"
            call = spawn_task(script.client.send_request(url, body, 0.5))
            await asyncio.wait([call])
        assert call.exception().detail == "TimeoutError"
        del body, call
        await wait_until(lambda: reference() is None, 5)
    finally:
        gc.enable()


async def test_a_timeout_at_the_end_of_a_handshake_closes_no_socket_in_use(script, monkeypatch):
    loop, descriptors, reader_states = aiofastnet.patch_loop(), [], []

    class CancelledConnection(http_client._Connection):
        def __init__(self):
            super().__init__()
            self._connecting_task = asyncio.current_task()

        def connection_made(self, transport):
            super().connection_made(transport)
            descriptors.append(transport.get_extra_info("socket").fileno())
            self._connecting_task.cancel()

    def close_socket(self, close=socket.socket.close):
        if self.fileno() in descriptors:
            descriptors.clear()
            reader_states.append(loop.remove_reader(self.fileno()))
        close(self)

    monkeypatch.setattr(http_client, "_Connection", CancelledConnection)
    monkeypatch.setattr(socket.socket, "close", close_socket)
    with pytest.raises(asyncio.CancelledError):
        await script.client.send_request(script.url, None, 20)
    assert await wait_until(lambda: reader_states) == [False]


async def test_a_connection_does_not_delay_small_writes(script):
    aiofastnet.patch_loop()
    await script.complete_call()
    ((connection,),) = script.client._idle_connections.values()
    tcp_socket = connection._transport.get_extra_info("socket")
    assert tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY)


def test_a_mutual_handshake_needs_no_temporary_file(tmp_path, monkeypatch):
    class Responder(asyncio.Protocol):
        def connection_made(self, transport):
            self.transport = transport

        def data_received(self, data):
            assert self.transport.get_extra_info("peercert")["subjectAltName"]
            self.transport.write(RESPONSE)

    async def send_request():
        tls = NodeTls(load_node_bundle(local.cluster.get_bundle_directory("node1")))
        server = socket.create_server(("127.0.0.1", 0))
        with contextlib.closing(serve_protocol(server, Responder, tls.node_server)):
            async with http_client.HttpClient(tls.node_client, lambda: tls.generation) as client:
                url = f"https://127.0.0.1:{server.getsockname()[1]}/"
                return await client.send_request(url, None, 20)

    local = create_test_cluster(tmp_path, 3)
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "absent"))
    with asyncio.Runner(loop_factory=lambda: aiofastnet.patch_loop(uvloop.new_event_loop())) as run:
        assert run.run(send_request()) == (200, b"ok")


async def test_a_failed_connection_names_its_cause(script):
    script.server_name = "other.invalid"
    with pytest.raises(UnavailableError, match=r"not valid for 'other\.invalid'"):
        await script.client.send_request(script.url, None, 20)


def test_blocked_lookups_do_not_delay_that_of_another_host(monkeypatch):
    dead_hosts = [f"dead{index}.invalid" for index in range(40)]
    release_event, get_addresses = threading.Event(), socket.getaddrinfo

    def resolve_host(host, port, **options):
        if host in dead_hosts:
            release_event.wait()
        return get_addresses("127.0.0.2", port, **options)

    async def resolve_hosts():
        # libuv's own resolver would bypass the mock.
        loop = asyncio.get_running_loop()
        loop.getaddrinfo = AsyncMock(side_effect=AssertionError("libuv runs 2 lookups at once"))
        lookups = [spawn_task(http_client._resolve_host(host)) for host in dead_hosts]
        try:
            addresses = await asyncio.wait_for(spawn_task(http_client._resolve_host("live")), 20)
            return addresses, any(lookup.done() for lookup in lookups)
        finally:
            release_event.set()
            await asyncio.wait(lookups)

    monkeypatch.setattr(socket, "getaddrinfo", resolve_host)
    assert uvloop.run(resolve_hosts()) == (["127.0.0.2"], False)


@pytest.mark.parametrize("address", ["127.0.0.1", "::1", "fe80::1%lo"])
async def test_an_ip_address_needs_no_resolver_thread(monkeypatch, address):
    monkeypatch.setattr(http_client, "_resolver_executor", object())
    assert await http_client._resolve_host(address) == [address]
