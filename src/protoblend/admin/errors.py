"""The error that operations raise."""


class AdminError(Exception):
    """An operation failed or was refused. The message is one sentence for the operator."""
