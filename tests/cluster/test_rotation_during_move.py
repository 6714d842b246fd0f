"""A rotation of the old cluster's node keys after `restore --host`."""

import contextlib

import pytest

from protoblend import ClusterUnavailableError, SiteClient
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.admin.provisioning.ports import allocate_ports
from tests.support.cluster import run_cli
from tests.support.operations import enroll_sites
from tests.support.promises import BrokenPromiseError, check_promise

SITES_REFUSE = pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="rotation_during_move: a cutoff time applies to every cluster of the same CA",
)


@pytest.mark.parametrize("is_new_rotated", [True, pytest.param(False, marks=SITES_REFUSE)])
def test_a_site_accepts_the_new_cluster(start_cluster, tmp_path, is_new_rotated):
    old, backup, directory = start_cluster(1).cluster, tmp_path / "old.zip", tmp_path / "new"
    token = enroll_sites(old, 1)["bus-0"]
    run_cli("backup", backup, "--cluster", old.directory)
    run_cli("restore", backup, directory, "--host", f"127.0.0.1:{allocate_ports(4)}")
    with LocalCluster(directory) as new:
        output = run_cli("secrets", "rotate", "nodes", "--cluster", old.directory).stdout
        assert f"`protoblend secrets rotate nodes --cluster {directory}`" in output
        if is_new_rotated:
            run_cli("secrets", "rotate", "nodes", "--cluster", directory)
        current_round = None
        with (
            SiteClient("bus-0", token, new.cluster.urls, ca=old.ca_path, state_path=None) as client,
            contextlib.suppress(ClusterUnavailableError),
        ):
            current_round = client.get_current_round(60 if is_new_rotated else 3)
    with check_promise():
        assert current_round is not None
