import errno
import os
import shutil
from pathlib import Path
from unittest.mock import Mock

import pytest

from protoblend.admin.provisioning.bundles import create_cluster, write_restore_snapshot
from protoblend.config.node import NEW_CLUSTER_FILE, RESTORE_FILE, STARTED_FILE, load_node_bundle
from protoblend.control.membership.disk.founding import Founding
from protoblend.control.membership.disk.history import read_restored_round
from protoblend.control.state.initial_state import create_initial_state, reserve_first_round
from protoblend.control.state.snapshots import encode_state
from protoblend.protocol.rounds import RoundSettings
from protoblend.replication.voters import Membership


@pytest.fixture
def cluster(tmp_path):
    cluster = create_cluster(tmp_path, ["host"])
    (tmp_path / "node1/data").mkdir()
    return cluster


def load_founding(cluster):
    return Founding(load_node_bundle(cluster.get_bundle_directory("node1")))


def test_a_bundle_founds_its_cluster_once(cluster):
    assert load_founding(cluster).find_obstacle() is None
    load_founding(cluster).record_start()
    shutil.rmtree(cluster.directory / "node1/data")
    assert "has run before" in load_founding(cluster).find_obstacle()


def test_a_read_only_bundle_founds_its_cluster_once_on_request(cluster, monkeypatch):
    # File modes do not restrict root.
    monkeypatch.setattr(os, "access", lambda path, mode: False)
    founding = load_founding(cluster)
    assert "read-only bundle" in founding.find_obstacle()
    (cluster.directory / "node1/data" / NEW_CLUSTER_FILE).touch()
    assert founding.find_obstacle() is None
    founding.record_start()
    assert "read-only bundle" in founding.find_obstacle()


@pytest.mark.parametrize("damage", [os.unlink, lambda path: path.write_bytes(b"other state")])
def test_a_restored_bundle_founds_only_its_own_snapshot(cluster, damage):
    write_restore_snapshot(cluster, b"state")
    assert load_founding(cluster).find_obstacle() is None
    damage(cluster.directory / "node1/data" / RESTORE_FILE)
    assert "missing or damaged" in load_founding(cluster).find_obstacle()


@pytest.mark.parametrize("is_damaged", [False, True])
def test_a_restored_state_leaves_the_disk_once_the_cluster_has_run(cluster, is_damaged):
    state = create_initial_state(RoundSettings(), Membership(voters={}), 0.0, None)
    reserve_first_round(state, 5000)
    write_restore_snapshot(cluster, b"damaged" if is_damaged else encode_state(state))
    for _ in range(2):
        load_founding(cluster).record_start()
    directory = cluster.directory / "node1/data"
    assert not (directory / RESTORE_FILE).exists()
    assert read_restored_round(directory) == (None if is_damaged else 5000)
    (cluster.directory / "node1" / STARTED_FILE).unlink()
    assert "missing or damaged" in load_founding(cluster).find_obstacle()


def test_an_unreadable_marker_permits_no_founding(cluster, monkeypatch):
    (founding := load_founding(cluster)).record_start()
    with monkeypatch.context() as patch:
        # As from Python 3.14 on.
        patch.setattr(Path, "exists", lambda path: os.path.exists(path))
        patch.setattr(os, "stat", Mock(side_effect=OSError(errno.EIO, "injected")))
        with pytest.raises(OSError, match="injected"):
            founding.find_obstacle()
