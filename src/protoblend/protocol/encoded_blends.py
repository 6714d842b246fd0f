"""Blends in MessagePack, without the value of the fleet deviations that they have in common."""

import os
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from protoblend.protocol.blends import Blend, FleetDeviations, decode_blend

# Stands for the fleet deviations while a blend is encoded. No site knows it, so no blend has it.
_PLACEHOLDER = os.urandom(16)
_NIL = msgspec.msgpack.encode(None)


class EncodedBlends(NamedTuple):
    # The blends, one after the other.
    content: bytes | memoryview
    # `[blend]`: its size in `content`, and the offset in it at which `deviations` belong, or 0.
    sizes: NDArray[np.int64]
    splits: NDArray[np.int64]
    deviations: FleetDeviations | None

    @classmethod
    def encode_blends(cls, blends: Sequence[Blend]) -> "EncodedBlends":
        """Those of `blends` that have fleet deviations must have equal ones."""
        contents, splits, deviations = [], np.zeros(len(blends), np.int64), None
        for index, blend in enumerate(blends):
            if blend.fleet_deviations is None:
                contents.append(msgspec.msgpack.encode(blend))
                continue
            deviations = blend.fleet_deviations
            marked = replace(blend, fleet_deviations=msgspec.Raw(_PLACEHOLDER))
            head, _, tail = msgspec.msgpack.encode(marked).partition(_PLACEHOLDER)
            contents.append(head + tail)
            splits[index] = len(head)
        sizes = np.fromiter(map(len, contents), np.int64)
        return cls(b"".join(contents), sizes, splits, deviations)

    def decode_blends(self) -> list[Blend]:
        blends, view, stop = [], memoryview(self.content), 0
        for size_bytes, split in zip(self.sizes.tolist(), self.splits.tolist(), strict=True):
            content = view[stop : (stop := stop + size_bytes)]
            if split:
                blend = decode_blend(b"".join((content[:split], _NIL, content[split:])))
                blends.append(replace(blend, fleet_deviations=self.deviations))
            else:
                blends.append(msgspec.msgpack.decode(content, type=Blend))
        return blends
