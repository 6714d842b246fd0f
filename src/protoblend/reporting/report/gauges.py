"""The newest summarized round as Prometheus gauges, for the fleet and by cohort.

Tags come from sites. So only the cohorts that are largest over the whole history get series: a
site that changes its tags in every round cannot create series without limit.
"""

from collections.abc import Iterator

from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from protoblend.control.consensus.follower import LogFollower
from protoblend.control.state.outcomes import OutcomeHistory, Tally, merge_periods
from protoblend.runtime.text import escape_text


class OutcomeCollector(Collector):
    def __init__(self, follower: LogFollower) -> None:
        self._follower = follower
        self._cached_round = 0
        self._metrics = build_metrics(OutcomeHistory())

    def collect(self) -> Iterator[Metric]:
        if self._follower.failure is None:
            history = self._follower.state.outcomes
            if history.newest_round != self._cached_round:
                self._cached_round, self._metrics = history.newest_round, build_metrics(history)
            yield from self._metrics


def build_metrics(history: OutcomeHistory) -> list[Metric]:
    fleet: dict[tuple[str, ...], Tally] = {(): Tally()}
    cohorts: dict[tuple[str, ...], Tally] = {}
    if history.rounds:
        fleet[()] = history.rounds[-1].compute_total()
        largest = dict(merge_periods(history.list_periods()).cohorts)
        for key, tally in history.rounds[-1].get_tallies().items():
            if key is not None and key in largest:
                cohorts[tuple(map(_escape_label, key))] = tally
    return [
        GaugeMetricFamily(
            "protoblend_summarized_round", "The newest round in the report.", history.newest_round
        ),
        GaugeMetricFamily(
            "protoblend_device_faults",
            "Sites that report a duplicate site ID, a moved device, or a stuck or silent sensor.",
            fleet[()].device_fault_count,
        ),
        *_build_families("fleet", [], fleet),
        *_build_families("cohort", ["room_type", "hardware"], cohorts),
    ]


def _build_families(
    scope: str, label_names: list[str], tallies: dict[tuple[str, ...], Tally]
) -> list[Metric]:
    sites = GaugeMetricFamily(
        f"protoblend_{scope}_sites",
        "Sites with a valid token, by their outcome in the newest summarized round.",
        labels=[*label_names, "outcome"],
    )
    gains = GaugeMetricFamily(
        f"protoblend_{scope}_gain",
        "Mean held-out MAE without blends minus with them, over the sites that report it.",
        labels=label_names,
    )
    estimated_gains = GaugeMetricFamily(
        f"protoblend_{scope}_estimated_gain",
        "The mean gain including the sites with too few labels to measure it.",
        labels=label_names,
    )
    errors = GaugeMetricFamily(
        f"protoblend_{scope}_error",
        "Mean held-out MAE in people, over the sites that report it.",
        labels=label_names,
    )
    unreliable_sites = GaugeMetricFamily(
        f"protoblend_{scope}_unreliable_sites",
        "Sites whose counts are unreliable, by their last upload.",
        labels=label_names,
    )
    for labels, tally in tallies.items():
        measured_count = tally.measured_count - tally.absent_measured_count
        helped_count = tally.helped_count - tally.absent_helped_count
        hurt_count = tally.hurt_count - tally.absent_hurt_count
        for outcome, count in {
            "helped": helped_count,
            "hurt": hurt_count,
            "unchanged": measured_count - helped_count - hurt_count,
            "unmeasured": tally.participating_count - measured_count,
            "silent": tally.enrolled_count - tally.participating_count,
        }.items():
            sites.add_metric([*labels, outcome], count)
        if tally.measured_count:
            gains.add_metric(labels, tally.gain_sum / tally.measured_count)
        if tally.has_estimate:
            estimated_gains.add_metric(labels, tally.estimated_gain_sum / tally.estimated_count)
        if tally.error_count:
            errors.add_metric(labels, tally.error_sum / tally.error_count)
        if tally.rated_count:
            unreliable_sites.add_metric(labels, tally.unreliable_count)
    return [sites, gains, estimated_gains, errors, unreliable_sites]


def _escape_label(tag: str) -> str:
    """Escape backslashes too, so that distinct tags never become one series."""
    return escape_text(tag.replace("\\", "\\\\"))
