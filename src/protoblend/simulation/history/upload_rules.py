"""Rules for one site's uploads and receipt lookups.

An answer constrains a request only if it arrived before that request started. Requests that overlap
in time may take effect in either order.
"""

from collections.abc import Iterator

from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.rounds import RoundSettings
from protoblend.simulation.history.records import NO_ANSWER, Exchange
from protoblend.simulation.history.site_history import Key, SiteHistory
from protoblend.simulation.history.timeline import Timeline
from protoblend.simulation.history.violations import Finding, Rule


def check_uploads(
    site: SiteHistory, timeline: Timeline, settings: RoundSettings
) -> Iterator[Finding]:
    """Check each answer to an upload or lookup, and that every outcome is known in the end."""
    for exchange in site.exchanges:
        if exchange.kind not in ("upload", "receipt"):
            continue
        if exchange.is_success:
            findings = _check_receipt(site, exchange, timeline)
        else:
            findings = _check_refusal(site, exchange, timeline, settings)
        for rule, reason in findings:
            yield rule, f"{site.describe_exchange(exchange)}, but {reason}"
    for round_number, sequence in sorted(_find_unresolved_keys(site)):
        detail = f"the outcome of round {round_number}, sequence {sequence} was never resolved"
        yield Rule.INCONCLUSIVE, f"site {site.site_id}: {detail}"


def _check_receipt(site: SiteHistory, exchange: Exchange, timeline: Timeline) -> Iterator[Finding]:
    digest = exchange.answer_digest
    answer_key = (exchange.answer_site_id, exchange.answer_round, exchange.answer_sequence)
    if answer_key != (site.site_id, *exchange.key):
        yield Rule.WRONG_RECEIPT, f"the receipt is for {answer_key}"
    if exchange.kind == "upload" and digest != exchange.upload_digest:
        yield Rule.WRONG_RECEIPT, f"the receipt has digest {digest.hex()}, not that of the upload"

    first = site.acknowledgements[exchange.key]
    if digest != first.answer_digest:
        yield Rule.TWO_CONTENTS_FOR_KEY, f"{first.node_url} acknowledged other content"
    elif exchange.status == 201 and first.finished_at < exchange.started_at:
        yield Rule.RESEND_NOT_IDEMPOTENT, f"it was acknowledged at {first.finished_at:.3f}"

    sent_at = site.first_send_times.get(exchange.key, {}).get(digest)
    if sent_at is None or sent_at > exchange.finished_at:
        yield Rule.PHANTOM_UPLOAD, f"content {digest.hex()} had not been sent for this key"
    elif exchange is first and timeline.get_open_round(sent_at) > exchange.round:
        yield Rule.CLOSED_ROUND_CHANGED, f"the round was closed when first sent at {sent_at:.3f}"


def _check_refusal(
    site: SiteHistory, exchange: Exchange, timeline: Timeline, settings: RoundSettings
) -> Iterator[Finding]:
    first = site.acknowledgements.get(exchange.key)
    is_winning_content = first is not None and first.answer_digest == exchange.upload_digest
    open_round = timeline.get_open_round(exchange.started_at)
    match exchange.code:
        case ErrorCode.RECEIPT_NOT_FOUND if first and first.finished_at < exchange.started_at:
            yield Rule.LOST_UPLOAD, f"it was acknowledged at {first.finished_at:.3f}"
        case ErrorCode.RECEIPT_NOT_FOUND if first and open_round > exchange.round:
            yield Rule.FALSE_NEGATIVE, "the round was closed and a later answer had a receipt"
        case ErrorCode.ROUND_CLOSED | ErrorCode.SEQUENCE_CONFLICT if is_winning_content:
            yield Rule.FALSE_NEGATIVE, "this refusal is final and the same content has a receipt"
        case ErrorCode.SEQUENCE_CONFLICT if not _has_other_content(site, exchange):
            yield Rule.FALSE_NEGATIVE, "no other content had been sent for this key"
        case ErrorCode.SEQUENCE_CONFLICT if first is None and _was_reported_absent(site, exchange):
            yield Rule.FALSE_NEGATIVE, "a later lookup found no receipt for this key"
        case ErrorCode.ROUND_NOT_OPEN if open_round >= exchange.round:
            yield Rule.FALSE_NEGATIVE, f"round {open_round} had already opened"
        case ErrorCode.RECEIPT_EXPIRED if not may_have_expired(
            exchange.round, settings.receipt_retention_rounds, timeline
        ):
            yield Rule.LOST_UPLOAD, f"retention is {settings.receipt_retention_rounds} rounds"


def find_unanswered_uploads(site: SiteHistory, timeline: Timeline) -> set[tuple[Key, bytes]]:
    """Return (key, digest) of each upload without a receipt that the cluster may have committed.

    Its request got no answer or a server error, was sent before its round was known to be closed,
    and no final answer denies it.
    """
    keys = site.first_send_times.keys() - site.acknowledgements.keys()
    uploads, denied_uploads, denied_keys = set(), set(), set()
    for exchange in site.exchanges if keys else ():
        if exchange.kind not in ("upload", "receipt") or exchange.key not in keys:
            continue
        is_closed = timeline.get_open_round(exchange.started_at) > exchange.round
        is_unanswered = exchange.status == NO_ANSWER or exchange.status >= 500
        if exchange.code == ErrorCode.ROUND_CLOSED or (
            exchange.code == ErrorCode.RECEIPT_NOT_FOUND and is_closed
        ):
            denied_keys.add(exchange.key)
        elif exchange.code == ErrorCode.SEQUENCE_CONFLICT:
            denied_uploads.add((exchange.key, exchange.upload_digest))
        elif exchange.kind == "upload" and is_unanswered and not is_closed:
            uploads.add((exchange.key, exchange.upload_digest))
    return {(key, digest) for key, digest in uploads - denied_uploads if key not in denied_keys}


def may_have_expired(round_number: int, retention_rounds: int, timeline: Timeline) -> bool:
    """Return whether `retention_rounds` later rounds had opened by the end of the history."""
    return timeline.get_close_time(round_number + retention_rounds - 1) < float("inf")


def _has_other_content(site: SiteHistory, exchange: Exchange) -> bool:
    return any(
        digest != exchange.upload_digest and sent_at < exchange.finished_at
        for digest, sent_at in site.first_send_times.get(exchange.key, {}).items()
    )


def _was_reported_absent(site: SiteHistory, conflict: Exchange) -> bool:
    return any(
        exchange.code == ErrorCode.RECEIPT_NOT_FOUND
        and exchange.key == conflict.key
        and exchange.started_at > conflict.finished_at
        for exchange in site.exchanges
    )


def _find_unresolved_keys(site: SiteHistory) -> set[Key]:
    """Return the keys with no receipt and no conclusive answer after their first upload."""
    conclusive_codes = (
        ErrorCode.ROUND_CLOSED,
        ErrorCode.RECEIPT_NOT_FOUND,
        ErrorCode.RECEIPT_EXPIRED,
    )
    unresolved = site.first_send_times.keys() - site.acknowledgements.keys()
    return unresolved - {
        exchange.key
        for exchange in site.exchanges
        if exchange.key in unresolved
        and exchange.code in conclusive_codes
        and exchange.started_at >= min(site.first_send_times[exchange.key].values())
    }
