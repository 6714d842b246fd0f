"""Replaces a bundle's keys and certificates, so that a crash never leaves a mismatched pair."""

import contextlib
import logging
import os
from pathlib import Path

import msgspec
from cryptography import x509

from protoblend.config.node import NodeBundle
from protoblend.protocol.admin import NodeKeys
from protoblend.runtime.files import PUBLIC_MODE, SECRET_MODE, sync_path, write_file

logger = logging.getLogger(__name__)

# Where releases before 0.3.1 kept the keys of an unfinished installation.
_PENDING_FILE = "pending-keys.json"


def compute_key_id(certificate_pem: str) -> str:
    key = x509.load_pem_x509_certificate(certificate_pem.encode()).public_key()
    return x509.SubjectKeyIdentifier.from_public_key(key).digest.hex()


def read_key_id(bundle: NodeBundle) -> str:
    return compute_key_id(bundle.resolve_path(bundle.config.files.node_certificate).read_text())


def find_read_only_directory(bundle: NodeBundle) -> Path | None:
    """Return a directory that `install_keys` would have to write, but cannot."""
    files = bundle.config.files
    names = [files.node_key, files.node_certificate]
    if not _has_own_certificate(bundle, bundle.resolve_path(files.node_certificate).read_text()):
        names += [files.server_key, files.server_certificate]
    directories = (bundle.resolve_path(name).parent for name in names)
    return next((path for path in directories if not os.access(path, os.W_OK)), None)


def install_keys(bundle: NodeBundle, keys: NodeKeys) -> None:
    """Write `keys` into the bundle. A server certificate from another CA stays.

    After an `OSError`, the bundle has its old keys.
    """
    new_files = _list_new_files(bundle, keys)
    old_contents = {path: path.read_bytes() for path in new_files if path.exists()}
    if old_contents == {path: content for path, (content, _) in new_files.items()}:
        return
    pending_path = _get_pending_path(bundle)
    write_file(pending_path, msgspec.json.encode(keys))
    try:
        _replace_files(new_files)
    except OSError:
        for path, content in old_contents.items():
            if path.read_bytes() != content:
                write_file(path, content, new_files[path][1])
        _delete_pending_keys(bundle)
        raise
    _delete_pending_keys(bundle)


def finish_installation(bundle: NodeBundle) -> None:
    """Complete an interrupted `install_keys`, if there is one. A write failure is only logged."""
    for path in _list_pending_paths(bundle)[:1]:
        keys = msgspec.json.decode(path.read_bytes(), type=NodeKeys)
        try:
            if not _has_later_keys(bundle, keys):
                _replace_files(_list_new_files(bundle, keys))
            _delete_pending_keys(bundle)
        except OSError as error:
            logger.warning("Cannot install the keys in %s: %s", path, error)


def _get_pending_path(bundle: NodeBundle) -> Path:
    """It is beside the key, because the rest of the bundle may be read-only."""
    return bundle.resolve_path(f"{bundle.config.files.node_key}.pending")


def _list_pending_paths(bundle: NodeBundle) -> list[Path]:
    paths = _get_pending_path(bundle), bundle.directory / _PENDING_FILE
    return [path for path in paths if path.exists()]


def _delete_pending_keys(bundle: NodeBundle) -> None:
    for path in reversed(_list_pending_paths(bundle)):
        path.unlink(missing_ok=True)
        sync_path(path.parent)


def _has_later_keys(bundle: NodeBundle, keys: NodeKeys) -> bool:
    """The operator may have copied in the keys of a rotation that ran after the interruption."""
    path = bundle.resolve_path(bundle.config.files.node_certificate)
    present, pending = (
        x509.load_pem_x509_certificate(content).not_valid_before_utc
        for content in (path.read_bytes(), keys.node.certificate.encode())
    )
    return present > pending


def _has_own_certificate(bundle: NodeBundle, generated_pem: str) -> bool:
    path = bundle.resolve_path(bundle.config.files.server_certificate)
    issuer = x509.load_pem_x509_certificate(generated_pem.encode()).issuer
    return path.exists() and x509.load_pem_x509_certificate(path.read_bytes()).issuer != issuer


def _list_new_files(bundle: NodeBundle, keys: NodeKeys) -> dict[Path, tuple[bytes, int]]:
    """Return the content and the mode of each file that `keys` replace."""
    files = bundle.config.files
    pairs = [(keys.node, files.node_key, files.node_certificate)]
    if not _has_own_certificate(bundle, keys.server.certificate):
        pairs.insert(0, (keys.server, files.server_key, files.server_certificate))
    new_files = {}
    for pair, key_name, certificate_name in pairs:
        new_files[bundle.resolve_path(key_name)] = pair.key.encode(), SECRET_MODE
        new_files[bundle.resolve_path(certificate_name)] = pair.certificate.encode(), PUBLIC_MODE
    return new_files


def _replace_files(new_files: dict[Path, tuple[bytes, int]]) -> None:
    """Write all files before the first rename, so that a full or read-only disk replaces none."""
    staged_paths = {path: path.with_name(f".{path.name}.staged") for path in new_files}
    try:
        for path, (content, mode) in new_files.items():
            write_file(staged_paths[path], content, mode)
        for path, staged_path in staged_paths.items():
            staged_path.replace(path)
        for directory in {path.parent for path in new_files}:
            sync_path(directory)
    finally:
        for staged_path in staged_paths.values():
            with contextlib.suppress(OSError):
                staged_path.unlink()
