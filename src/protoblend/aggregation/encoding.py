"""Writes a tile's blends in MessagePack, as sites get them, without Python code for each site.

Blends that differ only in the values of their site id, classes, rows and support share a template.
msgspec encodes the template, and a kernel copies it and fills in those values.
"""

import functools
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Floats, Integers, Rows
from protoblend.aggregation.columns import Column
from protoblend.aggregation.compaction import MIN_COMPACT_ROW_COUNT, Levels, write_compact_rows
from protoblend.aggregation.native.jit import compile_kernel
from protoblend.aggregation.native.simd import copy_bytes, get_address
from protoblend.aggregation.sites import TileBlends
from protoblend.protocol.blends import COMPACT_HEADER_ROW_COUNT, Blend, FleetDeviations
from protoblend.protocol.encoded_blends import EncodedBlends
from protoblend.protocol.limits import CLASS_COUNT

_CACHED_TEMPLATE_COUNT = 16384
# MessagePack has a type byte before each big-endian float64.
_FLOAT_SIZE_BYTES, _FLOAT_STRIDE_BYTES = 8, 9
# The columns of a template's layout: its address and size without the rows, and offsets into it.
_ADDRESS, _SIZE, _SITE_ID, _CLASSES, _ROWS, _ROWS_SIZE, _SUPPORT, _SPLIT = _COLUMNS = range(8)


class SharedFields(NamedTuple):
    """The fields of `Blend` that many sites have in common."""

    round: int
    space: str
    input_digest: str
    settings_digest: str
    fleet_deviations: FleetDeviations | None
    deviations_key: str
    room_type_digest: str
    has_other_room_types: bool


class _Template(NamedTuple):
    content: NDArray[np.uint8]
    layout: tuple[int, ...]


class BlendEncoder:
    """Thread-safe."""

    def __init__(self, dimension: int, checks_steps: bool) -> None:
        self._checks_steps = checks_steps
        self._get_template = functools.lru_cache(_CACHED_TEMPLATE_COUNT)(
            functools.partial(_create_template, dimension)
        )

    def encode_tile(
        self,
        site_ids: NDArray[np.bytes_],
        tile: TileBlends,
        requests_compact: Integers,
        fields: Column[SharedFields],
    ) -> EncodedBlends:
        """`fields` have at most one distinct value of fleet deviations."""
        name_sizes = np.strings.str_len(site_ids)
        class_counts = np.count_nonzero(tile.support > 0, axis=1)
        may_compact = requests_compact & (class_counts >= MIN_COMPACT_ROW_COUNT)
        shape = len(fields.values), site_ids.itemsize + 1, CLASS_COUNT + 1, 2
        codes = np.ravel_multi_index((fields.indices, name_sizes, class_counts, may_compact), shape)
        codes, indices = np.unique(codes, return_inverse=True)
        templates = [
            self._get_template(fields.values[index], name_size, class_count, is_compact)
            for index, name_size, class_count, compact_flag in np.transpose(
                np.unravel_index(codes, shape)
            ).tolist()
            for is_compact in (False, bool(compact_flag))
        ]
        layouts = np.array([template.layout for template in templates]).reshape(len(codes), 2, -1)
        max_sizes = (layouts[:, :, _SIZE] + layouts[:, :, _ROWS_SIZE]).max(axis=1)
        content = np.empty(max_sizes[indices].sum(), np.uint8)
        sizes, splits = np.empty((2, len(site_ids)), np.int64)
        dimension = tile.rows.shape[2]
        size_bytes = _fill_templates(
            site_ids.view(np.uint8).reshape(len(site_ids), -1),
            tile,
            layouts,
            indices,
            may_compact,
            self._checks_steps,
            np.empty(dimension),
            np.empty((2, dimension), np.float32),
            content,
            sizes,
            splits,
        )
        deviations = next(filter(None, (item.fleet_deviations for item in fields.values)), None)
        return EncodedBlends(content.data[:size_bytes], sizes, splits, deviations)


def _create_template(
    dimension: int, fields: SharedFields, name_size: int, class_count: int, is_compact: bool
) -> _Template:
    """Each offset is that of the first byte which changes with the field's value."""
    rows_field = "compact_prototypes" if is_compact else "prototypes"
    row_count = COMPACT_HEADER_ROW_COUNT + class_count if is_compact else 4 * class_count
    rows_size_bytes = row_count * dimension

    def create_values(value: int) -> dict[str, Any]:
        return {
            "site_id": chr(value) * name_size,
            "prototypes": b"",
            "classes": (value,) * class_count,
            rows_field: bytes([value]) * rows_size_bytes,
            "support": (float(value),) * class_count,
        }

    blend = Blend(**fields._asdict(), **create_values(0))
    encoded = EncodedBlends.encode_blends([blend])
    content, offsets = np.frombuffer(encoded.content, np.uint8), []
    other_values = create_values(1)
    for name in "site_id", "classes", rows_field, "support":
        other = EncodedBlends.encode_blends([replace(blend, **{name: other_values[name]})]).content
        offsets.append(int(np.argmax(np.frombuffer(other, np.uint8) != content)))
    site_id, classes, rows, support = offsets
    content = np.concatenate([content[:rows], content[rows + rows_size_bytes :]])
    layout = content.ctypes.data, len(content), site_id, classes, rows, rows_size_bytes
    return _Template(content, (*layout, support, encoded.splits[0]))


@compile_kernel
def _fill_templates(
    site_ids: Levels,
    tile: TileBlends,
    layouts: Integers,
    indices: Integers,
    may_compact: Integers,
    checks_steps: bool,
    factors: Floats,
    bounds: Rows,
    content: Levels,
    sizes: Integers,
    splits: Integers,
) -> int:
    """Write the last three arrays, and return the size of `content`.

    `layouts[indices[site]]` has the site's float32 template, and then the compact one if it
    `may_compact`.
    """
    start = 0
    for site in range(len(indices)):
        plain, layout, output = (
            layouts[indices[site], 0],
            layouts[indices[site], 1],
            content[start:],
        )
        support, address = tile.support[site], get_address(output)
        class_count = 0
        for value in support:
            class_count += value > 0
        rows = tile.rows[site, :class_count]
        if not may_compact[site] or not write_compact_rows(
            rows, checks_steps, factors, bounds, output[layout[_ROWS] :]
        ):
            layout = plain
            copy_bytes(address + layout[_ROWS], get_address(rows), layout[_ROWS_SIZE])
        copy_bytes(address, layout[_ADDRESS], layout[_ROWS])
        copy_bytes(
            address + layout[_ROWS] + layout[_ROWS_SIZE],
            layout[_ADDRESS] + layout[_ROWS],
            layout[_SIZE] - layout[_ROWS],
        )
        for index in range(site_ids.shape[1]):
            # The template has zeros in place of the id.
            if site_ids[site, index] != 0:
                output[layout[_SITE_ID] + index] = site_ids[site, index]
        class_offset, support_offset = layout[_CLASSES], layout[_SUPPORT]
        for label in range(CLASS_COUNT):
            if support[label] > 0:
                output[class_offset], bits = label, np.float64(support[label]).view(np.int64)
                for index in range(_FLOAT_SIZE_BYTES):
                    output[np.uint64(support_offset + index)] = bits >> 56 - 8 * index
                class_offset, support_offset = (
                    class_offset + 1,
                    support_offset + _FLOAT_STRIDE_BYTES,
                )
        sizes[site], splits[site] = layout[_SIZE] + layout[_ROWS_SIZE], layout[_SPLIT]
        start += sizes[site]
    return start
