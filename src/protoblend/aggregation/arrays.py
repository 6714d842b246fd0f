"""`aggregate`: the cluster's kernel on NumPy arrays."""

import functools
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from protoblend.aggregation.arithmetic import Floats, Integers, Rows
from protoblend.aggregation.native.jit import map_ranges
from protoblend.aggregation.rounds import PreparedRound
from protoblend.protocol.blends import COMPACT_TAG
from protoblend.protocol.limits import CLASS_COUNT, MAX_DIMENSION, MAX_SAMPLE_COUNT
from protoblend.protocol.parameters import validate_parameters
from protoblend.protocol.rounds import NEWEST_ALGORITHM_VERSION, RoundRecord, Strategy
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
    rows, counts = _convert_prototypes(
        _convert_array("prototypes", prototypes), _convert_array("sample_counts", sample_counts)
    )
    site_tags = [{}] * len(rows) if tags is None else _convert_tags(tags, len(rows))
    means = _convert_means(unlabelled_means, rows.shape)
    for site in excluded_sites:
        if not (isinstance(site, int | np.integer) and 0 <= site < len(rows)):
            raise ValueError(f"excluded_sites has {site!r}; expected 0 to {len(rows) - 1}")
    site_ids = [f"{site:09d}" for site in range(len(rows))]
    uploads = map(functools.partial(_create_upload, space), rows, counts, site_tags, means)
    uploads_by_id = dict(zip(site_ids, uploads, strict=True))
    record = RoundRecord(
        round=0,
        strategy=strategy,
        parameters=dict(parameters or {}),
        algorithm_version=algorithm_version,
        excluded_sites=tuple(site_ids[site] for site in excluded_sites),
    )
    prepared = PreparedRound(record, uploads_by_id, "", thread_count)
    tiles = prepared.plan_tiles(uploads_by_id, thread_count)
    result = Aggregate(np.zeros(rows.shape, np.float32), np.zeros(counts.shape))

    def blend_tile(index: int, _: int) -> None:
        for blend in tiles[index].compute_blends():
            if blend.classes:
                position = int(blend.site_id), list(blend.classes)
                result.blends[position] = blend.get_prototypes()
                result.support[position] = blend.support

    map_ranges(blend_tile, len(tiles), 1, thread_count)
    return result


def _create_upload(
    space: str, rows: Rows, counts: Integers, tags: dict[str, str], mean: Rows
) -> Upload:
    """Unlike `create_upload`, this allows any positive count. Adding 0 removes a zero's sign."""
    classes, zero = np.flatnonzero(counts), np.float32(0)
    labels = tuple(classes.tolist()), tuple(counts[classes].tolist())
    mean_bytes = b"" if np.isnan(mean[0]) else (mean + zero).tobytes()
    payload = (rows[classes] + zero).tobytes()
    return Upload(space, rows.shape[1], *labels, payload, tags, mean_bytes, len(mean_bytes))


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
    return [{key: items[key] for key in sorted(items) if key != COMPACT_TAG} for items in tags]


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


def _convert_prototypes(values: Floats, counts: Floats) -> tuple[Rows, Integers]:
    if values.ndim != 3:
        raise ValueError(
            f"prototypes has shape {values.shape}; expected [sites, classes, dimension]"
        )
    _, class_count, dimension = values.shape
    if class_count > CLASS_COUNT or not 1 <= dimension <= MAX_DIMENSION:
        raise ValueError(
            f"prototypes has {class_count} classes and dimension {dimension}; expected at most "
            f"{CLASS_COUNT} classes and dimension 1 to {MAX_DIMENSION}"
        )
    if counts.shape != values.shape[:2]:
        raise ValueError(f"sample_counts has shape {counts.shape}; expected {values.shape[:2]}")
    is_invalid = np.clip(np.rint(counts.astype(np.float64)), 0, MAX_SAMPLE_COUNT) != counts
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
    return rows, counts.astype(np.int64)
