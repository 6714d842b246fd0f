"""When the sites of one process may upload, and how far they have come."""

import asyncio
import contextlib
import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from protoblend.simulation.load.options import SimulationOptions
from protoblend.simulation.load.shared_state import Control


class RoundPlan:
    """The rounds of a run, once `control` has the first one."""

    def __init__(self, options: SimulationOptions, control: Control) -> None:
        self.first_round = control.first_round
        # Earlier rounds are closed as soon as every online site has uploaded once.
        self.first_scheduled_round = self.first_round + options.early_close_round_count
        self.first_measured_round = self.first_round + options.unmeasured_round_count
        self._planned_last_round = self.first_measured_round + options.round_count - 1
        self._control = control

    @property
    def last_round(self) -> int:
        return min(self._planned_last_round, self._control.round_limit or self._planned_last_round)


@dataclass(frozen=True)
class UploadWindow:
    """The part of a round that remains once its uploads are prepared."""

    round: int
    starts_at: float
    closes_at: float
    duration_seconds: float


class _SiteMinimum:
    """The minimum of one value for each site. Few values are distinct."""

    def __init__(self) -> None:
        self._values: dict[str, float] = {}
        self._counts: Counter[float] = Counter()

    def set_value(self, site_id: str, value: float) -> None:
        self._counts[value] += 1
        if (previous := self._values.get(site_id)) is not None:
            self._counts[previous] -= 1
            if not self._counts[previous]:
                del self._counts[previous]
        self._values[site_id] = value

    def get_minimum(self) -> float:
        return min(self._counts, default=math.inf)


class Schedule:
    """Releases the sites round by round. Times are those of `get_time`."""

    def __init__(self, get_time: Callable[[], float]) -> None:
        self.window = UploadWindow(0, 0.0, 0.0, 0.0)
        self._get_time = get_time
        self._open_round = 0
        self._window_changed = asyncio.Event()
        self._round_changed = asyncio.Event()
        self._steps = _SiteMinimum()
        self._blend_rounds = _SiteMinimum()

    def publish_window(self, window: UploadWindow) -> None:
        self.window = window
        self._window_changed.set()
        self._window_changed.clear()

    def publish_open_round(self, round_number: int) -> None:
        if round_number > self._open_round:
            self._open_round = round_number
            self._round_changed.set()
            self._round_changed.clear()

    async def wait_for_window(self, round_number: int) -> UploadWindow:
        """Return the window of `round_number`, or of a later round if that one has passed."""
        while self.window.round < round_number:
            await self._window_changed.wait()
        return self.window

    async def wait_for_close(self, round_number: int) -> None:
        """Return at the round's scheduled close, or when a later round opens before that."""
        window = await self.wait_for_window(round_number)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(window.closes_at - self._get_time()):
                while self._open_round <= round_number:
                    await self._round_changed.wait()

    async def sleep_until(self, time: float) -> None:
        await asyncio.sleep(time - self._get_time())

    def set_step(self, site_id: str, step: float) -> None:
        """Record what the site does next, in the terms of `ProcessProgress.step`."""
        self._steps.set_value(site_id, step)

    def get_slowest_step(self) -> float:
        return self._steps.get_minimum()

    def set_blend_round(self, site_id: str, round_number: float) -> None:
        """Record which blend the site holds, in the terms of `ProcessProgress.blend_round`."""
        self._blend_rounds.set_value(site_id, round_number)

    def get_oldest_blend_round(self) -> float:
        return self._blend_rounds.get_minimum()
