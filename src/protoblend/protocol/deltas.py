"""An upload's body, compressed against an earlier upload of the same site.

Most rounds change no prototype, so the delta is a few hundred bytes. The format is a zlib stream
(RFC 1950) whose preset dictionary is the canonical form of the base upload. It checks both with
Adler-32 only, so a sender must name the SHA-256 of the result. See journal/site-traffic.md.
"""

import zlib

from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.limits import MAX_BODY_SIZE_BYTES

# On a PUT: `ROUND/SEQUENCE` of the base upload. The body is then a delta.
BASE_UPLOAD_HEADER = "Protoblend-Base-Upload"
# On a PUT: the digest that the receipt must have. An upload with another one is refused.
UPLOAD_DIGEST_HEADER = "Protoblend-Upload-Digest"
# On `GET /v1/rounds/current`, with the value "1": the cluster accepts deltas.
DELTA_UPLOADS_HEADER = "Protoblend-Delta-Uploads"


def encode_delta(body: bytes, canonical_base: bytes) -> bytes:
    compressor = zlib.compressobj(zdict=canonical_base)
    return compressor.compress(body) + compressor.flush()


def decode_delta(delta: bytes, canonical_base: bytes) -> bytes:
    """Invert `encode_delta`. Raises `ProblemError`."""
    decompressor = zlib.decompressobj(zdict=canonical_base)
    try:
        body = decompressor.decompress(delta, MAX_BODY_SIZE_BYTES + 1)
    except zlib.error as error:
        raise ProblemError(ErrorCode.MALFORMED_BODY, f"delta body: {error}") from None
    if len(body) > MAX_BODY_SIZE_BYTES:
        detail = f"the delta expands to more than {MAX_BODY_SIZE_BYTES} bytes"
        raise ProblemError(ErrorCode.BODY_TOO_LARGE, detail)
    if not decompressor.eof or decompressor.unused_data:
        raise ProblemError(ErrorCode.MALFORMED_BODY, "delta body: expected one whole zlib stream")
    return body
