"""The alternative names in which a certificate announces a cutoff time or a generation."""

import re

# Only node certificates have such names. See config/generations.py.
GENERATION_SUFFIX = ".generation.invalid"


def format_cutoff_name(cutoff_time: int) -> str:
    return f"{cutoff_time}.cutoff.invalid"


def parse_cutoff_name(name: str) -> int:
    """Return the cutoff time in Unix seconds, or 0 for any other DNS name."""
    match = re.fullmatch(r"([0-9]{1,12})\.cutoff\.invalid", name)
    return int(match[1]) if match else 0
