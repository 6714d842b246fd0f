"""The server certificates that `certificates install` or the operator has replaced.

Backups and restored directories inherit the record. So a replacement that one copy of the cluster
directory lacks was not made before that copy, whatever the clocks say.
"""

import contextlib
import re
import secrets
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from protoblend.config.cluster import DEFAULT_FILES
from protoblend.config.node import ConfigError, load_toml
from protoblend.protocol.certificates import compute_fingerprints
from protoblend.runtime.files import PUBLIC_MODE
from protoblend.runtime.ownership import write_owned_file

REPLACEMENTS_FILE = "certificates.replaced"
# In a bundle: the fingerprints of the last server certificate that a command has installed there.
_INSTALLED_FILE = "server.installed"


class Replacement(msgspec.Struct, forbid_unknown_fields=True, frozen=True, order=True):
    node_name: str
    # Of the replaced certificate or, in a second entry, of its key.
    fingerprint: str
    # A certificate may be installed again, and replaced again.
    change_id: str = msgspec.field(default_factory=lambda: secrets.token_hex(8))


class ReplacementRecord(msgspec.Struct, forbid_unknown_fields=True, kw_only=True):
    format_version: Literal[1] = 1
    replacements: list[Replacement]


def compute_fingerprint(certificate: x509.Certificate) -> str:
    return certificate.fingerprint(hashes.SHA256()).hex()


def list_fingerprints(certificate: x509.Certificate) -> set[str]:
    """Return those of the certificate and of its key."""
    return compute_fingerprints(certificate.public_bytes(serialization.Encoding.DER))


def record_installation(bundle_directory: Path) -> None:
    """Make a later replacement of the bundle's server certificate by hand show."""
    if fingerprints := read_served_fingerprints(bundle_directory):
        content = " ".join(sorted(fingerprints)).encode()
        write_owned_file(bundle_directory / _INSTALLED_FILE, content, PUBLIC_MODE)


def read_replacements(directory: Path) -> set[Replacement]:
    """Return the recorded replacements, and those that were made by hand since."""
    replacements = _read_record(directory)
    for path in directory.glob(f"*/{_INSTALLED_FILE}"):
        match = re.fullmatch("([0-9a-f]{64}) ([0-9a-f]{64})", path.read_text(errors="replace"))
        if match and (served := read_served_fingerprints(path.parent)):
            replaced = set(match.groups()) - served
            replacements.update(Replacement(path.parent.name, item, "by hand") for item in replaced)
    return replacements


def record_replacements(directory: Path, replacements: Iterable[Replacement]) -> None:
    if (merged := read_replacements(directory).union(replacements)) != _read_record(directory):
        content = msgspec.toml.encode(ReplacementRecord(replacements=sorted(merged)))
        write_owned_file(directory / REPLACEMENTS_FILE, content)


def _read_record(directory: Path) -> set[Replacement]:
    """A damaged record counts as empty, so that it blocks neither a restore nor an installation."""
    with contextlib.suppress(ConfigError):
        return set(load_toml(directory / REPLACEMENTS_FILE, ReplacementRecord).replacements)
    return set()


def read_served_fingerprints(bundle_directory: Path) -> set[str]:
    with contextlib.suppress(OSError, ValueError):
        content = (bundle_directory / DEFAULT_FILES.server_certificate).read_bytes()
        return list_fingerprints(x509.load_pem_x509_certificate(content))
    return set()
