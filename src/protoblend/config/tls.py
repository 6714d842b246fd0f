"""TLS contexts for a node. TLS 1.2 is the minimum."""

import ssl
from pathlib import Path

from protoblend.config.generations import read_required_generation
from protoblend.config.node import ConfigError, NodeBundle


class NodeTls:
    """The three contexts of a node. They pick up renewed certificates without a restart."""

    def __init__(self, bundle: NodeBundle) -> None:
        files = bundle.config.files
        self._ca_path = bundle.resolve_path(files.ca_certificate)
        self.public_server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.peer_server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.peer_server.verify_mode = ssl.CERT_REQUIRED
        self.peer_client = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._key_pairs = {
            context: (bundle.resolve_path(certificate), bundle.resolve_path(key))
            for context, certificate, key in (
                (self.public_server, files.server_certificate, files.server_key),
                (self.peer_server, files.node_certificate, files.node_key),
                (self.peer_client, files.node_certificate, files.node_key),
            )
        }
        self._loaded_contents: dict[ssl.SSLContext, list[bytes]] = {}
        self._bundle = bundle
        # The certificate generation that other nodes must present, or None for any.
        self.generation: str | None = None
        self.reload_changed_files()

    def reload_changed_files(self) -> None:
        """Raises `ConfigError`, and keeps the old certificate, if a new one is unusable."""
        for context, key_pair in self._key_pairs.items():
            paths: list[Path] = [*key_pair, self._ca_path]
            try:
                contents = [path.read_bytes() for path in paths]
                if contents != self._loaded_contents.get(context):
                    # A failed load would leave `context` without a matching key.
                    for target in (ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), context):
                        target.load_cert_chain(*key_pair, password="")
                        target.load_verify_locations(self._ca_path)
                    self._loaded_contents[context] = contents
            except OSError as error:
                raise ConfigError(f"cannot load {', '.join(map(str, paths))}: {error}") from None
        self.generation = read_required_generation(self._bundle)
