"""The latent generator's signal model: occupancy counts in, CSI feature rows out.

A room maps the count to a point on a curve in a latent space. Hardware mixes the latent vector
into features and compresses them. Each site perturbs its room and its hardware, and drifts.
"""

import functools
from dataclasses import dataclass, fields

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.simulation.fleets.fleet import HARDWARE_KINDS, ROOM_TYPES
from protoblend.simulation.fleets.population import FloatArray

FEATURE_COUNT = 64
LATENT_DIMENSION = 24

# The count at which the response of each room type reaches 63% of its limit.
_SATURATION_COUNTS = np.array([11.0, 14.0, 6.0, 12.0])
# Magnitudes of the curve's terms: empty room, any presence, saturating trend, then harmonics.
_TERM_SCALES = np.array([1.6, 0.25, 2.2, 0.7, 0.35, 0.18, 0.1])
# The share of a room's curve variance, and of a hardware kind's mixing variance, that is common
# to the whole fleet.
_COMMON_ROOM_VARIANCE = 0.35
_COMMON_HARDWARE_VARIANCE = 0.6
# A site's deviation from its cohort, relative to each term of the curve.
_SITE_DEVIATIONS = np.array([0.3, 0.3, 0.2, 0.25, 0.3, 0.5, 0.7])
_LATENT_NOISE = 0.42
_SENSOR_NOISE = 0.25
# Activity noise: the standard deviation of the logarithm of the apparent count.
_ACTIVITY_NOISE = 0.06
# Interference bursts multiply the sensor noise of a sample.
_BURST_PROBABILITY = 0.03
_BURST_GAIN = 3.0
# Radians for each unit of time. The slow components keep a site moving for about 50 units.
_DRIFT_FREQUENCIES = np.array([1.2, 0.4, 0.1, 0.03])
_DRIFT_SCALES = np.array([0.7, 0.0, 0.35, 0.12, 0.0, 0.0, 0.0])


@dataclass(frozen=True)
class _Components:
    """Unit-variance parameters, with one leading index for each room type or hardware kind."""

    room_curves: FloatArray
    room_noise_axes: FloatArray
    hardware_mixing: FloatArray
    hardware_offsets: FloatArray
    hardware_log_gains: FloatArray
    hardware_log_noise: FloatArray


def _draw_components(rng: np.random.Generator) -> _Components:
    def draw_related(count: int, shape: tuple[int, ...], common_variance: float) -> FloatArray:
        common = common_variance**0.5 * rng.standard_normal(shape)
        return np.asarray(
            common + (1 - common_variance) ** 0.5 * rng.standard_normal((count, *shape))
        )

    room_count, hardware_count = len(ROOM_TYPES), len(HARDWARE_KINDS)
    return _Components(
        draw_related(room_count, (len(_TERM_SCALES), LATENT_DIMENSION), _COMMON_ROOM_VARIANCE),
        draw_related(room_count, (LATENT_DIMENSION, LATENT_DIMENSION), _COMMON_ROOM_VARIANCE),
        draw_related(hardware_count, (LATENT_DIMENSION, FEATURE_COUNT), _COMMON_HARDWARE_VARIANCE),
        draw_related(hardware_count, (FEATURE_COUNT,), 0.0),
        draw_related(hardware_count, (FEATURE_COUNT,), 0.0),
        draw_related(hardware_count, (1,), 0.0),
    )


@functools.lru_cache(maxsize=8)
def _get_fleet_components(seed: int) -> _Components:
    return _draw_components(np.random.default_rng([seed, 0]))


