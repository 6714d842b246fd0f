"""What a viewer gets in place of a response that shows a site's labels.

The classes and sample counts of a hotel room say which occupancy it has just labelled. So do the
peers of a blend, the counts that a visit should label, and the figures of a very small cohort.
"""

import itertools

import msgspec

from protoblend.protocol.admin import SiteExplanation
from protoblend.protocol.reports import BEST_VISIT_COUNT, MIN_ANONYMOUS_SITE_COUNT, FleetReport
from protoblend.protocol.uploads import REQUESTS_TAG, SCORES_TAG
from protoblend.reporting.dashboard.messages import FleetStatus, HeatMap

_LABEL_TAGS = REQUESTS_TAG, SCORES_TAG


def redact_explanation(explanation: SiteExplanation) -> SiteExplanation:
    """Only the fields that are named here reach a viewer."""
    return SiteExplanation(
        site=explanation.site,
        # An upload without prototypes has so few variants that its digest reveals its tags.
        receipts=[msgspec.structs.replace(item, digest="") for item in explanation.receipts],
        strategy=explanation.strategy,
        space=explanation.space,
        tags={name: value for name, value in explanation.tags.items() if name not in _LABEL_TAGS},
        is_redacted=True,
    )


def redact_fleet(status: FleetStatus) -> FleetStatus:
    """Leave small cohorts out of the heat map, where each class of a site has its own weight."""
    if status.summary is None:
        return status
    heat_map = status.summary.heat_map
    is_kept = [cohort.site_count >= MIN_ANONYMOUS_SITE_COUNT for cohort in heat_map.cohorts]
    cohorts = []
    for cohort in itertools.compress(heat_map.cohorts, is_kept):
        # The rest of a row would be the weight of the cohorts that are left out.
        shares = list(itertools.compress(cohort.shares, is_kept))
        shares = [share and round(share / sum(shares), 6) for share in shares]
        cohorts.append(msgspec.structs.replace(cohort, shares=shares))
    omitted_count = heat_map.omitted_cohort_count + is_kept.count(False)
    heat_map = HeatMap(cohorts, omitted_count, heat_map.site_count, is_rescaled=True)
    summary = msgspec.structs.replace(status.summary, heat_map=heat_map)
    return FleetStatus(status.newest_closed_round, summary)


def redact_report(report: FleetReport) -> FleetReport:
    """Visits lose their order too, which is by the number of labelled counts."""
    visits = [
        msgspec.structs.replace(
            visit, counts=(), score=0.0, reason="It needs labels", open_request_count=0
        )
        for visit in sorted(report.labelling_visits, key=lambda visit: visit.site_id)
    ]
    best_ids = sorted(visit.site_id for visit in report.labelling_visits[:BEST_VISIT_COUNT])
    return msgspec.structs.replace(report, labelling_visits=visits, best_visit_site_ids=best_ids)
