"""`Site` objects that join, take settings and follow a replaced definition, on real nodes."""

import contextlib
import errno
import itertools
import os
import shutil
import subprocess
import sys
from subprocess import PIPE

import numpy as np
import pytest

from protoblend import (
    AsyncSiteClient,
    AuthenticationError,
    Encoder,
    JoinToken,
    Site,
    StateError,
    create_encoder,
)
from protoblend.config.cluster import load_cluster
from protoblend.config.node import RESTORE_FILE
from protoblend.site.joining import IDENTITY_FILE
from tests.support.agent_rows import FEATURE_COUNT, draw_features
from tests.support.api_client import ApiClient, create_upload_body
from tests.support.cluster import run_cli, run_cli_json
from tests.support.promises import BrokenPromiseError, check_promise

LABELS = [0, 1, 2, 3] * 6
NAMES = [f"feature_{index}" for index in range(FEATURE_COUNT)]


@pytest.fixture(scope="module")
def api(embedded_cluster):
    return ApiClient(embedded_cluster.cluster)


@pytest.fixture
def token(api, monkeypatch):
    monkeypatch.setenv("PROTOBLEND_CLUSTER", str(api.cluster.directory))
    return run_cli_json("sites", "join-token", "create", "--uses", "9")


@pytest.fixture
def open_site(api, token, tmp_path):
    def open_with(site_id, cluster=api.cluster, site_token=None, **options):
        options = {"encoder": create_encoder(FEATURE_COUNT), "feature_names": NAMES} | options
        options = {"ca": cluster.ca_path, "state_directory": tmp_path / site_id} | options
        site_token = site_token or JoinToken(token["token"])
        return Site(site_id, site_token, options.pop("urls", cluster.urls), **options)

    return open_with


def get_use_count(api, token):
    tokens = api.call_admin("GET", "/v1/admin/join-tokens")
    return next(item["use_count"] for item in tokens if item["token_id"] == token["token_id"])


def run_round(api, *sites):
    for site in sites:
        site.send_upload()
    api.close_round()
    return [site.fetch_blend() for site in sites]


def test_a_failure_of_any_write_of_a_join_costs_no_use(api, token, open_site, monkeypatch):
    def fail_call(function, failing_index, indices):
        def call_function(*arguments):
            if next(indices) == failing_index:
                raise OSError(errno.EIO, "injected")
            return function(*arguments)

        return call_function

    for index in range(6):
        with open_site(f"faulty-{index}") as site, monkeypatch.context() as patch:
            indices = itertools.count()
            for name in ("fsync", "replace"):
                patch.setattr(os, name, fail_call(getattr(os, name), index, indices))
            if index < 3:
                with pytest.raises(StateError, match="cannot join"):
                    site.fetch_blend()
                assert get_use_count(api, token) == index
            else:
                site.fetch_blend()
        with open_site(f"faulty-{index}") as site:
            site.send_upload()
        assert get_use_count(api, token) == index + 1


def test_a_reset_keeps_the_identity_and_a_deleted_site_stays_out(api, token, open_site, tmp_path):
    with open_site("moved") as site:
        site.send_upload()
    assert (tmp_path / "moved" / IDENTITY_FILE).stat().st_mode & 0o777 == 0o600
    run_cli("site", "reset", "--state", tmp_path / "moved")
    with open_site("moved") as site:
        site.send_upload()
        run_cli("sites", "delete", "moved")
        with pytest.raises(AuthenticationError, match="was revoked, rotated or deleted"):
            site.send_upload()
    assert get_use_count(api, token) == 1
    (tmp_path / "moved" / IDENTITY_FILE).write_text("{")
    with open_site("moved") as replacement:
        replacement.send_upload()