class SiteSignal:
    """The fault-free feature distribution of one site."""

    def __init__(
        self,
        seed: int,
        rng: np.random.Generator,
        room_weights: FloatArray,
        hardware_weights: FloatArray,
        *,
        is_unique: bool,
        drift: float,
    ) -> None:
        """The weights sum to 1, and are one-hot unless sites vary continuously."""
        components = _draw_components(rng) if is_unique else _get_fleet_components(seed)
        curve, noise_axes, mixing, offset, log_gains, log_noise = (
            _interpolate_parameters(
                room_weights if field.name.startswith("room") else hardware_weights,
                getattr(components, field.name),
            )
            for field in fields(components)
        )
        self._saturation_count = room_weights @ _SATURATION_COUNTS * rng.lognormal(0, 0.08)
        deviation = _SITE_DEVIATIONS[:, None] * rng.standard_normal(curve.shape)
        self._curve = _TERM_SCALES[:, None] * (curve + deviation)
        # A power-law spectrum: a few directions hold most of the latent noise.
        spectrum = np.arange(1, LATENT_DIMENSION + 1) ** -0.7
        spectrum *= _LATENT_NOISE * rng.lognormal(0, 0.15) / np.linalg.norm(spectrum)
        self._noise_axes = spectrum[:, None] * (
            noise_axes + 0.4 * rng.normal(size=noise_axes.shape)
        )
        self._mixing = mixing / LATENT_DIMENSION**0.5
        self._offset = 0.8 * offset + 0.15 * rng.standard_normal(FEATURE_COUNT)
        self._gains = np.exp(0.15 * log_gains + 0.03 * rng.standard_normal(FEATURE_COUNT))
        self._sensor_noise = _SENSOR_NOISE * np.exp(0.2 * log_noise)
        drift_shape = (2 * len(_DRIFT_FREQUENCIES), *curve.shape)
        self._drift_terms = drift * _DRIFT_SCALES[:, None] * rng.standard_normal(drift_shape)

    def draw_features(
        self, rng: np.random.Generator, labels: NDArray[np.int64], time: float, correlation: float
    ) -> NDArray[np.float32]:
        """Draw one row for each label. `correlation` is the lag-1 autocorrelation of room noise."""
        sample_count = len(labels)
        noise = _correlate_rows(
            rng.standard_normal((sample_count, LATENT_DIMENSION + 1)), correlation
        )
        apparent_counts = labels.astype(np.float64) * np.exp(_ACTIVITY_NOISE * noise[:, 0])
        phases = _DRIFT_FREQUENCIES * time
        displacement = np.concatenate([np.sin(phases), np.cos(phases) - 1])
        curve = self._curve + np.tensordot(displacement, self._drift_terms, 1)
        latent = self._compute_terms(apparent_counts) @ curve
        noise_scales = 0.7 + 0.6 * np.sqrt(labels / (CLASS_COUNT - 1))
        latent += noise_scales[:, None] * (noise[:, 1:] @ self._noise_axes)
        is_burst = rng.random((sample_count, 1)) < _BURST_PROBABILITY
        sensor_noise = rng.standard_normal((sample_count, FEATURE_COUNT), dtype=np.float32)
        features = latent @ self._mixing + self._offset
        features += self._sensor_noise * np.where(is_burst, _BURST_GAIN, 1.0) * sensor_noise
        # Automatic gain control compresses large amplitudes around a positive operating point.
        compressed = features / np.sqrt(1 + (features / 8) ** 2)
        return np.asarray(self._gains * (10 + compressed), dtype=np.float32)

    def _compute_terms(self, counts: FloatArray) -> FloatArray:
        response = 1 - np.exp(-counts / self._saturation_count)
        harmonics = np.sin(np.pi * np.outer(response, np.arange(1, len(_TERM_SCALES) - 2)))
        return np.column_stack([np.ones_like(response), counts > 0, response, harmonics])


def _interpolate_parameters(weights: FloatArray, parameters: FloatArray) -> FloatArray:
    return np.tensordot(weights, parameters, 1)


def _correlate_rows(noise: FloatArray, correlation: float) -> FloatArray:
    """Turn independent unit-variance rows into a stationary AR(1) sequence, in place."""
    noise[1:] *= (1 - correlation**2) ** 0.5
    lag = 1
    while lag < len(noise) and correlation**lag > 1e-4:
        noise[lag:] += correlation**lag * noise[:-lag]
        lag *= 2
    return noise
