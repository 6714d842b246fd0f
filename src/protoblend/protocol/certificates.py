"""The alternative names that announce a cutoff time, a revocation, a withdrawal or a generation."""

import hashlib
import re
from collections.abc import Iterable

# Only node certificates have such names. See config/generations.py.
GENERATION_SUFFIX = ".generation.invalid"
_VERSION_TAG = 0xA0
_LONG_LENGTH_FLAG = 0x80


def format_cutoff_name(cutoff_time: int) -> str:
    return f"{cutoff_time}.cutoff.invalid"


def parse_cutoff_name(name: str) -> int:
    """Return the cutoff time in Unix seconds, or 0 for any other DNS name."""
    match = re.fullmatch(r"([0-9]{1,12})\.cutoff\.invalid", name)
    return int(match[1]) if match else 0


def format_revocation_name(start_time: int, cutoff_time: int) -> str:
    """It refuses a certificate that starts at `start_time` and announces below `cutoff_time`."""
    return f"{start_time}.{cutoff_time}.revoked.invalid"


def parse_revocation_names(names: Iterable[str]) -> dict[int, int]:
    """Return the cutoff time of each revoked start time."""
    pattern = re.compile(r"([0-9]{1,12})\.([0-9]{1,12})\.revoked\.invalid")
    return {int(match[1]): int(match[2]) for match in map(pattern.fullmatch, names) if match}


def compute_fingerprints(certificate_der: bytes) -> set[str]:
    """Return the SHA-256, in hex, of a parsed certificate and of its `subjectPublicKeyInfo`.

    The first does not identify a key, because an ECDSA signature has two valid forms.
    """
    offset, _ = _locate_content(certificate_der, _locate_content(certificate_der, 0)[0])
    # The key follows the optional version, serial number, algorithm, issuer, validity and subject.
    for _ in range(5 + (certificate_der[offset] == _VERSION_TAG)):
        _, offset = _locate_content(certificate_der, offset)
    key_der = certificate_der[offset : _locate_content(certificate_der, offset)[1]]
    return {hashlib.sha256(content).hexdigest() for content in (certificate_der, key_der)}


def _locate_content(der: bytes, offset: int) -> tuple[int, int]:
    """Return the start and end of the content of the DER element at `offset`."""
    start, length = offset + 2, der[offset + 1]
    if length >= _LONG_LENGTH_FLAG:
        start += length - _LONG_LENGTH_FLAG
        length = int.from_bytes(der[offset + 2 : start], "big")
    return start, start + length


def format_withdrawal_name(fingerprint: str) -> str:
    """In a trusted CA's own certificate, it refuses each certificate with this fingerprint."""
    return f"{fingerprint[:32]}.{fingerprint[32:]}.withdrawn.invalid"


def parse_withdrawal_names(names: Iterable[str]) -> set[str]:
    """Return the fingerprints."""
    pattern = re.compile(r"([0-9a-f]{32})\.([0-9a-f]{32})\.withdrawn\.invalid")
    return {match[1] + match[2] for match in map(pattern.fullmatch, names) if match}


def format_revocation_key(issuer_name: str, start_time: int) -> str:
    """Return the key under which a client stores a revocation beside each CA's cutoff time."""
    return f"{issuer_name}/{start_time}"


def parse_revocation_key(issuer_name: str, key: str) -> int:
    """Return the start time, or 0 for any other key."""
    match = re.fullmatch(rf"{re.escape(issuer_name)}/([0-9]{{1,12}})", key)
    return int(match[1]) if match else 0
