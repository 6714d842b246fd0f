"""A plain HTTP client for black-box tests. It shares no code with the SDK and never retries."""

import http.client
import itertools
import json
import socket
import ssl
import struct
import urllib.error
import urllib.request
from email.message import Message
from typing import NamedTuple

import msgspec

JSON = "application/json"
MSGPACK = "application/msgpack"


class Response(NamedTuple):
    status: int
    headers: Message
    body: bytes

    @property
    def message(self):
        is_msgpack = self.headers.get_content_type() == MSGPACK
        return msgspec.msgpack.decode(self.body) if is_msgpack else json.loads(self.body)

    @property
    def outcome(self):
        """The status, and the problem's code if there is one."""
        return (self.status, self.message["code"]) if self.status >= 400 else self.status


def create_upload_body(value=1.0, **fields):
    prototypes = [[value, 2.0, 3.0], [4.0, value, 6.5]]
    body = {"space": "test", "classes": [0, 5], "sample_counts": [3, 40], "prototypes": prototypes}
    return body | fields


def pack_floats(values):
    return struct.pack(f"<{len(values)}f", *values)


def encode_msgpack_upload(body, *, join_rows=True):
    rows = [pack_floats(row) for row in body["prototypes"]]
    return msgspec.msgpack.encode(body | {"prototypes": b"".join(rows) if join_rows else rows})


class ApiClient:
    """Sends each request to the next node in turn, unless `url` is given."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.tokens = {}
        self.context = ssl.create_default_context(cafile=cluster.ca_path)
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.context)
        )
        self._urls = itertools.cycle(cluster.urls)

    def send_request(self, method, path, body=None, *, token=None, headers=(), url=None):
        """`body` is sent as JSON unless it is bytes."""
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        headers = {"Content-Type": JSON} | dict(headers)
        if token is not None:
            headers["Authorization"] = f"Bearer {token}"
        target = (url or next(self._urls)) + path
        request = urllib.request.Request(target, body, headers, method=method)
        try:
            reply = self._opener.open(request, timeout=60)
        except urllib.error.HTTPError as error:
            reply = error
        with reply:
            return Response(reply.status, reply.headers, reply.read())

    def open_connection(self):
        """Return a TLS socket to the first node."""
        node = self.cluster.nodes[0]
        connection = socket.create_connection((node.host, node.port), 60)
        return self.context.wrap_socket(connection, server_hostname=node.host)

    def send_raw_request(self, data):
        """Return the status and the body of the first node's answer to `data`."""
        with self.open_connection() as stream:
            stream.sendall(data)
            response = http.client.HTTPResponse(stream)
            response.begin()
            return response.status, response.read()

    def call_admin(self, method, path, body=None, **options):
        """Return the message of a request that must succeed."""
        token = self.cluster.admin_token
        response = self.send_request(method, path, body, token=token, **options)
        assert response.status == 200, response.body
        return response.message

    def change_sites(self, site_ids, action="enroll"):
        body = {"site_ids": list(site_ids), "action": action}
        self.tokens |= self.call_admin("POST", "/v1/admin/sites", body)

    def enroll_site(self):
        site_id = f"site-{len(self.tokens)}"
        self.change_sites([site_id])
        return site_id

    def get_open_round(self):
        return self.call_admin("GET", "/v1/rounds/current")["round"]

    def close_round(self):
        """Return the round that was open."""
        round_number = self.get_open_round()
        self.call_admin("POST", f"/v1/admin/rounds/{round_number}/close")
        return round_number

    def put_upload(self, site_id, round_number, sequence, body, **options):
        path = f"/v1/sites/{site_id}/rounds/{round_number}/uploads/{sequence}"
        return self.send_request("PUT", path, body, token=self.tokens[site_id], **options)

    def get_receipt(self, site_id, round_number, sequence):
        path = f"/v1/sites/{site_id}/rounds/{round_number}/uploads/{sequence}"
        return self.send_request("GET", path, token=self.tokens[site_id])

    def get_blend(self, site_id, query="", **options):
        path = f"/v1/sites/{site_id}/blend?{query}"
        return self.send_request("GET", path, token=self.tokens[site_id], **options)
