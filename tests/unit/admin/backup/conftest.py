import pytest

from protoblend.control.state.commands import FEATURE_LEVEL
from tests.support.offline_clusters import OfflineMachine


@pytest.fixture
def feature_level():
    return FEATURE_LEVEL


@pytest.fixture
def machine(tmp_path, monkeypatch, feature_level):
    machine = OfflineMachine(tmp_path, monkeypatch)
    machine.feature_level = feature_level
    return machine


@pytest.fixture
def prod(machine):
    """A running cluster with the sites `a` and `b`."""
    cluster = machine.create_cluster()
    for site_id in "ab":
        cluster.issue_token(site_id)
    return cluster
