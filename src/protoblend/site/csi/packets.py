"""The result of every parser."""

from collections.abc import Hashable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

# A smaller time is an uptime, or comes from a clock that was never set.
MIN_UNIX_TIME = 1e9
COUNTER_PERIOD_MICROSECONDS = 2**32
# A longer step across the end of the counter's period is a restart of the sensor.
_MAX_WRAP_STEP_MICROSECONDS = 60 * 10**6

Amplitudes = NDArray[np.float32]


class Packet(NamedTuple):
    """One measurement of the channel."""

    # Unix seconds if the capture has them, and otherwise the sensor's uptime.
    time: float
    # `[antenna pair, subcarrier]`, in the order and the units of the capture.
    amplitudes: Amplitudes
    # A lowercase MAC address. Empty if the capture has none.
    transmitter: str = ""
    # Packets with another layout or shape measure another channel, and are never compared.
    layout: Hashable = ()
    # The number of equal parts of each row of `amplitudes`, each about 20 MHz wide.
    band_count: int = 1
    # The subcarriers that may hold other data than a measurement.
    invalid_indices: tuple[int, ...] = ()


class UptimeClock:
    """Unwraps a 32-bit counter of microseconds, which overflows every 72 minutes."""

    def __init__(self) -> None:
        self._previous = self._offset = 0

    def convert_counter(self, counter: int) -> float:
        period, counter = COUNTER_PERIOD_MICROSECONDS, counter % COUNTER_PERIOD_MICROSECONDS
        if self._previous and abs(counter - self._previous) > period - _MAX_WRAP_STEP_MICROSECONDS:
            self._offset += period if counter < self._previous else -period
        self._previous = counter
        return (counter + self._offset) / 1e6


def compute_amplitudes(components: NDArray[np.integer]) -> Amplitudes:
    """Return the magnitudes of the pairs of components along the last axis."""
    return np.abs(components.astype(np.float32).view(np.complex64))
