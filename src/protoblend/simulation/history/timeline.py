"""What one driver knew about the rounds at each instant, from the answers that it had received."""

import bisect
import math
import statistics
from collections import defaultdict
from collections.abc import Iterable

from protoblend.protocol.errors import ErrorCode
from protoblend.simulation.history.records import Exchange


class Timeline:
    """Lower bounds on the open round over time, and each round's close on the driver's clock."""

    def __init__(self, exchanges: Iterable[Exchange]) -> None:
        first_evidence: dict[int, float] = {}
        # A node computes `seconds_until_close` after the request starts, so the start plus that
        # value is a lower bound on the scheduled close, whatever the driver's wall clock says.
        self._close_bounds: dict[int, dict[str, float]] = defaultdict(dict)
        # By round, the start of the last request that found it open.
        self._last_open_times: dict[int, float] = {}
        for exchange in exchanges:
            open_round = _infer_open_round(exchange)
            if exchange.kind == "round" and exchange.is_success:
                previous_time = self._last_open_times.get(open_round, -math.inf)
                self._last_open_times[open_round] = max(previous_time, exchange.started_at)
            if exchange.finished_at < first_evidence.get(open_round, math.inf):
                first_evidence[open_round] = exchange.finished_at
            if exchange.seconds_until_close > 0:
                bounds = self._close_bounds[exchange.answer_round]
                bound = exchange.started_at + exchange.seconds_until_close
                bounds[exchange.node_url] = max(bound, bounds.get(exchange.node_url, bound))

        # Both lists ascend: from `_times[i]` on, the open round is at least `_rounds[i]`.
        self._times = [-math.inf]
        self._rounds = [0]
        for open_round, time in sorted(first_evidence.items(), key=lambda item: item[1]):
            if open_round > self._rounds[-1]:
                self._times.append(time)
                self._rounds.append(open_round)

    def get_open_round(self, time: float) -> int:
        """Return the highest round that answers received before `time` show to have opened."""
        return self._rounds[bisect.bisect_left(self._times, time) - 1]

    def is_unclosed_after(self, round_number: int, time: float) -> bool:
        """Return whether a request after `time` found `round_number` or an earlier round open."""
        items = self._last_open_times.items()
        return any(number <= round_number and started_at > time for number, started_at in items)

    def get_close_time(self, round_number: int) -> float:
        """Return the scheduled close, or the first evidence of an earlier one; else infinity."""
        index = bisect.bisect_right(self._rounds, round_number)
        observed_at = self._times[index] if index < len(self._times) else math.inf
        bounds = self._close_bounds.get(round_number)
        # The median ignores a minority of nodes whose clocks are wrong.
        return min(observed_at, statistics.median_low(bounds.values())) if bounds else observed_at


def _infer_open_round(exchange: Exchange) -> int:
    if exchange.code == ErrorCode.ROUND_CLOSED:
        return max(exchange.round + 1, exchange.answer_round)
    if exchange.kind == "blend" and exchange.is_success:
        return exchange.answer_round + 1
    return exchange.answer_round
