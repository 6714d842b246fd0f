"""Operators, the audit log, the inventory, and the access that a stolen bundle gives."""

import asyncio
import contextlib
import json
import os
import shutil
import ssl
import time

import pytest

from protoblend import AsyncSiteClient, ClusterUnavailableError, create_upload
from protoblend.admin.client.api import AdminClient
from protoblend.admin.client.saved_registry import load_saved_registry
from protoblend.config.cluster import TOKEN_VARIABLE, load_cluster
from protoblend.control.state.snapshots import decode_state
from protoblend.protocol.errors import ProblemError, UnavailableError
from protoblend.protocol.tokens import create_operator_token
from protoblend.storage.segments import SegmentKey
from tests.support.api_client import MSGPACK, ApiClient
from tests.support.cluster import MANUAL_ROUND_SECONDS, run_cli, run_cli_json, wait_until
from tests.support.credentials import copy_bundle, find_exposed_tokens, list_open_ports
from tests.support.operations import (
    call_node,
    call_until_answered,
    enroll_sites,
    run_round,
    send_uploads,
)


@pytest.fixture(scope="module")
def local(start_module_cluster):
    return start_module_cluster(3)


@pytest.fixture(scope="module")
def option(local):
    return ["--cluster", local.directory]


def test_operators_have_roles_and_their_changes_are_audited(local, option):
    def run_as(token, *arguments, **options):
        return run_cli(*arguments, *option, env=os.environ | {TOKEN_VARIABLE: token}, **options)

    start_time = time.time()
    admin_token = run_cli("operators", "add", "ana", "--role", "admin", *option).stdout.strip()
    viewer_token = run_as(admin_token, "operators", "add", "bo", "--role", "viewer").stdout.strip()
    assert "is a viewer" in run_as(viewer_token, "sites", "enroll", "a", expected_status=1).stderr
    run_as(admin_token, "settings", "set", "--upload-retention", 500)
    api = ApiClient(local.cluster)
    response = api.send_request("POST", "/v1/admin/sites", {"site_ids": ["a"]}, token=admin_token)
    api.change_sites(["a"])
    assert api.tokens == response.message
    for name, expected in (("ana", 204), ("admin", 409), ("ana", 404)):
        path = f"/v1/admin/operators/{name}"
        assert api.send_request("DELETE", path, token=api.cluster.admin_token).status == expected
    for url in api.cluster.urls:
        assert api.send_request("GET", "/v1/admin/status", token=admin_token, url=url).status == 401
    operators = run_cli_json("operators", "list", *option)
    assert {item["name"]: item["role"] for item in operators} == {"admin": "admin", "bo": "viewer"}
    entries = [entry for entry in run_cli_json("audit", *option) if entry["time"] > start_time]
    assert [(entry["operator"], entry["action"], entry["detail"]) for entry in entries] == [
        ("admin", "operators add", "ana (admin)"),
        ("ana", "operators add", "bo (viewer)"),
        ("ana", "settings set", "upload_retention_rounds=500"),
        ("ana", "sites enroll", "a"),
        ("admin", "sites enroll", "a"),
        ("admin", "operators remove", "ana"),
    ]


def test_a_removal_names_the_tokens_that_the_admin_may_have(start_cluster, tmp_path):
    local = start_cluster(1)
    option = ["--cluster", local.directory]

    def run_as(name, *arguments):
        return run_cli(*arguments, *option, env=os.environ | {TOKEN_VARIABLE: admin_tokens[name]})

    site_ids = [f"shown-{index:03}" for index in range(201)]
    tokens = run_cli_json("sites", "enroll", *site_ids, *option)
    admin_tokens = {
        name: run_cli_json("operators", "add", name, "--role", "admin", *option)["token"]
        for name in ("cy", "di")
    }
    run_as("cy", "sites", "enroll", *site_ids[:200])
    run_as("cy", "operators", "add", "ed", "--role", "viewer")
    assert not load_saved_registry(local.cluster).operators["cy"].sealed_site_keys
    run_cli("sites", "rotate", site_ids[0], *option)
    removal = run_cli_json("operators", "remove", "cy", *option)
    assert removal == {"removed": "cy", "site_ids": site_ids[1:200], "operators": ["ed"]}

    # A backup gives an admin the site keys, from which every token so far is derived.
    run_as("di", "backup", tmp_path / "backup.zip")
    join_token = run_as("di", "sites", "join-token", "create", "--uses", "1", "--json").stdout
    output = run_cli("operators", "remove", "di", *option).stdout
    assert set(site_ids) <= set(output.split())
    assert f"join-token revoke {json.loads(join_token)['token_id']}" in output
    # The backup also holds `admin.token`, which could fetch the new tokens.
    assert "secrets rotate admin" in output
    run_cli("secrets", "rotate", "admin", *option)
    new_tokens = run_cli_json("sites", "rotate", "--shown-to", "cy", *option)
    assert list(new_tokens) == site_ids[1:200]
    assert not set(new_tokens.values()) & set(tokens.values())
    sites = run_cli_json("sites", "list", "--shown-to", "di", "--prefix", "shown-", *option)
    assert [site["site_id"] for site in sites] == [site_ids[0], site_ids[200]]
    assert run_cli("audit", *option).stdout.rstrip().endswith(", ".join(new_tokens))


