import pytest

from tests.support.offline_clusters import OfflineMachine


@pytest.fixture
def machine(tmp_path, monkeypatch):
    return OfflineMachine(tmp_path, monkeypatch)


@pytest.fixture
def prod(machine):
    """A running cluster with the sites `a` and `b`."""
    cluster = machine.create_cluster()
    for site_id in "ab":
        cluster.issue_token(site_id)
    return cluster
