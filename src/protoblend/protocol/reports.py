"""The outcome report: whether sharing helps, for which cohorts, and whether that is changing.

A gain is a site's held-out MAE without blends minus that with them, in people. Each site counts
once for each round, and an absent site counts with its last upload.
"""

from typing import Literal

import msgspec

from protoblend.protocol.limits import CLASS_COUNT

DEFAULT_REPORT_SECONDS = 7 * 86400
# The counts of a site with a higher held-out MAE, in people, are unreliable.
MAX_RELIABLE_ERROR = 2.0
# The estimated gain and the blend weights of fewer sites would show how each is labelled.
MIN_ANONYMOUS_SITE_COUNT = 5
# The labelling visits that the short form of a report lists.
BEST_VISIT_COUNT = 10

Verdict = Literal["helping", "hurting", "unclear", "unmeasured"]
Trend = Literal["improving", "worsening", "steady", "unknown"]
# No label above 0; too few to measure a gain; enough; the site counts without a blend;
# and the total, which only `protoblend report --by-labels` adds.
LabelGroupName = Literal["none", "few", "many", "no_blend", "all"]


class Outcome(msgspec.Struct, kw_only=True):
    """Some sites over some rounds. A ratio is None if its denominator is 0."""

    # Means over the rounds: sites with a valid token, with an upload, and with a reported gain.
    # Those of the cohorts add up to the fleet's.
    enrolled_site_count: float
    participating_site_count: float
    measured_site_count: float
    participation: float | None
    # The mean gain of the measured sites, and the half-width of its 95% confidence interval.
    gain: float | None
    gain_margin: float | None
    # Shares of the sites that have uploaded. These four add up to 1.
    helped_share: float | None
    hurt_share: float | None
    unchanged_share: float | None
    unmeasured_share: float | None
    # The share that are unmeasured and upload no class.
    unlabelled_share: float | None
    # Shares that count without their blends.
    shadow_share: float | None
    fallback_share: float | None
    # The share of the participating sites that report a fault of their device.
    device_fault_share: float | None
    # The mean held-out MAE of the sites that report one, in people.
    error: float | None = None
    # Of the sites that report an error or a status, the share whose counts are unreliable.
    unreliable_share: float | None = None
    # The mean gain including sites with too few labels to measure it, and its 95% margin.
    estimated_gain: float | None = None
    estimated_gain_margin: float | None = None


class PeriodOutcome(Outcome, kw_only=True):
    """One round, or the rounds of one UTC hour or day."""

    # When the first and the last round closed, in Unix seconds.
    first_closed_at: float
    last_closed_at: float
    first_round: int
    last_round: int
    round_count: int


class GroupOutcome(Outcome, kw_only=True):
    """The fleet or one cohort over the report's rounds. Shares and estimates are the latest."""

    # `other` pools the smallest cohorts. The tags are empty unless a cohort's sites have them.
    scope: Literal["fleet", "cohort", "other"]
    room_type: str
    hardware: str
    # Both judge the estimated gain or, without one, the measured gain.
    verdict: Verdict
    trend: Trend
    # The gain of the later half of the rounds minus that of the earlier half.
    gain_change: float | None
    history: list[PeriodOutcome]
    # The sites in the report's last round. None from a node of version 0.2.0.
    site_count: int | None = None
    # The sites that `estimated_gain` covers, and by how much it changed over the report's rounds.
    estimated_site_count: int = 0
    estimated_gain_change: float | None = None

    def get_judged_gain(self) -> tuple[float | None, float | None, float | None]:
        """Return the gain, margin and change behind `verdict` and `trend`."""
        if self.estimated_gain is None:
            return self.gain, self.gain_margin, self.gain_change
        return self.estimated_gain, self.estimated_gain_margin, self.estimated_gain_change


class LabelGroup(msgspec.Struct, frozen=True):
    """The sites with one amount of labels, in the newest summarized round."""

    labels: LabelGroupName
    site_count: int
    gain: float
    gain_margin: float
    # The mean MAE with blends, in people.
    error: float | None


class LabellingVisit(msgspec.Struct, frozen=True, omit_defaults=True):
    """A site to label, assuming that the visits before it in an admin's list are made."""

    site_id: str
    room_type: str
    hardware: str
    # The occupancy counts to label as far as the room holds them, ascending. Empty for a viewer.
    counts: tuple[int, ...]
    # The expected benefit to the fleet. Only the ratio of two scores has a meaning.
    score: float
    reason: str
    # The requests that `protoblend site label-requests` prints there. Needs feature level 5.
    open_request_count: int = 0


class UnreliableSite(msgspec.Struct, frozen=True):
    site_id: str
    room_type: str
    hardware: str
    reason: str


class FleetReport(msgspec.Struct, kw_only=True):
    # The answer in plain sentences. They can contain tags, which are untrusted text.
    summary: list[str]
    round_count: int
    # The newest summarized round. It may precede the period.
    newest_round: int | None
    fleet: GroupOutcome
    # By descending size.
    cohorts: list[GroupOutcome]
    # These three cover the sites that uploaded in the day before the newest round closed.
    labelling_visits: list[LabellingVisit]
    # At most 20: faulty devices first, then by descending error.
    unreliable_sites: list[UnreliableSite] = []
    unreliable_site_count: int = 0
    # The parts of `fleet.estimated_gain`.
    label_groups: list[LabelGroup] = []
    # A viewer's `labelling_visits` are sorted by site id. These are the best 10 of them, sorted
    # likewise. Empty for an admin, and from a node of release 0.4.0 or earlier.
    best_visit_site_ids: list[str] = []


def format_cohort(room_type: str, hardware: str) -> str:
    return " on ".join(filter(None, [room_type, hardware])) or "untagged sites"


def format_ranges(numbers: tuple[int, ...]) -> str:
    """Return ascending `numbers` with consecutive ones joined, such as `0 to 3, 7, 9 to full`."""
    starts = [number for number in numbers if number - 1 not in numbers]
    ends = [number for number in numbers if number + 1 not in numbers]
    pairs = zip(starts, ends, strict=True)
    return ", ".join(
        f"{start} to {end if end < CLASS_COUNT - 1 else 'full'}" if start < end else str(start)
        for start, end in pairs
    )