def test_settings_change_the_peers_and_unset_returns_to_the_start_options(api, open_site):
    with contextlib.ExitStack() as stack:
        peers = []
        for index in range(8):
            room_type, labels = ("bus", LABELS) if index % 2 else ("shop", [0, 7] * 6)
            peers.append(
                stack.enter_context(open_site(f"peer-{index}", tags={"room_type": room_type}))
            )
            peers[-1].add_samples(draw_features(labels, index) + 50 * (room_type == "shop"), labels)
        tags = {"room_type": "shop", "floor": "1"}
        new = stack.enter_context(open_site("new", tags=tags, capacity=9))
        assert run_round(api, new, *peers)[0].classes == (0, 7)
        run_cli("sites", "configure", "new", "--tag", "room_type=bus", "--capacity", "2")
        assert run_round(api, new, *peers)[0].classes == (0, 1, 2, 3)
        assert new.options == ({"room_type": "bus", "floor": "1"}, "sharing", 2)
        assert new.predict(draw_features([3], 3)).tolist() == [2]
        run_cli("sites", "configure", "new", "--unset", "room_type", "--unset", "capacity")
        assert run_round(api, new, *peers)[0].classes == (0, 7)
        assert new.options == ({"room_type": "shop", "floor": "1"}, "sharing", 9)


def test_running_sites_follow_a_replaced_definition_from_one_round_on(api, open_site):
    encoder = create_encoder(3)
    with (
        open_site("wrong", encoder=encoder, feature_names=["a", "b", "typo"]) as wrong,
        open_site("right", encoder=encoder, feature_names=["a", "b", "c"]) as right,
        open_site("other", encoder=encoder, feature_names=["c", "b", "a"]) as other,
    ):
        before = [blend.space for blend in run_round(api, wrong, right, other)]
        assert before[0] == encoder.space != before[1] == before[2]
        run_cli("spaces", "replace", encoder.space, "--from-site", "right")
        assert [blend.space for blend in run_round(api, wrong, right, other)] == before
        after = [blend.space for blend in run_round(api, wrong, right, other)]
        assert after[0] != encoder.space == after[1] == after[2]
    rows = [item for item in run_cli_json("spaces", "list") if item["space"] == encoder.space]
    assert {(item["site_id"], item["next_site_id"]) for item in rows} == {("right", None)}


def test_a_site_in_a_space_of_its_own_replaces_both_definitions_at_once(api, open_site):
    def open_trained_site(site_id, scale, names):
        encoder = Encoder(scale * np.eye(3), np.ones(3), space="lab")
        return open_site(site_id, encoder=encoder, feature_names=names)

    with (
        open_trained_site("first", 1, ["c", "b", "a"]) as first,
        open_trained_site("chosen", 2, ["a", "b", "c"]) as chosen,
    ):
        run_round(api, first, chosen)
        run_cli("spaces", "replace", "lab", "--from-site", "chosen")
        run_round(api, chosen)
    rows = [item for item in run_cli_json("spaces", "list") if item["space"] == "lab"]
    assert [(item["site_id"], item["next_site_id"]) for item in rows] == 2 * [("chosen", None)]


def test_a_site_that_is_enrolled_again_proposes_its_definition_again(api, tmp_path):
    encoder, site_id = create_encoder(5), api.enroll_site()
    options = {"ca": api.cluster.ca_path, "encoder": encoder, "state_directory": tmp_path}
    with Site(site_id, lambda: api.tokens[site_id], api.cluster.urls, **options) as site:
        site.send_upload()
        api.change_sites([site_id], "revoke")
        with pytest.raises(AuthenticationError):
            site.send_upload()
        api.change_sites([site_id])
        site.send_upload()
    rows = api.call_admin("GET", "/v1/admin/spaces")
    assert {item["site_id"] for item in rows if item["space"] == encoder.space} == {site_id}


def test_settings_apply_before_the_first_count_and_each_upload_of_a_round(api, open_site):
    with open_site("capped") as site:
        site.fetch_blend()
    run_cli("sites", "configure", "capped", "--capacity", 3)
    with open_site("capped") as site:
        site.fetch_blend()
        assert site.options.capacity == 3
        site.send_upload()
        run_cli("sites", "configure", "capped", "--capacity", 2)
        site.add_samples(draw_features(LABELS, 0), LABELS)
        site.send_upload()
        assert site.options.capacity == 2


