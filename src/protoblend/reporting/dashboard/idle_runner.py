"""Runs the steps of a view on one low-priority thread, and never during a close.

Before each step it yields to the round's own work. The next close abandons the view.
"""

import asyncio
from collections.abc import Callable
from typing import TypeVar, TypeVarTuple

from protoblend.protocol.errors import UnavailableError
from protoblend.rounds.pool import ComputePool
from protoblend.rounds.results import RoundResults
from protoblend.rounds.state_copy import StateCopy

_Result = TypeVar("_Result")
_Arguments = TypeVarTuple("_Arguments")

_NICENESS = 10
# No step starts this near a close, or within a tenth of a shorter round.
_CLOSE_MARGIN_SECONDS = 3.0
_POLL_INTERVAL_SECONDS = 0.1


class IdleRunner:
    def __init__(
        self,
        copy: StateCopy,
        results: RoundResults,
        is_kernel_verified: asyncio.Event,
    ) -> None:
        self._copy = copy
        self._results = results
        self._pool = ComputePool(1, _NICENESS, is_kernel_verified)

    async def run_step(
        self, round_number: int, function: Callable[[*_Arguments], _Result], *arguments: *_Arguments
    ) -> _Result:
        await self.wait_until_idle(round_number)
        return await self._pool.run(function, *arguments)

    async def wait_until_idle(self, round_number: int) -> None:
        """Return once this node has nothing to compute. Raises `UnavailableError`."""
        while not self._results.is_idle(round_number) or self._is_near_close():
            if self._copy.state.newest_closed_round != round_number:
                raise UnavailableError(f"round {round_number} is not the newest closed round")
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    def _is_near_close(self) -> bool:
        record = self._copy.state.open_round.record
        margin_seconds = min(_CLOSE_MARGIN_SECONDS, record.duration_seconds / 10)
        # Zero seconds remain throughout an outage, when the view must still be built.
        return (
            0 < self._copy.get_seconds_until_close() < margin_seconds
            or abs(self._copy.get_seconds_since_close()) < margin_seconds
        )