def test_a_removal_names_the_tokens_that_the_admin_got_under_another_name(local, option):
    def call_as(token, path, message):
        status, answer = call_node(local.cluster, token, "POST", f"/v1/admin/{path}", message)
        assert status == 200, answer
        return answer

    token = local.cluster.admin_token
    for name in ("fay", "second", "third"):
        token = call_as(token, "operators", {"name": name, "role": "admin"})["token"]
    run_cli("operators", "remove", "second", *option)
    call_as(token, "sites", {"site_ids": ["indirect"]})
    removal = run_cli_json("operators", "remove", "fay", *option)
    assert removal == {"removed": "fay", "site_ids": ["indirect"], "operators": ["third"]}


def test_an_admin_who_set_the_admin_token_may_have_what_that_token_gets(start_cluster):
    api = ApiClient(start_cluster(1).cluster)

    def call_as(token, method, path, message=None):
        response = api.send_request(method, f"/v1/admin/{path}", message, token=token)
        assert response.status in (200, 204)
        return response

    def list_known_sites():
        sites = call_as(token, "GET", "sites?shown_to=gil").message
        return [site["site_id"] for site in sites]

    api.change_sites(["a", "b"])
    token = api.call_admin("POST", "/v1/admin/operators", {"name": "gil", "role": "admin"})["token"]
    call_as(token, "GET", "snapshot?site_keys=admin")
    admin_token = create_operator_token()
    call_as(token, "PUT", "secrets/admin", {"token": admin_token})
    assert list_known_sites() == []
    call_as(admin_token, "POST", "sites", {"site_ids": ["a"]})
    assert list_known_sites() == ["a"]
    call_as(token, "GET", "snapshot?site_keys=admin")
    assert list_known_sites() == ["a", "b"]


@pytest.mark.parametrize("kind", ["checkpoint", "checkpoint-copy"])
async def test_no_admin_reads_a_checkpoint_which_holds_its_site_keys(local, kind):
    async with AdminClient(local.cluster) as admin:
        index, digest = max(decode_state(await admin.get_snapshot()).checkpoint_digests.items())
        with pytest.raises(ProblemError, match="snapshot"):
            await admin.get_records(SegmentKey(kind, index), [digest])


def test_the_inventory_keeps_tags_and_forgets_deleted_sites(local, option, tmp_path):
    api = ApiClient(local.cluster)

    def list_site_ids(query):
        return [site["site_id"] for site in api.call_admin("GET", f"/v1/admin/sites?{query}")]

    rows = ["site_id,room_type,hardware", "x-3,bus,ax200", "x-1,bus,ax210", "x-2,hôtel,ax200"]
    (tmp_path / "sites.csv").write_text("\n".join(rows), encoding="utf-8")
    tokens = run_cli_json("sites", "enroll", "--file", tmp_path / "sites.csv", *option)
    (site,) = run_cli_json("sites", "list", "--room-type", "hôtel", "--no-revoked", *option)
    assert (site["site_id"], site["hardware"]) == ("x-2", "ax200")
    send_uploads(local.cluster, {site_id: tokens[site_id] for site_id in ("x-1", "x-3")})
    assert api.call_admin("GET", "/v1/admin/sites", headers={"Accept": MSGPACK}) == api.call_admin(
        "GET", "/v1/admin/sites"
    )
    assert list_site_ids("hardware=other") == []
    assert list_site_ids("room_type=Bus") == ["x-1", "x-3"]
    assert list_site_ids("prefix=x-&silent=true") == ["x-2"]

    closes_at = api.call_admin("GET", "/v1/rounds/current")["closes_at"]
    retention_rounds = api.call_admin("GET", "/v1/admin/settings")["upload_retention_rounds"]
    deletion = run_cli_json("sites", "delete", "x-3", *option)
    retention_rounds += min(retention_rounds, 144)
    assert deletion["uploads_expire_at"] == closes_at + retention_rounds * MANUAL_ROUND_SECONDS
    api.close_round()
    assert list_site_ids("prefix=x-") == ["x-1", "x-2"]
    explanation = api.call_admin("GET", "/v1/admin/sites/x-1/explanation")
    assert explanation["classes"]
    assert "x-3" not in str(explanation)
    api.change_sites(["x-3"])
    assert api.get_blend("x-3").status == 204
    assert api.send_request("GET", "/v1/sites/x-3/blend", token=tokens["x-3"]).status == 401


