"""The channel of a room in which people walk or keep still, packet by packet.

Fixed paths give the static channel. Each person adds a few paths, whose phases turn at Doppler
frequencies during a walk, and otherwise follow the chest and a slow sway.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Channels = NDArray[np.complex128]

_STATIC_PATH_COUNT, _PERSON_PATH_COUNT = 12, 6
_DELAY_SPREAD_MICROSECONDS = 0.06
# Amplitudes relative to the static channel: of a person's paths together, and of noise.
_PERSON_LEVEL, _NOISE_LEVEL = 0.11, 0.02
_DOPPLER_DEVIATION_HZ = 1.6
# In radians.
_BREATHING_PHASE, _SWAY_PHASE, _DAILY_PHASE_DEVIATION = 0.06, 0.15, 0.8
_CHUNK_SECONDS = 10


class Period(NamedTuple):
    seconds: float
    walking_count: int = 0
    still_count: int = 0


class Room(NamedTuple):
    # Selects the paths, which every day then changes a little.
    seed: int = 0
    day: int = 0
    packets_per_second: float = 50.0

    def generate_channels(
        self, periods: Sequence[Period], shape: tuple[int, int], bandwidth_mhz: int
    ) -> Iterator[tuple[float, Channels]]:
        """Yield each packet's seconds from the start, and its `[antenna pair, subcarrier]`."""
        room_rng, rng = (np.random.default_rng([self.seed, day]) for day in (0, 1 + self.day))
        frequencies_mhz = np.linspace(0, bandwidth_mhz, shape[1], endpoint=False)

        def draw_paths(generator: np.random.Generator, count: int) -> Channels:
            delays = generator.exponential(_DELAY_SPREAD_MICROSECONDS, (count, 1, 1))
            phases = generator.random((count, shape[0], 1)) - delays * frequencies_mhz
            return np.asarray(np.exp(2j * np.pi * phases).reshape(count, shape[0] * shape[1]))

        daily_phases = rng.normal(0, _DAILY_PHASE_DEVIATION, _STATIC_PATH_COUNT)
        static = np.exp(1j * daily_phases) @ draw_paths(room_rng, _STATIC_PATH_COUNT)
        static /= np.sqrt(np.mean(np.abs(static) ** 2))
        level = _PERSON_LEVEL * room_rng.lognormal(0, 0.05) / np.sqrt(_PERSON_PATH_COUNT)
        start = 0.0
        for seconds, walking_count, still_count in periods:
            still_paths = draw_paths(rng, still_count * _PERSON_PATH_COUNT)
            breathing_hz = np.repeat(rng.uniform(0.2, 0.32, still_count), _PERSON_PATH_COUNT)
            sway_hz = rng.uniform(0.003, 0.02, len(still_paths))
            for offset in np.arange(0, seconds, _CHUNK_SECONDS):
                count = round(min(_CHUNK_SECONDS, seconds - offset) * self.packets_per_second)
                slots = np.arange(count) + rng.uniform(0, 0.3, count)
                times = start + offset + slots / self.packets_per_second
                angles = 2 * np.pi * times[:, None]
                paths = draw_paths(rng, walking_count * _PERSON_PATH_COUNT)
                doppler_hz = rng.normal(0, _DOPPLER_DEVIATION_HZ, len(paths))
                still_phases = _BREATHING_PHASE * np.sin(angles * breathing_hz)
                still_phases += _SWAY_PHASE * np.sin(angles * sway_hz)
                channels = static + level * (np.exp(1j * angles * doppler_hz) @ paths)
                channels += level * (np.exp(1j * still_phases) @ still_paths)
                channels += rng.normal(0, _NOISE_LEVEL, (count, 2 * len(static))).view(complex)
                # Gain control steps by 3 dB, and each packet has an arbitrary phase.
                channels *= 10 ** (rng.integers(-1, 2, (count, 1)) * 3 / 20)
                channels *= np.exp(2j * np.pi * rng.random((count, 1)))
                yield from zip(times.tolist(), channels.reshape(count, *shape), strict=True)
            start += seconds
