"""The HTTP API as a plain client sees it. Consecutive requests go to different nodes."""

import asyncio
import gzip
import hashlib
import http.client
import json
import socket
import ssl
import struct
from concurrent.futures import ThreadPoolExecutor

import aiohttp
import msgspec
import pytest

from protoblend.protocol import limits
from tests.support.api_client import JSON, MSGPACK, ApiClient, create_upload_body
from tests.support.cluster import create_own_certificate

HIGHEST_SEQUENCE = "Protoblend-Highest-Sequence"
UPLOAD_RETENTION_ROUNDS = 3
RECEIPT_RETENTION_ROUNDS = 5
AS_MSGPACK = {"Content-Type": MSGPACK, "Accept": MSGPACK}
UPLOAD = create_upload_body()


@pytest.fixture(scope="module")
def local(start_module_cluster):
    return start_module_cluster(
        node_options={"log_level": "debug"},
        upload_retention_rounds=UPLOAD_RETENTION_ROUNDS,
        receipt_retention_rounds=RECEIPT_RETENTION_ROUNDS,
    )


@pytest.fixture(scope="module")
def api(local):
    return ApiClient(local.cluster)


@pytest.fixture
def site(api):
    return api.enroll_site()


@pytest.fixture
def open_round(api):
    """An empty round."""
    return api.close_round() + 1


def pack_floats(values):
    return struct.pack(f"<{len(values)}f", *values)


def encode_msgpack(body, *, join_rows=True):
    rows = [pack_floats(row) for row in body["prototypes"]]
    return msgspec.msgpack.encode(body | {"prototypes": b"".join(rows) if join_rows else rows})


def send_raw_request(api, data):
    """Return the status and body of the answer to `data`, from the first node."""
    node = api.cluster.nodes[0]
    with (
        socket.create_connection((node.host, node.port), 30) as connection,
        api.context.wrap_socket(connection, server_hostname=node.host) as stream,
    ):
        stream.sendall(data)
        response = http.client.HTTPResponse(stream)
        response.begin()
        return response.status, response.read()


def test_a_duplicate_gets_the_same_receipt_in_any_encoding_and_class_order(api, site, open_round):
    body = create_upload_body(0.1, tags={"a": "1", "b": "é"})
    reordered = body | {key: body[key][::-1] for key in ("classes", "sample_counts", "prototypes")}
    reordered["tags"] = {"b": "é", "a": "1"}
    variants = [
        (body, {}),
        (reordered, {"Content-Type": f"{JSON}; charset=utf-8"}),
        (encode_msgpack(body), AS_MSGPACK),
        (encode_msgpack(reordered, join_rows=False), AS_MSGPACK),
        (gzip.compress(json.dumps(body).encode()), {"Content-Encoding": "gzip"}),
    ]

    def resend_variants():
        responses = [api.put_upload(site, open_round, 7, v, headers=h) for v, h in variants]
        return [(response.status, response.message) for response in responses]

    first = api.put_upload(site, open_round, 7, body)
    assert first.status == 201
    assert first.message.items() >= {"site_id": site, "round": open_round, "sequence": 7}.items()
    assert resend_variants() == [(200, first.message)] * len(variants)
    api.close_round()
    assert resend_variants() == [(200, first.message)] * len(variants)
    assert api.get_receipt(site, open_round, 7).message == first.message
    assert api.call_admin("GET", "/v1/admin/rounds")[-2]["upload_count"] == 1


@pytest.mark.parametrize(
    "change",
    [
        {"space": "other"},
        {"sample_counts": [4, 40]},
        {"classes": [0, 6]},
        {"tags": {"a": "b"}},
        create_upload_body(1.0000002),
    ],
)
def test_other_content_conflicts_before_and_after_the_close(api, site, open_round, change):
    receipt = api.put_upload(site, open_round, 0, UPLOAD).message
    for _ in range(2):
        response = api.put_upload(site, open_round, 0, UPLOAD | change)
        assert response.outcome == (409, "sequence_conflict")
        assert response.headers[HIGHEST_SEQUENCE] == "0"
        assert api.get_receipt(site, open_round, 0).message == receipt
        api.close_round()


