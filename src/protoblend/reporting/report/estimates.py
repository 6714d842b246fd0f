"""Estimates the gain of every site, including those with too few labels to measure it.

Such a site gets the mean gain that the scorers, which are sites with label scores, measured at its
label level: those of its cohort, or else of its room type, or else of the fleet.
See journal/fleet-gain-estimate.md.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.reports import LabelGroup, LabelGroupName
from protoblend.protocol.scores import SCORED_LEVELS
from protoblend.reporting.report.gains import compute_t_quantile
from protoblend.reporting.site_scores import GainSource
from protoblend.reporting.site_table import Mask, SiteTable
from protoblend.rounds.index import Rows

Floats = NDArray[np.float64]

_MIN_SCORER_COUNT = 3
# A room type with fewer scorers takes the variance of the whole fleet's.
_MIN_VARIANCE_SCORER_COUNT = 4
# Scores miss later drift, and scorers have better peers and other labels than the sites that they
# stand for. More scorers do not reduce that bias, so a margin allows for it: by these shares of a
# site's error and of its gain.
_OWN_BIAS_SHARES = 0.1, 0.3
_LEVEL_BIAS_SHARES = 0.1, 0.25
# In people. With this limit, a few scorers with huge changes do not hide the others' agreement.
_MAX_SHIFT = 0.5
# `[label level, scored level]` weights, linear in the logarithm of 1 + level.
_LEVEL_WEIGHTS = np.column_stack(
    [
        np.interp(np.log1p(np.arange(CLASS_COUNT)), np.log1p(SCORED_LEVELS), values)
        for values in np.eye(len(SCORED_LEVELS))
    ]
)


class Groups(NamedTuple):
    """The cohorts that a period keeps apart."""

    # For each site, the index of its group.
    indices: NDArray[np.uint8]
    # For each group, a number that is equal where the room type is.
    room_types: Rows

    def sum_values(self, is_selected: Mask, values: Floats | None = None) -> Floats:
        weights = None if values is None else values[is_selected]
        sums = np.bincount(self.indices[is_selected], weights, len(self.room_types))
        return sums.astype(np.float64)


class EstimateSums(NamedTuple):
    """By group. A 95% margin of `gains` is `sqrt(squared_margins + bias_margins^2)`."""

    site_counts: Floats
    gains: Floats
    squared_margins: Floats
    bias_margins: Floats


class ChangeSums(NamedTuple):
    """By group. A scorer's shift is the limited change of its gain without labels."""

    changes: Floats
    shifts: Floats
    squared_shifts: Floats


