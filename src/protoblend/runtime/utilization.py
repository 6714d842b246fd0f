"""This process's recent use of the CPU."""

import time

_WINDOW_SECONDS = 2.0


class UtilizationMeter:
    def __init__(self) -> None:
        self._start_time, self._start_cpu_seconds = time.monotonic(), time.process_time()
        self._utilization = 0.0

    def get_utilization(self) -> float:
        """Return the cores that were busy, on average, during the last complete window."""
        if (seconds := time.monotonic() - self._start_time) >= _WINDOW_SECONDS:
            cpu_seconds = time.process_time()
            self._utilization = (cpu_seconds - self._start_cpu_seconds) / seconds
            self._start_time, self._start_cpu_seconds = self._start_time + seconds, cpu_seconds
        return self._utilization
