"""The server certificates that `certificates install` has replaced.

Backups and restored directories inherit the record. So a replacement that one copy of the cluster
directory lacks was not made before that copy, whatever the clocks say.
"""

import contextlib
import secrets
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes

from protoblend.config.node import ConfigError, load_toml
from protoblend.runtime.files import write_file

REPLACEMENTS_FILE = "certificates.replaced"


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


def read_replacements(directory: Path) -> set[Replacement]:
    """A damaged record counts as empty, so that it blocks neither a restore nor an installation."""
    with contextlib.suppress(ConfigError):
        return set(load_toml(directory / REPLACEMENTS_FILE, ReplacementRecord).replacements)
    return set()


def record_replacements(directory: Path, replacements: Iterable[Replacement]) -> None:
    saved = read_replacements(directory)
    if (merged := saved.union(replacements)) != saved:
        content = msgspec.toml.encode(ReplacementRecord(replacements=sorted(merged)))
        write_file(directory / REPLACEMENTS_FILE, content)
