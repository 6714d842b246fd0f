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
from protoblend.protocol.certificates import GENERATION_SUFFIX, parse_cutoff_name


class Generations(NamedTuple):
    # None accepts every node certificate of the CA.
    required: str | None
    presented: Sequence[str]
    # During a rotation: the generations whose nodes may also use this node's etcd member.
    admitted: Sequence[str | None] = ()

    @property
    def is_rotating(self) -> bool:
        """A finished rotation leaves only the newest generation required and admitted."""
        return len({self.required, *self.admitted, *self.presented[-1:]}) > 1


def create_generation() -> str:
    return secrets.token_hex(8) + GENERATION_SUFFIX


def format_mailbox(required_generation: str | None) -> x509.RFC822Name:
    return x509.RFC822Name(f"node@{required_generation or 'none.invalid'}")


def get_generations(chain: Sequence[x509.Certificate]) -> Generations:
    """`chain` is a node certificate and, unless its etcd admits every node, the trust anchor."""
    names = chain[0].extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    presented = [
        name for name in names.get_values_for_type(x509.DNSName) if name.endswith(GENERATION_SUFFIX)
    ]
    required = next((name for name in presented if format_mailbox(name) in names), None)
    admitted = sorted(
        mailbox.value.partition("@")[2]
        for extension in chain[-1].extensions
        if required and isinstance(extension.value, x509.NameConstraints)
        for mailbox in extension.value.permitted_subtrees or ()
    )
    return Generations(required, presented, admitted or [None])


def list_dns_names(certificate: x509.Certificate) -> list[str]:
    return [
        name
        for extension in certificate.extensions
        if isinstance(extension.value, x509.SubjectAlternativeName)
        for name in extension.value.get_values_for_type(x509.DNSName)
    ]


def get_cutoff_time(certificate: x509.Certificate) -> int:
    """Return the cutoff time that `certificate` announces, or 0 before the first rotation."""
    return max(map(parse_cutoff_name, list_dns_names(certificate)), default=0)


def get_start_time(certificate: x509.Certificate) -> int:
    return int(certificate.not_valid_before_utc.timestamp())


def get_key_order(node_chain: bytes) -> tuple[int, int, bool]:
    """Return a value that rises with each rotation and each of its passes. `node_chain` is PEM."""
    chain = x509.load_pem_x509_certificates(node_chain)
    is_final = not get_generations(chain).is_rotating
    return get_start_time(chain[0]), get_cutoff_time(chain[0]), is_final


def read_generations(bundle: NodeBundle) -> Generations:
    """Raises `ConfigError`."""
    path = bundle.resolve_path(bundle.config.files.node_certificate)
    try:
        return _parse_generations(path.read_bytes())
    except (OSError, ValueError, x509.ExtensionNotFound) as error:
        raise ConfigError(f"cannot load {path}: {error}") from None


@functools.lru_cache(maxsize=1)
def _parse_generations(content: bytes) -> Generations:
    return get_generations(x509.load_pem_x509_certificates(content))
