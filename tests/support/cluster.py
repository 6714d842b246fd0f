"""Helpers for tests that run real node processes."""

import asyncio
import contextlib
import inspect
import json
import subprocess
import sys
import time
from pathlib import Path

from protoblend.admin.processes import list_child_pids
from protoblend.admin.provisioning import certificates
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.protocol.rounds import RoundSettings

# Many clusters share a few cores and a small disk.
NODE_OPTIONS = {"compute_thread_count": 2, "front_end_count": 1, "min_free_disk_bytes": 16 << 20}
# Long enough that only the test closes rounds.
MANUAL_ROUND_SECONDS = 86_400.0


def create_test_cluster(directory, node_count=3, worker_count=0, node_options=None, **settings):
    """Write a cluster directory. `settings` are fields of `RoundSettings`."""
    round_settings = RoundSettings(**{"round_interval_seconds": MANUAL_ROUND_SECONDS} | settings)
    options = NODE_OPTIONS | (node_options or {})
    return LocalCluster.create(directory, node_count, worker_count, round_settings, options)


def print_node_logs(local, line_count=60):
    """Print the end of each node's log, which pytest shows if the test failed."""
    for path in sorted((local.directory / "logs").glob("*.log")):
        lines = path.read_text(errors="replace").splitlines()[-line_count:]
        print(f"--- {path} ---", *lines, sep="\n")


def run_cli(*arguments, expected_status=0, timeout_seconds=300, **options):
    """Run `protoblend` in a new process and check its exit status."""
    result = subprocess.run(
        [sys.executable, "-m", "protoblend.cli", *map(str, arguments)],
        capture_output=True,
        text=True,
        timeout=timeout_seconds,
        **options,
    )
    assert result.returncode == expected_status, result.stdout + result.stderr
    assert "Traceback" not in result.stderr, result.stderr
    return result


def run_cli_json(*arguments, **options):
    return json.loads(run_cli(*arguments, "--json", **options).stdout)


async def wait_until(condition, timeout_seconds=60.0, interval_seconds=0.1):
    """Return the first true result of `condition`, which may be a coroutine function."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        result = condition()
        if inspect.isawaitable(result):
            result = await result
        if result:
            return result
        assert time.monotonic() < deadline, f"{condition} was false for {timeout_seconds} s"
        await asyncio.sleep(interval_seconds)


def create_own_certificate(directory, host):
    """Return the certificate, key and CA paths of a server certificate from an unrelated CA."""
    directory.mkdir()
    authority = certificates.create_authority(directory)
    key = certificates.create_key(directory / "own.key")
    certificate = authority.issue_certificate(key, "own", [host], certificates.SERVER_USAGES)
    certificates.write_certificates(directory / "own.pem", [certificate])
    return directory / "own.pem", directory / "own.key", directory / "ca.pem"


def find_children(node_pid, package):
    """Return the pids of the node's children that run `protoblend.node.PACKAGE.main`."""
    pids, module = [], f"protoblend.node.{package}.main"
    for pid in list_child_pids(node_pid):
        with contextlib.suppress(OSError):
            pids += [pid] * (module in Path(f"/proc/{pid}/cmdline").read_text())
    return pids