def test_a_joined_agent_needs_no_join_token_and_takes_a_new_token_file(api, token, tmp_path):
    (tmp_path / "join-token").write_text(token["token"])
    rows = "label,a,b,c\n" + "".join(f"{n % 3},{n},{n % 5},{n % 7}\n" for n in range(12))
    (tmp_path / "rows.csv").write_text(rows)
    command = ["site", "run", "--site-id", "imaged", "--url", api.cluster.urls[0]]
    command += ["--ca", api.cluster.ca_path, "--state", tmp_path / "state"]
    run_cli(*command, "--join-token-file", tmp_path / "join-token", tmp_path / "rows.csv")
    assert "upload saved" in run_cli(*command, tmp_path / "rows.csv").stderr

    command += ["--token-file", tmp_path / "token", "--join-token-file", tmp_path / "join-token"]
    api.change_sites(["imaged"], "rotate")
    arguments = [sys.executable, "-m", "protoblend.cli", *map(str, command)]
    with subprocess.Popen(arguments, stdin=PIPE, stdout=PIPE, stderr=PIPE, text=True) as agent:
        agent.stdin.write(rows)
        agent.stdin.flush()
        assert any("401" in line for line in agent.stderr)
        (tmp_path / "token").write_text(api.tokens["imaged"])
        agent.stdin.close()
        assert "upload saved" in agent.stderr.read()


def test_a_restarted_site_reaches_the_nodes_that_it_has_learned_of(start_cluster, tmp_path):
    local = start_cluster(3)
    cluster, token = (
        local.cluster,
        run_cli_json("sites", "enroll", "a", "--cluster", local.cluster.directory)["a"],
    )
    options = {"ca": cluster.ca_path, "encoder": create_encoder(3), "state_directory": tmp_path}
    with Site("a", token, cluster.urls[:1], **options) as site:
        site.send_upload()
    local.kill_node(cluster.nodes[0].name)
    with Site("a", token, cluster.urls[:1], **options) as site:
        assert site.send_upload().site_id == "a"


@pytest.mark.parametrize("has_old_disks", [False, True])
def test_a_restore_keeps_settings_and_join_tokens_and_a_lost_site_joins_again(
    start_cluster, new_directory, tmp_path, has_old_disks
):
    def open_site(cluster, site_id):
        options = {"encoder": create_encoder(3), "state_directory": tmp_path / site_id}
        return Site(site_id, JoinToken(kept["token"]), cluster.urls, ca=cluster.ca_path, **options)

    local = start_cluster(1)
    option = "--cluster", local.directory
    kept, revoked = (
        run_cli_json("sites", "join-token", "create", "--uses", 5, *option) for _ in "ab"
    )
    with open_site(local.cluster, "early") as site:
        site.send_upload()
    run_cli("sites", "configure", "early", "--capacity", 7, *option)
    run_cli("backup", tmp_path / "backup", *option)
    run_cli("sites", "join-token", "revoke", revoked["token_id"], *option)
    with open_site(local.cluster, "late") as site:
        site.send_upload()
    local.stop()
    options = option if has_old_disks else ["--trust-backup-tokens"]
    run_cli("restore", tmp_path / "backup", new_directory, "--nodes", 1, *options)
    for site_id, capacity in (("early", 7), ("late", None)):
        with open_site(load_cluster(new_directory), site_id) as site:
            site.send_upload()
            assert site.options.capacity == capacity
    tokens = run_cli_json("sites", "join-token", "list", "--cluster", new_directory)
    expected = {kept["token_id"]: 2}
    assert {item["token_id"]: item["use_count"] for item in tokens} == expected


ISSUED_TOKEN = pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="replacement_reports_duplicate: a device cannot tell that its issued token is new",
)


