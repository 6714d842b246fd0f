"""A blend and its wire encodings."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.messages import MSGPACK_MEDIA_TYPE

# By default a `peer` blend is fitted to the site's own prototypes, so a client can use it as it
# comes. An upload with this tag (any value) gets its peers' shape, only shifted to its own mean:
# a client that calibrates or validates the blend needs one that is independent of its samples.
PEERS_ONLY_TAG = "peers_only"


class Blend(msgspec.Struct, frozen=True, gc=False):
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

    def get_prototypes(self) -> NDArray[np.float32]:
        """Return a read-only `[len(classes), dimension]` view."""
        values = np.frombuffer(self.prototypes, "<f4")
        return values.reshape(len(self.classes), len(values) // max(len(self.classes), 1))


_MSGPACK_DECODER = msgspec.msgpack.Decoder(Blend)


def encode_blend(blend: Blend, media_type: str = MSGPACK_MEDIA_TYPE) -> bytes:
    """Return the response body for `blend`. JSON numbers are the exact float32 values."""
    if media_type == MSGPACK_MEDIA_TYPE:
        return msgspec.msgpack.encode(blend)
    fields = msgspec.structs.asdict(blend)
    return msgspec.json.encode(fields | {"prototypes": blend.get_prototypes().tolist()})


def decode_blend(body: bytes, media_type: str = MSGPACK_MEDIA_TYPE) -> Blend:
    """Invert `encode_blend`. Raises `msgspec.DecodeError` if `body` is not a blend."""
    if media_type == MSGPACK_MEDIA_TYPE:
        return _MSGPACK_DECODER.decode(body)
    fields = msgspec.json.decode(body, type=dict[str, object])
    rows = msgspec.convert(fields.get("prototypes"), list[list[float]])
    return msgspec.convert(fields | {"prototypes": np.array(rows, "<f4").tobytes()}, Blend)
