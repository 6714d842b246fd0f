"""The examples and the docs' commands, run as their readers would run them."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.cluster import run_cli, run_cli_json

ROOT = Path(__file__).parents[2]
VECTOR = json.loads((ROOT / "docs/vectors/canonical-digest.json").read_text())["vectors"][0]


@pytest.fixture(scope="module")
def local(start_module_cluster):
    return start_module_cluster(1, round_interval_seconds=2)


def enroll_site(local, site_id):
    """Return the environment with the site's token."""
    tokens = run_cli_json("sites", "enroll", "--cluster", local.directory, site_id)
    return os.environ | {"PROTOBLEND_TOKEN": tokens[site_id]}


def run_example(local, site_id, command, directory):
    command = [*command, site_id, local.cluster.ca_path, *local.cluster.urls]
    environment = enroll_site(local, site_id)
    return subprocess.check_output(command, env=environment, cwd=directory, text=True, timeout=120)


def run_page_commands(page_name, directory):
    """Run the page's `bash` blocks as one script, and return its output."""
    script = "".join(re.findall(r"```bash\n(.*?)```", (ROOT / page_name).read_text(), re.DOTALL))
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    try:
        command = ["bash", "-eu", "-o", "pipefail", "-c", script]
        return subprocess.check_output(command, env=environment, cwd=directory, text=True)
    except BaseException:
        for config_path in directory.glob("*/cluster.toml"):
            run_cli("cluster", "down", config_path.parent)
        raise


def test_readme_commands_run_the_minimal_site(tmp_path):
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    assert "\n[0 1 2 3]\n" in run_page_commands("README.md", tmp_path)


def test_nodejs_example_completes_a_round(local, tmp_path):
    (tmp_path / "upload.json").write_text(json.dumps(VECTOR["upload"]))
    command = ["node", ROOT / "examples/node_client.mjs", "upload.json"]
    result = json.loads(run_example(local, "javascript", command, tmp_path))
    assert result["receipt"]["digest"] == VECTOR["digest"]
    assert result["blend"]["site_id"] == "javascript"
    assert result["blend"]["round"] == result["receipt"]["round"]


def test_site_agent_completes_a_round(local, tmp_path):
    rows = "label,a\n0,0.1\n0,0.2\n0,0\n5,5.1\n5,5\n5,4.9\n,5\n"
    options = ["--site-id", "agent", "--url", local.cluster.urls[0], "--ca", local.cluster.ca_path]
    options += ["--state", tmp_path, "--wait"]
    result = run_cli("site", "run", *options, input=rows, env=enroll_site(local, "agent"))
    assert result.stdout == "row,time,count\n7,,5\n"
    assert "blend with" in result.stderr


def test_curl_walk_through(tmp_path):
    output = run_page_commands("docs/sdk.md", tmp_path)
    answers = re.findall(r"^(\{.*\}) (\d+)$", output, re.MULTILINE)
    assert [int(status) for _, status in answers] == [201, 201, 200, 409, 200, 410]
    receipt, _, found_receipt, conflict, blend, stale = (json.loads(body) for body, _ in answers)
    assert receipt == found_receipt
    assert receipt["digest"] == VECTOR["digest"]
    assert conflict["code"] == "sequence_conflict"
    assert (blend["round"], blend["classes"]) == (receipt["round"], [0, 3])
    assert (stale["code"], stale["open_round"]) == ("round_closed", receipt["round"] + 1)
