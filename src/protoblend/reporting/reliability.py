"""Finds the sites whose counts are unreliable, by their own status or by their held-out error."""

import numpy as np

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.reports import MAX_RELIABLE_ERROR
from protoblend.reporting.site_table import Mask, SiteTable
from protoblend.reporting.site_tags import DEVICE_FAULTS
from protoblend.rounds.index import Rows

# By the value of `STATUS_TAG`. Any other value but "ok" is unreliable too.
_REASONS = {"uncalibrated": "It has too few labels to calibrate its counts", **DEVICE_FAULTS}
_RELIABLE_STATUSES = "", "ok"


def select_unreliable_sites(table: SiteTable) -> Mask:
    has_reason = table.select_sites(lambda profile: profile.status not in _RELIABLE_STATUSES)
    has_reason[list(table.stored_reasons)] = True
    return has_reason | (table.summaries["error"] > MAX_RELIABLE_ERROR)


def rank_unreliable_sites(table: SiteTable) -> Rows:
    """Return those of the last day: faulty devices first, then by descending error."""
    rows = np.flatnonzero(table.is_recent & select_unreliable_sites(table))
    is_faulty = table.select_sites(lambda profile: profile.status in DEVICE_FAULTS)[rows]
    errors = np.where(is_faulty, np.inf, table.summaries["error"][rows])
    # These were among the fleet's worst, so they follow the faulty devices, in their stored order.
    for rank, row in enumerate(reversed(table.stored_reasons)):
        errors[np.searchsorted(rows, row)] = CLASS_COUNT + rank
    return rows[np.argsort(-errors, kind="stable")]


def describe_unreliable_site(table: SiteTable, row: int) -> str:
    error, status = table.summaries["error"][row], table.get_profile(row).status
    reasons = (
        None if status in _RELIABLE_STATUSES else _REASONS.get(status, f"Its status is {status!r}"),
        f"Its held-out error is {error:.2f} people" if error > MAX_RELIABLE_ERROR else None,
    )
    return table.stored_reasons.get(row) or ". ".join(filter(None, reasons))
