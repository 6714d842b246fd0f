"""A blend and its wire encodings."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import MAX_TAG_COUNT
from protoblend.protocol.messages import MSGPACK_MEDIA_TYPE
from protoblend.protocol.uploads import STATUS_TAG_PREFIX, Upload

# By default a `peer` blend is fitted to the site's own prototypes, so a client can use it as it
# comes. An upload with this tag (any value) gets its peers' shape, only shifted to its own mean:
# a client that calibrates or validates the blend needs one that is independent of its samples.
PEERS_ONLY_TAG = "peers_only"
# From algorithm version 3, an upload with this tag gets `Blend.compact_prototypes`. Its value is
# the `deviations_key` of the fleet deviations that the site holds, or empty.
COMPACT_TAG = STATUS_TAG_PREFIX + "compact"
# The minimums and steps of compact prototypes take as many bytes as this many rows of levels.
COMPACT_HEADER_ROW_COUNT = 8
_MAX_FLOAT32 = float(np.finfo(np.float32).max)
_MAX_NEGATIVE_SHARE = 0.05


def is_magnitude_data(rows: NDArray[np.floating]) -> bool:
    """Whether `rows` are magnitudes, on which a gain acts as a factor: few values are negative."""
    return bool(np.count_nonzero(rows < 0) <= _MAX_NEGATIVE_SHARE * rows.size)


class FleetDeviations(msgspec.Struct, frozen=True, gc=False):
    """Rows whose outer products add up to the covariance of count curves between sites."""

    # Whether the rows are differences of the arcsinh of embeddings.
    is_logarithmic: bool
    # Little-endian float32, one for each dimension.
    scales: bytes
    # int8, `[row, dimension]`, in units of `scales`.
    values: bytes

    def compute_rows(self, origin: NDArray[np.float64]) -> NDArray[np.float64]:
        """Return the rows as differences of embeddings near `origin`. Raises `ValueError`."""
        values = np.frombuffer(self.values, np.int8).reshape(-1, len(origin))
        scales = np.frombuffer(self.scales, "<f4").reshape(len(origin)).astype(np.float64)
        return np.asarray(
            values * (scales * np.hypot(1, origin) if self.is_logarithmic else scales)
        )


class Blend(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    """One site's blend of peer prototypes from one closed round, which is its version."""

    site_id: str
    round: int
    space: str
    input_digest: str
    # Ascending. A class with no similar holder is left out.
    classes: tuple[int, ...]
    # Little-endian float32, one row for each class. Empty if there are `compact_prototypes`.
    prototypes: bytes
    # The effective number of peer samples behind each class.
    support: tuple[float, ...]
    # The following are present from algorithm version 2, for uploads with `PEERS_ONLY_TAG`.
    # Changes with the strategy, its parameters or the excluded sites. Earlier blends are then void.
    settings_digest: str = ""
    # Only with the `peer` strategy, and if enough sites are labelled.
    fleet_deviations: FleetDeviations | None = None
    # The following are only for uploads with `COMPACT_TAG`.
    # Little-endian float32 minimums and then steps, one for each dimension, and then a row of uint8
    # levels for each class. A value is `minimum + level * step`.
    compact_prototypes: bytes = b""
    # Present if the round has fleet deviations. Most blends leave them out if the tag has this key.
    deviations_key: str = ""
    # The following are present from algorithm version 5, for uploads with `PEERS_ONLY_TAG` and a
    # room type. Like `settings_digest`, but only a withdrawal in that room type changes it.
    room_type_digest: str = ""
    # Whether a peer may have another room type, so that `room_type_digest` does not cover it.
    has_other_room_types: bool = False

    def __post_init__(self) -> None:
        if (size_bytes := len(self.compact_prototypes)) and (
            self.prototypes or size_bytes % (COMPACT_HEADER_ROW_COUNT + len(self.classes))
        ):
            raise ValueError(
                f"a blend of {len(self.classes)} classes has {size_bytes} bytes of "
                f"compact_prototypes and {len(self.prototypes)} of prototypes"
            )

    def get_prototypes(self) -> NDArray[np.float32]:
        """Return the `[len(classes), dimension]` prototypes of either encoding. Do not modify."""
        if data := self.compact_prototypes:
            rows = np.frombuffer(data, np.uint8).reshape(
                COMPACT_HEADER_ROW_COUNT + len(self.classes), -1
            )
            bounds = np.frombuffer(data, "<f4", 2 * rows.shape[1]).reshape(2, -1)
            with np.errstate(invalid="ignore"):
                minimums, steps = bounds.astype(np.float64)
                decoded = minimums + rows[COMPACT_HEADER_ROW_COUNT:] * steps
            # Rounding can take the largest value just past the range of float32.
            decoded = np.clip(decoded, -_MAX_FLOAT32, _MAX_FLOAT32)
            return np.asarray(decoded, np.float32)
        values = np.frombuffer(self.prototypes, "<f4")
        return values.reshape(len(self.classes), len(values) // max(len(self.classes), 1))


def request_compact_blend(upload: Upload, last_blend: Blend | None) -> Upload:
    """Return `upload` with `COMPACT_TAG`, unless it already has as many tags as are allowed."""
    key = last_blend.deviations_key if last_blend and last_blend.fleet_deviations else ""
    tags = dict(sorted((upload.tags | {COMPACT_TAG: key}).items()))
    return msgspec.structs.replace(upload, tags=tags) if len(tags) <= MAX_TAG_COUNT else upload


def restore_deviations(blend: Blend, last_blend: Blend | None) -> Blend:
    """Return `blend` with the fleet deviations that it left out, if `last_blend` has valid ones."""
    if (
        blend.deviations_key
        and blend.fleet_deviations is None
        and last_blend
        and last_blend.deviations_key == blend.deviations_key
        and last_blend.settings_digest == blend.settings_digest
    ):
        return msgspec.structs.replace(blend, fleet_deviations=last_blend.fleet_deviations)
    return blend


_MSGPACK_DECODER = msgspec.msgpack.Decoder(Blend)


def encode_blend(blend: Blend, media_type: str = MSGPACK_MEDIA_TYPE) -> bytes:
    """Return the response body for `blend`. JSON numbers are the exact float32 values."""
    if media_type == MSGPACK_MEDIA_TYPE:
        return msgspec.msgpack.encode(blend)
    fields = msgspec.to_builtins(blend)
    rows = [] if blend.compact_prototypes else blend.get_prototypes().tolist()
    return msgspec.json.encode(fields | {"prototypes": rows})


def decode_blend(body: bytes, media_type: str = MSGPACK_MEDIA_TYPE) -> Blend:
    """Invert `encode_blend`. Raises `msgspec.DecodeError` if `body` is not a blend."""
    if media_type == MSGPACK_MEDIA_TYPE:
        return _MSGPACK_DECODER.decode(body)
    fields = msgspec.json.decode(body, type=dict[str, object])
    rows = msgspec.convert(fields.get("prototypes"), list[list[float]])
    return msgspec.convert(fields | {"prototypes": np.array(rows, "<f4").tobytes()}, Blend)
