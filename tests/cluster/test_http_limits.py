"""Invalid input and every stated limit of the HTTP API, as a plain client sees them."""

import asyncio
import gzip
import json
import socket
import struct

import aiohttp
import msgspec
import pytest

from protoblend.protocol import limits
from protoblend.storage.records import RECORD_MAGIC
from tests.support.api_client import (
    JSON,
    MSGPACK,
    ApiClient,
    create_upload_body,
    encode_msgpack_upload,
)
from tests.support.cluster import run_cli

UPLOAD = create_upload_body()


@pytest.fixture(scope="module")
def api(embedded_cluster):
    return ApiClient(embedded_cluster.cluster)


@pytest.fixture
def site(api):
    return api.enroll_site()


@pytest.fixture
def open_round(api):
    """An empty round."""
    return api.close_round() + 1


INVALID_FIELDS = [
    ({"classes": [0, 21]}, "classes[1] is 21"),
    ({"classes": [-1, 5]}, "classes[0] is -1"),
    ({"classes": [5, 5]}, "classes[1] repeats class 5"),
    ({"classes": [0, "5"]}, "classes[1]"),
    ({"sample_counts": [3, 2]}, "sample_counts[1] is 2"),
    ({"sample_counts": [3, 2**32]}, f"sample_counts[1] is {2**32}"),
    ({"sample_counts": [3]}, "sample_counts has 1 entries"),
    ({"prototypes": [[1.0]]}, "prototypes has 1 rows"),
    ({"prototypes": [[1.0], [1.0, 2.0]]}, "prototypes[1] has length 2"),
    ({"prototypes": [[], []]}, "dimension 0"),
    ({"prototypes": [[0.0] * 1025] * 2}, "dimension 1025"),
    ({"prototypes": [[1.0], [1e39]]}, "prototypes[1][0] is 1e+39"),
    ({"prototypes": [[1.0], [None]]}, "prototypes[1][0]"),
    ({"space": "a b"}, "space 'a b'"),
    ({"space": "s" * 65}, "space 'sss"),
    ({"tags": dict.fromkeys("abcdefghijklmnopq", "")}, "tags has 17 entries"),
    ({"tags": {"room": "x" * 129}}, "tags['room']"),
    ({"weights": [1.0]}, "weights"),
]
INVALID_BODIES = [
    *((UPLOAD | fields, JSON, (422, "invalid_upload"), text) for fields, text in INVALID_FIELDS),
    ({"space": "test"}, JSON, (422, "invalid_upload"), "missing required field"),
    *(
        (
            encode_msgpack_upload(create_upload_body(float(text))),
            MSGPACK,
            (422, "invalid_upload"),
            detail,
        )
        for text in ("nan", "inf")
        for detail in [f"prototypes[0][0] is {text}"]
    ),
    (
        msgspec.msgpack.encode(UPLOAD | {"prototypes": bytes(23)}),
        MSGPACK,
        (422, "invalid_upload"),
        "prototypes has 23 bytes",
    ),
    (create_upload_body(float("nan")), JSON, (422, "invalid_upload"), "prototypes[0][0] is nan"),
    (json.dumps(UPLOAD).encode()[:-1], JSON, (400, "malformed_body"), "truncated"),
    (encode_msgpack_upload(UPLOAD)[:-9], MSGPACK, (400, "malformed_body"), "truncated"),
    (b"", JSON, (400, "malformed_body"), "truncated"),
    (UPLOAD, "text/plain", (415, "unsupported_media_type"), "text/plain"),
]


@pytest.mark.parametrize(
    ("body", "media_type", "expected", "detail"),
    INVALID_BODIES,
    ids=[case[-1] for case in INVALID_BODIES],
)
def test_an_invalid_upload_names_its_cause_and_stores_nothing(
    api, site, body, media_type, expected, detail
):
    open_round = api.get_open_round()
    response = api.put_upload(site, open_round, 0, body, headers={"Content-Type": media_type})
    assert response.outcome == expected
    assert detail in response.message["detail"]
    assert api.put_upload(site, open_round, 0, UPLOAD).status == 201


@pytest.mark.parametrize(
    ("path", "detail"),
    [
        ("rounds/x/uploads/0", "round is 'x'"),
        ("rounds/1/uploads/-1", "sequence is '-1'"),
        (f"rounds/1/uploads/{2**53}", f"sequence is '{2**53}'"),
        ("blend?after=1.5", "after is '1.5'"),
        ("blend?wait=nan", "wait is 'nan'"),
        ("blend?wait=-1", "wait is '-1'"),
    ],
)
def test_an_invalid_parameter_is_named_with_its_value(api, site, path, detail):
    response = api.send_request("GET", f"/v1/sites/{site}/{path}", token=api.tokens[site])
    assert response.outcome == (422, "invalid_parameter")
    assert detail in response.message["detail"]


