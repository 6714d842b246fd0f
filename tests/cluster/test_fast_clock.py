"""Commands that issue certificates on a machine whose clock is ahead of the nodes' clocks."""

import contextlib
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import pytest

from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import certificates
from protoblend.cli.certificates import renew_certificates
from protoblend.cli.nodes import add_node, set_public_url
from protoblend.protocol.tokens import create_operator_token
from tests.cluster.test_directory_copies import copy_directory
from tests.support.promises import BrokenPromiseError, check_promise

COMMANDS = {
    "renew": lambda directory: renew_certificates(directory, ["localhost"]),
    "add": lambda directory: add_node(directory, worker=True, host="127.0.0.1:7990"),
    "set-public-url": lambda directory: set_public_url("https://localhost", directory),
}


def advance_clock(monkeypatch, day_count):
    clock_time = datetime.now(UTC) + timedelta(days=day_count)
    clock = SimpleNamespace(now=lambda _: clock_time, fromtimestamp=datetime.fromtimestamp)
    monkeypatch.setattr(certificates, "datetime", clock)


def read_files(directory):
    paths = [*directory.rglob("*.pem"), *directory.rglob("*.toml")]
    return {path: path.read_bytes() for path in paths}


@pytest.mark.parametrize("command", COMMANDS)
def test_a_clock_over_7_days_fast_changes_no_file(start_cluster, tmp_path, monkeypatch, command):
    directory = copy_directory(start_cluster(1, 1), tmp_path / "operator").directory
    old_files = read_files(directory)
    advance_clock(monkeypatch, 8)
    with pytest.raises(AdminError, match="clock is 8 days ahead of the cluster's"):
        COMMANDS[command](directory)
    assert read_files(directory) == old_files
    advance_clock(monkeypatch, 6)
    COMMANDS[command](directory)
    assert read_files(directory) != old_files


@pytest.mark.parametrize("failure", ["stopped nodes", "refused token"])
def test_a_renewal_needs_no_status(start_cluster, tmp_path, failure):
    machines = start_cluster(1)
    directory = copy_directory(machines, tmp_path / "operator").directory
    if failure == "stopped nodes":
        machines.stop()
    else:
        (directory / "admin.token").write_text(create_operator_token())
    old_files = read_files(directory)
    renew_certificates(directory)
    assert read_files(directory) != old_files


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="fast_clock_renewal: only a node that answers can show that the clock is fast",
)
def test_a_renewal_that_reaches_no_node_writes_no_future_certificate(
    start_cluster, tmp_path, monkeypatch
):
    directory = copy_directory(start_cluster(1, start=False), tmp_path / "operator").directory
    advance_clock(monkeypatch, 8)
    with contextlib.suppress(AdminError):
        renew_certificates(directory)
    certificate = certificates.load_certificates(directory / "node1/server.pem")[0]
    with check_promise():
        assert certificate.not_valid_before_utc <= datetime.now(UTC)