@pytest.mark.parametrize("source", ["join", pytest.param("enroll", marks=ISSUED_TOKEN)])
def test_a_device_that_replaces_one_in_the_round_of_its_upload_is_no_duplicate(
    api, open_site, tmp_path, source
):
    api.close_round()
    with open_site(site_id := f"replaced-{source}") as site:
        site.send_upload()
    api.call_admin("POST", "/v1/admin/site-deletions", {"site_ids": [site_id]})
    shutil.rmtree(tmp_path / site_id)
    if source == "enroll":
        api.change_sites([site_id])
    with open_site(site_id, site_token=api.tokens.get(site_id)) as site:
        receipt = site.send_upload()
        site.add_samples(draw_features(LABELS, seed=0), LABELS)
        assert site.send_upload().sequence > receipt.sequence > 1
    api.close_round()
    (health,) = api.call_admin("GET", f"/v1/admin/site-health?prefix={site_id}")["sites"]
    assert health["mode"] is not None
    with check_promise():
        assert health["mode"] != "duplicate"


def test_a_joined_device_reports_a_copy_of_itself(api, open_site, tmp_path):
    with open_site("copied") as site:
        site.send_upload()
        shutil.copytree(tmp_path / "copied", tmp_path / "copy")
        api.close_round()
        with open_site("copied", state_directory=tmp_path / "copy") as copy:
            copy.add_samples(draw_features(LABELS, seed=0), LABELS)
            copy.send_upload()
        site.send_upload()
    api.close_round()
    (health,) = api.call_admin("GET", "/v1/admin/site-health?prefix=copied")["sites"]
    assert health["mode"] == "duplicate"


@pytest.mark.parametrize("command", ["restore", "recover"])
def test_a_restore_keeps_the_health_of_a_site_whose_upload_has_expired(
    start_cluster, new_directory, tmp_path, command
):
    def get_gain(api):
        return api.call_admin("GET", "/v1/admin/site-health")["sites"][0]["gain"]

    local = start_cluster(1, upload_retention_rounds=2)
    api, body = ApiClient(local.cluster), create_upload_body(tags={"protoblend.gain": "0.25"})
    assert api.put_upload(api.enroll_site(), api.get_open_round(), 1, body).status == 201
    for _ in range(4):
        api.close_round()
        assert get_gain(api) == 0.25
    run_cli("backup", tmp_path / "backup", "--cluster", local.directory)
    local.stop()
    arguments = [tmp_path / "backup"] if command == "restore" else ["--cluster", local.directory]
    run_cli(command, *arguments, new_directory, "--nodes", 1)
    assert not (new_directory / "node1/data" / RESTORE_FILE).exists()
    api = ApiClient(load_cluster(new_directory))
    assert get_gain(api) == 0.25
    api.close_round()
    assert get_gain(api) == 0.25


def test_a_join_whose_reply_is_lost_costs_one_use_after_a_restart(
    api, token, open_site, monkeypatch
):
    join_cluster = AsyncSiteClient.join_cluster

    async def lose_reply(*arguments):
        await join_cluster(*arguments)
        raise ConnectionResetError

    with open_site("unanswered") as site, monkeypatch.context() as patch:
        patch.setattr(AsyncSiteClient, "join_cluster", lose_reply)
        with pytest.raises(ConnectionResetError):
            site.send_upload()
    assert get_use_count(api, token) == 1
    with open_site("unanswered") as site:
        assert site.send_upload().site_id == "unanswered"
    assert get_use_count(api, token) == 1


def test_an_unreadable_join_token_is_reported_once(api, tmp_path):
    options = {"ca": api.cluster.ca_path, "encoder": create_encoder(3), "state_directory": tmp_path}
    token = JoinToken((tmp_path / "missing").read_text)
    with (
        Site("unread", token, api.cluster.urls, **options) as site,
        pytest.raises(
            AuthenticationError, match=r"^401 unauthorized: cannot read the token: \[Err"
        ),
    ):
        site.send_upload()
