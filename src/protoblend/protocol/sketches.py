"""The 64 bits of a receipt from which a round's reference set is chosen.

The layout is part of the algorithm version, because it decides which sites can be peers.
"""

import functools
import itertools
import operator
import struct
import zlib
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.rounds import NEWEST_ALGORITHM_VERSION
from protoblend.protocol.uploads import HARDWARE_TAG, ROOM_TYPE_TAG, Upload

Sketches = NDArray[np.uint64]
_Getter = Callable[[tuple[float, ...]], tuple[float, ...]]


class SketchField(NamedTuple):
    shift: int
    bit_count: int

    def pack_value(self, value: int) -> int:
        return (value & (1 << self.bit_count) - 1) << self.shift

    def extract_values(self, sketches: Sketches) -> NDArray[np.int64]:
        return sketches.view(np.int64) >> self.shift & (1 << self.bit_count) - 1


# A hash of the space's name and dimension.
SPACE = SketchField(56, 8)
# A hash of the room type and the hardware.
STRATUM = SketchField(45, 11)
# Each bit compares two adjacent features of the first row, so similar sites differ in few bits.
SHAPE = SketchField(17, 28)
# 0 for tags only, 1 for an unlabelled mean only, and from 2 on the amount of labels.
EVIDENCE = SketchField(14, 3)
# A hash of the rows.
CONTENT = SketchField(0, 14)
# From FIRST_HIGHEST_CLASS_VERSION, a labelled site's highest class replaces these bits of CONTENT.
HIGHEST_CLASS = SketchField(0, 5)
FIRST_HIGHEST_CLASS_VERSION = 5
# All fields that depend on the rows alone.
ROWS = SketchField(0, STRATUM.shift)

MEAN_ONLY_EVIDENCE = 1
_HALF_WEIGHT_SAMPLE_COUNT = 5
_SHAPE_BITS = [1 << bit for bit in range(SHAPE.bit_count)]


def compute_sketch(upload: Upload, algorithm_version: int = NEWEST_ALGORITHM_VERSION) -> int:
    """Return the unsigned 64-bit sketch of `upload` for a round of `algorithm_version`."""
    tags = upload.tags
    row = (upload.prototypes or upload.unlabelled_mean)[: 4 * upload.dimension]
    content = zlib.crc32(row)
    if upload.classes and algorithm_version >= FIRST_HIGHEST_CLASS_VERSION:
        content = content << HIGHEST_CLASS.bit_count | upload.classes[-1]
    return (
        _pack_cohort(
            upload.space, upload.dimension, tags.get(ROOM_TYPE_TAG), tags.get(HARDWARE_TAG)
        )
        | (_compare_features(row) if row else 0) << SHAPE.shift
        | _compute_evidence(upload) << EVIDENCE.shift
        | CONTENT.pack_value(content)
    )


@functools.lru_cache(1024)
def _pack_cohort(space: str, dimension: int, room_type: str | None, hardware: str | None) -> int:
    stratum = STRATUM.pack_value(zlib.crc32(f"{room_type}\0{hardware}".encode()))
    return SPACE.pack_value(zlib.crc32(space.encode(), dimension)) | stratum


def _compute_evidence(upload: Upload) -> int:
    if not upload.classes:
        return MEAN_ONLY_EVIDENCE if upload.unlabelled_count else 0
    total = 0
    for count in upload.sample_counts:
        if (total := total + 16 * count // (count + _HALF_WEIGHT_SAMPLE_COUNT)) >= 16 * 5:
            break
    return MEAN_ONLY_EVIDENCE + 1 + min(total // 16, 5)


def _compare_features(row: bytes) -> int:
    """Without NumPy, whose calls cost more than these 28 comparisons."""
    layout, get_first, get_second = _create_feature_readers(len(row) // 4)
    values = layout.unpack_from(row)
    is_greater = map(operator.gt, get_first(values), get_second(values))
    return sum(itertools.compress(_SHAPE_BITS, is_greater))


@functools.cache
def _create_feature_readers(dimension: int) -> tuple[struct.Struct, _Getter, _Getter]:
    """Return the layout of the compared features, and getters of each pair's first and second."""
    first = [bit * dimension // SHAPE.bit_count for bit in range(SHAPE.bit_count)]
    second = [(index + 1) % dimension for index in first]
    indexes = sorted({*first, *second})
    gaps = (index - previous - 1 for previous, index in itertools.pairwise([-1, *indexes]))
    return (
        struct.Struct("<" + "".join(f"{4 * gap}xf" for gap in gaps)),
        operator.itemgetter(*map(indexes.index, first)),
        operator.itemgetter(*map(indexes.index, second)),
    )
