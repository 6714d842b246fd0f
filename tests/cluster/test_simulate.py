"""`protoblend simulate`, `check-history` and `demo` on real nodes."""

import os
import signal
import subprocess
import sys

import pytest

from protoblend.admin.provisioning.ports import allocate_ports, get_cursor_path
from tests.support.cluster import run_cli, run_cli_json, wait_until


def test_every_promise_holds_with_a_node_killed(start_cluster, tmp_path):
    local = start_cluster(3)
    cluster_option = ("--cluster", local.directory)

    report = run_cli_json(
        *("simulate", *cluster_option, "--sites", 40, "--uploads", "typical", "--kill-node"),
        *("--plain-fraction", 0.5, "--round-interval", 4, "--history", tmp_path),
    )

    assert report["violations"] == []
    assert sum(local.get_pid(name) is None for name in local.node_names) == 1
    assert sum(row["checked_blend_count"] for row in report["rounds"]) >= 40

    # The first round has uploads. A slow run also saves the manifests of later, empty rounds.
    min(tmp_path.glob("manifest-*")).unlink()
    result = run_cli("check-history", tmp_path, *cluster_option, expected_status=1)
    assert "no node returned the manifest" in result.stdout


async def test_a_run_gives_a_report_of_the_gain_by_labels(start_cluster):
    local = start_cluster(1)
    cluster_option = ("--cluster", local.directory)
    assert "unknown" in run_cli("report", *cluster_option, "--by-labels").stdout
    # 6 s is the shortest round in which 42 sites apply their blends.
    result = run_cli(
        "simulate", *cluster_option, "--sites", 42, "--rounds", 3, "--round-interval", 6
    )
    assert "too short" not in result.stderr

    groups = await wait_until(lambda: run_cli_json("report", *cluster_option, "--by-labels"))
    *parts, total = groups
    assert {"none", "few", "many"} <= {part["labels"] for part in parts}
    assert sum(part["site_count"] for part in parts) == total["site_count"] == 42
    weighted_gain = sum(part["gain"] * part["site_count"] for part in parts) / 42
    assert total["gain"] == pytest.approx(weighted_gain, abs=1e-3)
    text = run_cli("report", *cluster_option, "--by-labels").stdout
    assert text.splitlines()[0] == run_cli("report", *cluster_option).stdout.splitlines()[0]
    assert f"{total['gain']:+.2f} ± {total['gain_margin']:.2f}" in text
    rows = run_cli("report", *cluster_option, "--by-labels", "--csv").stdout.splitlines()
    assert (rows[0], len(rows)) == ("labels,site_count,gain,gain_margin,error", len(groups) + 1)


def start_demo(tmp_path, **environment):
    # With a port cursor of its own, the demo could take the ports of another test's stopped node.
    allocate_ports(1)
    (tmp_path / get_cursor_path().name).hardlink_to(get_cursor_path())
    return subprocess.Popen(
        [sys.executable, "-m", "protoblend.cli", "demo", "--sites", "12", "--rounds", "2"],
        env=os.environ | {"TMPDIR": str(tmp_path), **environment},
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        # A shell's background job ignores SIGINT, and its descendants inherit that.
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )


def test_demo_without_etcd_runs_the_embedded_node(tmp_path):
    with start_demo(tmp_path, PATH="") as demo:
        output, progress = demo.communicate()

    assert demo.returncode == 0, output + progress
    assert "etcd is not on PATH" in progress
    assert "NO SHARING  FEDAPA  PEER" in output
    assert not any(path.is_dir() for path in tmp_path.iterdir())


def test_interrupted_demo_leaves_nothing_behind(tmp_path):
    with start_demo(tmp_path) as demo:
        lines = []
        assert any(lines.append(line) or "take part" in line for line in demo.stderr), lines
        node_pids = [int(path.read_text()) for path in tmp_path.glob("*/cluster/*/data/node.pid")]
        demo.send_signal(signal.SIGINT)
        # Site processes share these pipes, so this returns only when they have ended too.
        _, progress = demo.communicate()

    assert demo.returncode != 0
    assert "Traceback" not in progress
    assert len(node_pids) == 3
    assert not any(os.path.exists(f"/proc/{pid}") for pid in node_pids)
    assert not any(path.is_dir() for path in tmp_path.iterdir())
