"""Finds suspect sites from their uploads and blends. It changes no blend.

Each measure is compared with the median of the site's space, so no limit depends on the scale of
the features. journal/dashboard.md has the detection and false-alarm rates.
"""

import math
import statistics
from collections import defaultdict
from collections.abc import Iterable

import msgspec
import numpy as np

from protoblend.protocol.blends import Blend
from protoblend.protocol.uploads import Upload

_MAX_MAGNITUDE_RATIO = 10.0
_MIN_SPREAD_RATIO = 0.02
_MAX_RESIDUAL_RATIO = 2.5
# Above this many samples, a prototype's error is no longer mostly sampling noise.
_MAX_SAMPLE_WEIGHT = 10
# The median of fewer sites is too noisy to serve as a reference.
_MIN_SITE_COUNT = 5
_MEDIAN_SAMPLE_SIZE = 2000


class SiteMeasures(msgspec.Struct, array_like=True, gc=False):
    """Root mean squares. A measure is None if the site has too few classes for it."""

    site_id: str
    has_peer: bool
    # Of the prototypes.
    magnitude: float | None = None
    # Of the prototypes around their mean.
    spread: float | None = None
    # Of the prototypes minus the blend, without the offset that all classes share.
    residual: float | None = None
    # Empty from a node of version 0.2.0.
    space_key: str = ""
    tags: dict[str, str] = {}


def measure_site(upload: Upload, blend: Blend) -> SiteMeasures:
    measures = SiteMeasures(blend.site_id, has_peer=bool(blend.classes), tags=upload.tags)
    measures.space_key = f"{upload.space}/{upload.dimension}"
    prototypes = upload.get_prototypes().astype(np.float64)
    if upload.classes:
        measures.magnitude = math.sqrt(np.vdot(prototypes, prototypes) / prototypes.size)
    if len(upload.classes) > 1:
        measures.spread = _compute_deviation(prototypes, np.ones(len(prototypes)))
    own_rows = [row for row, label in enumerate(upload.classes) if label in blend.classes]
    if len(own_rows) > 1:
        blend_rows = [blend.classes.index(upload.classes[row]) for row in own_rows]
        weights = [min(upload.sample_counts[row], _MAX_SAMPLE_WEIGHT) for row in own_rows]
        differences = prototypes[own_rows] - blend.get_prototypes()[blend_rows]
        measures.residual = _compute_deviation(differences, np.array(weights, np.float64))
    return measures


def find_suspects(sites: Iterable[SiteMeasures]) -> dict[str, str]:
    """Return the reason for each suspect site, the most deviant first."""
    sites_by_space: dict[str, list[SiteMeasures]] = defaultdict(list)
    for site in sites:
        sites_by_space[site.space_key].append(site)
    findings = []
    for group in sites_by_space.values():
        sample = group[:: math.ceil(len(group) / _MEDIAN_SAMPLE_SIZE)]
        magnitude = _compute_median(site.magnitude for site in sample)
        spread = _compute_median(site.spread for site in sample)
        residual = _compute_median(site.residual for site in sample)
        for site in group:
            if finding := _judge_ratios(
                _compute_ratio(site.magnitude, magnitude),
                _compute_ratio(site.spread, spread),
                _compute_ratio(site.residual, residual),
            ):
                findings.append((*finding, site.site_id))
    findings.sort(key=lambda finding: -finding[0])
    return {site_id: reason for _, reason, site_id in findings}


def _judge_ratios(magnitude: float, spread: float, residual: float) -> tuple[float, str] | None:
    """Return a rank and a reason if a ratio to the median is past its limit."""
    if not 1 / _MAX_MAGNITUDE_RATIO <= magnitude <= _MAX_MAGNITUDE_RATIO:
        ratio = f"{float(f'{magnitude:.2g}'):,.10g}"
        return math.inf, f"Its prototypes are {ratio} times the median magnitude"
    if spread < _MIN_SPREAD_RATIO:
        return math.inf, "Its classes are almost identical, as with a stuck sensor"
    if residual > _MAX_RESIDUAL_RATIO:
        return residual, f"It differs from its peers {residual:.1f} times as much as the median"
    return None


def _compute_deviation(rows: np.ndarray, weights: np.ndarray) -> float:
    centered = rows - np.einsum("i,ij->j", weights / weights.sum(), rows)
    total = np.einsum("ij,ij,i->", centered, centered, weights)
    return math.sqrt(total / ((len(rows) - 1) * rows.shape[1]))


def _compute_median(values: Iterable[float | None]) -> float | None:
    known = [value for value in values if value is not None]
    return statistics.median(known) if len(known) >= _MIN_SITE_COUNT else None


def _compute_ratio(value: float | None, median: float | None) -> float:
    """Return `value / median`, or 1 if that is undefined."""
    return value / median if value is not None and median else 1.0
