"""Sums the outcomes of one round's sites by cohort."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from protoblend.control.state.commands import FEATURE_LEVEL_0_4_0
from protoblend.control.state.outcomes import (
    MAX_COHORT_COUNT,
    CohortKey,
    Period,
    Tally,
    store_tallies,
)
from protoblend.reporting.reliability import select_unreliable_sites
from protoblend.reporting.report.estimates import Floats, GainEstimator, Groups
from protoblend.reporting.site_scores import create_unknown_scores
from protoblend.reporting.site_table import Mask, SiteTable, match_rows
from protoblend.reporting.site_tags import DEVICE_FAULTS

# The fields of a `Tally` in which an absent site counts with its last upload.
_CARRIED_FIELDS = (
    *("measured_count", "helped_count", "hurt_count", "gain_sum", "squared_gain_sum"),
    *("unlabelled_count", "shadow_count", "fallback_count", "error_count", "error_sum"),
    *("bias_margin_sum", "estimated_count", "estimated_gain_sum", "estimated_bias_margin_sum"),
    *("estimated_squared_margin_sum", "rated_count", "unreliable_count"),
)


def build_period(
    table: SiteTable,
    closed_at: float,
    feature_level: int = FEATURE_LEVEL_0_4_0,
    previous: SiteTable | None = None,
    stored: Period | None = None,
) -> Period:
    """`previous` and `stored` are the table and the period of the last summarized round."""
    tallies = _tally_sites(table, previous or table, feature_level)
    if previous and stored and feature_level >= FEATURE_LEVEL_0_4_0:
        tallies = _add_expired_sites(tallies, table, previous, stored)
    for key, tally in tallies.items() if previous else ():
        tallies[key] = tally._replace(
            unmeasured_round_count=int(not tally.measured_count),
            paired_round_count=1,
            cumulative_change_sum=tally.gain_change if tally.measured_count else 0.0,
        )
    cohorts = store_tallies({key: tally for key, tally in tallies.items() if tally.enrolled_count})
    return Period(table.round, table.round, 1, closed_at, closed_at, cohorts)


def group_sites(table: SiteTable) -> tuple[list[CohortKey], Groups]:
    """Keep the largest cohorts apart, and pool the others under None."""
    is_enrolled = table.is_participating | table.sites.has_token
    sizes = np.bincount(table.cohort_codes[is_enrolled], minlength=len(table.cohorts))
    largest = np.argsort(-sizes, kind="stable")[:MAX_COHORT_COUNT]
    keys: list[CohortKey] = [*(table.cohorts[code] for code in largest), None]
    key_indices = np.full(len(sizes), len(largest), np.uint8)
    key_indices[largest] = np.arange(len(largest))
    room_types = [key and key[0] for key in keys]
    codes = np.array([room_types.index(room_type) for room_type in room_types])
    return keys, Groups(key_indices.take(table.cohort_codes), codes)


def _tally_sites(table: SiteTable, previous: SiteTable, level: int) -> dict[CohortKey, Tally]:
    keys, groups = group_sites(table)
    is_present, sum_values = table.is_participating, groups.sum_values
    # Below level 5, a tally has no field for absent sites.
    is_known = table.select_known_sites() if level >= FEATURE_LEVEL_0_4_0 else is_present
    gains, errors = table.summaries["gain"], table.summaries["error"]
    is_measured, has_error = is_known & ~np.isnan(gains), is_known & ~np.isnan(errors)
    has_status = table.select_sites(lambda profile: profile.status != "")

    def count_modes(is_selected: Mask, *modes: str) -> Floats:
        return sum_values(is_selected & table.select_sites(lambda profile: profile.mode in modes))

    columns = {
        "enrolled_count": sum_values(is_present | table.sites.has_token),
        "participating_count": sum_values(is_present),
        "measured_count": sum_values(is_measured),
        "helped_count": sum_values(is_known & (gains > 0)),
        "hurt_count": sum_values(is_known & (gains < 0)),
        "unlabelled_count": sum_values(
            is_known & ~is_measured & (table.summaries["class_mask"] == 0)
        ),
        "shadow_count": count_modes(is_known, "shadow"),
        "fallback_count": count_modes(is_known, "fallback"),
        "device_fault_count": count_modes(is_present, *DEVICE_FAULTS),
        "gain_sum": sum_values(is_measured, gains),
        "squared_gain_sum": sum_values(is_measured, gains * gains),
        "error_count": sum_values(has_error),
        "error_sum": sum_values(has_error, errors),
        "rated_count": sum_values(is_known & (has_error | has_status)),
        "unreliable_count": sum_values(is_known & select_unreliable_sites(table)),
    }
    previous_scores, previous_gains = _find_previous_values(table, previous)
    # An absent site counts as unchanged, and adds its whole change when it returns.
    is_paired = (is_known | table.is_recent) & ~np.isnan(gains - previous_gains)
    changes = sum_values(is_paired, gains - previous_gains)
    columns |= {
        "gain_change": changes,
        "change_weight_sum": changes**2,
        "weighted_site_count_sum": changes**2 * sum_values(is_paired),
    }
    if level >= FEATURE_LEVEL_0_4_0:
        estimator, is_absent = GainEstimator(table, groups), is_known & ~is_present
        estimates = estimator.sum_estimates()
        change_sums = estimator.sum_changes(previous_scores, previous_gains)
        columns |= {
            "absent_count": sum_values(is_absent),
            "absent_measured_count": sum_values(is_absent & is_measured),
            "absent_helped_count": sum_values(is_absent & (gains > 0)),
            "absent_hurt_count": sum_values(is_absent & (gains < 0)),
            "bias_margin_sum": estimator.sum_own_bias_margins(),
            "estimated_count": estimates.site_counts,
            "estimated_gain_sum": estimates.gains,
            "estimated_squared_margin_sum": estimates.squared_margins,
            "estimated_bias_margin_sum": estimates.bias_margins,
            "estimated_change_sum": change_sums.changes,
            "shift_sum": change_sums.shifts,
            "squared_shift_sum": change_sums.squared_shifts,
        }
    return {
        key: _add_fields(Tally(1), {name: column[index] for name, column in columns.items()})
        for index, key in enumerate(keys)
    }


def _add_expired_sites(
    tallies: dict[CohortKey, Tally], table: SiteTable, previous: SiteTable, stored: Period
) -> dict[CohortKey, Tally]:
    """Add the absent sites whose uploads had expired before this node started.

    Their sums are the part of `stored` that the sites of `previous` do not explain.
    """
    is_expired = table.sites.has_token & (table.sites.latest_rounds > 0)
    if not (is_expired := is_expired & ~table.select_known_sites()).any():
        return tallies
    keys, groups = group_sites(table)
    totals, explained = stored.get_tallies(), _tally_sites(previous, previous, FEATURE_LEVEL_0_4_0)
    for key, expired_count in zip(keys, groups.sum_values(is_expired), strict=True):
        total, part = totals.get(key, Tally()), explained.get(key, Tally())
        if (missing_count := total.known_count - part.known_count) > 0:
            share = min(expired_count / missing_count, 1)
            rest = {x: share * (getattr(total, x) - getattr(part, x)) for x in _CARRIED_FIELDS}
            if rest["estimated_count"] <= 0:
                rest = {name: value for name, value in rest.items() if "estimated" not in name}
            absent = {f"absent_{name}": rest[name] for name in _CARRIED_FIELDS[:3]}
            tallies[key] = _add_fields(
                tallies[key], rest | absent | {"absent_count": share * missing_count}
            )
    return tallies


def _add_fields(tally: Tally, values: Mapping[str, float]) -> Tally:
    """Each field keeps its type."""
    fields = tally._asdict()
    for name, value in values.items():
        fields[name] += round(value) if isinstance(fields[name], int) else float(value)
    return Tally(**fields)


def _find_previous_values(table: SiteTable, previous: SiteTable) -> tuple[NDArray[np.void], Floats]:
    """Return the scores and the gain that each site of `table` has in `previous`."""
    rows = match_rows(previous.sites.site_ids, table.sites.site_ids)
    # A table that is built late has the later upload of a site that was absent from its round.
    is_later = ~previous.is_participating & (previous.sites.latest_rounds > previous.round)
    # Row -1 selects the appended value.
    rows[np.append(is_later, False)[rows]] = -1
    scores = np.concatenate([previous.scores, create_unknown_scores(1)])
    return scores[rows], np.append(previous.summaries["gain"], np.nan)[rows]
