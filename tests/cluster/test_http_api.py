"""The HTTP API as a plain client sees it. Consecutive requests go to different nodes."""

import gzip
import hashlib
import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.api_client import (
    JSON,
    MSGPACK,
    ApiClient,
    create_upload_body,
    encode_msgpack_upload,
    pack_floats,
)

HIGHEST_SEQUENCE = "Protoblend-Highest-Sequence"
UPLOAD_RETENTION_ROUNDS = 3
RECEIPT_RETENTION_ROUNDS = 5
AS_MSGPACK = {"Content-Type": MSGPACK, "Accept": MSGPACK}
UPLOAD = create_upload_body()


@pytest.fixture(scope="module")
def local(start_module_cluster):
    return start_module_cluster(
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


def test_a_duplicate_gets_the_same_receipt_in_any_encoding_and_class_order(api, site, open_round):
    body = create_upload_body(0.1, tags={"a": "1", "b": "é"})
    reordered = body | {key: body[key][::-1] for key in ("classes", "sample_counts", "prototypes")}
    reordered["tags"] = {"b": "é", "a": "1"}
    variants = [
        (body, {}),
        (reordered, {"Content-Type": f"{JSON}; charset=utf-8"}),
        (encode_msgpack_upload(body), AS_MSGPACK),
        (encode_msgpack_upload(reordered, join_rows=False), AS_MSGPACK),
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
