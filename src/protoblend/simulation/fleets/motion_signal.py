"""One site's features in the `motion` generator.

A subcarrier's amplitude is a static part plus what moving people scatter (Rician fading). A row
holds that amplitude's statistics over one window. The constants are set so that the statistics in
benchmarks/accuracy/signal_statistics.py match recorded CSI (journal/motion-generator.md).
"""

import functools
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.simulation.fleets.fleet import HARDWARE_KINDS, ROOM_TYPES
from protoblend.simulation.fleets.population import DAYS_PER_TIME_UNIT, FloatArray

_SUBCARRIER_COUNT = 8
# The minimum, lower quartile, mean, upper quartile and maximum, in standard deviations.
_QUANTILES = np.array([-2.6, -0.67, 0.0, 0.67, 2.6])
# The sampling error of each of these, in standard deviations.
_QUANTILE_ERRORS = np.array([0.45, 0.12, 0.08, 0.12, 0.45])
# Standard deviations of logarithms, by source: (the level, the shape over subcarriers).
_SITE_STATIC, _SITE_SCATTER = (0.08, 0.23), (0.3, 0.14)
_DAY_STATIC, _DAY_SCATTER = (0.015, 0.035), (0.06, 0.03)
_SESSION_STATIC, _SESSION_SCATTER = (0.008, 0.018), (0.06, 0.03)
_ROW_STATIC, _ROW_SCATTER = (0.04, 0.055), (0.42, 0.12)
# Scatter grows with this power of the crowd. Independent scatterers would give 0.5.
_CROWD_EXPONENT = 0.6
# How far a crowd changes the static amplitudes, which differs from site to site.
_SHADOWING = 0.17
# The `drift` of a scenario at which days differ as they do in the recordings.
_RECORDED_DRIFT = 0.2

# For each of `ROOM_TYPES`: the scatter of a large crowd relative to the static amplitude, the count
# at which it begins to saturate, the difference between subcarriers, and the speed of change.
_ROOMS = np.log(
    [[0.34, 14.0, 0.2, 2.2], [0.2, 16.0, 0.13, 0.7], [0.3, 7.0, 0.07, 1.0], [0.22, 10.0, 0.3, 1.5]]
)


class _Cohorts(NamedTuple):
    """Logarithms, by room type or hardware kind."""

    room_scatter_shapes: FloatArray
    hardware_responses: FloatArray
    hardware_noise_levels: FloatArray


@functools.lru_cache(maxsize=8)
def _draw_cohorts(seed: int) -> _Cohorts:
    rng = np.random.default_rng([seed, 4])
    kind_count = len(HARDWARE_KINDS)
    gains = np.log(rng.permutation(np.geomspace(8, 20, kind_count)))
    return _Cohorts(
        0.2 * _draw_shapes(rng, len(ROOM_TYPES)),
        gains[:, None] + 0.25 * _draw_shapes(rng, kind_count),
        np.log(rng.permutation(np.geomspace(0.02, 0.05, kind_count))),
    )


