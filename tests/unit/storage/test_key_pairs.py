import pytest

from protoblend.admin.provisioning import bundles, certificates
from protoblend.config.generations import Generations, create_generation
from protoblend.config.tls import NodeTls
from protoblend.storage import key_pairs


@pytest.mark.parametrize("completed_write_count", range(1, 5))
def test_an_interrupted_installation_is_finished(tmp_path, monkeypatch, completed_write_count):
    cluster = bundles.create_cluster(tmp_path, ["host"])
    (bundle,), generation = bundles.list_bundles(cluster), create_generation()
    authority, generations = (
        certificates.load_authority(tmp_path),
        Generations(generation, [generation]),
    )
    keys = bundles.issue_node_keys(authority, cluster.config, cluster.nodes[0], generations)
    writers = iter([key_pairs.write_file] * completed_write_count)
    with monkeypatch.context() as patch:
        patch.setattr(key_pairs, "write_file", lambda *arguments: next(writers)(*arguments))
        with pytest.raises(StopIteration):
            key_pairs.install_keys(bundle, keys)
    key_pairs.finish_installation(bundle)
    assert NodeTls(bundle).generation == generation
    assert (bundle.directory / "server.key").read_text() == keys.server.key
