"""Separates the assertion of a promise from a test's set-up, for tests of known issues.

Such a test has the mark `xfail(strict=True, raises=BrokenPromiseError)`. An assertion outside
`check_promise` then still fails the test, so a broken set-up is never taken for the known issue.
"""

import contextlib


class BrokenPromiseError(AssertionError):
    """An assertion inside `check_promise` failed."""


@contextlib.contextmanager
def check_promise(*error_types):
    """`error_types` are the exceptions, besides a failed assertion, that break the promise."""
    try:
        yield
    except (AssertionError, *error_types) as error:
        raise BrokenPromiseError(str(error) or repr(error)) from error
