"""Merges the output directories of one run, prints its figures, and checks every answer."""

import asyncio
from collections import Counter

import numpy as np

from benchmarks.fleet_load import figures
from benchmarks.fleet_load.checks import RoundChecker
from benchmarks.fleet_load.node_records import NodeRecords, print_node_usage
from benchmarks.fleet_load.processes import Kind, read_driver_output
from benchmarks.fleet_load.run import RATE_WINDOW, format_site_id, write_content
from benchmarks.fleet_load.time_table import TimeTable
from protoblend.simulation.history.checker import check_histories
from protoblend.simulation.history.violations import BLEND_DEADLINE_SECONDS, Rule

# A power loss that an operator schedules for a close may precede it by this much.
_OUTAGE_MARGIN_SECONDS = 3


class Report:
    """`check_answers` sets `findings`, and `violations` to the count of each rule."""

    def __init__(self, arguments, node_names, directories):
        self._arguments, self._is_fleet = arguments, arguments.mode == "fleet"
        self._directory = directories[0]
        self._histories = [path for directory in directories for path in directory.glob("history")]
        self.output = read_driver_output(directories)
        self._nodes = [NodeRecords(name, directories) for name in node_names]
        first_round = int(self.output.select_records(Kind.UPLOAD)["round"].min())
        self._rounds = range(first_round, first_round + arguments.rounds)
        # round -> (its close, when the first node was started again)
        self._outages = {}
        for index in (key for key, fault in arguments.faults.items() if fault == "restart"):
            stop_time = figures.get_close_time(self.output, self._rounds[index])
            start_time = min(node.find_event_time("start", stop_time) for node in self._nodes)
            self._outages[self._rounds[index]] = stop_time - _OUTAGE_MARGIN_SECONDS, start_time

    def print_figures(self):
        arguments, output = self._arguments, self.output
        if self._is_fleet:
            for round_number in self._rounds:
                restart_time = self._outages.get(round_number, (0, 0))[1]
                figures.print_round(output, round_number, arguments.sites, restart_time)
                TimeTable(output, self._nodes, round_number, restart_time).print_table(arguments)
            print("the whole run:")
            start_time = figures.get_close_time(output, self._rounds[0]) - arguments.interval
            window = start_time, output.records["time"].max()
            unit_count, unit = arguments.sites * arguments.rounds, "site and round"
        else:
            start_time = figures.get_close_time(output, self._rounds[-1]) - arguments.interval
            window = start_time + arguments.interval * np.array(RATE_WINDOW)
            figures.print_upload_rate(output, self._rounds[-1], window[1] - window[0])
            unit_count = len(output.select_records(Kind.UPLOAD, self._rounds[-1]))
            unit = "offered upload"
        print_node_usage(self._nodes, window, unit_count, unit)
        figures.print_traffic(output)

    async def check_answers(self, admin):
        output = self.output
        site_ids = list(map(format_site_id, range(self._arguments.sites)))
        checker = RoundChecker(output, site_ids, *write_content(self._arguments, self._directory))
        for round_number in self._rounds:
            await checker.check_round(admin, round_number)
        # An SDK site whose last upload was late takes part in the next round.
        if (await admin.get_current_round()).round > self._rounds.stop:
            await checker.check_round(admin, self._rounds.stop)
        report = await asyncio.to_thread(
            check_histories,
            self._histories,
            checker.get_upload_sources,
            [*self._outages.values()],
        )
        findings = checker.findings
        if self._is_fleet:
            findings += self._find_late_blends()
            if not checker.recomputed_blend_count:
                findings.append((Rule.INCONCLUSIVE, "no blend was recomputed"))
        violations = output.counters["violation"] + Counter(str(rule) for rule, _ in findings)
        violations.update({f"sdk_{rule}": count for rule, count in report.violation_counts.items()})
        self.violations, self.findings = violations, [*output.findings, *findings]
        self.findings += ((f"sdk_{row.rule}", row.detail) for row in report.violations)
        for rule, detail in dict(reversed(self.findings)).items():
            print(f"  {rule}: {detail}")
        sdk_p99_seconds = report.close_to_blend.p99_seconds if report.close_to_blend else np.inf
        print(
            f"{checker.recomputed_blend_count:,} blends recomputed; {report.site_count} SDK sites, "
            f"close to blend p99 {sdk_p99_seconds:.3f} s\n"
            f"violations: {figures.format_counts(violations)}"
        )

    def _find_late_blends(self):
        for round_number in self._rounds:
            indexes, times = figures.compute_blend_times(self.output, round_number)
            close_time = figures.get_close_time(self.output, round_number)
            start_time = max(self._outages.get(round_number, [close_time]))
            for index in indexes[times > start_time + BLEND_DEADLINE_SECONDS]:
                detail = f"no blend of round {round_number} within {BLEND_DEADLINE_SECONDS:g} s"
                yield Rule.LATE_BLEND, f"site {format_site_id(index)}: {detail}"
