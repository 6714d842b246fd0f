"""`CountClassifier`: a site's fitted curves, and the counts, intervals and statuses they give."""

from dataclasses import dataclass
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.arrays import Floats, Integers, Rows
from protoblend.site.model.counting.curve_fit import CurveCounts, CurveFit
from protoblend.site.model.counting.support import Support
from protoblend.site.model.counting.trust import BlendTrust

# A row has the last of these that applies. docs/agent.md defines them.
STATUSES = OK, UNCERTAIN, UNCALIBRATED, OUT_OF_RANGE, MOVED, STUCK = (
    "ok",
    "uncertain",
    "uncalibrated",
    "out_of_range",
    "moved",
    "stuck",
)
_STATUS_DTYPE = np.array(STATUSES).dtype


class _Counts(NamedTuple):
    counts: Integers
    low: Integers
    high: Integers


class CountEstimates(_Counts):
    """For each row, the count and the inclusive bounds of its 80% interval.

    `status` is one of `STATUSES` for each row. It is an attribute, and no item of the tuple.
    """

    status: NDArray[np.str_]

    def __new__(
        cls, counts: Integers, low: Integers, high: Integers, status: NDArray[np.str_] | str = OK
    ) -> Self:
        estimates = super().__new__(cls, counts, low, high)
        estimates.status = np.full(len(counts), status, _STATUS_DTYPE)
        return estimates


@dataclass(frozen=True)
class CountClassifier:
    # Fitted to the samples and the blend.
    main: CurveFit
    # Fitted without the blend. It and `trust` exist if the site has a blend and a count of its own.
    local: CurveFit | None
    # Exists if `main` assumes a nearly constant gain, because it cannot tell a gain from people.
    free_gain: CurveFit | None
    trust: BlendTrust | None
    support: Support

    @property
    def is_calibrated(self) -> bool:
        return self.main.is_calibrated

    def estimate_counts(self, rows: Rows) -> CountEstimates:
        """Count each row by itself."""
        return self._combine_counts([fit.estimate_counts(rows) for fit in self._fits])

    def filter_counts(self, rows: Rows, belief: Floats) -> tuple[CountEstimates, Floats]:
        """Count the consecutive `rows[1:]`, and return the `belief` for the next call.

        It holds the belief of each fit. One of another size starts a new sequence.
        """
        beliefs = [fit.create_belief() for fit in self._fits]
        if (ends := np.cumsum([*map(len, beliefs)]))[-1] == len(belief):
            beliefs = np.split(belief, ends[:-1])
        results = [
            fit.filter_counts(rows, part) for fit, part in zip(self._fits, beliefs, strict=True)
        ]
        estimates = self._combine_counts([counts for counts, _ in results])
        return estimates, np.concatenate([part for _, part in results])

    @property
    def _fits(self) -> list[CurveFit]:
        return [fit for fit in (self.main, self.local, self.free_gain) if fit]

    def _combine_counts(self, parts: list[CurveCounts]) -> CountEstimates:
        """`parts` are those of `_fits`."""
        main, local = parts[0], parts[1 if self.local else 0]
        medians = self.trust.move_medians(local, main) if self.trust else main.medians
        counts, max_count = np.rint(medians).astype(np.int64), self.main.max_known_count
        # The interval of a count that is not `ok` covers those of all curves. Only `main` knows
        # whether a row is beyond all known counts.
        low = np.minimum(main.low, local.low)
        high = np.maximum(main.high, np.minimum(local.high, max_count))
        squares = (main.compute_squared_errors(medians) + local.compute_squared_errors(medians)) / 2
        if self.free_gain:
            # Its interval is always wide, so it is used only where it gives another count.
            free = parts[-1]
            is_used = np.abs(free.medians - main.medians) > 1
            np.minimum(low, free.low, out=low, where=is_used)
            np.maximum(high, np.minimum(free.high, max_count), out=high, where=is_used)
            squares += is_used * free.compute_squared_errors(medians) / 2
        deviations = np.sqrt(squares)
        unadapted_counts = np.maximum(main.unadapted_counts, local.unadapted_counts)
        is_ok = self.support.find_supported_rows(counts, deviations, high - low, unadapted_counts)
        is_ok &= self.is_calibrated & ~main.is_beyond
        margins = self.support.compute_margins(counts, deviations)
        bounds = np.clip(np.rint([medians - margins, medians + margins]), 0, max_count)
        # Only the curves' intervals cover people who keep still.
        low, high = np.where(is_ok & (counts > 0), bounds.astype(np.int64), [low, high])
        # The highest class also stands for every count above it.
        high[~is_ok & (high == CLASS_COUNT - 1)] = self.main.max_count
        estimates = CountEstimates(counts, low, high, np.where(is_ok, OK, UNCERTAIN))
        if not self.is_calibrated:
            estimates.status[:] = UNCALIBRATED
        estimates.status[main.is_beyond] = OUT_OF_RANGE
        return estimates
