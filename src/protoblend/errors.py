"""The base of the errors that the environment or the input causes, as opposed to bugs."""


class ExpectedError(Exception):
    """The message names the cause, so it is reported without a traceback."""


def get_first_error(error: BaseException) -> BaseException:
    """Return `error`, or the first one that it holds if it is a group, which may be nested."""
    while isinstance(error, BaseExceptionGroup):
        error = error.exceptions[0]
    return error
