"""Prints the report of a simulation."""

from typing import TYPE_CHECKING

from protoblend.cli.output import format_count, print_line, print_table

if TYPE_CHECKING:
    from protoblend.simulation.history.report import HistoryReport, Latency

_LATENCY_HEADERS = ("P50 (S)", "P99 (S)", "MAX (S)")


def print_report(report: "HistoryReport") -> None:
    print_table(
        ("ROUND", "STRATEGY", "SITES", "RECEIPTS", "BLENDS CHECKED", *_LATENCY_HEADERS),
        [
            (
                row.round,
                row.strategy,
                row.site_count,
                row.receipt_count,
                row.checked_blend_count,
                *_format_latency(row.close_to_blend),
            )
            for row in report.rounds
        ],
    )
    print_counting_errors(report)
    print_latencies(report)
    refusals = ", ".join(f"{code} {count:,}" for code, count in report.refusal_counts.items())
    driver = report.driver
    print_line()
    print_line(
        f"Requests: {report.request_count:,}, at most {report.peak_requests_per_second:,} in one "
        f"second. Refused or unanswered: {refusals or 'none'}."
    )
    print_line(
        f"Busiest of {driver.process_count} driver processes: {driver.cpu_utilization:.0%} of a "
        f"core, {driver.peak_memory_bytes / 2**20:,.0f} MiB, event loop lag p99 "
        f"{driver.loop_lag_p99_seconds * 1000:.0f} ms and maximum "
        f"{driver.loop_lag_max_seconds * 1000:.0f} ms."
    )
    print_verdict(report)


def print_counting_errors(report: "HistoryReport") -> None:
    if not report.counting_errors:
        return
    has_fedapa = report.counting_errors[-1].with_fedapa is not None
    print_line()
    print_line(
        "Mean absolute error, in people. A site without labels or a blend gets its best constant:"
    )
    print_table(
        ("ROOM TYPE", "NO SHARING", *["FEDAPA"] * has_fedapa, report.rounds[-1].strategy.upper()),
        [
            (
                error.room_type,
                f"{error.without_sharing:.3f}",
                *[error.with_fedapa and f"{error.with_fedapa:.3f}"] * has_fedapa,
                f"{error.with_sharing:.3f}",
            )
            for error in report.counting_errors
        ],
    )


def print_latencies(report: "HistoryReport") -> None:
    latencies = {
        "upload to receipt": report.acknowledgement,
        "reconnect to blend": report.reconnect_to_blend,
        "reconnect to receipt": report.reconnect_to_receipt,
        "close to blend": report.close_to_blend,
    }
    print_line()
    print_table(
        ("LATENCY", "COUNT", *_LATENCY_HEADERS),
        [(name, row.count, *_format_latency(row)) for name, row in latencies.items() if row],
    )


def print_verdict(report: "HistoryReport") -> None:
    for fault in report.faults:
        print_line(f"Fault: {fault}.")
    if unrecorded_count := max((row.unrecorded_site_count for row in report.rounds), default=0):
        print_line(
            f"{format_count(unrecorded_count, 'other site')} took part. For those, the "
            "recomputation used the cluster's copies of the uploads."
        )
    if report.passed:
        receipt_count = sum(row.receipt_count for row in report.rounds)
        blend_count = sum(row.checked_blend_count for row in report.rounds)
        print_line(
            f"PASSED: all {receipt_count:,} acknowledged uploads are in their rounds, "
            f"{blend_count:,} blends equal a single-process recomputation byte for byte, and "
            "every blend arrived within its 60 s."
        )
        return
    for violation in report.violations:
        print_line(f"{violation.rule}: {violation.detail}")
    counts = ", ".join(f"{rule} {count:,}" for rule, count in report.violation_counts.items())
    print_line(f"FAILED: {counts}")


def _format_latency(latency: "Latency | None") -> list[str | None]:
    if latency is None:
        return [None] * len(_LATENCY_HEADERS)
    return [f"{s:.3f}" for s in (latency.p50_seconds, latency.p99_seconds, latency.max_seconds)]
