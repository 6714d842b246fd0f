"""Commands for sites, settings and rounds, on one embedded node."""

import json
import zipfile

import pytest

from tests.support.cluster import run_cli, run_cli_json
from tests.support.operations import call_node, enroll_sites, run_round, send_uploads


@pytest.fixture(scope="module")
def cluster(embedded_cluster):
    return embedded_cluster.cluster


@pytest.fixture(scope="module")
def tokens(cluster):
    return enroll_sites(cluster)


@pytest.fixture(autouse=True)
def select_cluster(cluster, monkeypatch):
    monkeypatch.setenv("PROTOBLEND_CLUSTER", str(cluster.directory))


def test_tokens_are_enrolled_rotated_and_revoked(cluster, tmp_path):
    def is_accepted(token):
        return call_node(cluster, token, "GET", "/v1/rounds/current")[0] == 200

    (tmp_path / "sites.csv").write_text("\ufeffroom;Site ID\r\nshop;shop-1\r\nshop;shop-2\r\n")
    tokens = run_cli_json(
        "sites", "enroll", "--file", tmp_path / "sites.csv", "--ignore-column", "room"
    )
    assert list(tokens) == ["shop-1", "shop-2"]
    output = run_cli("sites", "enroll", "shop-1").stdout
    assert output == f"site_id,token\nshop-1,{tokens['shop-1']}\n"

    new_token = run_cli_json("sites", "rotate", "shop-1")["shop-1"]
    run_cli("sites", "revoke", "shop-2")
    assert list(map(is_accepted, [new_token, *tokens.values()])) == [True, False, False]
    revoked = [site["site_id"] for site in run_cli_json("sites", "list") if site["revoked"]]
    assert revoked == ["shop-2"]
    assert "'typo' is not enrolled" in run_cli("sites", "revoke", "typo", expected_status=1).stderr


def test_explanation_follows_exclusions_and_shows_tags_as_text(cluster, tokens):
    def list_peers():
        run_cli("rounds", "close")
        run_round(cluster, tokens)
        classes = run_cli_json("explain", "bus-0")["classes"]
        return {peer["site_id"] for row in classes for peer in row["peers"]}

    run_cli("sites", "exclude", "bus-1")
    assert "bus-1" not in list_peers()
    run_cli("sites", "include", "bus-1")
    assert "bus-1" in list_peers()

    receipts = send_uploads(cluster, tokens, tags={"room_type": "[red]\x1b[2Jbus"})
    run_cli("rounds", "close")
    output = run_cli("explain", "bus-0").stdout
    assert r"room_type=[red]\x1b[2Jbus" in output
    assert receipts[0]["digest"] in output
    assert "unfilled: " in output


def test_settings_apply_from_the_next_round():
    run_cli("settings", "set", "--strategy", "fedapa", "--parameter", "temperature=0.1")
    assert run_cli_json("settings", "show")["parameters"] == {"temperature": 0.1}
    run_cli("rounds", "close")
    rounds = run_cli_json("rounds", "list")
    assert [row["strategy"] for row in rounds[-2:]] == ["peer", "fedapa"]
    for arguments, message in [
        (["--parameter", "typo=1"], "typo"),
        (["--parameter", "temperature=nan"], "NAME=NUMBER"),
        (["--upload-retention", 5000], "receipt_retention_rounds"),
    ]:
        assert message in run_cli("settings", "set", *arguments, expected_status=1).stderr
    assert run_cli_json("settings", "set", "--strategy", "peer")["parameters"] == {}
    run_cli("rounds", "close")


def rewrite_member(source, target, member_name, transform):
    with zipfile.ZipFile(source) as original, zipfile.ZipFile(target, "w") as copy:
        for name in original.namelist():
            content = original.read(name)
            copy.writestr(name, transform(content) if name == member_name else content)
    return target


def test_export_verifies_offline_and_any_change_is_detected(cluster, tokens, tmp_path):
    send_uploads(cluster, tokens, sequence=0)
    round_number = run_round(cluster, tokens)[0]["round"]
    online = run_cli_json("rounds", "verify")
    assert (online["round"], online["mismatches"]) == (round_number, {"node1": []})
    _, blend = call_node(cluster, tokens["bus-0"], "GET", "/v1/sites/bus-0/blend")
    assert online["input_digest"] == blend["input_digest"]

    path = tmp_path / "round.zip"
    run_cli("rounds", "export", "--output", path)
    assert "already exists" in run_cli("rounds", "export", "-o", path, expected_status=1).stderr
    assert run_cli_json("rounds", "verify", path) == online | {"mismatches": {"export": []}}

    wrong_blend = rewrite_member(
        path,
        tmp_path / "blend.zip",
        "blend_digests.json",
        lambda content: json.dumps(json.loads(content) | {"bus-2": "0" * 64}),
    )
    result = run_cli_json("rounds", "verify", wrong_blend, expected_status=1)
    assert result["mismatches"] == {"export": ["bus-2"]}
    wrong_upload = rewrite_member(
        path,
        tmp_path / "upload.zip",
        f"segments/{round_number}.uploads/2",
        lambda content: content[:-1] + bytes([content[-1] ^ 1]),
    )
    assert "do not match" in run_cli("rounds", "verify", wrong_upload, expected_status=1).stderr
    path.write_bytes(path.read_bytes()[:-100])
    assert "not an intact" in run_cli("rounds", "verify", path, expected_status=1).stderr
