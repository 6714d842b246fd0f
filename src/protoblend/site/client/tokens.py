"""A site's token, which may change while the client runs."""

import re
from collections.abc import Callable

from protoblend.protocol.errors import ErrorCode, Problem
from protoblend.site.errors import AuthenticationError

# A function is called for every request.
TokenSource = str | Callable[[], str]


def parse_token(text: str) -> str:
    """Return `text` without surrounding space. Raises `ValueError` unless it can be a token."""
    if not isinstance(text, str) or not re.fullmatch(r"[!-~]+", token := text.strip()):
        raise ValueError("token must be one non-empty string of printable ASCII characters")
    return token


def read_token(source: TokenSource) -> str:
    """Return the current token. Raises `AuthenticationError` if `source` yields none."""
    try:
        return parse_token(source() if callable(source) else source)
    except AuthenticationError:
        raise
    # The user's function may raise anything, such as the error of a secret store.
    except Exception as error:
        code = ErrorCode.UNAUTHORIZED
        problem = Problem("Unauthorized", code.status, code, f"cannot read the token: {error}")
        raise AuthenticationError(problem) from None
