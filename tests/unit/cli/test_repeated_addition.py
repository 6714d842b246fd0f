"""`nodes add --host`, repeated after an interruption and after a complete run."""

from unittest.mock import Mock

import pytest

from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import nodes
from protoblend.admin.provisioning.bundles import create_cluster
from protoblend.cli import nodes as commands
from protoblend.config.cluster import load_cluster
from protoblend.config.node import load_node_bundle


@pytest.fixture
def directory(tmp_path, monkeypatch):
    monkeypatch.setattr(commands, "call_cluster", lambda path, _: (load_cluster(path), None))
    return create_cluster(tmp_path, ["a", "b", "c"], ["d"]).directory


def interrupt_addition(directory, monkeypatch, host):
    with monkeypatch.context() as patch:
        patch.setattr(nodes, "_update_worker_configs", Mock(side_effect=KeyboardInterrupt))
        with pytest.raises(KeyboardInterrupt):
            commands.add_node(directory, host=host)


@pytest.mark.parametrize("host", ["e", "e:8000", "a"])
def test_a_repeat_finishes_the_interrupted_addition(directory, monkeypatch, capsys, host):
    interrupt_addition(directory, monkeypatch, host)
    commands.add_node(directory, host=host)
    aggregators = load_cluster(directory).aggregators
    assert len(aggregators) == 4
    assert load_node_bundle(directory / "worker1").config.aggregators == aggregators
    assert f"Copy {directory / 'node4'}" in capsys.readouterr().out


@pytest.mark.parametrize(
    ("host", "public_url"), [("f", None), ("e:8000", None), ("e", "https://balancer")]
)
def test_other_arguments_add_another_node(directory, monkeypatch, host, public_url):
    interrupt_addition(directory, monkeypatch, "e")
    commands.add_node(directory, host=host, public_url=public_url)
    assert len(load_cluster(directory).aggregators) == 5


def test_a_repeat_after_a_complete_run_names_the_first_node(directory, capsys):
    commands.add_node(directory, host="e:8000")
    with pytest.raises(AdminError, match="already has node4 at port 8000"):
        commands.add_node(directory, host="e:8000")
    commands.add_node(directory, host="e")
    assert "e also has node4, so node5 is another node" in capsys.readouterr().out
