"""Replaces a bundle's keys and certificates, so that a crash never leaves a mismatched pair."""

import msgspec
from cryptography import x509

from protoblend.config.node import NodeBundle
from protoblend.protocol.admin import NodeKeys
from protoblend.runtime.files import PUBLIC_MODE, SECRET_MODE, sync_path, write_file

_PENDING_FILE = "pending-keys.json"


def compute_key_id(certificate_pem: str) -> str:
    key = x509.load_pem_x509_certificate(certificate_pem.encode()).public_key()
    return x509.SubjectKeyIdentifier.from_public_key(key).digest.hex()


def read_key_id(bundle: NodeBundle) -> str:
    return compute_key_id(bundle.resolve_path(bundle.config.files.node_certificate).read_text())


def install_keys(bundle: NodeBundle, keys: NodeKeys) -> None:
    """Write `keys` into the bundle. A server certificate from another CA stays."""
    certificate_path = bundle.resolve_path(bundle.config.files.node_certificate)
    pending_path = bundle.directory / _PENDING_FILE
    if pending_path.exists() or certificate_path.read_text() != keys.node.certificate:
        write_file(pending_path, msgspec.json.encode(keys))
        finish_installation(bundle)


def finish_installation(bundle: NodeBundle) -> None:
    """Complete an interrupted `install_keys`, if there is one."""
    pending_path, files = bundle.directory / _PENDING_FILE, bundle.config.files
    if not pending_path.exists():
        return
    keys = msgspec.json.decode(pending_path.read_bytes(), type=NodeKeys)
    pairs = [(keys.node, files.node_key, files.node_certificate)]
    old_certificate, new_certificate = (
        x509.load_pem_x509_certificate(content)
        for content in (
            bundle.resolve_path(files.server_certificate).read_bytes(),
            keys.server.certificate.encode(),
        )
    )
    if old_certificate.issuer == new_certificate.issuer:
        pairs.insert(0, (keys.server, files.server_key, files.server_certificate))
    for pair, key_name, certificate_name in pairs:
        write_file(bundle.resolve_path(key_name), pair.key.encode(), SECRET_MODE)
        write_file(bundle.resolve_path(certificate_name), pair.certificate.encode(), PUBLIC_MODE)
    pending_path.unlink(missing_ok=True)
    sync_path(bundle.directory)
