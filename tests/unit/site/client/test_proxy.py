import asyncio
import base64
import contextlib

import pytest

from protoblend import ClusterUnavailableError
from tests.support.mock_cluster import TOKEN

CREDENTIALS = b"Proxy-Authorization: Basic " + base64.b64encode(b"user:secret")


@pytest.fixture
async def proxy(cluster):
    """The port of a CONNECT proxy to the first node, and all bytes that clients sent to it."""
    received = bytearray()

    async def copy_stream(reader, writer, log):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while content := await reader.read(65536):
                log += content
                writer.write(content)

    async def serve_connection(reader, writer):
        received.extend(head := await reader.readuntil(b"\r\n\r\n"))
        if CREDENTIALS not in head:
            writer.write(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
            return writer.close()
        port = int(cluster.urls[0].rpartition(":")[2])
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        return await asyncio.gather(
            copy_stream(reader, node_writer, received), copy_stream(node_reader, writer, [])
        )

    server = await asyncio.start_server(serve_connection, "127.0.0.1", 0)
    with contextlib.closing(server):
        yield server.sockets[0].getsockname()[1], received


async def test_proxy_tunnels_requests_and_never_sees_the_token(
    cluster, proxy, create_client, uploads
):
    port, received = proxy
    cluster.owners = cluster.nodes[:1]
    client = create_client(urls=cluster.urls[0], proxy=f"http://user:secret@127.0.0.1:{port}")
    assert (await client.send_upload(uploads[0])).sequence == 1
    assert received.startswith(b"CONNECT " + cluster.urls[0].removeprefix("https://").encode())
    assert TOKEN.encode() not in received


async def test_refusal_of_the_proxy_is_named_without_its_password(proxy, create_client):
    client = create_client(proxy=f"http://user:mistyped@127.0.0.1:{proxy[0]}")
    with pytest.raises(ClusterUnavailableError, match="the proxy answered 407") as caught:
        await client.get_current_round(timeout_seconds=1)
    assert "mistyped" not in str(caught.value)
