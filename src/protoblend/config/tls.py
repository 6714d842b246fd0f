"""TLS contexts for a node's traffic with other nodes and with etcd."""

import contextlib
import ssl
from typing import Any

from cryptography import x509

from protoblend.config.generations import read_generations
from protoblend.config.key_pairs import KeyPairContext, load_public_key_pair
from protoblend.config.node import NodeBundle


class NodeTls:
    def __init__(self, bundle: NodeBundle) -> None:
        files = bundle.config.files
        self.node_server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.node_server.verify_mode = ssl.CERT_REQUIRED
        self.node_client = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        names = files.node_certificate, files.node_key, files.ca_certificate
        self._key_pairs = [
            # The front ends use this one. Loading it here reports an unusable file once.
            load_public_key_pair(bundle),
            KeyPairContext(self.node_server, *map(bundle.resolve_path, names), keeps_context=True),
            KeyPairContext(self.node_client, *map(bundle.resolve_path, names), keeps_context=True),
        ]
        # Rises whenever the node's key is replaced.
        self.node_key_version = 0
        self._bundle = bundle
        self._read_certificates()

    def reload_changed_files(self) -> None:
        """Raises `ConfigError`, and keeps the old certificate, if a new one is unusable."""
        for key_pair in self._key_pairs:
            if key_pair.reload_changed_files() and key_pair.context is self.node_client:
                self.node_key_version += 1
        self._read_certificates()

    def accepts_certificate(self, certificate: dict[str, Any] | None) -> bool:
        """Return whether a verified caller's `certificate` has the required generation."""
        names = (certificate or {}).get("subjectAltName", ())
        return self.generation is None or ("DNS", self.generation) in names

    def _read_certificates(self) -> None:
        generations = read_generations(self._bundle)
        # The certificate generation that other nodes must present, or None for any.
        self.generation = generations.required
        self.has_unfinished_rotation = generations.is_rotating
        self.certificate_expiries = read_certificate_expiries(self._bundle)


def read_certificate_expiries(bundle: NodeBundle) -> dict[str, float]:
    """Return when the first certificate in each file expires, in Unix seconds."""
    files, expiries = bundle.config.files, {}
    paths = {
        "ca": files.ca_certificate,
        "node": files.node_certificate,
        "server": files.server_certificate,
    }
    for name, path in paths.items():
        # The certificate reload logs an unreadable file.
        with contextlib.suppress(OSError, ValueError):
            certificate = x509.load_pem_x509_certificate(bundle.resolve_path(path).read_bytes())
            expiries[name] = certificate.not_valid_after_utc.timestamp()
    return expiries
