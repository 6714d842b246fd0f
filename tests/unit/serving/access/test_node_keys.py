import base64

import pytest

from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning.certificates import load_key
from protoblend.config.node import load_node_bundle
from protoblend.protocol.admin import KeyPair, NodeKeys
from protoblend.protocol.errors import ProblemError
from protoblend.serving.access.node_keys import validate_keys
from tests.support.cluster import create_test_cluster

P256_IDENTIFIER = bytes.fromhex("2a8648ce3d030107")


def test_a_key_on_an_unknown_curve_is_refused(tmp_path):
    bundle = load_node_bundle(
        create_test_cluster(tmp_path, 1).cluster.get_bundle_directory("node1")
    )
    files = bundle.config.files
    first_line, *lines, last_line = bundle.resolve_path(files.node_key).read_text().splitlines()
    content = base64.b64decode("".join(lines)).replace(P256_IDENTIFIER, P256_IDENTIFIER[:-1] + b"x")
    key = f"{first_line}\n{base64.encodebytes(content).decode()}{last_line}\n"
    pair = KeyPair(bundle.resolve_path(files.node_certificate).read_text(), key)
    with pytest.raises(ProblemError, match="the keys are not PEM"):
        validate_keys(bundle, NodeKeys(pair, pair))
    (tmp_path / "own.key").write_text(key)
    with pytest.raises(AdminError, match="is not supported"):
        load_key(tmp_path / "own.key")
