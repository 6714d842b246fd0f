"""Makes users' text safe to print, and leaves every script, space and emoji as it is."""

import re

# Control codes, line separators, overrides of the text direction, and lone surrogates.
CONTROL_CHARACTER = re.compile("[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069\ud800-\udfff]")


def escape_text(value: object) -> str:
    """Return `value` as one line that holds no terminal escape sequence."""
    if (text := str(value)).isprintable():
        return text
    return CONTROL_CHARACTER.sub(lambda match: match[0].encode("unicode_escape").decode(), text)


def normalize_name(name: str) -> str:
    """Return a column name without differences of case and spacing."""
    return " ".join(name.replace("\ufeff", "").split()).casefold()