class MotionSignal:
    """The weights mix room types and hardware kinds. A unique site has cohorts of its own."""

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
        self._seed = int(rng.integers(2**63))
        cohorts = _draw_cohorts(self._seed if is_unique else seed)
        room = np.exp(room_weights @ _ROOMS + rng.normal(0, [0.0, 0.15, 0.1, 0.08]))
        scatter_level, self._saturation_count, self._roughness, self._speed = room
        self._response = np.exp(hardware_weights @ cohorts.hardware_responses)
        self._noise_level = np.exp(hardware_weights @ cohorts.hardware_noise_levels)
        self._log_static = _draw_effects(rng, _SITE_STATIC, 1)
        self._log_scatter = _draw_effects(rng, _SITE_SCATTER, 1) + np.log(scatter_level)
        self._log_scatter += room_weights @ cohorts.room_scatter_shapes
        self._shadowing = _SHADOWING * _draw_shapes(rng, 1) - 0.5 * self._log_static
        self._day_scale = drift / _RECORDED_DRIFT

    def draw_features(
        self, rng: np.random.Generator, labels: NDArray[np.int64], time: float, correlation: float
    ) -> NDArray[np.float32]:
        """Return a row for each label. `correlation` is that of consecutive rows' noise."""
        row_count = len(labels)
        day_static, day_scatter = self._draw_day(round(time * DAYS_PER_TIME_UNIT))
        crowd = (labels / (labels + self._saturation_count))[:, None] ** _CROWD_EXPONENT
        # People move more slowly than the noise of a window changes.
        persistence = correlation**0.2
        row_static = _correlate_rows(_draw_effects(rng, _ROW_STATIC, row_count), persistence)
        row_scatter = _correlate_rows(_draw_effects(rng, _ROW_SCATTER, row_count), persistence)
        static = np.exp(
            self._log_static
            + day_static[labels]
            + crowd * self._shadowing
            + (0.2 + 1.6 * crowd) * row_static
        )
        scatter = crowd * np.exp(self._log_scatter + day_scatter[labels] + row_scatter)
        deviation, mean = np.hypot(scatter, self._noise_level), np.hypot(static, scatter)

        def draw_errors(scale: float, column_count: int) -> FloatArray:
            return np.exp(scale * rng.standard_normal((row_count, column_count)))

        errors = rng.standard_normal((len(_QUANTILES), *mean.shape))
        offsets = _QUANTILES[:, None, None] + _QUANTILE_ERRORS[:, None, None] * errors
        roughness = np.hypot(self._roughness, 0.5 * deviation[:, 1:]) * mean[:, 1:]
        statistics = (
            *np.abs(mean + offsets * deviation),
            deviation * draw_errors(0.08, _SUBCARRIER_COUNT),
            1.35 * deviation * draw_errors(0.15, _SUBCARRIER_COUNT),
        )
        change_rate = self._speed * (0.1 + 0.4 * crowd) * draw_errors(0.12, 1)
        columns = [
            *(values * self._response for values in statistics),
            roughness * draw_errors(0.08, _SUBCARRIER_COUNT - 1) * self._response[1:],
            change_rate * self._response.mean(),
        ]
        return np.hstack(columns).astype(np.float32)

    def _draw_day(self, day: int) -> tuple[FloatArray, FloatArray]:
        """Return the day's effects on the static part and on the scatter, for each count."""
        rng = np.random.default_rng([self._seed, day])
        static, scatter = (
            self._day_scale * _draw_effects(rng, day_effect, 1)
            + _draw_effects(rng, session_effect, CLASS_COUNT)
            for day_effect, session_effect in (
                (_DAY_STATIC, _SESSION_STATIC),
                (_DAY_SCATTER, _SESSION_SCATTER),
            )
        )
        return static, scatter


def _draw_shapes(rng: np.random.Generator, count: int) -> FloatArray:
    """Return `count` curves over the subcarriers, with unit variance and correlated neighbours."""
    values = rng.standard_normal((count, _SUBCARRIER_COUNT + 1))
    return np.asarray((values[:, 1:] + values[:, :-1]) / np.sqrt(2))


def _draw_effects(rng: np.random.Generator, scales: tuple[float, float], count: int) -> FloatArray:
    return scales[0] * rng.standard_normal((count, 1)) + scales[1] * _draw_shapes(rng, count)


def _correlate_rows(values: FloatArray, correlation: float) -> FloatArray:
    """Filter independent rows, in place, into an AR(1) process with the same variance."""
    values[1:] *= np.sqrt(1 - correlation**2)
    # A prefix scan: each pass doubles the number of earlier rows that a row includes.
    lag = 1
    while lag < len(values) and correlation**lag > 1e-6:
        values[lag:] += correlation**lag * values[:-lag]
        lag *= 2
    return values