def test_one_of_several_concurrent_conflicting_uploads_wins(api, site, open_round):
    with ThreadPoolExecutor(9) as executor:
        bodies = map(create_upload_body, range(9))
        responses = list(executor.map(lambda b: api.put_upload(site, open_round, 0, b), bodies))
    responses.sort(key=lambda response: response.status)
    assert [response.outcome for response in responses] == [201] + [(409, "sequence_conflict")] * 8
    assert api.get_receipt(site, open_round, 0).message == responses[0].message


@pytest.mark.parametrize(
    ("offset", "expected"), [(-1, (410, "round_closed")), (1, (409, "round_not_open"))]
)
def test_an_upload_to_another_round_is_refused_and_never_relabelled(
    api, site, open_round, offset, expected
):
    response = api.put_upload(site, open_round + offset, 0, UPLOAD)
    assert response.outcome == expected
    assert response.message["open_round"] == open_round
    assert response.headers.get_content_type() == "application/problem+json"
    api.close_round()
    for round_number in range(open_round - 1, open_round + 2):
        assert api.get_receipt(site, round_number, 0).outcome == (404, "receipt_not_found")
    assert api.get_blend(site).status == 204


def test_the_highest_sequence_is_reported_and_is_the_whole_contribution(api, site, open_round):
    highest = api.put_upload(site, open_round, 9, create_upload_body(9.0))
    lower = api.put_upload(site, open_round, 2, create_upload_body(2.0))
    assert (highest.status, lower.status) == (201, 201)
    for response in (
        lower,
        api.get_receipt(site, open_round, 2),
        api.get_receipt(site, open_round, 3),
        api.send_request("GET", "/v1/rounds/current", token=api.tokens[site]),
    ):
        assert response.headers[HIGHEST_SEQUENCE] == "9"
    api.close_round()
    assert api.put_upload(site, open_round, 10, UPLOAD).outcome == (410, "round_closed")
    round_input = site.encode() + b"\0" + bytes.fromhex(highest.message["digest"])
    assert api.get_blend(site).message["input_digest"] == hashlib.sha256(round_input).hexdigest()


def test_every_node_serves_the_same_blend_in_both_encodings(api, open_round):
    sites = [api.enroll_site() for _ in range(6)]
    for index, site in enumerate(sites):
        api.put_upload(site, open_round, 0, create_upload_body(1 + index / 100))
    # In the second pass, the blend is that of an old round.
    for _ in range(2):
        api.close_round()
        assert len({api.get_blend(sites[2], url=url).body for url in api.cluster.urls}) == 1
        blend = api.get_blend(sites[2]).message
        assert (blend["round"], blend["classes"]) == (open_round, [0, 5])
        values = pack_floats([value for row in blend["prototypes"] for value in row])
        binary = api.get_blend(sites[2], headers=AS_MSGPACK)
        assert binary.message == blend | {"prototypes": values}
        owners = binary.headers["Protoblend-Owners"].split(", ")
        assert len(set(owners) & set(api.cluster.urls)) == 2


def test_a_long_poll_ends_with_the_close_or_with_204(api, site, open_round):
    api.put_upload(site, open_round, 0, UPLOAD)
    assert api.get_blend(site, "wait=0.2").status == 204
    with ThreadPoolExecutor(1) as executor:
        poll = executor.submit(api.get_blend, site, "wait=1e9")
        with pytest.raises(TimeoutError):
            poll.result(0.3)
        api.close_round()
        assert poll.result().message["round"] == open_round
    assert api.get_blend(site, f"after={open_round}").status == 204
    assert api.get_blend(site, f"after={open_round - 1}").status == 200


