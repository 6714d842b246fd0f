"""Lists the sites whose labels would help the fleet most.

Each visit goes to the cohort with the most sites that need labels for each site that has them, and
there to the site with the fewest labelled counts. Sites with open label requests come first,
because answering those needs no staged visit. journal/labelling-rule.md has the measurements.
"""

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.reports import LabellingVisit
from protoblend.reporting.site_table import SiteTable
from protoblend.rounds.index import Rows

VISIT_COUNT = 20
# A count with under this share of the most common one's holders may come from wrong tags.
_MIN_HOLDER_SHARE = 0.25
# A room type without labels is assumed to hold up to this count.
_DEFAULT_MAX_COUNT = 4
# Labels from these devices would be wrong.
_UNUSABLE_MODES = ("duplicate", "stuck", "no_data")

_ClassMasks = NDArray[np.uint32]


def plan_visits(table: SiteTable) -> list[LabellingVisit]:
    """Plan for the sites of the last day, each visit as if the earlier ones had been made."""
    # Without a space, the upload has expired, and the site's labels are unknown.
    is_usable = table.select_sites(
        lambda item: item.space != "" and item.mode not in _UNUSABLE_MODES
    )
    rows = np.flatnonzero(table.is_recent & ~table.sites.is_excluded & is_usable)
    if not len(rows):
        return []
    is_moved = table.select_sites(lambda profile: profile.mode == "moved")[rows]
    labelled = table.summaries["class_mask"][rows] * ~is_moved
    expected = _estimate_counts(table, rows, labelled)
    label_counts = np.bitwise_count(labelled & expected)
    needs_labels = 2 * label_counts < np.bitwise_count(expected)
    request_counts = table.scores["open_request_count"][rows] * ~is_moved
    ranks = label_counts + CLASS_COUNT * (request_counts == 0)
    groups = _group_sites(table, rows)
    site_counts = np.bincount(groups)
    initial_counts = np.bincount(groups[~needs_labels], minlength=len(site_counts))
    labelled_counts = initial_counts.copy()

    visits: list[LabellingVisit] = []
    while len(visits) < VISIT_COUNT and needs_labels.any():
        scores = (site_counts - labelled_counts) / (labelled_counts + 1)
        group = int(scores.argmax())
        candidates = np.flatnonzero(needs_labels & (groups == group))
        index = candidates[ranks[candidates].argmin()]
        # A node does not know a room's capacity. Stopping at the highest count that the fleet has
        # labelled would leave the counts above it unlabelled for ever.
        missing = ~int(labelled[index])
        state = "It has few labels" if labelled[index] else "It has no labels"
        visits.append(
            LabellingVisit(
                table.get_site_id(rows[index]),
                *table.get_cohort(rows[index]),
                counts=tuple(count for count in range(CLASS_COUNT) if missing >> count & 1),
                score=round(float(scores[group]), 3),
                reason=f"{'Its device was moved' if is_moved[index] else state}. Labelled sites in "
                f"its cohort: {initial_counts[group]:,} of {site_counts[group]:,}",
                open_request_count=int(request_counts[index]),
            )
        )
        needs_labels[index] = False
        labelled_counts[group] += 1
    return visits


def _group_sites(table: SiteTable, rows: Rows) -> Rows:
    """Number the pairs of a cohort and a space, because spaces share nothing."""
    spaces = table.number_profiles(lambda profile: profile.space)
    keys = spaces[rows] * len(table.cohorts) + table.cohort_codes[rows]
    return np.searchsorted(np.unique(keys, return_counts=True)[0], keys)


def _estimate_counts(table: SiteTable, rows: Rows, labelled: _ClassMasks) -> _ClassMasks:
    """Return the counts that occur at each site, judging by the labels of its room type."""
    codes: dict[str, int] = {}
    cohort_rooms = np.array([codes.setdefault(cohort[0], len(codes)) for cohort in table.cohorts])
    rooms = cohort_rooms[table.cohort_codes[rows]]
    holder_rooms, masks = rooms[labelled > 0], labelled[labelled > 0]
    counts = np.arange(1, CLASS_COUNT, dtype=np.uint32)
    holder_counts = np.array(
        [np.bincount(holder_rooms, masks >> n & 1, len(codes)) for n in counts]
    )
    is_common = holder_counts > _MIN_HOLDER_SHARE * holder_counts.max(axis=0)
    max_counts = (counts[:, None] * is_common).max(axis=0)
    max_counts[max_counts == 0] = _DEFAULT_MAX_COUNT
    expected: _ClassMasks = (np.uint32(2) << max_counts) - np.uint32(1)
    return expected.take(rooms)
