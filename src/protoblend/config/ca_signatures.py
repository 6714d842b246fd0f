"""The signature with which the holder of `ca.key` may replace one node's keys without a token.

A node that has missed a rotation cannot read the commit log, so it may know no current token.
A signature names its rotation's cutoff time, and expires when the node completes that rotation.
"""

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from protoblend.config.generations import get_cutoff_time, read_generations
from protoblend.config.node import NodeBundle

_ALGORITHM = ec.ECDSA(hashes.SHA256())


def create_ca_signature(
    key: ec.EllipticCurvePrivateKey, cluster_id: str, node_name: str, cutoff_time: int
) -> str:
    signature = key.sign(_format_message(cluster_id, node_name, cutoff_time), _ALGORITHM)
    return f"{cutoff_time}.{signature.hex()}"


def is_ca_signature_valid(bundle: NodeBundle, signature: str) -> bool:
    config = bundle.config
    authority, certificate = (
        x509.load_pem_x509_certificate(bundle.resolve_path(name).read_bytes())
        for name in (config.files.ca_certificate, config.files.node_certificate)
    )
    if not isinstance(key := authority.public_key(), ec.EllipticCurvePublicKey):
        return False
    cutoff_text, _, signature_text = signature.partition(".")
    try:
        cutoff_time = int(cutoff_text)
        message = _format_message(config.cluster_id, config.node.name, cutoff_time)
        key.verify(bytes.fromhex(signature_text), message, _ALGORITHM)
    except (ValueError, InvalidSignature):
        return False
    if cutoff_time == get_cutoff_time(certificate):
        # The second pass of a rotation announces its cutoff time, and the third is still to come.
        return read_generations(bundle).is_rotating
    return cutoff_time > get_cutoff_time(certificate)


def _format_message(cluster_id: str, node_name: str, cutoff_time: int) -> bytes:
    return f"protoblend node keys/1 {cluster_id} {node_name} {cutoff_time}".encode()
