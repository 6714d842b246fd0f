"""The base of the errors that the environment or the input causes, as opposed to bugs."""


class ExpectedError(Exception):
    """The message names the cause, so it is reported without a traceback."""
