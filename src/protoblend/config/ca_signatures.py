"""The signatures with which the holder of `ca.key` replaces a node's keys or certificates.

A rotation's signature stands in for a token. A node that has missed a rotation cannot read the
commit log, so it may know no current token. The signature names its rotation's cutoff time, and
expires when the node completes that rotation.

A change of certificates needs a signature besides the token. Otherwise a stolen admin token could
lock out every client, also the command that replaces that token.
"""

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from protoblend.config.generations import get_cutoff_time, read_generations
from protoblend.config.node import NodeBundle
from protoblend.protocol.admin import CertificateChange

_ALGORITHM = ec.ECDSA(hashes.SHA256())


def create_ca_signature(
    key: ec.EllipticCurvePrivateKey, cluster_id: str, node_name: str, cutoff_time: int
) -> str:
    signature = key.sign(_format_message(cluster_id, node_name, cutoff_time), _ALGORITHM)
    return f"{cutoff_time}.{signature.hex()}"


def is_ca_signature_valid(bundle: NodeBundle, signature: str) -> bool:
    config = bundle.config
    path = bundle.resolve_path(config.files.node_certificate)
    certificate = x509.load_pem_x509_certificate(path.read_bytes())
    cutoff_text, _, signature_text = signature.partition(".")
    try:
        cutoff_time = int(cutoff_text)
    except ValueError:
        return False
    message = _format_message(config.cluster_id, config.node.name, cutoff_time)
    if not _is_signed(bundle, message, signature_text):
        return False
    if cutoff_time == get_cutoff_time(certificate):
        # The second pass of a rotation announces its cutoff time, and the third is still to come.
        return read_generations(bundle).is_rotating
    return cutoff_time > get_cutoff_time(certificate)


def sign_certificate_change(
    key: ec.EllipticCurvePrivateKey, cluster_id: str, key_id: str, change: CertificateChange
) -> str:
    """`key_id` is the node's, so the signature ends with the node's next rotation."""
    return key.sign(_format_change(cluster_id, key_id, change), _ALGORITHM).hex()


def is_certificate_change_signed(
    bundle: NodeBundle, key_id: str, change: CertificateChange
) -> bool:
    message = _format_change(bundle.config.cluster_id, key_id, change)
    return _is_signed(bundle, message, change.ca_signature)


def _is_signed(bundle: NodeBundle, message: bytes, signature_text: str) -> bool:
    path = bundle.resolve_path(bundle.config.files.ca_certificate)
    key = x509.load_pem_x509_certificate(path.read_bytes()).public_key()
    if not isinstance(key, ec.EllipticCurvePublicKey):
        return False
    try:
        key.verify(bytes.fromhex(signature_text), message, _ALGORITHM)
    except (ValueError, InvalidSignature):
        return False
    return True


def _format_change(cluster_id: str, key_id: str, change: CertificateChange) -> bytes:
    files = change.node_certificate, change.server_certificate, change.server_key
    return msgspec.json.encode(["protoblend certificates/1", cluster_id, key_id, *files])


def _format_message(cluster_id: str, node_name: str, cutoff_time: int) -> bytes:
    return f"protoblend node keys/1 {cluster_id} {node_name} {cutoff_time}".encode()