def test_a_stolen_bundle_holds_no_token_and_is_refused_after_the_rotations(local, option, tmp_path):
    old_cluster = local.cluster
    tokens = enroll_sites(old_cluster)
    run_round(old_cluster, tokens)
    stolen_bundle = copy_bundle(local.directory / "node1", tmp_path / "stolen")
    assert find_exposed_tokens(stolen_bundle, [*tokens.values(), old_cluster.admin_token]) == []
    assert len(list_open_ports(old_cluster, stolen_bundle)) == 9

    for secret in ("nodes", "admin", "sites"):
        run_cli("secrets", "rotate", secret, *option)
    cluster = load_cluster(local.directory)
    assert list_open_ports(cluster, stolen_bundle) == []
    assert len(list_open_ports(cluster, local.directory / "node1")) == 9
    for name in ("server.key", "node.key"):
        assert (stolen_bundle / name).read_text() != (local.directory / "node1" / name).read_text()
    path = "/v1/admin/status"
    for name in local.node_names:
        assert (
            call_until_answered(cluster, old_cluster.admin_token, "GET", path, None, name)[0] == 401
        )
    environment = os.environ | {TOKEN_VARIABLE: old_cluster.admin_token}
    errors = run_cli("status", *option, env=environment, expected_status=1).stderr
    assert f"the token in {TOKEN_VARIABLE} is invalid, revoked or replaced" in errors
    assert enroll_sites(cluster) == tokens
    run_round(cluster, tokens)

    # The admin token alone cannot bring the stolen keys back.
    keys = {
        name: {
            "certificate": (stolen_bundle / f"{name}.pem").read_text(),
            "key": (stolen_bundle / f"{name}.key").read_text(),
        }
        for name in ("node", "server")
    }
    status, problem = call_until_answered(
        cluster, cluster.admin_token, "PUT", "/v1/admin/secrets/node", keys
    )
    assert (status, "older than" in problem["detail"]) == (422, True)


async def test_without_a_quorum_no_revoked_operator_sees_sites(start_cluster):
    local = start_cluster()
    old_cluster, option = local.cluster, ["--cluster", local.directory]
    enroll_sites(old_cluster)
    # A bundle on another machine keeps the verifier that it was copied with.
    verifier_path = local.directory / "node1" / "admin.verifier"
    old_verifier = verifier_path.read_bytes()
    local.stop(["node2"])
    run_cli("secrets", "rotate", "admin", *option)
    local.stop()
    verifier_path.write_bytes(old_verifier)
    shutil.rmtree(local.directory / "node1" / "data")

    def get_status(name, path):
        with contextlib.suppress(OSError):
            return call_node(old_cluster, old_cluster.admin_token, "GET", path, None, name)[0]

    for name, paths in (("node1", ["status", "secrets/node"]), ("node2", ["sites", "report"])):
        local.start_node(name)
        await wait_until(lambda name=name: get_status(name, "/healthz") == 200)
        assert [get_status(name, f"/v1/admin/{path}") for path in paths] == [503, 503]


@contextlib.asynccontextmanager
async def run_recording_server(directory, name):
    """Yield the URL of a server with the key pair `name`, and the bytes that it receives."""
    context, received = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), bytearray()
    context.load_cert_chain(directory / f"{name}.pem", directory / f"{name}.key")

    async def record_request(reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            received.extend(await reader.read(4096))

    async with await asyncio.start_server(record_request, "127.0.0.1", 0, ssl=context) as server:
        yield f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}", received


async def test_no_token_reaches_a_server_with_a_replaced_key(local, option, tmp_path):
    cluster = load_cluster(local.directory)
    token = enroll_sites(cluster)["bus-0"]
    old_bundle = copy_bundle(local.directory / "node2", tmp_path / "old")
    options = {"ca": cluster.ca_path, "state_path": tmp_path / "client.sqlite"}

    async def list_received_tokens(directory, name):
        async with run_recording_server(directory, name) as (url, received):
            async with AsyncSiteClient("bus-0", token, url, **options) as restarted_site:
                with pytest.raises(ClusterUnavailableError):
                    await restarted_site.fetch_blend(timeout_seconds=1)
            async with AdminClient(cluster) as admin:
                with pytest.raises(UnavailableError):
                    await admin.get_balancer_status(url)
        return [item for item in (token, cluster.admin_token) if item.encode() in received]

    async with AsyncSiteClient("bus-0", token, cluster.urls, **options) as site:
        upload = create_upload("test", [1], [3], [[0.5, 2.0]])
        for _ in range(2):
            await site.send_upload(upload)
        assert len(await list_received_tokens(old_bundle, "server")) == 2
        # The site's connections stay open throughout.
        await asyncio.to_thread(run_cli, "secrets", "rotate", "nodes", *option)
        await site.send_upload(upload)
        run_cli("rounds", "close", *option)
        await site.fetch_blend()
    for name in ("server", "node"):
        assert await list_received_tokens(old_bundle, name) == []
    run_cli("certificates", "renew", *option)
    assert len(await list_received_tokens(local.directory / "node2", "server")) == 2
