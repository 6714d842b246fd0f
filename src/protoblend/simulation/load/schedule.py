"""When the sites of one process may upload, and how far they have come."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from protoblend.simulation.load.options import SimulationOptions
from protoblend.simulation.load.shared_state import FINISHED_STEP, Control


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


class Schedule:
    """Releases the sites round by round. Times are those of `get_time`."""

    def __init__(self, get_time: Callable[[], float]) -> None:
        self.window = UploadWindow(0, 0.0, 0.0, 0.0)
        self._get_time = get_time
        self._open_round = 0
        self._window_changed = asyncio.Event()
        self._round_changed = asyncio.Event()
        self._site_steps: dict[str, float] = {}
        self._step_counts: Counter[float] = Counter()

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
        self._step_counts[step] += 1
        if (previous_step := self._site_steps.get(site_id)) is not None:
            self._step_counts[previous_step] -= 1
            if not self._step_counts[previous_step]:
                del self._step_counts[previous_step]
        self._site_steps[site_id] = step

    def get_slowest_step(self) -> float:
        return min(self._step_counts, default=FINISHED_STEP)
