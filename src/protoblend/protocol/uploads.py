"""An upload, its validation, and its wire and canonical encodings.

Every `Upload` comes from `create_upload` or from the canonical bytes of one, so its classes are
sorted and unique and its prototypes are finite.
"""

import contextlib
import functools
import hashlib
import itertools
import json
import struct
from collections.abc import Mapping, Sequence
from typing import NoReturn

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from protoblend.protocol import limits
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.messages import JSON_MEDIA_TYPE, MSGPACK_MEDIA_TYPE

ROOM_TYPE_TAG = "room_type"
HARDWARE_TAG = "hardware"
# Tags with this prefix report the site's status. They never affect a blend's prototypes.
STATUS_TAG_PREFIX = "protoblend."
# "sharing", "shadow" or "fallback".
MODE_TAG = STATUS_TAG_PREFIX + "mode"
# Held-out MAE without blends minus held-out MAE with them, as a decimal number.
GAIN_TAG = STATUS_TAG_PREFIX + "gain"
# Held-out MAE with the counter in use, as a decimal number.
ERROR_TAG = STATUS_TAG_PREFIX + "error"
# The release of the SDK, and the digest of its settings. See site_health.py.
AGENT_TAG = STATUS_TAG_PREFIX + "agent"
# See scores.py.
SCORES_TAG = STATUS_TAG_PREFIX + "scores"
# "ok", or why the site's counts are unreliable, such as "uncalibrated", "moved" or "stuck".
STATUS_TAG = STATUS_TAG_PREFIX + "status"
# The number of the site's open label requests. Absent without any.
REQUESTS_TAG = STATUS_TAG_PREFIX + "requests"

# The first algorithm version whose rounds accept an unlabelled mean.
_UNLABELLED_MEAN_VERSION = 2
_CANONICAL_MAGIC = b"PBU1"
_CANONICAL_MAGIC_WITH_MEAN = b"PBU2"
CANONICAL_MAGICS = _CANONICAL_MAGIC, _CANONICAL_MAGIC_WITH_MEAN
# An upper bound: the values take up to 88 KiB, and the tags up to 17 KiB.
MAX_CANONICAL_SIZE_BYTES = 128 << 10
_CANONICAL_HEADER = struct.Struct("<4sHBB")
_CLASSES = frozenset(range(limits.CLASS_COUNT))
_FLOAT32 = np.dtype("<f4")
_STRING_LENGTH = struct.Struct("<H")
# Above any valid upload, commas in tags included. Counting costs far less than parsing.
_MAX_JSON_COMMA_COUNT = 2 * limits.CLASS_COUNT * limits.MAX_DIMENSION


