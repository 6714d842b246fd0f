"""Token formats. Nodes store only a token's verifier, from which the token cannot be computed.

A site token is `pb1.<site_id in base64url>.<generation>.<HMAC-SHA-256 under a site key>`. A site
that has joined chose the last part itself. An operator token is a random string without a dot.
"""

import base64
import binascii
import hashlib
import hmac
import secrets

SITE_TOKEN_PREFIX = b"pb1."
OPERATOR_TOKEN_PATTERN = r"^[A-Za-z0-9_-]{32,256}$"
# The operator whose token is `admin.token` in the cluster directory.
ADMIN_NAME = "admin"
_VERIFIER_SIZE_BYTES = 16
_FROM_URL_ALPHABET = bytes.maketrans(b"-_", b"+/")


def compute_verifier(token: bytes) -> bytes:
    """Tokens have 256 bits of entropy, so a fast hash without a salt is enough."""
    return hashlib.sha256(token).digest()[:_VERIFIER_SIZE_BYTES]


def create_operator_token() -> str:
    return secrets.token_hex(32)


def create_site_token(key: bytes, site_id: str, generation: int) -> bytes:
    claim = format_site_token(site_id, generation, b"")
    return claim + _encode_base64(hmac.digest(key, claim[:-1], "sha256"))


def format_site_token(site_id: str, generation: int, secret: bytes) -> bytes:
    return b"%s%s.%d.%s" % (SITE_TOKEN_PREFIX, _encode_base64(site_id.encode()), generation, secret)


def parse_site_token(token: bytes) -> tuple[str, int]:
    """Return the site and the generation that `token` claims. Raises `ValueError`."""
    _, site_id, generation, _ = token.split(b".")
    return binascii.a2b_base64(site_id.translate(_FROM_URL_ALPHABET) + b"==").decode(), int(
        generation
    )


def _encode_base64(data: bytes) -> bytes:
    return base64.urlsafe_b64encode(data).rstrip(b"=")