def test_retention_expires_the_blend_and_then_the_receipt(api, site, open_round):
    api.put_upload(site, open_round, 0, UPLOAD)
    for closed_count in range(1, RECEIPT_RETENTION_ROUNDS + 2):
        api.close_round()
        has_blend = closed_count <= UPLOAD_RETENTION_ROUNDS
        assert api.get_blend(site).outcome == (200 if has_blend else (410, "blend_expired"))
        expected = 200 if closed_count <= RECEIPT_RETENTION_ROUNDS else (410, "receipt_expired")
        assert api.get_receipt(site, open_round, 0).outcome == expected
        assert api.put_upload(site, open_round, 0, UPLOAD).outcome == expected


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
        (encode_msgpack(create_upload_body(float(text))), MSGPACK, (422, "invalid_upload"), detail)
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
    (encode_msgpack(UPLOAD)[:-9], MSGPACK, (400, "malformed_body"), "truncated"),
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
    status, answer = send_raw_request(api, format_upload_head(api, site, open_round) + rest)
    assert (status, json.loads(answer)["code"]) == (413, "body_too_large")
    assert api.get_receipt(site, open_round, 0).status == 404


def format_upload_head(api, site, round_number):
    return (
        f"PUT /v1/sites/{site}/rounds/{round_number}/uploads/0 HTTP/1.1\r\nHost: node\r\n"
        f"Authorization: Bearer {api.tokens[site]}\r\nContent-Type: {JSON}\r\n"
    ).encode()


def test_a_connection_that_ends_inside_the_body_stores_nothing(api, site, open_round):
    # What arrives is a complete upload, so only the length shows that it was cut.
    body, node = json.dumps(UPLOAD).encode(), api.cluster.nodes[0]
    head = format_upload_head(api, site, open_round) + b"Content-Length: %d\r\n\r\n" % (
        len(body) + 1
    )
    with (
        socket.create_connection((node.host, node.port), 30) as connection,
        api.context.wrap_socket(connection, server_hostname=node.host) as stream,
    ):
        stream.sendall(head + body)
        stream.unwrap()
    assert api.put_upload(site, open_round, 0, create_upload_body(2.0)).status == 201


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
    assert api.put_upload(site, open_round, 0, UPLOAD).outcome == (429, "too_many_spaces")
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


def list_protected_routes(api, site_id):
    """Every route under /v1 except the open round, with its parameters filled in."""
    values = {"site_id": site_id, "round": api.get_open_round(), "sequence": 0}
    values |= {"name": "node3", "category": "silent"}
    return [
        (method.upper(), path.format(**values))
        for path, methods in api.send_request("GET", "/openapi.json").message["paths"].items()
        for method in methods
        if path.startswith("/v1/") and path != "/v1/rounds/current"
    ]


def test_a_site_token_opens_no_other_site_and_no_admin_route(api, site, open_round):
    other = f"{site}0"
    api.change_sites([other])
    api.put_upload(other, open_round, 1, UPLOAD)
    own_admin_routes = [
        route for route in list_protected_routes(api, site) if "/admin/" in route[1]
    ]
    routes = list_protected_routes(api, other) + own_admin_routes
    assert len(routes) > 30
    for method, path in routes:
        response = api.send_request(method, path, UPLOAD, token=api.tokens[site])
        assert response.outcome == (403, "forbidden"), (method, path)
    assert api.get_open_round() == open_round
    assert api.get_receipt(other, open_round, 0).status == 404


def test_a_missing_or_altered_token_opens_nothing(api, site):
    version, _, generation, signature = api.tokens[site].split(".")
    other = api.enroll_site()
    altered = ".".join([version, api.tokens[other].split(".")[1], generation, signature])
    for token in (None, "", altered, api.cluster.admin_token[:-1]):
        for method, path in [("GET", "/v1/rounds/current"), *list_protected_routes(api, other)]:
            response = api.send_request(method, path, token=token)
            assert response.outcome == (401, "unauthorized"), (method, path)
            assert response.headers["WWW-Authenticate"] == "Bearer"


