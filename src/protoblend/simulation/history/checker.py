"""Checks the histories of one or more drivers against the cluster's promises.

The checker shares only the protocol and the aggregation kernel with a node. It reads one process's
records at a time, and regenerates or reads a round's uploads only while it recomputes that round.
"""

from collections import defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from threadpoolctl import threadpool_limits

from protoblend.protocol.rounds import Manifest
from protoblend.protocol.uploads import Upload
from protoblend.runtime.cpus import get_cpu_count
from protoblend.simulation.history import delivery_rules, round_rules
from protoblend.simulation.history.files import History, HistoryError, read_manifest
from protoblend.simulation.history.records import Header
from protoblend.simulation.history.report import (
    HistoryReport,
    Measurements,
    RoundReport,
    summarize_counting_errors,
    summarize_driver,
    summarize_latency,
)
from protoblend.simulation.history.round_rules import Recomputation, RoundEvidence, UploadSource
from protoblend.simulation.history.site_history import group_by_site
from protoblend.simulation.history.timeline import Timeline
from protoblend.simulation.history.upload_rules import check_uploads
from protoblend.simulation.history.violations import Rule, ViolationLog

# (round, site_ids) -> the server's copies of these sites' effective uploads.
UploadFetcher = Callable[[int, list[str]], dict[str, Upload]]

# Bounds memory: rounds are recomputed side by side only up to this many uploads in total.
_MAX_LOADED_UPLOAD_COUNT = 100_000


def check_histories(
    directories: Sequence[Path],
    fetch_uploads: UploadFetcher | None = None,
    outages: Sequence[tuple[float, float]] = (),
) -> HistoryReport:
    """Check the histories of drivers that ran disjoint sites against one cluster.

    `fetch_uploads` is needed only if sites that no history recorded took part in the same rounds.
    `outages` adds (start, end) periods, in Unix seconds, in which no majority was reachable.
    Raises `HistoryError` if a history is incomplete or damaged.
    """
    checker = _Checker(fetch_uploads)
    for directory in directories:
        checker.check_sites(History(directory), outages)
    return checker.build_report(checker.check_rounds())


