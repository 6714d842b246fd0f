"""The alternative names that announce a cutoff time, a revocation, a withdrawal or a generation."""

import re
from collections.abc import Iterable

# Only node certificates have such names. See config/generations.py.
GENERATION_SUFFIX = ".generation.invalid"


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


def format_withdrawal_name(fingerprint: str) -> str:
    """In a trusted CA's own certificate, it refuses the certificate with this SHA-256 in hex."""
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