class Upload(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    """One site's prototypes. With no classes and no unlabelled mean, its dimension is 0."""

    space: str
    dimension: int
    classes: tuple[int, ...]
    sample_counts: tuple[int, ...]
    # Little-endian float32, one row for each class.
    prototypes: bytes
    tags: dict[str, str]
    # Little-endian float32: the mean embedding of `unlabelled_count` rows. Empty if that is 0.
    unlabelled_mean: bytes = b""
    unlabelled_count: int = 0

    def get_unlabelled_mean(self) -> NDArray[np.float32] | None:
        """Return a read-only `[dimension]` view, or None if the upload has no unlabelled mean."""
        return np.frombuffer(self.unlabelled_mean, "<f4") if self.unlabelled_count else None

    def get_prototypes(self) -> NDArray[np.float32]:
        """Return a read-only `[len(classes), dimension]` view."""
        return np.frombuffer(self.prototypes, "<f4").reshape(len(self.classes), self.dimension)


class _UploadBody(msgspec.Struct, forbid_unknown_fields=True, kw_only=True):
    space: str
    classes: list[int]
    sample_counts: list[int]
    tags: dict[str, str] | None = None
    unlabelled_count: int | None = None


class JsonUpload(_UploadBody):
    """An upload as JSON."""

    prototypes: list[list[float]]
    unlabelled_mean: list[float] | None = None


class MsgpackUpload(_UploadBody):
    """An upload as MessagePack: little-endian float32, all rows together or one for each class."""

    prototypes: bytes | list[bytes]
    unlabelled_mean: bytes | None = None


class _PackedFloats(msgspec.Struct, gc=False):
    """Little-endian float32 from a body. Most need no conversion, and so no call of NumPy."""

    content: bytes
    shape: tuple[int, ...]

    def __array__(self, dtype: None = None, copy: None = None) -> NDArray[np.float32]:
        return np.ndarray(self.shape, _FLOAT32, self.content)


_JSON_DECODER = msgspec.json.Decoder(JsonUpload)
_MSGPACK_DECODER = msgspec.msgpack.Decoder(MsgpackUpload)
# Uploads share their space and most tags. One string for each saves memory and cache misses.
_decode_shared_text = functools.lru_cache(maxsize=1024)(bytes.decode)


def create_upload(
    space: str,
    classes: Sequence[int],
    sample_counts: Sequence[int],
    prototypes: ArrayLike,
    tags: Mapping[str, str] | None = None,
    *,
    unlabelled_mean: ArrayLike | None = None,
    unlabelled_count: int | None = None,
) -> Upload:
    """Validate the fields and return them in canonical order. Raises `ProblemError`."""
    try:
        validate_identifier("space", space)
    except ProblemError as error:
        _reject_upload(error.detail)
    _validate_classes(classes, sample_counts)
    _validate_tags(tags or {})
    rows, dimension = _convert_prototypes(prototypes, len(classes))
    mean = _convert_unlabelled_mean(unlabelled_mean, unlabelled_count, dimension)
    labels, counts = list(map(int, classes)), list(map(int, sample_counts))
    if labels != sorted(labels):
        order, size_bytes = sorted(range(len(labels)), key=labels.__getitem__), 4 * dimension
        rows = b"".join([rows[index * size_bytes : (index + 1) * size_bytes] for index in order])
        labels, counts = sorted(labels), [counts[index] for index in order]
    return Upload(
        # `str.__str__` converts a subclass, such as `numpy.str_`, which msgspec cannot encode.
        space=str.__str__(space),
        dimension=dimension or len(mean) // 4,
        classes=tuple(labels),
        sample_counts=tuple(counts),
        prototypes=rows,
        tags={str.__str__(key): str.__str__(tags[key]) for key in sorted(tags)} if tags else {},
        unlabelled_mean=mean,
        unlabelled_count=int(unlabelled_count or 0),
    )


def downgrade_upload(upload: Upload, algorithm_version: int) -> Upload:
    """Return `upload` without the fields that a round of `algorithm_version` refuses."""
    if algorithm_version >= _UNLABELLED_MEAN_VERSION or not upload.unlabelled_count:
        return upload
    dimension = upload.dimension if upload.classes else 0
    return msgspec.structs.replace(
        upload, dimension=dimension, unlabelled_mean=b"", unlabelled_count=0
    )


def validate_algorithm_version(upload: Upload, algorithm_version: int) -> None:
    """Raise `ProblemError` if a round of `algorithm_version` refuses a field of `upload`."""
    if upload.unlabelled_count and algorithm_version < _UNLABELLED_MEAN_VERSION:
        _reject_upload(
            f"unlabelled_mean needs a round with algorithm_version {_UNLABELLED_MEAN_VERSION} or "
            f"later; this round has {algorithm_version}"
        )


def validate_media_type(media_type: str) -> None:
    if media_type not in (JSON_MEDIA_TYPE, MSGPACK_MEDIA_TYPE):
        raise ProblemError(
            ErrorCode.UNSUPPORTED_MEDIA_TYPE,
            f"Content-Type {media_type[:80]!r} must be {JSON_MEDIA_TYPE} or {MSGPACK_MEDIA_TYPE}",
        )


def decode_upload(body: bytes, media_type: str) -> Upload:
    """Parse and validate a request body. Raises `ProblemError`."""
    message: JsonUpload | MsgpackUpload
    validate_media_type(media_type)
    try:
        if media_type == MSGPACK_MEDIA_TYPE:
            message = _MSGPACK_DECODER.decode(body)
        else:
            message = _decode_json(body)
    except msgspec.ValidationError as error:
        _reject_upload(str(error)[:300])
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ProblemError(ErrorCode.MALFORMED_BODY, f"request body: {error}") from None
    rows = _parse_rows(message.prototypes, len(message.classes))
    return create_upload(
        message.space,
        message.classes,
        message.sample_counts,
        rows,
        message.tags,
        unlabelled_mean=_parse_unlabelled_mean(message.unlabelled_mean),
        unlabelled_count=message.unlabelled_count,
    )


def encode_upload(upload: Upload, media_type: str = MSGPACK_MEDIA_TYPE) -> bytes:
    """Return the request body for `upload`."""
    fields = msgspec.structs.asdict(upload)
    del fields["dimension"]
    if (mean := upload.get_unlabelled_mean()) is None:
        del fields["unlabelled_mean"], fields["unlabelled_count"]
    if media_type == MSGPACK_MEDIA_TYPE:
        return msgspec.msgpack.encode(fields)
    if mean is not None:
        fields["unlabelled_mean"] = mean.tolist()
    return msgspec.json.encode(fields | {"prototypes": upload.get_prototypes().tolist()})


def encode_canonical(upload: Upload) -> bytes:
    """Return the bytes that are hashed and stored.

    Little-endian: "PBU1", u16 dimension, u8 class count, u8 tag count, the classes as u8, the
    sample counts as u32, the space and then each tag's key and value (u16 size and UTF-8, sorted
    by key bytes), and the prototypes as float32.

    With an unlabelled mean the magic is "PBU2", its count follows the sample counts, and its
    values follow the prototypes.
    """
    class_count, magic, counts = len(upload.classes), _CANONICAL_MAGIC, upload.sample_counts
    if upload.unlabelled_count:
        magic, counts = _CANONICAL_MAGIC_WITH_MEAN, (*counts, upload.unlabelled_count)
    parts = [
        _CANONICAL_HEADER.pack(magic, upload.dimension, class_count, len(upload.tags)),
        _create_count_struct(class_count, len(counts)).pack(*upload.classes, *counts),
    ]
    for text in itertools.chain([upload.space], *sorted(upload.tags.items())):
        encoded = text.encode()
        parts += (_STRING_LENGTH.pack(len(encoded)), encoded)
    parts += (upload.prototypes, upload.unlabelled_mean)
    return b"".join(parts)


@functools.cache
def _create_count_struct(class_count: int, row_count: int) -> struct.Struct:
    return struct.Struct(f"<{class_count}B{row_count}I")


def decode_canonical(payload: bytes) -> Upload:
    """Invert `encode_canonical`. Raises `ValueError` if `payload` has another structure."""
    try:
        magic, dimension, class_count, tag_count = _CANONICAL_HEADER.unpack_from(payload)
        offset = _CANONICAL_HEADER.size
        has_mean = magic == _CANONICAL_MAGIC_WITH_MEAN
        row_count = class_count + has_mean
        numbers = _create_count_struct(class_count, row_count).unpack_from(payload, offset)
        offset += class_count + 4 * row_count
        texts = []
        for _ in range(1 + 2 * tag_count):
            start = offset + 2
            offset = start + payload[offset] + (payload[offset + 1] << 8)
            texts.append(_decode_shared_text(payload[start:offset]))
    except (struct.error, IndexError) as error:
        raise ValueError(f"canonical upload is truncated: {error}") from None
    is_known_format = numbers[-1] > 0 if has_mean else magic == _CANONICAL_MAGIC
    if not is_known_format or len(payload) - offset != 4 * row_count * dimension:
        raise ValueError(f"canonical upload has magic {magic!r} and {len(payload)} bytes")
    mean_offset = offset + 4 * class_count * dimension
    return Upload(
        texts[0],
        dimension,
        numbers[:class_count],
        numbers[class_count : 2 * class_count],
        payload[offset:mean_offset],
        dict(zip(texts[1::2], texts[2::2], strict=True)),
        payload[mean_offset:],
        numbers[-1] if has_mean else 0,
    )


def compute_digest(payload: bytes | memoryview) -> bytes:
    """Return the content address of `payload`."""
    return hashlib.sha256(payload).digest()


def compute_upload_digest(upload: Upload) -> str:
    """Return the digest that a receipt for `upload` carries."""
    return compute_digest(encode_canonical(upload)).hex()


def _reject_upload(detail: str) -> NoReturn:
    raise ProblemError(ErrorCode.INVALID_UPLOAD, detail) from None


def _decode_json(body: bytes) -> JsonUpload:
    if (comma_count := body.count(b",")) > _MAX_JSON_COMMA_COUNT:
        _reject_upload(
            f"the body has about {comma_count} values; prototypes may have {limits.CLASS_COUNT} "
            f"rows of dimension {limits.MAX_DIMENSION}"
        )
    try:
        return _JSON_DECODER.decode(body)
    except msgspec.DecodeError:
        # Some encoders write NaN and Infinity, which JSON lacks. Read them to name their position.
        if b"NaN" in body or b"Infinity" in body:
            with contextlib.suppress(ValueError, RecursionError):
                message = msgspec.convert(json.loads(body), JsonUpload)
                class_count = len(message.classes)
                _convert_prototypes(_parse_rows(message.prototypes, class_count), class_count)
                _convert_floats("unlabelled_mean", np.array(message.unlabelled_mean or []))
        raise


def _parse_rows(rows: bytes | list[bytes] | list[list[float]], class_count: int) -> ArrayLike:
    if not rows:
        return _PackedFloats(b"", (0,))
    if isinstance(rows, bytes):
        if class_count == 0 or len(rows) % (4 * class_count):
            _reject_upload(
                f"prototypes has {len(rows)} bytes, which is not {class_count} float32 rows"
            )
        return _PackedFloats(rows, (class_count, len(rows) // (4 * class_count)))
    if len(rows) != class_count:
        _reject_upload(f"prototypes has {len(rows)} rows, but classes has {class_count} entries")
    if class_count > limits.CLASS_COUNT:
        _reject_upload(f"classes has {class_count} entries; the limit is {limits.CLASS_COUNT}")
    for index, row in enumerate(rows):
        if len(row) != len(rows[0]):
            _reject_upload(
                f"prototypes[{index}] has length {len(row)}, prototypes[0] has {len(rows[0])}"
            )
    binary_rows = [row for row in rows if isinstance(row, bytes)]
    if binary_rows:
        return _parse_rows(b"".join(binary_rows), class_count)
    return np.array(rows, dtype=np.float64)


def _parse_unlabelled_mean(values: bytes | list[float] | None) -> ArrayLike | None:
    if not isinstance(values, bytes):
        return values
    if len(values) % 4:
        _reject_upload(f"unlabelled_mean has {len(values)} bytes, which is not a float32 row")
    return _PackedFloats(values, (len(values) // 4,))


def _validate_classes(classes: Sequence[int], sample_counts: Sequence[int]) -> None:
    if len(sample_counts) != len(classes):
        _reject_upload(
            f"sample_counts has {len(sample_counts)} entries, but classes has {len(classes)}"
        )
    # Only an invalid upload needs the loop. The sum finds a NaN, which `min` and `max` can miss.
    if (
        len(_CLASSES.intersection(classes)) == len(classes) > 0
        and limits.MIN_SAMPLE_COUNT <= min(sample_counts) <= sum(sample_counts)
        and max(sample_counts) <= limits.MAX_SAMPLE_COUNT
    ):
        return
    seen_classes = set()
    for index, (label, sample_count) in enumerate(zip(classes, sample_counts, strict=True)):
        if not 0 <= label < limits.CLASS_COUNT or label % 1:
            _reject_upload(f"classes[{index}] is {label}; expected 0 to {limits.CLASS_COUNT - 1}")
        if label in seen_classes:
            _reject_upload(f"classes[{index}] repeats class {label}")
        seen_classes.add(label)
        if not limits.MIN_SAMPLE_COUNT <= sample_count <= limits.MAX_SAMPLE_COUNT:
            _reject_upload(
                f"sample_counts[{index}] is {sample_count}; expected "
                f"{limits.MIN_SAMPLE_COUNT} to {limits.MAX_SAMPLE_COUNT}"
            )


def _validate_tags(tags: Mapping[str, str]) -> None:
    if len(tags) > limits.MAX_TAG_COUNT:
        _reject_upload(f"tags has {len(tags)} entries; the limit is {limits.MAX_TAG_COUNT}")
    for key, value in tags.items():
        if not (isinstance(key, str) and isinstance(value, str)):
            _reject_upload(f"tags[{key!r:.40}] is {value!r:.40}; keys and values must be strings")
        if max(len(key), len(value)) > limits.MAX_TAG_LENGTH:
            _reject_upload(
                f"tags[{key[:40]!r}] has a key of {len(key)} and a value of {len(value)} "
                f"characters; the limit is {limits.MAX_TAG_LENGTH}"
            )


def _convert_prototypes(prototypes: ArrayLike, class_count: int) -> tuple[bytes, int]:
    """Return the rows as float32, and their dimension."""
    values = prototypes if isinstance(prototypes, _PackedFloats) else np.asarray(prototypes)
    if class_count == 0 and values.shape[:1] == (0,):
        return b"", 0
    if len(values.shape) != 2 or values.shape[0] != class_count:
        _reject_upload(f"prototypes has shape {values.shape}; expected {class_count} rows")
    if not 1 <= values.shape[1] <= limits.MAX_DIMENSION:
        _reject_upload(
            f"prototypes has dimension {values.shape[1]}; expected 1 to {limits.MAX_DIMENSION}"
        )
    return _convert_floats("prototypes", values), values.shape[1]


def _convert_unlabelled_mean(
    mean: ArrayLike | None, row_count: int | None, dimension: int
) -> bytes:
    """`dimension` is that of the prototypes, or 0 if there are none."""
    if mean is None and row_count is None:
        return b""
    if mean is None or row_count is None:
        _reject_upload(
            "unlabelled_mean and unlabelled_count must both be present or both be absent"
        )
    if not limits.MIN_UNLABELLED_COUNT <= row_count <= limits.MAX_SAMPLE_COUNT:
        _reject_upload(
            f"unlabelled_count is {row_count}; expected {limits.MIN_UNLABELLED_COUNT} to "
            f"{limits.MAX_SAMPLE_COUNT}"
        )
    values = mean if isinstance(mean, _PackedFloats) else np.asarray(mean)
    lengths = (dimension,) if dimension else range(1, limits.MAX_DIMENSION + 1)
    if len(values.shape) != 1 or values.shape[0] not in lengths:
        _reject_upload(
            f"unlabelled_mean has shape {values.shape}; expected one row of dimension "
            f"{dimension or f'1 to {limits.MAX_DIMENSION}'}"
        )
    return _convert_floats("unlabelled_mean", values)


def _convert_floats(name: str, values: NDArray[np.generic] | _PackedFloats) -> bytes:
    if isinstance(values, _PackedFloats):
        # Only these high bytes can start an infinity, a NaN or -0.0.
        high_bytes = values.content[3::4]
        if 0x7F not in high_bytes and 0xFF not in high_bytes and 0x80 not in high_bytes:
            return values.content
        values = np.asarray(values)
    # Adding zero turns -0.0 into 0.0, which JSON encoders do not all preserve.
    with np.errstate(all="ignore"):
        rows: NDArray[np.float32] = values.astype("<f4", copy=False) + np.float32(0)
    if not np.isfinite(rows).all():
        position = tuple(np.argwhere(~np.isfinite(rows))[0])
        subscripts = "".join(f"[{index}]" for index in position)
        _reject_upload(f"{name}{subscripts} is {values[position]}; expected a finite float32")
    return rows.tobytes()
