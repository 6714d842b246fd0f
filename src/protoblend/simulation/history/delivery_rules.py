"""Rules for the versions that one site received, and for how long it waited."""

import bisect
import itertools
from collections.abc import Iterator, Sequence

from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.rounds import RoundSettings
from protoblend.simulation.history.records import MALFORMED_ANSWER, Header
from protoblend.simulation.history.site_history import SiteHistory
from protoblend.simulation.history.timeline import Timeline
from protoblend.simulation.history.upload_rules import find_unanswered_uploads, may_have_expired
from protoblend.simulation.history.violations import BLEND_DEADLINE_SECONDS, Finding, Rule

# A driver sends only valid, authorized requests.
_UNEXPECTED_STATUSES = frozenset({400, 401, 403, 405, 413, 415, 422})


def check_answer_types(site: SiteHistory) -> Iterator[Finding]:
    for exchange in site.exchanges:
        if exchange.status in _UNEXPECTED_STATUSES or (
            exchange.code == MALFORMED_ANSWER and exchange.status < 500
        ):
            yield Rule.UNEXPECTED_ANSWER, site.describe_exchange(exchange)


def check_versions(
    site: SiteHistory, timeline: Timeline, settings: RoundSettings
) -> Iterator[Finding]:
    """Check that each answer has the latest round that was known to be closed at its request."""
    exchanges = [exchange for exchange in site.exchanges if exchange.kind == "blend"]
    received = sorted(
        (exchange.finished_at, exchange.answer_round)
        for exchange in exchanges
        if exchange.is_success
    )
    highest_versions = [0, *itertools.accumulate((version for _, version in received), max)]
    site_rounds, retention_rounds = [0, *site.effective_digests], settings.upload_retention_rounds
    for exchange in exchanges:
        open_round = max(timeline.get_open_round(exchange.started_at), 1)
        expected = site_rounds[bisect.bisect_left(site_rounds, open_round) - 1]
        previous = highest_versions[bisect.bisect_left(received, (exchange.started_at, 0))]
        version = exchange.answer_round
        findings: list[Finding] = []
        if exchange.is_success and exchange.answer_site_id != site.site_id:
            findings.append((Rule.WRONG_BLEND, f"the blend is for site {exchange.answer_site_id}"))
        elif exchange.is_success:
            # One answer can break both rules, and neither may hide the other.
            if version < previous or version <= exchange.round:
                detail = f"version {version} follows version {max(previous, exchange.round)}"
                findings.append((Rule.VERSION_REGRESSION, detail))
            if version < expected:
                detail = f"version is {version} and round {expected} was closed"
                findings.append((Rule.STALE_BLEND, detail))
            if not findings and not _may_have_joined(site, version, timeline):
                findings.append((Rule.WRONG_BLEND, f"the site has no receipt in round {version}"))
        elif exchange.status in (204, 404) and expected > exchange.round:
            findings.append((Rule.STALE_BLEND, f"the site took part in closed round {expected}"))
        elif exchange.code == ErrorCode.BLEND_EXPIRED and not (
            expected
            and may_have_expired(expected, retention_rounds, timeline)
            and not timeline.is_unclosed_after(
                expected + retention_rounds - 1, exchange.finished_at
            )
        ):
            findings.append((Rule.FALSE_NEGATIVE, f"round {expected} is within retention"))
        for rule, detail in findings:
            yield rule, f"{site.describe_exchange(exchange)}, but {detail}"

    for earlier, later in itertools.pairwise(site.blend_operations):
        if later.round < earlier.round:
            detail = f"the client returned version {later.round} after version {earlier.round}"
            yield Rule.VERSION_REGRESSION, f"site {site.site_id}: {detail}"


def _may_have_joined(site: SiteHistory, round_number: int, timeline: Timeline) -> bool:
    return round_number in site.effective_digests or any(
        key[0] == round_number for key, _ in find_unanswered_uploads(site, timeline)
    )


def check_deadlines(site: SiteHistory, timeline: Timeline, header: Header) -> Iterator[Finding]:
    """Check that blends and receipts arrived within 60 s of uninterrupted reachability."""
    interruptions = sorted([*header.outages, *site.offline_periods])
    for round_number, delivered_at in site.get_delivery_times().items():
        if round_number > header.last_round:
            continue
        closed_at = timeline.get_close_time(round_number)
        deadline = _compute_deadline(closed_at, interruptions)
        subject = f"site {site.site_id}: the blend of round {round_number}"
        if deadline < min(delivered_at, header.finished_at):
            delay_seconds = min(delivered_at, header.finished_at) - closed_at
            yield Rule.LATE_BLEND, f"{subject} was missing {delay_seconds:.1f} s after the close"
        elif delivered_at > header.finished_at:
            yield Rule.INCONCLUSIVE, f"{subject} had not arrived when the run ended"
    for operation in site.operations:
        deadline = _compute_deadline(operation.started_at, interruptions)
        if operation.kind in ("upload", "reconnect_upload") and operation.finished_at > deadline:
            delay_seconds = operation.finished_at - operation.started_at
            detail = f"an upload at {operation.started_at:.3f} had no receipt {delay_seconds:.1f} s"
            yield Rule.LATE_RECEIPT, f"site {site.site_id}: {detail} later"


def _compute_deadline(start: float, interruptions: Sequence[tuple[float, float]]) -> float:
    """Return the end of the first 60 s from `start` that overlap none of the sorted periods."""
    for interrupted_at, resumed_at in interruptions:
        if interrupted_at < start + BLEND_DEADLINE_SECONDS:
            start = max(start, resumed_at)
    return start + BLEND_DEADLINE_SECONDS
