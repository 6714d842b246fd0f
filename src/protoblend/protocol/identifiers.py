"""The syntax of site identifiers, space names and node names."""

import re

from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.limits import MAX_IDENTIFIER_LENGTH

IDENTIFIER_PATTERN = rf"[A-Za-z0-9][A-Za-z0-9._:-]{{0,{MAX_IDENTIFIER_LENGTH - 1}}}"
_IDENTIFIER = re.compile(IDENTIFIER_PATTERN)


def validate_identifier(field: str, value: str) -> None:
    """Raise `ProblemError` unless `value` is a valid identifier."""
    if not _IDENTIFIER.fullmatch(value):
        raise ProblemError(
            ErrorCode.INVALID_PARAMETER,
            f"{field} {value[:80]!r} must be 1 to {MAX_IDENTIFIER_LENGTH} ASCII letters, digits "
            "or the characters . _ : - and must start with a letter or digit",
        )
