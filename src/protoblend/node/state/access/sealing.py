"""Encrypts the site keys to each admin, with HPKE (RFC 9180) and a key pair derived from a token.

A node can therefore derive site tokens only while it handles an admin's request.
"""

import hmac

import msgspec
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from protoblend.commit_log.commands import Operator
from protoblend.protocol.admin import OperatorRole
from protoblend.protocol.tokens import compute_verifier

_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.CHACHA20_POLY1305)
_CONTEXT = b"protoblend site keys 1"


def create_operator(token: bytes, role: OperatorRole, created_at: float) -> Operator:
    public_key = _derive_private_key(token).public_key().public_bytes_raw()
    return Operator(role, created_at, compute_verifier(token), public_key)


def seal_site_keys(operator: Operator, site_keys: list[bytes]) -> Operator:
    """Return `operator` with `site_keys` if it is an admin. A viewer gets no key."""
    if operator.role != "admin":
        return operator
    public_key = X25519PublicKey.from_public_bytes(operator.public_key)
    sealed_keys = _SUITE.encrypt(msgspec.msgpack.encode(site_keys), public_key, _CONTEXT)
    return msgspec.structs.replace(operator, sealed_site_keys=sealed_keys)


def unseal_site_keys(operator: Operator, token: bytes) -> list[bytes]:
    plaintext = _SUITE.decrypt(operator.sealed_site_keys, _derive_private_key(token), _CONTEXT)
    return msgspec.msgpack.decode(plaintext, type=list[bytes])


def _derive_private_key(token: bytes) -> X25519PrivateKey:
    # The token is the message: HMAC would replace a long key by its SHA-256, as the verifier does.
    return X25519PrivateKey.from_private_bytes(hmac.digest(_CONTEXT, token, "sha256"))
