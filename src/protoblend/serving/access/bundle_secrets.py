"""A bundle's token data: the admin's verifier and, at feature level 1, two secrets."""

import logging
from pathlib import Path

from protoblend.config.node import ADMIN_VERIFIER_FILE, ConfigError, NodeBundle
from protoblend.protocol.tokens import compute_verifier
from protoblend.runtime.files import sync_path, write_file

logger = logging.getLogger(__name__)

_MIN_SECRET_LENGTH = 32


class BundleSecrets:
    """Raises `ConfigError` if the bundle has neither the admin's verifier nor both secrets."""

    def __init__(self, bundle: NodeBundle) -> None:
        files = bundle.config.files
        self._directory = bundle.directory
        self._verifier_path = bundle.resolve_path(ADMIN_VERIFIER_FILE)
        key_path, token_path = map(bundle.resolve_path, (files.token_secret, files.admin_token))
        self._secret_paths = (key_path, token_path)
        # Level 1 derives every site token from this key, and has only this operator token.
        self.site_key: bytes | None = None
        self.admin_token: bytes | None = None
        if self._verifier_path.exists() or not token_path.exists():
            try:
                self.admin_verifier = bytes.fromhex(_read_secret(self._verifier_path).decode())
            except ValueError:
                raise ConfigError(f"{self._verifier_path} is not hexadecimal") from None
        else:
            self.site_key, self.admin_token = map(_read_secret, self._secret_paths)
            self.admin_verifier = compute_verifier(self.admin_token)

    def list_secret_paths(self) -> list[Path]:
        """A file outside the bundle may be the operator's only copy, so it is not listed."""
        paths = (path for path in self._secret_paths if path.exists())
        return [path for path in paths if path.parent.resolve().is_relative_to(self._directory)]

    def delete_secrets(self) -> None:
        """Replace the secrets by the admin's verifier, once the registry no longer needs them."""
        self.site_key = self.admin_token = None
        write_file(self._verifier_path, self.admin_verifier.hex().encode())
        for path in self.list_secret_paths():
            path.unlink(missing_ok=True)
            sync_path(path.parent)
            logger.info("deleted %s, which this node no longer needs", path)


def _read_secret(path: Path) -> bytes:
    try:
        secret = path.read_bytes().strip()
    except OSError as error:
        raise ConfigError(f"cannot read {path}: {error.strerror}") from None
    if len(secret) < _MIN_SECRET_LENGTH:
        raise ConfigError(f"{path} has {len(secret)} bytes; expected {_MIN_SECRET_LENGTH} or more")
    return secret
