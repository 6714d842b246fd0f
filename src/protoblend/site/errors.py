"""Exceptions of the site SDK.

SiteError
├── ClusterUnavailableError
├── RequestRefusedError
│   ├── AuthenticationError
│   └── BlendExpiredError
└── StateError

An invalid argument raises `ValueError` before anything is stored or sent.
"""

import contextlib
import os
from collections.abc import Iterator

from protoblend.errors import ExpectedError
from protoblend.protocol.errors import Problem, ProblemError


class SiteError(ExpectedError):
    """The base of every exception that the SDK defines."""


class ClusterUnavailableError(SiteError):
    """No node answered within the timeout. An upload in flight stays in the outbox."""


class RequestRefusedError(SiteError):
    """A node refused the request, and repeating it cannot help."""

    def __init__(self, problem: Problem) -> None:
        super().__init__(problem)
        self.status = problem.status
        self.code = problem.code
        self.detail = problem.detail

    def __str__(self) -> str:
        return f"{self.status} {self.code}: {self.detail}"


class AuthenticationError(RequestRefusedError):
    """The token is invalid, revoked or belongs to another site."""


class BlendExpiredError(RequestRefusedError):
    """The site's latest round is past retention. The next upload yields a new blend."""


class StateError(SiteError):
    """The site's saved state cannot be read or written, or belongs to another site."""


def validate_process(process_id: int, subject: str) -> None:
    """Raise `StateError` in a process that was forked from `process_id`, which opened `subject`."""
    if process_id != os.getpid():
        raise StateError(
            f"{subject} was opened by process {process_id}, so the forked process {os.getpid()} "
            "can neither save nor send through it. Open it after the fork, or use a thread"
        )


@contextlib.contextmanager
def raise_problems_as_value_errors() -> Iterator[None]:
    """Report a failure of the protocol's validation as an invalid argument."""
    try:
        yield
    except ProblemError as error:
        raise ValueError(error.detail) from None
