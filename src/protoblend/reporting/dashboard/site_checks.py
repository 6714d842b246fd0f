"""Finds suspect sites from their uploads and blends. It changes no blend.

Each measure is compared with the median of the site's space, so no limit depends on the scale of
the features. journal/dashboard.md has the detection and false-alarm rates.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.blends import Blend
from protoblend.protocol.uploads import Upload

_MAX_MAGNITUDE_RATIO = 10.0
_MIN_SPREAD_RATIO = 0.02
_MAX_RESIDUAL_RATIO = 2.5
# Where healthy sites differ widely, the limit is this power of the median's ratio to the lower
# quartile: 3.4 standard deviations of a log-normal distribution. It is at most the second value.
_QUARTILE_EXPONENT, _SURE_RESIDUAL_RATIO = 5, 10.0
# Above this many samples, a prototype's error is no longer mostly sampling noise.
_MAX_SAMPLE_WEIGHT = 10
# A median or a quartile of fewer sites is too noisy to serve as a reference.
_MIN_SITE_COUNT, _MIN_QUARTILE_SITE_COUNT = 5, 20


class SiteMeasures(NamedTuple):
    """A root mean square is NaN if the site has too few classes for it."""

    blend_class_count: int
    # Of the prototypes.
    magnitude: float
    # Of the prototypes around their mean.
    spread: float
    # Of the prototypes minus the blend, without the offset that all classes share.
    residual: float


MEASURE_COUNT = len(SiteMeasures._fields)


def measure_site(upload: Upload, blend: Blend) -> SiteMeasures:
    magnitude = spread = residual = math.nan
    prototypes = upload.get_prototypes().astype(np.float64)
    if upload.classes:
        magnitude = math.sqrt(np.vdot(prototypes, prototypes) / prototypes.size)
    if len(upload.classes) > 1:
        spread = _compute_deviation(prototypes, np.ones(len(prototypes)))
    own_rows = [row for row, label in enumerate(upload.classes) if label in blend.classes]
    if len(own_rows) > 1:
        blend_rows = [blend.classes.index(upload.classes[row]) for row in own_rows]
        weights = [min(upload.sample_counts[row], _MAX_SAMPLE_WEIGHT) for row in own_rows]
        differences = prototypes[own_rows] - blend.get_prototypes()[blend_rows]
        residual = _compute_deviation(differences, np.array(weights, np.float64))
    return SiteMeasures(len(blend.classes), magnitude, spread, residual)


class SuspectSites:
    """`measures` has a row of `SiteMeasures` for each site, and `spaces` numbers their spaces."""

    def __init__(self, measures: NDArray[np.float32], spaces: NDArray[np.intp]) -> None:
        self._measures, self._spaces = measures[:, 1:], spaces
        self._medians = np.stack([_compute_quantiles(item, spaces) for item in self._measures.T], 1)
        magnitudes, spreads, residuals = (self._measures / self._medians.take(spaces, axis=0)).T
        is_extreme = _is_extreme_magnitude(magnitudes) | (spreads < _MIN_SPREAD_RATIO)
        ranks = np.where(is_extreme, np.inf, residuals)
        quartiles = _compute_quantiles(
            self._measures[:, -1], spaces, 0.25, _MIN_QUARTILE_SITE_COUNT
        )
        limits = np.fmax(
            (self._medians[:, -1] / quartiles) ** _QUARTILE_EXPONENT, _MAX_RESIDUAL_RATIO
        )
        rows = np.flatnonzero(ranks > limits[spaces].clip(max=_SURE_RESIDUAL_RATIO))
        # The most deviant first.
        self.rows = rows[np.argsort(-ranks[rows], kind="stable")]

    def describe_site(self, row: int) -> str:
        magnitude, spread, residual = self._measures[row] / self._medians[self._spaces[row]]
        if _is_extreme_magnitude(magnitude):
            ratio = f"{float(f'{magnitude:.2g}'):,.10g}"
            return f"Its prototypes are {ratio} times the median magnitude"
        if spread < _MIN_SPREAD_RATIO:
            return "Its classes are almost identical, as with a stuck sensor"
        return f"It differs from its peers {residual:.1f} times as much as the median"


def _is_extreme_magnitude(ratios: NDArray[np.float64]) -> NDArray[np.bool_]:
    return (ratios < 1 / _MAX_MAGNITUDE_RATIO) | (ratios > _MAX_MAGNITUDE_RATIO)


def _compute_deviation(rows: np.ndarray, weights: np.ndarray) -> float:
    centered = rows - np.einsum("i,ij->j", weights / weights.sum(), rows)
    total = np.einsum("ij,ij,i->", centered, centered, weights)
    return math.sqrt(total / ((len(rows) - 1) * rows.shape[1]))


def _compute_quantiles(
    values: NDArray[np.float32],
    spaces: NDArray[np.intp],
    fraction: float = 0.5,
    min_count: int = _MIN_SITE_COUNT,
) -> NDArray[np.float64]:
    """Return each space's quantile, or NaN if it is 0 or of fewer than `min_count` sites."""
    rows = np.flatnonzero(~np.isnan(values))
    known_values = values[rows[np.argsort(spaces[rows], kind="stable")]].astype(np.float64)
    counts = np.bincount(spaces[rows], minlength=spaces.max(initial=0) + 1)
    quantiles, stops = np.full(len(counts), np.nan), np.cumsum(counts)
    for space in np.flatnonzero(counts >= min_count):
        space_values = known_values[stops[space] - counts[space] : stops[space]]
        quantiles[space] = np.quantile(space_values, fraction) or np.nan
    return quantiles
