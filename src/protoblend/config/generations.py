"""Certificate generations, with which nodes refuse the CA's earlier node certificates.

A generation is a random DNS name. The alternative names of a node certificate list the generations
that it presents, and one mailbox in the generation that its node requires of all others. See
journal/node-certificates.md.
"""

import functools
import secrets
from collections.abc import Sequence
from typing import NamedTuple

from cryptography import x509

from protoblend.config.node import ConfigError, NodeBundle

_SUFFIX = ".generation.invalid"


class Generations(NamedTuple):
    # None accepts every node certificate of the CA.
    required: str | None
    presented: Sequence[str]


def create_generation() -> str:
    return secrets.token_hex(8) + _SUFFIX


def format_mailbox(required_generation: str | None) -> x509.RFC822Name:
    return x509.RFC822Name(f"node@{required_generation or 'none.invalid'}")


def get_generations(certificate: x509.Certificate) -> Generations:
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    presented = [name for name in names.get_values_for_type(x509.DNSName) if name.endswith(_SUFFIX)]
    return Generations(
        next((name for name in presented if format_mailbox(name) in names), None), presented
    )


def read_required_generation(bundle: NodeBundle) -> str | None:
    """Raises `ConfigError`."""
    path = bundle.resolve_path(bundle.config.files.node_certificate)
    try:
        return _parse_required_generation(path.read_bytes())
    except (OSError, ValueError, x509.ExtensionNotFound) as error:
        raise ConfigError(f"cannot load {path}: {error}") from None


@functools.lru_cache(maxsize=1)
def _parse_required_generation(content: bytes) -> str | None:
    return get_generations(x509.load_pem_x509_certificate(content)).required
