"""Decodes the headers and the body of an upload."""

import hashlib
import re

import msgspec

from protoblend.protocol.deltas import BASE_UPLOAD_HEADER, UPLOAD_DIGEST_HEADER, decode_delta
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.room_types import compute_room_type_bucket
from protoblend.protocol.sketches import compute_sketch
from protoblend.protocol.uploads import (
    ROOM_TYPE_TAG,
    Upload,
    compute_digest,
    decode_upload,
    encode_canonical,
    validate_algorithm_version,
)
from protoblend.serving.http import bodies, inputs
from protoblend.serving.http.connection import Request
from protoblend.serving.ipc import messages
from protoblend.serving.ipc.payload_buffer import PayloadHandle

_BASE_UPLOAD_HEADER = BASE_UPLOAD_HEADER.lower().encode()
_UPLOAD_DIGEST_HEADER = UPLOAD_DIGEST_HEADER.lower().encode()
_CONTENT_HEADERS = b"content-type", b"content-encoding", _UPLOAD_DIGEST_HEADER
_HEX_DIGEST = re.compile("[0-9a-fA-F]{64}")


def parse_base_upload(request: Request) -> tuple[int, int] | None:
    if _BASE_UPLOAD_HEADER not in request.headers:
        return None
    round_text, _, sequence_text = request.get_header(_BASE_UPLOAD_HEADER).partition("/")
    base = (
        inputs.parse_integer(f"the round in {BASE_UPLOAD_HEADER}", round_text),
        inputs.parse_integer(f"the sequence in {BASE_UPLOAD_HEADER}", sequence_text),
    )
    if _UPLOAD_DIGEST_HEADER not in request.headers:
        # After this code, every released client sends the whole body.
        raise ProblemError(
            ErrorCode.BASE_UPLOAD_MISSING,
            f"a delta's base cannot be verified without {UPLOAD_DIGEST_HEADER}; send that header, "
            "or the whole body",
        )
    return base


def parse_upload_digest(request: Request) -> bytes | None:
    if _UPLOAD_DIGEST_HEADER not in request.headers:
        return None
    if not _HEX_DIGEST.fullmatch(text := request.get_header(_UPLOAD_DIGEST_HEADER)):
        raise ProblemError(
            ErrorCode.INVALID_PARAMETER,
            f"{UPLOAD_DIGEST_HEADER} is {text[:80]!r}; expected 64 hexadecimal digits",
        )
    return bytes.fromhex(text)


def compute_body_digest(request: Request, expected: messages.ContentRequest) -> bytes:
    """Return a digest of everything that `decode_request` reads, unless the body is a delta."""
    headers = map(request.headers.get, _CONTENT_HEADERS)
    digest = hashlib.sha256(msgspec.msgpack.encode((expected.algorithm_version, *headers)))
    for chunk in request.chunks:
        digest.update(chunk)
    return digest.digest()


def decode_request(
    request: Request, expected: messages.ContentRequest
) -> tuple[Upload, bytes, bytes]:
    """Return the upload, its canonical form and its digest. Raises `ProblemError`."""
    body = bodies.decode_body(request)
    if expected.base_payload is not None:
        body = decode_delta(body, expected.base_payload)
    upload = decode_upload(body, bodies.get_media_type(request))
    payload = encode_canonical(upload)
    digest = compute_digest(payload)
    if parse_upload_digest(request) not in (None, digest):
        raise ProblemError(
            ErrorCode.MALFORMED_BODY,
            f"the upload has the digest {digest.hex()}, which differs from {UPLOAD_DIGEST_HEADER}",
        )
    if expected.algorithm_version is not None:
        validate_algorithm_version(upload, expected.algorithm_version)
    return upload, payload, digest


def create_content(
    upload: Upload, payload: PayloadHandle, digest: bytes, algorithm_version: int | None
) -> messages.UploadContent:
    space_key = f"{upload.space}/{upload.dimension}"
    if algorithm_version is None:
        return messages.UploadContent(digest, space_key, payload)
    bucket = compute_room_type_bucket(upload.tags.get(ROOM_TYPE_TAG))
    sketch = compute_sketch(upload, algorithm_version)
    return messages.UploadContent(digest, space_key, payload, sketch, bucket)
