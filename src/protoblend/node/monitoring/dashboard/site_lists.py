"""Sorts one closed round's sites into the categories that need an operator's attention."""

import contextlib
import math
from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple

from protoblend.commit_log.registry import SiteRecord
from protoblend.node.monitoring.dashboard.heat_map import get_cohort_tags
from protoblend.node.monitoring.dashboard.messages import SiteCategory, SiteRow
from protoblend.node.monitoring.dashboard.site_checks import SiteMeasures, find_suspects
from protoblend.protocol.uploads import GAIN_TAG, MODE_TAG, Upload


class Enrollment(NamedTuple):
    """Copies of the state's fields, which a thread may read."""

    sites: dict[str, SiteRecord]
    latest_rounds: dict[str, int]
    open_round_site_ids: set[str]
    excluded_site_ids: set[str]


def build_site_lists(
    enrollment: Enrollment, uploads: Mapping[str, Upload], measures: Mapping[str, SiteMeasures]
) -> dict[SiteCategory, list[SiteRow]]:
    # The order of `uploads` is the same on every node, unlike that of `measures`.
    measured = [measures[site_id] for site_id in uploads if site_id in measures]
    details: dict[SiteCategory, dict[str, str]] = {
        "suspect": find_suspects(measured, uploads),
        "silent": _find_silent_sites(enrollment, uploads),
        "isolated": {
            site.site_id: "No site is similar enough, so its blend is empty"
            if uploads[site.site_id].classes
            else "It has no labels, and no peer has its tags"
            for site in measured
            if not site.has_peer
        },
        "fallback": _find_sites_in_mode("fallback", uploads),
        "shadow": _find_sites_in_mode("shadow", uploads),
        "excluded": dict.fromkeys(sorted(enrollment.excluded_site_ids), "It is nobody's peer"),
    }

    def create_row(site_id: str, detail: str) -> SiteRow:
        tags = get_cohort_tags(uploads[site_id]) if site_id in uploads else ("", "")
        return SiteRow(site_id, *tags, detail)

    return {
        category: [create_row(*site) for site in sites.items()]
        for category, sites in details.items()
    }


def _find_silent_sites(enrollment: Enrollment, uploads: Mapping[str, Upload]) -> dict[str, str]:
    """Return the sites with a valid token and no upload since the round opened, newest first."""
    site_ids_by_round: dict[int, list[str]] = defaultdict(list)
    for site_id, site in enrollment.sites.items():
        if not (site.revoked or site_id in uploads or site_id in enrollment.open_round_site_ids):
            site_ids_by_round[enrollment.latest_rounds.get(site_id, 0)].append(site_id)
    details: dict[str, str] = {}
    for number in sorted(site_ids_by_round, reverse=True):
        detail = f"Its last upload was in round {number}" if number else "It has never uploaded"
        details |= dict.fromkeys(site_ids_by_round[number], detail)
    return details


def _find_sites_in_mode(mode: str, uploads: Mapping[str, Upload]) -> dict[str, str]:
    """Return the sites that report `mode`, by ascending gain."""
    gains = {
        site_id: _parse_gain(upload)
        for site_id, upload in uploads.items()
        if upload.tags.get(MODE_TAG) == mode
    }
    return {
        site_id: _describe_gain(gains[site_id]) for site_id in sorted(gains, key=gains.__getitem__)
    }


def _parse_gain(upload: Upload) -> float:
    """Return infinity if the site reports no number."""
    with contextlib.suppress(KeyError, ValueError):
        if math.isfinite(gain := float(upload.tags[GAIN_TAG])):
            return gain
    return math.inf


def _describe_gain(gain: float) -> str:
    if gain == math.inf:
        return "It reports no gain yet"
    return f"Blends {'lower' if gain >= 0 else 'raise'} its held-out MAE by {abs(gain):.3g}"