class _Checker:
    def __init__(self, fetch_uploads: UploadFetcher | None) -> None:
        self._fetch_uploads = fetch_uploads
        self._log = ViolationLog()
        self._measurements = Measurements()
        self._headers: list[Header] = []
        self._site_ids: set[str] = set()
        self._sources: dict[bytes, UploadSource] = {}
        self._evidence: defaultdict[int, RoundEvidence] = defaultdict(RoundEvidence)
        self._manifest_paths: defaultdict[int, list[Path]] = defaultdict(list)

    def check_sites(self, history: History, outages: Sequence[tuple[float, float]]) -> None:
        header = history.read_header()
        header.outages += outages
        self._headers.append(header)
        for round_number, path in history.list_manifest_paths():
            self._manifest_paths[round_number].append(path)
        parts = history.list_parts()
        timeline = Timeline(
            exchange
            for part in parts
            for batch in part.read_batches()
            for exchange in batch.exchanges
        )
        # The last part holds only the coordinator's requests for the open round.
        for part in parts[:-1]:
            batches = list(part.read_batches())
            for batch in batches:
                self._sources |= batch.recipes
                self._sources |= {digest: (part, at) for digest, at in batch.payloads.items()}
            for site in group_by_site(batches):
                if site.site_id in self._site_ids:
                    raise HistoryError(
                        f"site {site.site_id} is in {history.directory} and in another history"
                    )
                self._site_ids.add(site.site_id)
                self._log.add_findings(check_uploads(site, timeline, header.settings))
                self._log.add_findings(delivery_rules.check_answer_types(site))
                self._log.add_findings(
                    delivery_rules.check_versions(site, timeline, header.settings)
                )
                self._log.add_findings(delivery_rules.check_deadlines(site, timeline, header))
                self._measurements.add_site(site, timeline, header)
                round_rules.collect_evidence(site, timeline, self._evidence)
        if timeline.get_open_round(header.finished_at) <= header.last_round:
            self._add_inconclusive(f"round {header.last_round} never closed")

    def check_rounds(self) -> list[RoundReport]:
        last_round = max(header.last_round for header in self._headers)
        reports = []
        recomputations = []
        for round_number, evidence in sorted(self._evidence.items()):
            paths = list({path.name: path for path in self._manifest_paths[round_number]}.values())
            if len(paths) > 1:
                detail = f"nodes returned {len(paths)} different manifests of round {round_number}"
                self._log.add_findings([(Rule.CLOSED_ROUND_CHANGED, detail)])
            if paths:
                report, recomputation = self._check_round(read_manifest(paths[0]), evidence)
                reports.append(report)
                recomputations += [recomputation] if recomputation else []
            elif round_number <= last_round or evidence.blends:
                self._add_inconclusive(f"no node returned the manifest of round {round_number}")
        if not any(report.checked_blend_count for report in reports):
            self._add_inconclusive("no blend was checked")

        largest_round_size = max([1, *(report.site_count for report in reports)])
        thread_count = min(get_cpu_count(), 8, _MAX_LOADED_UPLOAD_COUNT // largest_round_size)
        with threadpool_limits(1), ThreadPoolExecutor(max(thread_count, 1)) as executor:
            for findings in executor.map(round_rules.recompute_blends, recomputations):
                self._log.add_findings(findings)
        return reports

    def build_report(self, rounds: list[RoundReport]) -> HistoryReport:
        measurements = self._measurements
        processes = [process for header in self._headers for process in header.processes]
        return HistoryReport(
            passed=not self._log.counts,
            scenario=self._headers[0].scenario,
            site_count=len(self._site_ids),
            violation_counts=dict(self._log.counts),
            violations=self._log.examples,
            faults=[description for header in self._headers for _, description in header.faults],
            rounds=rounds,
            close_to_blend=summarize_latency(
                [delay for delays in measurements.close_to_blend.values() for delay in delays]
            ),
            acknowledgement=summarize_latency(measurements.durations["upload"]),
            reconnect_to_blend=summarize_latency(measurements.durations["reconnect_blend"]),
            reconnect_to_receipt=summarize_latency(measurements.durations["reconnect_upload"]),
            request_count=measurements.requests_by_second.total(),
            peak_requests_per_second=max(measurements.requests_by_second.values(), default=0),
            refusal_counts=dict(measurements.refusal_counts.most_common()),
            counting_errors=summarize_counting_errors(processes),
            driver=summarize_driver(processes),
        )

    def _check_round(
        self, manifest: Manifest, evidence: RoundEvidence
    ) -> tuple[RoundReport, Recomputation | None]:
        round_number = manifest.record.round
        digests = round_rules.select_effective_digests(manifest, evidence, self._site_ids)
        self._log.add_findings(round_rules.check_manifest(manifest, evidence, self._site_ids))
        self._log.add_findings(round_rules.check_input_digests(round_number, digests, evidence))
        self._log.add_findings(round_rules.check_recipients(round_number, digests, evidence))

        unrecorded_sites = [site_id for site_id in digests if site_id not in self._site_ids]
        copies = {}
        if unrecorded_sites and self._fetch_uploads:
            copies = self._fetch_uploads(round_number, unrecorded_sites)
        uploads = {
            site_id: (digest, source)
            for site_id, digest in digests.items()
            if (source := copies.get(site_id) or self._sources.get(digest))
        }
        blends = round_rules.select_blends(evidence, digests)
        if missing_count := len(digests) - len(uploads):
            self._add_inconclusive(f"{missing_count} uploads of round {round_number} are unknown")
            blends = []
        report = RoundReport(
            round=round_number,
            strategy=manifest.record.strategy,
            site_count=len(digests),
            unrecorded_site_count=len(unrecorded_sites),
            receipt_count=len(evidence.receipts),
            checked_blend_count=len(blends),
            close_to_blend=summarize_latency(self._measurements.close_to_blend[round_number]),
        )
        return report, Recomputation(manifest.record, uploads, blends) if blends else None

    def _add_inconclusive(self, detail: str) -> None:
        self._log.add_findings([(Rule.INCONCLUSIVE, detail)])
