"""Reads the body of a request in a front end. Each function may raise `ProblemError`."""

from protoblend.serving.http import inputs
from protoblend.serving.http.connection import Request


def validate_declared_size(request: Request) -> None:
    inputs.validate_body_size(int(request.headers.get(b"content-length", 0)))


def check_body_progress(request: Request) -> bool:
    """Return whether the body is complete. Otherwise ask the client for it."""
    inputs.validate_body_size(request.body_size_bytes)
    if not request.is_body_complete:
        if request.is_body_late:
            raise inputs.create_body_timeout_error()
        request.send_continue()
    return request.is_body_complete


def decode_body(request: Request) -> bytes:
    encoding = request.get_header(b"content-encoding", "identity")
    return inputs.decode_body(b"".join(request.chunks), encoding)


def get_media_type(request: Request) -> str:
    content_type = request.get_header(b"content-type", "application/octet-stream")
    return content_type.partition(";")[0].strip().lower()
