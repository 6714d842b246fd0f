"""A running server presents the certificate that was installed last."""

import contextlib
import ssl

from cryptography.hazmat.primitives.asymmetric import rsa

from protoblend.admin.provisioning import certificates
from protoblend.config.key_pairs import KeyPairContext


def get_presented_name(server_context, ca_path):
    upstream, downstream = ssl.MemoryBIO(), ssl.MemoryBIO()
    server = server_context.wrap_bio(upstream, downstream, server_side=True)
    client_context = ssl.create_default_context(cafile=ca_path)
    client = client_context.wrap_bio(downstream, upstream, server_hostname="127.0.0.1")
    for side in (client, server, client):
        with contextlib.suppress(ssl.SSLWantReadError):
            side.do_handshake()
    return dict(part[0] for part in client.getpeercert()["subject"])["commonName"]


def test_rsa_certificate_replaces_an_ecdsa_one(tmp_path):
    authority = certificates.create_authority(tmp_path)
    paths = tmp_path / "server.pem", tmp_path / "server.key", tmp_path / "ca.pem"

    def write_key_pair(name, key):
        certificate = authority.issue_certificate(key, name, [], certificates.SERVER_USAGES)
        certificates.write_certificates(paths[0], [certificate])
        certificates.write_key(paths[1], key)

    def install_key_pair(name, key):
        write_key_pair(name, key)
        assert key_pair.reload_changed_files()
        return get_presented_name(key_pair.context, paths[2])

    write_key_pair("generated", certificates.generate_key())
    key_pair = KeyPairContext(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), *paths)
    assert install_key_pair("ecdsa", certificates.generate_key()) == "ecdsa"
    name = install_key_pair("rsa", rsa.generate_private_key(65537, 2048))
    assert name == "rsa"
