"""Counters for a site that has a blend, but too few labelled samples to measure its own noise."""

import numpy as np

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.model.calibration import ClassMeans, fit_calibration
from protoblend.site.model.counter import BlendFit, DecisionRule, FittedCounter, estimate_log_prior
from protoblend.site.model.noise import Floats, NoiseModel, compute_fallback_scale, estimate_noise

# The likelihood can only raise the noise level, so smoothing starts from this fraction of it.
_SMOOTHING_NOISE_FACTOR = 0.3
# With the noise understated so far, each row's own distance to the means sets its temperature.
_COUNTING_NOISE_FACTOR = 0.01
_SHARPNESS = 0.35


def fit_cold_start(blends: list[ClassMeans]) -> BlendFit:
    """Return the counter of a site with no labelled sample: the blend, smoothed and completed."""
    blend = _choose_blend(blends)
    noise = _estimate_noise(blend, blend.means[:0]).rescale(_SMOOTHING_NOISE_FACTOR)
    calibration = fit_calibration(blend, np.zeros(len(blend.labels)), None, noise)
    # How the site differs from its peers is unknown. The adaptation measures that as drift.
    covariance = np.zeros((CLASS_COUNT, CLASS_COUNT))
    means = calibration.estimate_means(blend, noise)
    return _build_fit(means, covariance, noise, blend.select(slice(0)), blend)


def fit_few_samples(
    own: ClassMeans, ages: Floats, contrasts: Floats, blends: list[ClassMeans]
) -> BlendFit:
    """Return the counter of a site with the groups `own`, which hold only a few `contrasts`."""
    blend = _choose_blend(blends)
    noise = _estimate_noise(blend, contrasts)
    calibration = fit_calibration(own, ages, blend, noise)
    means = calibration.estimate_means(own, noise)
    return _build_fit(means, calibration.compute_mean_covariance(own), noise, own, blend)


def _choose_blend(blends: list[ClassMeans]) -> ClassMeans:
    return max(blends, key=lambda blend: blend.counts.sum())


def _build_fit(
    means: Floats, covariance: Floats, noise: NoiseModel, own: ClassMeans, blend: ClassMeans
) -> BlendFit:
    rule = DecisionRule(estimate_log_prior(own, blend), _SHARPNESS)
    noise = noise.rescale(_COUNTING_NOISE_FACTOR)
    counter = FittedCounter(
        means, noise, rule, covariance, 1.0, means[:0], is_cold_start=len(own.labels) == 0
    )
    return BlendFit(counter, blend)


def _estimate_noise(blend: ClassMeans, own_contrasts: Floats) -> NoiseModel:
    """Estimate each feature's noise from the blend's second differences over the classes."""
    gaps = np.diff(blend.labels)
    before = (gaps[1:] / (gaps[1:] + gaps[:-1]))[:, None]
    after = 1 - before
    means, variances = blend.means, 1 / blend.counts[:, None]
    differences = means[1:-1] - before * means[:-2] - after * means[2:]
    rows = differences / np.sqrt(
        variances[1:-1] + before**2 * variances[:-2] + after**2 * variances[2:]
    )
    if own_contrasts.any() and rows.any():
        rows *= np.sqrt(np.square(own_contrasts).mean() / np.square(rows).mean())
    noise = estimate_noise(np.concatenate([own_contrasts, rows]), compute_fallback_scale(means))
    # The differences also hold signal, so whitening along their axes would remove it.
    return noise.to_diagonal()
