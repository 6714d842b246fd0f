"""Replaces a bundle's keys and certificates, so that a crash never leaves a mismatched pair."""

import contextlib
import logging
import os
import re
from pathlib import Path

import msgspec
from cryptography import x509

from protoblend.config.generations import get_key_order
from protoblend.config.key_pairs import load_public_key_pair
from protoblend.config.node import ConfigError, NodeBundle
from protoblend.protocol.admin import CertificateChange, KeyPair, NodeKeys
from protoblend.runtime.files import PUBLIC_MODE, SECRET_MODE, sync_path
from protoblend.runtime.ownership import write_owned_file

logger = logging.getLogger(__name__)

# A PEM block of any type of private key. One that is cut short ends with its file.
PRIVATE_KEY_PATTERN = re.compile(
    rb"-----BEGIN ([A-Z0-9 ]*PRIVATE KEY)-----.*?(?:-----END \1-----\r?\n?|\Z)", re.DOTALL
)
# Where releases before 0.3.1 kept the keys of an unfinished installation.
_PENDING_FILE = "pending-keys.json"

# The content and the mode of each file.
_Files = dict[Path, tuple[bytes, int]]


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
    pending_path = _get_pending_path(bundle, bundle.config.files.node_key)
    _install_files(_list_new_files(bundle, keys), pending_path, keys)


def install_server_pair(bundle: NodeBundle, pair: KeyPair) -> None:
    """Like `install_keys`, for a server certificate from any CA."""
    pending_path = _get_pending_path(bundle, bundle.config.files.server_key)
    _install_files(_list_server_files(bundle, pair), pending_path, pair)


def encode_certificate_file(path: Path, chain_pem: bytes) -> tuple[bytes, int]:
    """Return the content and mode that replace the certificates in `path`, and keep its keys."""
    keys = _read_private_keys(path)
    return chain_pem + keys, SECRET_MODE if keys else PUBLIC_MODE


def change_certificates(bundle: NodeBundle, change: CertificateChange) -> None:
    """A certificate without a new key matches the present key, so one rename installs it."""
    files = bundle.config.files
    texts = {files.node_certificate: change.node_certificate}
    if change.server_key:
        install_server_pair(bundle, KeyPair(change.server_certificate, change.server_key))
    else:
        texts[files.server_certificate] = change.server_certificate
    chains = {bundle.resolve_path(name): text.encode() for name, text in texts.items() if text}
    _replace_files({path: encode_certificate_file(path, item) for path, item in chains.items()})


def finish_installation(bundle: NodeBundle) -> None:
    """Complete each interrupted installation, if there is one. A write failure is only logged.

    The operator may have copied in later files since the interruption, and those stay.
    """
    files = bundle.config.files
    server_path = _get_pending_path(bundle, files.server_key)
    paths = bundle.directory / _PENDING_FILE, _get_pending_path(bundle, files.node_key), server_path
    for path in filter(Path.exists, paths):
        try:
            if path != server_path:
                keys = msgspec.json.decode(path.read_bytes(), type=NodeKeys)
                present = bundle.resolve_path(files.node_certificate).read_bytes()
                if get_key_order(present) <= get_key_order(keys.node.certificate.encode()):
                    _replace_files(_list_new_files(bundle, keys))
            elif not _has_matching_server_pair(bundle):
                pair = msgspec.json.decode(path.read_bytes(), type=KeyPair)
                _replace_files(_list_server_files(bundle, pair))
            _delete_file(path)
        except OSError as error:
            logger.warning("Cannot install the keys in %s: %s", path, error)


def _install_files(new_files: _Files, pending_path: Path, pending: NodeKeys | KeyPair) -> None:
    old_contents = {path: path.read_bytes() for path in new_files if path.exists()}
    if old_contents == {path: content for path, (content, _) in new_files.items()}:
        return
    write_owned_file(pending_path, msgspec.json.encode(pending))
    try:
        _replace_files(new_files)
    except OSError:
        for path, content in old_contents.items():
            if path.read_bytes() != content:
                write_owned_file(path, content, new_files[path][1])
        _delete_file(pending_path)
        raise
    _delete_file(pending_path)


def _get_pending_path(bundle: NodeBundle, key_name: str) -> Path:
    """It is beside the key, because the rest of the bundle may be read-only."""
    return bundle.resolve_path(f"{key_name}.pending")


def _delete_file(path: Path) -> None:
    path.unlink(missing_ok=True)
    sync_path(path.parent)


def _has_matching_server_pair(bundle: NodeBundle) -> bool:
    with contextlib.suppress(ConfigError):
        return bool(load_public_key_pair(bundle))
    return False


def _has_own_certificate(bundle: NodeBundle, generated_pem: str) -> bool:
    path = bundle.resolve_path(bundle.config.files.server_certificate)
    issuer = x509.load_pem_x509_certificate(generated_pem.encode()).issuer
    return path.exists() and x509.load_pem_x509_certificate(path.read_bytes()).issuer != issuer


def _list_new_files(bundle: NodeBundle, keys: NodeKeys) -> _Files:
    files = bundle.config.files
    node_files = _list_pair_files(bundle, keys.node, files.node_key, files.node_certificate)
    if _has_own_certificate(bundle, keys.server.certificate):
        return node_files
    return _list_server_files(bundle, keys.server) | node_files


def _list_server_files(bundle: NodeBundle, pair: KeyPair) -> _Files:
    files = bundle.config.files
    return _list_pair_files(bundle, pair, files.server_key, files.server_certificate)


def _list_pair_files(
    bundle: NodeBundle, pair: KeyPair, key_name: str, certificate_name: str
) -> _Files:
    """A file that holds a certificate and its key gets both again, whatever names lead to it."""
    key_path, path = (
        item.parent.resolve() / item.name
        for item in map(bundle.resolve_path, (key_name, certificate_name))
    )
    key, chain = pair.key.encode(), pair.certificate.encode()
    if path == key_path or _read_private_keys(path):
        return {key_path: (key, SECRET_MODE)} | {path: (chain + key, SECRET_MODE)}
    return {key_path: (key, SECRET_MODE), path: (chain, PUBLIC_MODE)}


def _read_private_keys(path: Path) -> bytes:
    with contextlib.suppress(FileNotFoundError):
        return b"".join(match[0] for match in PRIVATE_KEY_PATTERN.finditer(path.read_bytes()))
    return b""


def _replace_files(new_files: _Files) -> None:
    """Write all files before the first rename, so that a full or read-only disk replaces none."""
    staged_paths = {path: path.with_name(f".{path.name}.staged") for path in new_files}
    try:
        for path, (content, mode) in new_files.items():
            write_owned_file(staged_paths[path], content, mode, path)
        for path, staged_path in staged_paths.items():
            staged_path.replace(path)
        for directory in {path.parent for path in new_files}:
            sync_path(directory)
    finally:
        for staged_path in staged_paths.values():
            with contextlib.suppress(OSError):
                staged_path.unlink()
