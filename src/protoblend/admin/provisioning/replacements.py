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
from cryptography.hazmat.primitives import hashes

from protoblend.config.cluster import DEFAULT_FILES
from protoblend.config.node import ConfigError, load_toml
from protoblend.runtime.files import PUBLIC_MODE
from protoblend.runtime.ownership import write_owned_file

REPLACEMENTS_FILE = "certificates.replaced"
# In a bundle: the fingerprint of the last server certificate that a command has installed there.
_INSTALLED_FILE = "server.installed"


class Replacement(msgspec.Struct, forbid_unknown_fields=True, frozen=True, order=True):
    node_name: str
    # Of the replaced certificate.
    fingerprint: str
    # A certificate may be installed again, and replaced again.
    change_id: str = msgspec.field(default_factory=lambda: secrets.token_hex(8))


class ReplacementRecord(msgspec.Struct, forbid_unknown_fields=True, kw_only=True):
    format_version: Literal[1] = 1
    replacements: list[Replacement]


def compute_fingerprint(certificate: x509.Certificate) -> str:
    return certificate.fingerprint(hashes.SHA256()).hex()


def record_installation(bundle_directory: Path) -> None:
    """Make a later replacement of the bundle's server certificate by hand show."""
    if fingerprint := _read_served_fingerprint(bundle_directory):
        write_owned_file(bundle_directory / _INSTALLED_FILE, fingerprint.encode(), PUBLIC_MODE)


def read_replacements(directory: Path) -> set[Replacement]:
    """Return the recorded replacements, and those that were made by hand since."""
    replacements = _read_record(directory)
    for path in directory.glob(f"*/{_INSTALLED_FILE}"):
        installed = path.read_text(errors="replace")
        is_intact = re.fullmatch("[0-9a-f]{64}", installed)
        if is_intact and _read_served_fingerprint(path.parent) not in (None, installed):
            replacements.add(Replacement(path.parent.name, installed, "by hand"))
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


def _read_served_fingerprint(bundle_directory: Path) -> str | None:
    with contextlib.suppress(OSError, ValueError):
        content = (bundle_directory / DEFAULT_FILES.server_certificate).read_bytes()
        return compute_fingerprint(x509.load_pem_x509_certificate(content))
    return None
