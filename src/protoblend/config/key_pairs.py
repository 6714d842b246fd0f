"""A TLS context that picks up a renewed certificate without a restart. TLS 1.2 is the minimum."""

import ssl
from pathlib import Path

from protoblend.config.node import ConfigError, NodeBundle


class KeyPairContext:
    def __init__(
        self,
        context: ssl.SSLContext,
        certificate_path: Path,
        key_path: Path,
        ca_path: Path | None = None,
        *,
        keeps_context: bool = False,
    ) -> None:
        """Raises `ConfigError`. `ca_path` verifies the peer's certificate.

        A context keeps one certificate for each key type, so a reload replaces `context` by a new
        server context. Pass `keeps_context` if others hold it, and the key type never changes.
        """
        self.context = context
        self._keeps_context = keeps_context
        self._paths = [certificate_path, key_path, *filter(None, [ca_path])]
        self._loaded_contents: list[bytes] = []
        self.reload_changed_files()

    def reload_changed_files(self) -> bool:
        """Return whether the key has changed.

        Raises `ConfigError`, and keeps the old certificate, if a new one is unusable.
        """
        old_key = self._loaded_contents[1:2]
        certificate_path, key_path, *ca_paths = self._paths
        try:
            contents = [path.read_bytes() for path in self._paths]
            if contents != self._loaded_contents:
                # A failed load would leave the context without a matching key.
                targets = [ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)]
                targets += [self.context] * self._keeps_context
                for target in targets:
                    target.options = self.context.options
                    if not self._keeps_context:
                        # Each front end has its own ticket key, so a ticket would seldom be valid.
                        target.num_tickets = 0
                    target.load_cert_chain(certificate_path, key_path, password="")
                    for ca_path in ca_paths:
                        target.load_verify_locations(ca_path)
                self.context, self._loaded_contents = targets[-1], contents
        except OSError as error:
            raise ConfigError(f"cannot load {', '.join(map(str, self._paths))}: {error}") from None
        return self._loaded_contents[1:2] != old_key


def load_public_key_pair(bundle: NodeBundle) -> KeyPairContext:
    """Return the context that sites and operators connect to.

    It has no CA file: with one, OpenSSL verifies the node's own certificate in every handshake, and
    sends the root, which each client has. See journal/handshake-cost.md.
    """
    files = bundle.config.files
    names = files.server_certificate, files.server_key
    return KeyPairContext(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), *map(bundle.resolve_path, names))
