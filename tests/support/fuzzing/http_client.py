"""The fuzz target for the responses that a node gets from etcd and from other nodes."""

import asyncio
from types import SimpleNamespace

from protoblend.replication.http_client import HttpResponse, _Connection
from tests.support.fuzzing.target import Target


async def parse_response(parts):
    """Return the response in `parts`, or None. The end of the stream must end the request."""
    connection = _Connection()
    connection.connection_made(SimpleNamespace(write=len, abort=lambda: None))
    outcome = connection.send_request(b"", b"")
    for part in parts:
        if connection.is_open:
            connection.data_received(part)
    connection.connection_lost(None)
    return result if isinstance(result := outcome.result(), HttpResponse) else None


def check_http_response(data):
    response = asyncio.run(parse_response([data]))
    assert response == asyncio.run(parse_response([bytes([value]) for value in data]))
    return response is not None


RESPONSES = [
    b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n{}",
    b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\nA: b\r\n\r\n",
    b"HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nContent-Length: 0\r\n\r\n",
]

TARGETS = {"http-response": Target(RESPONSES, check_http_response, 1000)}