def test_the_admin_token_does_not_act_as_a_site(api, site):
    for method, path in list_protected_routes(api, site):
        if path.startswith("/v1/sites/"):
            response = api.send_request(method, path, UPLOAD, token=api.cluster.admin_token)
            assert response.outcome == (403, "forbidden")


@pytest.mark.parametrize("action", ["revoke", "rotate"])
def test_an_old_token_is_refused_by_every_node(api, site, action):
    old_token = api.tokens[site]
    assert {api.get_blend(site, url=url).status for url in api.cluster.urls} == {204}
    api.change_sites([site], action)
    for url in api.cluster.urls:
        response = api.send_request("GET", f"/v1/sites/{site}/blend", token=old_token, url=url)
        assert response.outcome == (401, "unauthorized")
    assert api.get_blend(site).status == (204 if action == "rotate" else 401)


def test_node_routes_are_not_on_the_public_port(api, site):
    path = f"/peer/1/{api.cluster.config.cluster_id}/read-activity"
    for token in (api.tokens[site], api.cluster.admin_token):
        assert api.send_request("POST", path, b"\xc0", token=token).outcome == (404, "not_found")


@pytest.mark.parametrize("port_name", ["peer_port", "etcd_client_port", "etcd_peer_port"])
def test_node_and_etcd_ports_need_a_node_certificate(api, port_name, tmp_path):
    node = api.cluster.nodes[0]
    bundle = api.cluster.get_bundle_directory(node.name)

    def get_status(*key_pair):
        context = ssl.create_default_context(cafile=api.cluster.ca_path)
        if key_pair:
            context.load_cert_chain(*key_pair)
        connection = http.client.HTTPSConnection(
            node.host, getattr(node, port_name), context=context, timeout=30
        )
        try:
            connection.request("GET", "/version")
            return connection.getresponse().status
        finally:
            connection.close()

    assert get_status(bundle / "node.pem", bundle / "node.key") in (200, 404)
    for key_pair in (
        (),
        (bundle / "server.pem", bundle / "server.key"),
        create_own_certificate(tmp_path / "other-ca", node.host)[:2],
    ):
        with pytest.raises((ssl.SSLError, ConnectionError)):
            get_status(*key_pair)


def test_the_public_port_does_not_serve_plain_http(api):
    node = api.cluster.nodes[0]
    connection = http.client.HTTPConnection(node.host, node.port, timeout=30)
    connection.request("GET", "/healthz")
    with pytest.raises((http.client.BadStatusLine, ConnectionError)):
        connection.getresponse()


def test_an_unknown_route_or_method_gets_a_problem_document(api):
    assert api.send_request("GET", "/v2/rounds").outcome == (404, "not_found")
    response = api.send_request("DELETE", "/v1/rounds/current")
    assert response.outcome == (405, "method_not_allowed")
    assert "GET" in response.headers["Allow"]


def test_secrets_are_private_files_and_appear_in_no_log(local, api, site):
    patterns = ("*.key", "*.token", "*.secret")
    paths = [path for pattern in patterns for path in local.directory.rglob(pattern)]
    assert {path.stat().st_mode & 0o777 for path in paths} == {0o600}
    secrets = [max(path.read_text().splitlines(), key=len) for path in paths]
    secrets += api.tokens.values()

    # A malformed header makes the HTTP parser's error quote the request.
    malformed = f"GET / HTTP/1.1\r\nAuthorization: Bearer {api.tokens[site]}\0\r\n\r\n"
    assert send_raw_request(api, malformed.encode())[0] == 400
    api.send_request("GET", f"/v1/rounds/current?token={api.cluster.admin_token}")
    api.get_blend(site)
    for name in local.node_names:
        log = local.get_log_path(name).read_text()
        assert f'"node":"{name}"' in log
        assert [secret for secret in secrets if secret in log] == []
        assert "Traceback" not in log
