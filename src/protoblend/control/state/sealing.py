"""Encrypts the site keys to each admin, with HPKE (RFC 9180) and a key pair derived from a token.

A node can therefore derive site tokens only while it handles an admin's request.
"""

import hmac
import secrets

import msgspec
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

from protoblend.control.state.commands import Operator
from protoblend.protocol.admin import OperatorRole
from protoblend.protocol.tokens import ADMIN_NAME, compute_verifier

_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.CHACHA20_POLY1305)
_CONTEXT = b"protoblend site keys 1"
# A copy of a key takes 34 bytes of a log entry.
_MAX_KEY_COPY_COUNT = 4096
# Each list has a new key, which encrypts nothing else.
_NONCE = bytes(12)
_SITE_KEY_SIZE_BYTES = 32


def create_site_key() -> bytes:
    return secrets.token_bytes(_SITE_KEY_SIZE_BYTES)


def create_operator(token: bytes, role: OperatorRole, created_at: float) -> Operator:
    public_key = _derive_private_key(token).public_key().public_bytes_raw()
    return Operator(role, created_at, compute_verifier(token), public_key)


def seal_site_keys(operator: Operator, site_keys: list[bytes] | bytes) -> Operator:
    """Return `operator` with `site_keys`, or the key to them, if it is an admin."""
    if operator.role != "admin":
        return operator
    public_key = X25519PublicKey.from_public_bytes(operator.public_key)
    sealed_keys = _SUITE.encrypt(msgspec.msgpack.encode(site_keys), public_key, _CONTEXT)
    return msgspec.structs.replace(operator, sealed_site_keys=sealed_keys, encrypted_site_keys=b"")


def seal_for_admins(operators: dict[str, Operator], site_keys: list[bytes]) -> dict[str, Operator]:
    """The size grows with admins plus keys, not with their product."""
    admin_count = sum(operator.role == "admin" for operator in operators.values())
    is_shared = admin_count * len(site_keys) > _MAX_KEY_COPY_COUNT
    list_key = ChaCha20Poly1305.generate_key()
    sealed = {
        name: seal_site_keys(operator, list_key if is_shared else site_keys)
        for name, operator in operators.items()
    }
    if is_shared and ADMIN_NAME in sealed:
        data = ChaCha20Poly1305(list_key).encrypt(_NONCE, msgspec.msgpack.encode(site_keys), None)
        # It keeps its own copy, which a registry without the other admins' keys needs.
        admin = seal_site_keys(operators[ADMIN_NAME], site_keys)
        sealed[ADMIN_NAME] = msgspec.structs.replace(admin, encrypted_site_keys=data)
    return sealed


def unseal_site_keys(operator: Operator, token: bytes, encrypted_keys: bytes = b"") -> list[bytes]:
    """`encrypted_keys` is the `encrypted_site_keys` of the operator `admin`."""
    plaintext = _SUITE.decrypt(operator.sealed_site_keys, _derive_private_key(token), _CONTEXT)
    if isinstance(list_key := msgspec.msgpack.decode(plaintext), bytes):
        plaintext = ChaCha20Poly1305(list_key).decrypt(_NONCE, encrypted_keys, None)
    return msgspec.msgpack.decode(plaintext, type=list[bytes])


def _derive_private_key(token: bytes) -> X25519PrivateKey:
    # The token is the message: HMAC would replace a long key by its SHA-256, as the verifier does.
    return X25519PrivateKey.from_private_bytes(hmac.digest(_CONTEXT, token, "sha256"))