def test_an_upload_at_every_limit_is_accepted(api, open_round):
    site = "s" * limits.MAX_IDENTIFIER_LENGTH
    api.change_sites([site])
    body = {
        "space": site,
        "classes": list(range(limits.CLASS_COUNT)),
        "sample_counts": [limits.MAX_SAMPLE_COUNT] * limits.CLASS_COUNT,
        "prototypes": [[-3.4028234663852886e38] * limits.MAX_DIMENSION] * limits.CLASS_COUNT,
        "tags": {
            f"{index:0{limits.MAX_TAG_LENGTH}}": "é" * limits.MAX_TAG_LENGTH
            for index in range(limits.MAX_TAG_COUNT)
        },
    }
    padded = json.dumps(body).encode().ljust(limits.MAX_BODY_SIZE_BYTES)
    assert api.put_upload(site, open_round, limits.MAX_INTEGER, padded).status == 201
    api.close_round()
    assert api.get_blend(site).message["round"] == open_round


@pytest.mark.parametrize("encoding", ["declared", "chunked", "gzip"])
def test_a_body_past_the_limit_is_refused(api, site, open_round, encoding):
    body = json.dumps(UPLOAD).encode().ljust(limits.MAX_BODY_SIZE_BYTES + 1)
    compressed = gzip.compress(body)
    rest = {
        # No byte of this body is sent, so the answer cannot have waited for it.
        "declared": b"Content-Length: %d\r\n\r\n" % len(body),
        "chunked": b"Transfer-Encoding: chunked\r\n\r\n%x\r\n%b\r\n0\r\n\r\n" % (len(body), body),
        "gzip": b"Content-Encoding: gzip\r\nContent-Length: %d\r\n\r\n%b"
        % (len(compressed), compressed),
    }[encoding]
    status, answer = api.send_raw_request(format_upload_head(api, site, open_round) + rest)
    assert (status, json.loads(answer)["code"]) == (413, "body_too_large")
    assert api.get_receipt(site, open_round, 0).status == 404


def format_upload_head(api, site, round_number):
    return (
        f"PUT /v1/sites/{site}/rounds/{round_number}/uploads/0 HTTP/1.1\r\nHost: node\r\n"
        f"Authorization: Bearer {api.tokens[site]}\r\nContent-Type: {JSON}\r\n"
    ).encode()


def test_a_connection_that_ends_inside_the_body_stores_nothing(api, site, open_round):
    # What arrives is a complete upload, so only the length shows that it was cut.
    body = json.dumps(UPLOAD).encode()
    head = format_upload_head(api, site, open_round) + b"Content-Length: %d\r\n\r\n" % (
        len(body) + 1
    )
    with api.open_connection() as stream:
        stream.sendall(head + body)
        socket.socket.shutdown(stream, socket.SHUT_WR)
        assert stream.makefile("rb").read().startswith(b"HTTP/1.1 400")
    assert api.put_upload(site, open_round, 0, create_upload_body(2.0)).status == 201


def test_an_upload_that_offers_h2c_and_half_closes_gets_its_receipt(api, site, open_round):
    body = json.dumps(UPLOAD).encode()
    head = format_upload_head(api, site, open_round) + b"Connection: Upgrade\r\nUpgrade: h2c\r\n"
    with api.open_connection() as stream:
        stream.sendall(head + b"Content-Length: %d\r\n\r\n%b" % (len(body), body))
        stream.sendall(b"GET /healthz HTTP/1.0\r\n\r\n")
        socket.socket.shutdown(stream, socket.SHUT_WR)
        responses = stream.makefile("rb").read()
    assert responses.startswith(b"HTTP/1.1 201")
    assert b"HTTP/1.0 200" in responses
    assert api.get_receipt(site, open_round, 0).message["digest"].encode() in responses


def test_uploads_for_each_site_and_round_are_limited(api, site, open_round):
    limit = limits.MAX_UPLOADS_PER_SITE_AND_ROUND
    assert {api.put_upload(site, open_round, n, UPLOAD).status for n in range(limit)} == {201}
    response = api.put_upload(site, open_round, limit, UPLOAD)
    assert response.outcome == (429, "too_many_uploads")
    assert int(response.headers["Retry-After"]) > 0
    assert api.put_upload(site, open_round, 0, UPLOAD).status == 200
    api.close_round()
    assert api.put_upload(site, open_round + 1, 0, UPLOAD).status == 201


def test_spaces_in_a_round_are_limited(api, site, open_round):
    others = [f"space-{index}" for index in range(limits.MAX_SPACES_PER_ROUND)]
    api.change_sites(others)
    for other in others:
        assert api.put_upload(other, open_round, 0, UPLOAD | {"space": other}).status == 201
    response = api.put_upload(site, open_round, 0, UPLOAD | {"space": "new"})
    assert response.outcome == (429, "too_many_spaces")
    assert api.put_upload(site, open_round, 0, UPLOAD | {"space": others[0]}).status == 201


