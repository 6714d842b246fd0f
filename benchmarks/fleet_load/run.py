"""One load test: enrolls the sites, runs the driver beside SDK sites, and checks the result."""

import asyncio
import contextlib
import shutil
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np

from benchmarks.fleet_load import figures
from benchmarks.fleet_load.checks import RoundChecker
from benchmarks.fleet_load.content import ContentFile
from benchmarks.fleet_load.faults import inject_fault
from benchmarks.fleet_load.processes import DriverProcesses, Kind, build_driver
from benchmarks.node_usage import NodeUsage
from protoblend.admin.client.api import AdminClient
from protoblend.simulation.history.checker import check_histories
from protoblend.simulation.history.violations import BLEND_DEADLINE_SECONDS, Rule
from protoblend.simulation.load.options import SimulationOptions
from protoblend.simulation.load.simulation import Simulation

_BUSY_FRACTION = 0.01
_RECONNECT_FRACTION = 0.375
_CHANGED_FRACTIONS = {"fleet": 0.03, "new": 1, "unchanged": 0}
# Fractions of a round. A rate's window starts after the nodes have computed the previous round.
_RATE_WINDOW = 0.4, 0.8
_SAMPLE_INTERVAL_SECONDS = 3


class LoadTest:
    """`node_ports` redirects the driver's connections, and not those of the SDK sites."""

    def __init__(self, arguments, local, directory, node_ports=None):
        self._arguments, self._local, self._directory = arguments, local, directory
        self._node_ports = node_ports or [urlsplit(url).port for url in local.cluster.urls]
        self._is_fleet = arguments.mode == "fleet"
        self._site_ids = [f"load-{index:07d}" for index in range(arguments.sites)]
        self._content_file = ContentFile(directory / "content")
        self._usage = NodeUsage(local)
        self._restart_time = 0

    async def run_test(self):
        """Print the figures, and return each violation's count. Sets `output` and `findings`."""
        async with AdminClient(self._local.cluster, retry_seconds=120) as admin:
            drivers = await self._prepare_drivers(admin)
            await self._run_sites(admin, drivers)
            self._print_figures()
            return await self._check_answers(admin)

    async def _prepare_drivers(self, admin):
        arguments = self._arguments
        program = build_driver(self._directory)
        self._template_offsets = self._content_file.write_templates(
            arguments.sites, "fleet" if self._is_fleet else "full", arguments.seed
        )
        tokens = await admin.change_sites(self._site_ids)
        is_busy = np.random.default_rng(arguments.seed).random(arguments.sites) < _BUSY_FRACTION
        lines = [
            f"{index} {site_id} {tokens[site_id]} {self._template_offsets[index]} "
            f"{int(is_busy[index])}\n"
            for index, site_id in enumerate(self._site_ids)
        ]
        return DriverProcesses(program, lines)

    async def _run_sites(self, admin, drivers):
        arguments = self._arguments
        # The simulation sets the round interval, and opens the first round.
        simulation = Simulation(
            SimulationOptions(
                cluster_directory=self._local.directory,
                site_count=arguments.sdk_sites,
                site_prefix="sdk",
                uploads="fleet",
                round_count=arguments.rounds,
                round_interval_seconds=arguments.interval,
                seed=arguments.seed + 1,
                stall_timeout_seconds=arguments.blend_timeout,
            )
        )
        async with asyncio.TaskGroup() as tasks:
            history = tasks.create_task(simulation.record_history(self._directory / "history"))
            first_round = await simulation.wait_for_round(0)
            self._rounds = range(first_round, first_round + arguments.rounds)
            start_time = (await admin.get_current_round()).closes_at - arguments.interval
            await drivers.start_processes(**self._create_driver_options(start_time))
            sampler = tasks.create_task(self._sample_usage(simulation))
            with contextlib.ExitStack() as exit_stack:
                fault = tasks.create_task(
                    inject_fault(arguments, self._local, admin, simulation, self._usage, exit_stack)
                )
                end_time = start_time + arguments.rounds * arguments.interval
                self._start_observers(end_time, exit_stack)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(end_time + arguments.blend_timeout - time.time()):
                        await drivers.wait_until_finished()
                sampler.cancel()
                if self._is_fleet:
                    await self._summarize_usage()
                self.output = await drivers.stop_processes()
                self._restart_time = await fault
                await history

    def _start_observers(self, end_time, exit_stack):
        local, command = self._local, [sys.executable, "-m"]
        bundles = [local.cluster.get_bundle_directory(name) for name in local.node_names]
        exit_stack.callback(shutil.copytree, local.directory / "logs", self._directory / "logs")
        sampler = [*command, "benchmarks.fleet_load.sampler", self._directory, *bundles]
        exit_stack.callback(subprocess.Popen(sampler).terminate)
        for window in self._arguments.profile:
            offset, seconds = window.split(":")
            prefix = self._directory / f"profile{offset}"
            words = prefix, bundles[-1], str(end_time + float(offset)), seconds
            with Path(f"{prefix}.txt").open("w") as file:
                profiler = [*command, "benchmarks.fleet_load.profiler", *words]
                exit_stack.enter_context(subprocess.Popen(profiler, stdout=file))

    def _create_driver_options(self, start_time):
        arguments = self._arguments
        start, end = arguments.interval * np.array(
            (0, arguments.upload_window) if self._is_fleet else _RATE_WINDOW
        )
        self._window_seconds = end - start
        uploads_per_site = 0 if self._is_fleet else arguments.rate * (end - start) / arguments.sites
        return {
            "seed": arguments.seed,
            "node_urls": ",".join(self._local.cluster.urls),
            "node_ports": ",".join(map(str, self._node_ports)),
            "ca_path": self._local.cluster.ca_path,
            "tls_group": arguments.tls_group,
            "content_path": self._content_file.payloads_path,
            "start_time": start_time,
            "first_round": self._rounds[0],
            "last_round": self._rounds[-1],
            "interval_seconds": arguments.interval,
            "window_start_seconds": start,
            "window_end_seconds": end,
            "uploads_per_site": uploads_per_site,
            "changed_fraction": _CHANGED_FRACTIONS[arguments.mode],
            "replay_fraction": arguments.replay_fraction if self._is_fleet else 0,
            "poll_seconds": arguments.poll_seconds,
            "connections_per_site": arguments.connections_per_site,
            "reconnect_fraction": _RECONNECT_FRACTION * (arguments.fault == "reconnect"),
            "reconnect_round": self._rounds[arguments.fault_round - 1],
        }

    async def _sample_usage(self, simulation):
        """Sample the whole run of a fleet, or the last round from the start of a rate's window."""
        arguments, end_time = self._arguments, np.inf
        if not self._is_fleet:
            seconds_before_close = arguments.interval * (1 - _RATE_WINDOW[0])
            await simulation.wait_for_round(arguments.rounds - 1, seconds_before_close)
            end_time = time.time() + self._window_seconds
        while time.time() < end_time:
            await asyncio.to_thread(self._usage.take_sample)
            await asyncio.sleep(min(_SAMPLE_INTERVAL_SECONDS, end_time - time.time()))
        await self._summarize_usage()

    async def _summarize_usage(self):
        await asyncio.to_thread(self._usage.take_sample)
        self._usage_summaries = self._usage.summarize_usage()

    def _print_figures(self):
        arguments, output = self._arguments, self.output
        if self._is_fleet:
            for index, round_number in enumerate(self._rounds, 1):
                restart_time = self._restart_time if index == arguments.fault_round else 0
                figures.print_round(output, round_number, arguments.sites, restart_time)
            unit_count, unit = arguments.sites * arguments.rounds, "site and round"
        else:
            figures.print_upload_rate(output, self._rounds[-1], self._window_seconds)
            unit_count = len(output.select_records(Kind.UPLOAD, self._rounds[-1]))
            unit = "offered upload"
        figures.print_node_usage(self._usage_summaries, unit_count, unit)
        figures.print_traffic(output)

    async def _check_answers(self, admin):
        output = self.output
        checker = RoundChecker(output, self._site_ids, self._content_file, self._template_offsets)
        for round_number in self._rounds:
            await checker.check_round(admin, round_number)
        # An SDK site whose last upload was late takes part in the next round.
        if (await admin.get_current_round()).round > self._rounds.stop:
            await checker.check_round(admin, self._rounds.stop)
        report = await asyncio.to_thread(
            check_histories, [self._directory / "history"], checker.get_upload_sources
        )
        findings = checker.findings
        if self._is_fleet:
            findings += self._find_late_blends()
            if not checker.recomputed_blend_count:
                findings.append((Rule.INCONCLUSIVE, "no blend was recomputed"))
        violations = output.counters["violation"] + Counter(str(rule) for rule, _ in findings)
        violations.update({f"sdk_{rule}": count for rule, count in report.violation_counts.items()})
        self.findings = [*output.findings, *findings]
        self.findings += ((f"sdk_{row.rule}", row.detail) for row in report.violations)
        for rule, detail in dict(reversed(self.findings)).items():
            print(f"  {rule}: {detail}")
        sdk_p99_seconds = report.close_to_blend.p99_seconds if report.close_to_blend else np.inf
        print(
            f"{checker.recomputed_blend_count:,} blends recomputed; {report.site_count} SDK sites, "
            f"close to blend p99 {sdk_p99_seconds:.3f} s\n"
            f"violations: {figures.format_counts(violations)}"
        )
        return violations

    def _find_late_blends(self):
        for round_number in self._rounds:
            indexes, times = figures.compute_blend_times(self.output, round_number)
            start_time = figures.get_close_time(self.output, round_number)
            if round_number == self._rounds[self._arguments.fault_round - 1]:
                start_time = max(start_time, self._restart_time)
            for index in indexes[times > start_time + BLEND_DEADLINE_SECONDS]:
                detail = f"no blend of round {round_number} within {BLEND_DEADLINE_SECONDS:g} s"
                yield Rule.LATE_BLEND, f"site {self._site_ids[index]}: {detail}"
