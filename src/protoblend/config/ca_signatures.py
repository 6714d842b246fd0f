"""The signature with which the holder of `ca.key` may replace one node's keys without a token.

A node that has missed a rotation cannot read the commit log, so it may know no current token.
"""

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from protoblend.config.node import NodeBundle

_ALGORITHM = ec.ECDSA(hashes.SHA256())


def create_ca_signature(key: ec.EllipticCurvePrivateKey, cluster_id: str, node_name: str) -> str:
    return key.sign(_format_message(cluster_id, node_name), _ALGORITHM).hex()


def is_ca_signature_valid(bundle: NodeBundle, signature: str) -> bool:
    config = bundle.config
    path = bundle.resolve_path(config.files.ca_certificate)
    key = x509.load_pem_x509_certificate(path.read_bytes()).public_key()
    if not isinstance(key, ec.EllipticCurvePublicKey):
        return False
    message = _format_message(config.cluster_id, config.node.name)
    try:
        key.verify(bytes.fromhex(signature), message, _ALGORITHM)
    except (ValueError, InvalidSignature):
        return False
    return True


def _format_message(cluster_id: str, node_name: str) -> bytes:
    return f"protoblend node keys/1 {cluster_id} {node_name}".encode()
