"""A blend and its wire encodings."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.messages import MSGPACK_MEDIA_TYPE

# By default a `peer` blend is fitted to the site's own prototypes, so a client can use it as it
# comes. An upload with this tag (any value) gets its peers' shape, only shifted to its own mean:
# a client that calibrates or validates the blend needs one that is independent of its samples.
PEERS_ONLY_TAG = "peers_only"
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
    # Little-endian float32, one row for each class.
    prototypes: bytes
    # The effective number of peer samples behind each class.
    support: tuple[float, ...]
    # The following are present from algorithm version 2, for uploads with `PEERS_ONLY_TAG`.
    # Changes with the strategy, its parameters or the excluded sites. Earlier blends are then void.
    settings_digest: str = ""
    # Only with the `peer` strategy, and if enough sites are labelled.
    fleet_deviations: FleetDeviations | None = None

    def get_prototypes(self) -> NDArray[np.float32]:
        """Return a read-only `[len(classes), dimension]` view."""
        values = np.frombuffer(self.prototypes, "<f4")
        return values.reshape(len(self.classes), len(values) // max(len(self.classes), 1))


_MSGPACK_DECODER = msgspec.msgpack.Decoder(Blend)


def encode_blend(blend: Blend, media_type: str = MSGPACK_MEDIA_TYPE) -> bytes:
    """Return the response body for `blend`. JSON numbers are the exact float32 values."""
    if media_type == MSGPACK_MEDIA_TYPE:
        return msgspec.msgpack.encode(blend)
    fields = msgspec.to_builtins(blend)
    return msgspec.json.encode(fields | {"prototypes": blend.get_prototypes().tolist()})


def decode_blend(body: bytes, media_type: str = MSGPACK_MEDIA_TYPE) -> Blend:
    """Invert `encode_blend`. Raises `msgspec.DecodeError` if `body` is not a blend."""
    if media_type == MSGPACK_MEDIA_TYPE:
        return _MSGPACK_DECODER.decode(body)
    fields = msgspec.json.decode(body, type=dict[str, object])
    rows = msgspec.convert(fields.get("prototypes"), list[list[float]])
    return msgspec.convert(fields | {"prototypes": np.array(rows, "<f4").tobytes()}, Blend)