async def test_the_request_rate_is_limited_for_each_site(api, site):
    other, url = api.enroll_site(), api.cluster.urls[0]
    responses = []
    async with aiohttp.ClientSession(
        url,
        connector=aiohttp.TCPConnector(ssl=api.context),
        headers={"Authorization": f"Bearer {api.tokens[site]}"},
    ) as session:

        async def send_until_refused():
            while len(responses) < 20 * limits.SITE_REQUEST_BURST:
                async with session.get("/v1/rounds/current") as response:
                    responses.append((response, await response.json()))
                if response.status != 200:
                    return

        await asyncio.gather(*(send_until_refused() for _ in range(32)))
    response, problem = responses[-1]
    assert (response.status, problem["code"]) == (429, "rate_limited")
    assert sum(reply.status == 200 for reply, _ in responses) >= limits.SITE_REQUEST_BURST
    assert api.get_blend(other, url=url).status == 204
    await asyncio.sleep(int(response.headers["Retry-After"]))
    assert api.get_blend(site, url=url).status == 204


@pytest.mark.parametrize(
    ("site_ids", "detail"),
    [
        (["valid", "s" * 65], "site_id 'sss"),
        (["valid", "../x"], "site_id '../x'"),
        (["valid"] * (limits.MAX_SITES_PER_ADMIN_REQUEST + 1), "5000"),
    ],
)
def test_an_invalid_enrollment_enrolls_no_site(api, site_ids, detail):
    token = api.cluster.admin_token
    response = api.send_request("POST", "/v1/admin/sites", {"site_ids": site_ids}, token=token)
    assert response.outcome == (422, "invalid_parameter")
    assert detail in response.message["detail"]
    assert "valid" not in [site["site_id"] for site in api.call_admin("GET", "/v1/admin/sites")]


@pytest.mark.parametrize(
    ("encoding", "convert", "expected"),
    [
        ("gzip", gzip.compress, 201),
        ("identity", bytes, 201),
        ("", bytes, 201),
        ("identity, X-Gzip", gzip.compress, 201),
        ("gzip", lambda body: gzip.compress(body[:9]) + gzip.compress(body[9:]), 201),
        ("gzip", lambda body: gzip.compress(body) + b"x", (400, "malformed_body")),
        ("gzip", lambda body: 2 * gzip.compress(bytes(600_000)), (413, "body_too_large")),
        ("gzip", lambda body: 1025 * gzip.compress(b""), (413, "body_too_large")),
        ("gzip", bytes, (400, "malformed_body")),
        ("gzip", lambda body: gzip.compress(body)[:-1], (400, "malformed_body")),
        ("br", bytes, (415, "unsupported_media_type")),
    ],
)
def test_only_complete_gzip_is_decompressed(api, site, open_round, encoding, convert, expected):
    body, headers = convert(json.dumps(UPLOAD).encode()), {"Content-Encoding": encoding}
    assert api.put_upload(site, open_round, 0, body, headers=headers).outcome == expected


@pytest.mark.parametrize(
    ("query", "headers"),
    [
        (b"", b"Cookie: %b\r\n" % (30_000 * b"x")),
        (b"", b"".join(b"X-%d: y\r\n" % index for index in range(500))),
        (30_000 * b"x", b""),
    ],
    ids=["long field", "many fields", "long URL"],
)
def test_a_forwarded_route_accepts_any_head_within_the_limit(api, query, headers):
    request = b"GET /dashboard/?%b HTTP/1.1\r\nHost: node\r\n%b\r\n" % (query, headers)
    assert api.send_raw_request(request)[0] == 200


def test_a_forwarded_route_accepts_a_chunked_body(api):
    head = f"POST /v1/admin/sites HTTP/1.1\r\nAuthorization: Bearer {api.cluster.admin_token}\r\n"
    body = "".join(f"1\r\n{byte}\r\n" for byte in '{"site_ids":["chunked"],"action":"enroll"}')
    request = f"{head}Host: node\r\nTransfer-Encoding: chunked\r\n\r\n{body}0\r\n\r\n"
    status, response = api.send_raw_request(request.encode())
    assert (status, list(json.loads(response))) == (200, ["chunked"])


def test_the_body_of_a_refused_request_is_not_decompressed(api):
    # A decompressor would fail on this body, and end the connection before the second request.
    refused = b"GET /v1/admin/status HTTP/1.1\r\nHost: node\r\nContent-Encoding: gzip\r\n"
    with api.open_connection() as stream:
        stream.sendall(
            refused + b"Content-Length: 8\r\n\r\nnot gzip"
            b"GET /healthz HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n"
        )
        answers = stream.makefile("rb").read()
    assert answers.startswith(b"HTTP/1.1 401")
    assert b"HTTP/1.1 200" in answers


def test_a_node_refuses_initial_parameters_that_no_round_could_use(start_cluster):
    cluster = start_cluster(1, start=False, parameters={"unknown_name": 1.0}).cluster
    result = run_cli("node", "run", cluster.get_bundle_directory("node1"), expected_status=1)
    assert "initial_settings.parameters" in result.stderr
    assert "unknown_name" in result.stderr


def test_values_may_contain_the_magic_bytes_of_a_segment(api):
    body = UPLOAD | {"prototypes": [struct.unpack("<2f", RECORD_MAGIC)] * 2}
    assert api.put_upload(api.enroll_site(), api.close_round() + 1, 1, body).status == 201
