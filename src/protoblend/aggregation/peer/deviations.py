"""The directions in which sites' count curves differ from each other.

A site that counts with its peers' curve adds them to its noise, and so relies on what all sites
have in common. They come from a sample of fixed size. NumPy's element-wise operations and sorts are
exact, and `_multiply_matrices` fixes the order of every sum.
"""

import numpy as np

from protoblend.aggregation.arithmetic import Floats, compute_lower_median
from protoblend.aggregation.native.jit import compile_kernel
from protoblend.aggregation.sites import SiteTable, sample_evenly
from protoblend.protocol.blends import FleetDeviations, is_magnitude_data
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.uploads import Upload

_SAMPLE_SIZE = 64
# With fewer sites or holders, a deviation would be close to the difference of two sites' curves.
_MIN_SITE_COUNT = 4
_MIN_HOLDER_COUNT = 3
_RANK = 16
_HALF_WEIGHT_SAMPLE_COUNT = 5.0
_ALIGNMENT_ITERATION_COUNT = 4
_POWER_ITERATION_COUNT = 3
# A site is left out if the size of its curve exceeds this multiple of the median.
_OUTLIER_RATIO = 5.0
# A residual is clipped at this multiple of its feature's median.
_MAX_RESIDUAL = 10.0


def sample_sites(table: SiteTable) -> list[int]:
    """Return evenly spaced sites of which other sites may use two or more classes."""
    sites = np.flatnonzero(table.class_masks & (table.class_masks - 1))
    return [int(site) for site in sample_evenly(sites, _SAMPLE_SIZE)]


def compute_fleet_deviations(uploads: list[Upload]) -> FleetDeviations | None:
    """Return the deviations of `uploads`, which are those of `sample_sites`."""
    if len(uploads) < _MIN_SITE_COUNT:
        return None
    prototypes = [upload.get_prototypes().astype(np.float64) for upload in uploads]
    is_logarithmic = is_magnitude_data(np.concatenate(prototypes))
    curves = [_compute_arcsinh(rows) if is_logarithmic else rows for rows in prototypes]
    curves = [rows - rows[0] for rows in curves]
    sizes = np.array([np.abs(rows).max() for rows in curves])
    sites = np.flatnonzero(sizes <= _OUTLIER_RATIO * compute_lower_median(sizes, default=0.0))
    if len(sites) < _MIN_SITE_COUNT:
        return None
    residuals = _compute_residuals([uploads[site] for site in sites], [curves[s] for s in sites])
    scales = compute_lower_median(np.abs(residuals), default=0.0)
    if len(residuals) < 2 * _MIN_SITE_COUNT or not scales.any():
        return None
    scaled = np.clip(
        residuals / np.where(scales > 0, scales, np.inf), -_MAX_RESIDUAL, _MAX_RESIDUAL
    )
    factors = _compute_principal_factors(scaled)
    steps = np.abs(factors).max(axis=0) / 127
    values = np.rint(factors / np.where(steps > 0, steps, np.inf)).astype(np.int8)
    steps = np.minimum(steps * scales, np.finfo(np.float32).max)
    return FleetDeviations(is_logarithmic, steps.astype("<f4").tobytes(), values.tobytes())


def _compute_residuals(uploads: list[Upload], curves: list[Floats]) -> Floats:
    """Fit `curve = class mean + site offset` by alternating weighted means."""
    sites = np.repeat(np.arange(len(uploads)), [len(upload.classes) for upload in uploads])
    labels = np.concatenate([upload.classes for upload in uploads])
    counts = np.concatenate([upload.sample_counts for upload in uploads])
    is_common = np.bincount(labels, minlength=CLASS_COUNT)[labels] >= _MIN_HOLDER_COUNT
    residuals = np.concatenate(curves)[is_common]
    weights = (counts / (counts + _HALF_WEIGHT_SAMPLE_COUNT))[is_common]
    for groups in (sites[is_common], labels[is_common]) * _ALIGNMENT_ITERATION_COUNT:
        members = (groups == np.unique(groups)[:, None]) * weights
        means = _multiply_matrices(members, residuals) / _multiply_matrices(
            members, np.ones((len(weights), 1))
        )
        residuals -= means[np.unique(groups, return_inverse=True)[1]]
    return np.asarray(residuals * np.sqrt(weights)[:, None])


def _compute_principal_factors(rows: Floats) -> Floats:
    """Return up to `_RANK` rows whose outer products add up to the main part of the covariance."""
    rank = min(_RANK, len(rows) // 2, rows.shape[1])
    # Subspace iteration, from sums of interleaved rows.
    mixing = (np.arange(len(rows)) % rank == np.arange(rank)[:, None]).astype(np.float64)
    columns = np.ascontiguousarray(rows.T)
    for _ in range(_POWER_ITERATION_COUNT):
        mixing = _orthonormalize_rows(_multiply_matrices(_multiply_matrices(mixing, rows), columns))
    return np.asarray(_multiply_matrices(mixing, rows) / np.sqrt(len(rows)))


def _orthonormalize_rows(rows: Floats) -> Floats:
    """Apply modified Gram-Schmidt. A row that depends on earlier ones becomes 0."""
    min_norm = 1e-9 * np.abs(rows).max()
    for index, row in enumerate(rows):
        norm = np.sqrt(_multiply_matrices(row[None], row[:, None]).item())
        row /= norm if norm > min_norm else np.inf
        rows[index + 1 :] -= _multiply_matrices(rows[index + 1 :], row[:, None]) * row
    return rows


def _compute_arcsinh(values: Floats) -> Floats:
    """Return arcsinh within 1e-9, without libm."""
    mantissas, exponents = np.frexp(np.abs(values) + np.sqrt(values * values + 1))
    # log(m) = 2 artanh((m - 1) / (m + 1)), and the ratio is at most 1/3 in magnitude.
    ratios = (mantissas - 1) / (mantissas + 1)
    squares, series = ratios * ratios, np.zeros_like(values)
    for order in range(17, 0, -2):
        series = series * squares + 1 / order
    return np.asarray(np.copysign(2 * ratios * series + exponents * 0.6931471805599453, values))


def _multiply_matrices(left: Floats, right: Floats) -> Floats:
    product = np.zeros((len(left), right.shape[1]))
    _add_product(np.ascontiguousarray(left), np.ascontiguousarray(right), product)
    return product


@compile_kernel
def _add_product(left: Floats, right: Floats, product: Floats) -> None:
    for row in range(left.shape[0]):
        for inner in range(left.shape[1]):
            factor = left[row, inner]
            if factor != 0:
                for column in range(right.shape[1]):
                    product[row, column] += factor * right[inner, column]