class GainEstimator:
    """Estimates the gains of `table`'s known sites. With too few scorers, all of them are NaN."""

    def __init__(self, table: SiteTable, groups: Groups) -> None:
        self._table, self._groups = table, groups
        self._is_known = table.select_known_sites()
        self._is_scorer = self._is_known & ~table.sites.is_excluded & _has_scores(table.scores)
        self._sources = table.scores["source"] * self._is_known
        self._gains = self._predict_gains(table.scores, table.summaries["gain"], self._is_scorer)
        errors = self._interpolate_scores(table.scores["errors"], self._is_scorer)
        is_by_level = self._sources == GainSource.LABEL_LEVEL
        self._errors = np.where(is_by_level, errors, table.summaries["error"])

    def sum_estimates(self, is_selected: Mask | bool = True) -> EstimateSums:
        groups, is_selected = self._groups, is_selected & ~np.isnan(self._gains)
        is_own, is_by_level = (
            is_selected & (self._sources == source)
            for source in (GainSource.OWN_GAIN, GainSource.LABEL_LEVEL)
        )
        return EstimateSums(
            groups.sum_values(is_selected),
            groups.sum_values(is_selected, self._gains),
            self._compute_own_margins(is_own) + self._compute_level_margins(is_by_level),
            groups.sum_values(is_own, _compute_bias(self._errors, self._gains, _OWN_BIAS_SHARES))
            + groups.sum_values(
                is_by_level, _compute_bias(self._errors, self._gains, _LEVEL_BIAS_SHARES)
            ),
        )

    def sum_own_bias_margins(self) -> Floats:
        """By group, for the mean of the gains that site models have measured."""
        gains, errors = self._table.summaries["gain"], self._table.summaries["error"]
        is_selected = self._is_known & self._table.scores["is_site_model"] & ~np.isnan(gains)
        return self._groups.sum_values(is_selected, _compute_bias(errors, gains, _OWN_BIAS_SHARES))

    def sum_changes(self, scores: NDArray[np.void], own_gains: Floats) -> ChangeSums:
        """Compare each site with its earlier `scores` and `own_gains`.

        Both sides have the same scorers and label levels, so new sites and labels change nothing.
        """
        is_scorer = self._is_scorer & _has_scores(scores)
        later = self._predict_gains(self._table.scores, self._table.summaries["gain"], is_scorer)
        changes = later - self._predict_gains(scores, own_gains, is_scorer)
        is_comparable = (scores["source"] == self._sources) & ~np.isnan(changes)
        shifts = self._table.scores["gains"][:, 0].astype(np.float64) - scores["gains"][:, 0]
        shifts = shifts.clip(-_MAX_SHIFT, _MAX_SHIFT)
        return ChangeSums(
            self._groups.sum_values(is_comparable, changes),
            self._groups.sum_values(is_scorer, shifts),
            self._groups.sum_values(is_scorer, shifts**2),
        )

    def list_label_groups(self) -> list[LabelGroup]:
        is_by_level = self._sources == GainSource.LABEL_LEVEL
        has_labels = self._table.scores["level"] > 0
        masks: dict[LabelGroupName, Mask] = {
            "none": is_by_level & ~has_labels,
            "few": is_by_level & has_labels,
            "many": self._sources == GainSource.OWN_GAIN,
            "no_blend": self._sources == GainSource.NO_BLEND,
        }
        label_groups = []
        for name, is_selected in masks.items():
            count, gain, squared_margin, bias = (x.sum() for x in self.sum_estimates(is_selected))
            if count:
                errors = self._errors[is_selected & ~np.isnan(self._errors)]
                values = gain / count, np.hypot(squared_margin**0.5, bias) / count
                gain, margin = (round(float(value), 4) + 0.0 for value in values)
                error = round(float(errors.mean()), 4) if len(errors) else None
                label_groups.append(LabelGroup(name, int(count), gain, margin, error))
        return label_groups

    def _predict_gains(
        self, scores: NDArray[np.void], own_gains: Floats, is_scorer: Mask
    ) -> Floats:
        sources = scores["source"] * self._is_known * (is_scorer.sum() >= _MIN_SCORER_COUNT)
        level_gains = self._interpolate_scores(scores["gains"], is_scorer)
        return np.asarray(np.choose(sources, [np.nan, 0.0, level_gains, own_gains]))

    def _interpolate_scores(self, values: NDArray[np.float16], is_scorer: Mask) -> Floats:
        """Return for each site the mean of its donors' `values`, at its label level."""
        groups = self._groups
        sums = np.column_stack([groups.sum_values(is_scorer, column) for column in values.T])
        donors, counts = self._select_donor_groups(is_scorer), groups.sum_values(is_scorer)
        curves = donors @ sums / np.maximum(donors @ counts, 1)[:, None] @ _LEVEL_WEIGHTS.T
        return np.asarray(curves[groups.indices, self._table.scores["level"]])

    def _select_donor_groups(self, is_scorer: Mask) -> Mask:
        """Return `[group, other group]`: whether the scorers of the other one stand for it."""
        has_scorers, room_types = self._groups.sum_values(is_scorer) > 0, self._groups.room_types
        is_alike = room_types[:, None] == room_types
        is_alike[~(is_alike & has_scorers).any(axis=1)] = True
        return np.where(has_scorers[:, None], np.eye(len(room_types), dtype=bool), is_alike)

    def _compute_own_margins(self, is_selected: Mask) -> Floats:
        """Return by group the squared margin of the total gain. The spread includes the noise."""
        degrees = int(is_selected.sum()) - 1
        spread = (
            self._gains[is_selected].std(ddof=1) * compute_t_quantile(degrees) if degrees > 0 else 0
        )
        return np.asarray(spread**2 * self._groups.sum_values(is_selected))

    def _compute_level_margins(self, is_selected: Mask) -> Floats:
        """Return by group the squared margin of the total of the interpolated gains."""
        groups, scores, is_scorer = self._groups, self._table.scores, self._is_scorer
        shape = len(groups.room_types), CLASS_COUNT
        keys = np.ravel_multi_index(
            (groups.indices[is_selected], scores["level"][is_selected]), shape
        )
        weights = np.bincount(keys, minlength=np.prod(shape)).reshape(shape) @ _LEVEL_WEIGHTS
        gains = scores["gains"][is_scorer].astype(np.float64)
        room_types = groups.room_types[groups.indices[is_scorer]]
        scorer_counts = groups.sum_values(is_scorer)
        donor_counts = self._select_donor_groups(is_scorer) @ scorer_counts
        margins = np.zeros(len(weights))
        for group in np.flatnonzero(weights.any(axis=1)):
            is_alike = room_types == groups.room_types[group]
            totals = gains[is_alike] if is_alike.sum() >= _MIN_VARIANCE_SCORER_COUNT else gains
            totals = totals @ weights[group]
            # The sites differ from their cohort's mean independently, and from another's together.
            site_share = 1 / weights[group].sum() if scorer_counts[group] else 1
            variance = totals.var(ddof=1) * (1 / donor_counts[group] + site_share)
            margins[group] = variance * compute_t_quantile(len(gains) - 1) ** 2
        return margins


def _has_scores(scores: NDArray[np.void]) -> Mask:
    return np.asarray(~np.isnan(scores["gains"][:, 0]))


def _compute_bias(errors: Floats, gains: Floats, shares: tuple[float, float]) -> Floats:
    return np.asarray(shares[0] * np.nan_to_num(errors) + shares[1] * np.abs(gains))
