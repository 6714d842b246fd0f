"""A rotation of the old cluster's node keys after `restore --host`."""

import asyncio

import pytest

from protoblend import SiteClient
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.admin.provisioning.ports import allocate_ports
from tests.support.certificates import is_token_sent
from tests.support.cluster import run_cli
from tests.support.operations import enroll_sites


@pytest.mark.parametrize("uses_clock", [False, True])
def test_a_site_accepts_the_new_cluster(start_cluster, tmp_path, uses_clock):
    old, backup, directory = start_cluster(1).cluster, tmp_path / "old.zip", tmp_path / "new"
    token = enroll_sites(old, 1)["bus-0"]
    run_cli("backup", backup, "--cluster", old.directory)
    run_cli("restore", backup, directory, "--host", f"127.0.0.1:{allocate_ports(4)}")
    with LocalCluster(directory) as new:
        command = "secrets", "rotate", "nodes", *["--use-clock"] * uses_clock, "--cluster"
        output = run_cli(*command, old.directory).stdout
        assert (f"`protoblend {' '.join(command)} {directory}`" in output) == uses_clock
        if uses_clock:
            run_cli(*command, directory)
        urls = new.cluster.urls
        with SiteClient("bus-0", token, urls, ca=old.ca_path, state_path=None) as client:
            assert client.get_current_round(60).round > 1
        run_cli("secrets", "rotate", "nodes", "--cluster", directory)
    assert not asyncio.run(is_token_sent(old.directory / "node1", new.cluster.ca_path))
