"""The alternative name in which a server certificate announces its CA's cutoff time."""

import re


def format_cutoff_name(cutoff_time: int) -> str:
    return f"{cutoff_time}.cutoff.invalid"


def parse_cutoff_name(name: str) -> int:
    """Return the cutoff time in Unix seconds, or 0 for any other DNS name."""
    match = re.fullmatch(r"([0-9]{1,12})\.cutoff\.invalid", name)
    return int(match[1]) if match else 0
