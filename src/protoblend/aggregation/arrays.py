"""`aggregate`: the cluster's kernel on NumPy arrays."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from protoblend.aggregation.arithmetic import Floats, Integers, Rows
from protoblend.aggregation.native.jit import map_ranges
from protoblend.aggregation.references import mark_references
from protoblend.aggregation.sites import CLASS_BITS, TILE_SIZE, Recipients, SiteTable
from protoblend.aggregation.strategies import prepare_space, validate_parameters
from protoblend.aggregation.versions import STAGES, Stages
from protoblend.protocol.limits import CLASS_COUNT, MAX_DIMENSION, MAX_SAMPLE_COUNT
from protoblend.protocol.rounds import NEWEST_ALGORITHM_VERSION, RoundRecord, Strategy
from protoblend.protocol.sketches import MEAN_ONLY_EVIDENCE, Sketches, compute_sketch
from protoblend.protocol.uploads import Upload
from protoblend.runtime.cpus import get_cpu_count


class Aggregate(NamedTuple):
    """`[sites, classes, dimension]` blends and their `[sites, classes]` support."""

    blends: NDArray[np.float32]
    support: NDArray[np.float64]


def aggregate(
    prototypes: ArrayLike,
    sample_counts: ArrayLike,
    strategy: Strategy = "peer",
    *,
    tags: Sequence[Mapping[str, str]] | None = None,
    unlabelled_means: ArrayLike | None = None,
    excluded_sites: Sequence[int] = (),
    space: str = "",
    parameters: Mapping[str, float] | None = None,
    algorithm_version: int = NEWEST_ALGORITHM_VERSION,
    thread_count: int | None = None,
) -> Aggregate:
    """Return every site's blend, with the bytes that a cluster gives if site ids sort by index.

    `prototypes` is `[sites, classes, dimension]` and `sample_counts` is `[sites, classes]`. A count
    of 0 marks an absent class, whose prototype is ignored. A class that is left out of a blend has
    support 0 and a row of zeros. Blends are never compacted.

    `tags` has each site's tags. `unlabelled_means` is `[sites, dimension]`, with a row of NaN for a
    site without one. The sites at the indices `excluded_sites` are nobody's peers. The name `space`
    only affects which sites a sampled reference set has. `thread_count` defaults to every available
    core. Raises `ValueError` for invalid input.
    """
    validate_parameters(strategy, parameters or {}, algorithm_version)
    if thread_count is None:
        thread_count = get_cpu_count()
    if thread_count < 1:
        raise ValueError(f"thread_count is {thread_count}; expected at least 1")
    values = _convert_array("prototypes", prototypes)
    table = _build_table(
        values, _convert_array("sample_counts", sample_counts), STAGES[algorithm_version]
    )
    if tags is not None:
        table.tags[:] = _convert_tags(tags, len(values))
    means = _convert_means(unlabelled_means, values.shape)
    if table.stages.reads_means:
        addresses = means.ctypes.data + np.arange(len(means)) * means.strides[0]
        table.mean_addresses[:] = np.where(np.isnan(means[:, 0]), 0, addresses)
    for site in excluded_sites:
        if not (isinstance(site, int | np.integer) and 0 <= site < len(values)):
            raise ValueError(f"excluded_sites has {site!r}; expected 0 to {len(values) - 1}")
        table.excluded_sites.append(int(site))
    table.class_masks[table.excluded_sites] = 0
    record = RoundRecord(
        round=0,
        strategy=strategy,
        parameters=dict(parameters or {}),
        algorithm_version=algorithm_version,
    )
    references = _list_references(record, table, space, values, means)
    indices = np.full(len(values), -1)
    indices[references] = np.arange(len(references))
    reference_table = table if len(references) == len(values) else table.select_sites(references)
    create_blender = prepare_space(strategy, record.parameters, reference_table, thread_count)
    blender = create_blender(Recipients(table, indices), thread_count)
    tiles = blender.split_tiles(TILE_SIZE)
    result = Aggregate(np.zeros(values.shape, np.float32), np.zeros(values.shape[:2]))

    def blend_tile(index: int, _: int) -> None:
        sites = tiles[index]
        tile = blender.compute_tile(sites)
        result.support[sites] = tile.support[:, : values.shape[1]]
        for site, rows, support in zip(sites, tile.rows, tile.support, strict=True):
            (labels,) = support.nonzero()
            result.blends[site, labels] = rows[: len(labels)]

    map_ranges(blend_tile, len(tiles), 1, thread_count)
    return result


def _list_references(
    record: RoundRecord, table: SiteTable, space: str, values: Floats, means: Rows
) -> Integers:
    """Return the reference sites that a cluster would choose."""
    if not table.stages.samples_references:
        return np.arange(len(values))

    def sketch_site(site: int) -> int:
        classes = np.flatnonzero(table.sample_counts[site])
        counts = tuple(map(int, table.sample_counts[site, classes]))
        rows = (values[site, classes].astype("<f4") + np.float32(0)).tobytes()
        mean = (means[site] + np.float32(0)).tobytes() if table.mean_addresses[site] else b""
        fields = tuple(map(int, classes)), counts, rows, table.tags[site], mean, len(mean)
        return compute_sketch(Upload(space, table.dimension, *fields), record.algorithm_version)

    def compute_sketches(sites: Integers) -> Sketches:
        return np.fromiter(map(sketch_site, sites.tolist()), np.uint64)

    evidence = MEAN_ONLY_EVIDENCE * (table.mean_addresses != 0)
    evidence[table.class_masks != 0] = MEAN_ONLY_EVIDENCE + 1
    evidence[table.excluded_sites] = 0
    return np.flatnonzero(mark_references(record, evidence, compute_sketches))


def _convert_array(name: str, values: ArrayLike) -> NDArray[np.float64]:
    try:
        array = np.asarray(values)
    except ValueError as error:
        raise ValueError(f"{name} is not a rectangular array: {error}") from None
    if array.dtype.kind not in "iuf":
        raise ValueError(f"{name} has dtype {array.dtype}; expected integers or real numbers")
    return array


def _convert_tags(tags: Sequence[Mapping[str, str]], site_count: int) -> list[dict[str, str]]:
    if len(tags) != site_count:
        raise ValueError(
            f"tags has {len(tags)} entries; expected one for each of {site_count} sites"
        )
    for site, site_tags in enumerate(tags):
        if not isinstance(site_tags, Mapping) or not all(
            isinstance(text, str) for tag in site_tags.items() for text in tag
        ):
            raise ValueError(f"tags[{site}] is {site_tags!r:.80}; expected a mapping of strings")
    return [dict(sorted(site_tags.items())) for site_tags in tags]


def _convert_means(unlabelled_means: ArrayLike | None, shape: tuple[int, ...]) -> Rows:
    site_count, _, dimension = shape
    if unlabelled_means is None:
        return np.full((site_count, 1), np.nan, np.float32)
    values = _convert_array("unlabelled_means", unlabelled_means)
    if values.shape != (site_count, dimension):
        raise ValueError(
            f"unlabelled_means has shape {values.shape}; expected {(site_count, dimension)}"
        )
    with np.errstate(over="ignore"):
        means = np.require(values, np.float32, ["C_CONTIGUOUS", "ALIGNED"])
    is_invalid = ~np.isfinite(means) & ~np.isnan(means).all(axis=1, keepdims=True)
    if is_invalid.any():
        site, index = np.argwhere(is_invalid)[0]
        raise ValueError(
            f"unlabelled_means[{site}, {index}] is {values[site, index]}; expected a finite "
            "float32, or a whole row of NaN"
        )
    return means


def _build_table(
    values: NDArray[np.float64], counts: NDArray[np.float64], stages: Stages
) -> SiteTable:
    if values.ndim != 3:
        raise ValueError(
            f"prototypes has shape {values.shape}; expected [sites, classes, dimension]"
        )
    site_count, class_count, dimension = values.shape
    if class_count > CLASS_COUNT or not 1 <= dimension <= MAX_DIMENSION:
        raise ValueError(
            f"prototypes has {class_count} classes and dimension {dimension}; expected at most "
            f"{CLASS_COUNT} classes and dimension 1 to {MAX_DIMENSION}"
        )
    if counts.shape != values.shape[:2]:
        raise ValueError(f"sample_counts has shape {counts.shape}; expected {values.shape[:2]}")
    sample_counts = np.zeros((site_count, CLASS_COUNT))
    sample_counts[:, :class_count] = counts
    is_invalid = np.clip(np.rint(sample_counts), 0, MAX_SAMPLE_COUNT) != sample_counts
    if is_invalid.any():
        site, label = np.argwhere(is_invalid)[0]
        raise ValueError(
            f"sample_counts[{site}, {label}] is {counts[site, label]}; expected an integer from 0 "
            f"to {MAX_SAMPLE_COUNT}"
        )
    with np.errstate(over="ignore"):
        rows = np.require(values, np.float32, ["C_CONTIGUOUS", "ALIGNED"])
    is_invalid = (counts > 0) & ~np.isfinite(rows).all(axis=2)
    if is_invalid.any():
        site, label = np.argwhere(is_invalid)[0]
        index = np.argmin(np.isfinite(rows[site, label]))
        raise ValueError(
            f"prototypes[{site}, {label}, {index}] is {values[site, label, index]}; expected a "
            "finite float32"
        )
    row_indices = np.arange(site_count)[:, None] * class_count + np.arange(CLASS_COUNT)
    is_present = sample_counts > 0
    addresses = (rows.ctypes.data + row_indices * (4 * dimension)) * is_present
    masks, tags = is_present @ CLASS_BITS, [dict[str, str]()] * site_count
    means = np.zeros(site_count, np.int64)
    return SiteTable(dimension, addresses, sample_counts, masks, means, [], tags, rows, stages)
