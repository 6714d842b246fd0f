"""The error that operations raise."""

from protoblend.errors import ExpectedError


class AdminError(ExpectedError):
    """An operation failed or was refused. The message is one sentence for the operator."""
