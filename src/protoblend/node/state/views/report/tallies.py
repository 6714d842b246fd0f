"""Sums the outcomes of one round's sites by cohort."""

import numpy as np
from numpy.typing import NDArray

from protoblend.commit_log.outcomes import MAX_COHORT_COUNT, CohortKey, Period, Tally, store_tallies
from protoblend.node.state.views.reliability import select_unreliable_sites
from protoblend.node.state.views.site_table import Mask, SiteTable, match_rows
from protoblend.node.state.views.site_tags import DEVICE_FAULTS


def build_period(table: SiteTable, closed_at: float, previous: SiteTable | None = None) -> Period:
    """With `previous`, the table of the last summarized round, add the fields of level 4."""
    is_present = table.is_participating
    is_enrolled = is_present | table.sites.has_token
    sizes = np.bincount(table.cohort_codes[is_enrolled], minlength=len(table.cohorts))
    largest = np.argsort(-sizes, kind="stable")[:MAX_COHORT_COUNT]
    keys: list[CohortKey] = [*(table.cohorts[code] for code in largest), None]
    key_indices = np.full(len(sizes), len(largest), np.uint8)
    key_indices[largest] = np.arange(len(largest))
    groups = key_indices.take(table.cohort_codes)

    def count_sites(mask: Mask) -> list[int]:
        return list(map(int, np.bincount(groups[mask], minlength=len(keys))))

    def sum_values(mask: Mask, values: NDArray[np.float64]) -> list[float]:
        return list(map(float, np.bincount(groups[mask], values[mask], len(keys))))

    gains, errors = table.summaries["gain"], table.summaries["error"]
    has_error = is_present & ~np.isnan(errors)
    has_status = is_present & table.select_sites(lambda item: item.status != "")
    is_measured = is_present & ~np.isnan(gains)
    columns = zip(
        count_sites(is_enrolled),
        count_sites(is_present),
        count_sites(is_measured),
        count_sites(is_present & (gains > 0)),
        count_sites(is_present & (gains < 0)),
        count_sites(is_present & ~is_measured & (table.summaries["class_mask"] == 0)),
        count_sites(is_present & table.select_sites(lambda item: item.mode == "shadow")),
        count_sites(is_present & table.select_sites(lambda item: item.mode == "fallback")),
        count_sites(is_present & table.select_sites(lambda item: item.mode in DEVICE_FAULTS)),
        sum_values(is_measured, gains),
        sum_values(is_measured, gains * gains),
        count_sites(has_error),
        sum_values(has_error, errors),
        count_sites(has_error | has_status),
        count_sites(is_present & select_unreliable_sites(table)),
        strict=True,
    )
    tallies = dict(zip(keys, (Tally(1, *values) for values in columns), strict=True))
    if previous is not None:
        changes = gains - _find_previous_gains(table, previous)
        # An absent site counts as unchanged, and adds its whole change when it returns.
        is_paired = table.is_recent & ~np.isnan(changes)
        sums = zip(keys, sum_values(is_paired, changes), count_sites(is_paired), strict=True)
        for key, change, site_count in sums:
            has_gain = tallies[key].measured_count > 0
            tallies[key] = tallies[key]._replace(
                unmeasured_round_count=int(not has_gain),
                paired_round_count=1,
                gain_change=change,
                cumulative_change_sum=change if has_gain else 0.0,
                change_weight_sum=change * change,
                weighted_site_count_sum=change * change * site_count,
            )
    cohorts = store_tallies({key: tally for key, tally in tallies.items() if tally.enrolled_count})
    return Period(table.round, table.round, 1, closed_at, closed_at, cohorts)


def _find_previous_gains(table: SiteTable, previous: SiteTable) -> NDArray[np.float64]:
    rows = match_rows(previous.sites.site_ids, table.sites.site_ids)
    # A table that is built late has the later upload of a site that was absent from its round.
    is_later = ~previous.is_participating & (previous.sites.latest_rounds > previous.round)
    # Row -1 selects the appended NaN.
    return np.append(np.where(is_later, np.nan, previous.summaries["gain"]), np.nan)[rows]
