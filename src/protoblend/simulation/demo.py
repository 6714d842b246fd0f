"""The whole product in one call: a temporary cluster, a fleet, a crash and the check."""

import math
import os
import shutil
import signal
import tempfile
from pathlib import Path

import uvloop

from protoblend.admin.launcher import LocalCluster
from protoblend.simulation.history.report import Report
from protoblend.simulation.load.coordinator import ProgressReporter
from protoblend.simulation.load.options import NodeFault, SimulationOptions
from protoblend.simulation.load.simulation import Simulation

_MIN_INTERVAL_SECONDS = 6
# The CPU time of a site's requests in one round, with a wide margin for a slow machine.
_CPU_SECONDS_PER_SITE = 0.015


def run_demo_fleet(site_count: int, round_count: int, report_progress: ProgressReporter) -> Report:
    """Run the demo. The first round uses FedAPA, and the others the default strategy.

    Every process and file is gone on return, also after Ctrl-C or SIGTERM. Only the history of
    a failed check is kept.
    """
    has_etcd = shutil.which("etcd") is not None
    if has_etcd:
        report_progress("Starting 3 nodes, one of which will be killed mid-round")
    else:
        report_progress("etcd is not on PATH, so the demo runs one embedded node and kills none")
    process_count = min(math.ceil(site_count / 50), max(len(os.sched_getaffinity(0)) // 2, 2))
    interval_seconds = _MIN_INTERVAL_SECONDS + site_count * _CPU_SECONDS_PER_SITE / process_count
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="protoblend-demo-") as directory:
        options = SimulationOptions(
            cluster_directory=Path(directory, "cluster"),
            site_count=site_count,
            process_count=process_count,
            round_count=round_count,
            round_interval_seconds=round(interval_seconds),
            compare_fedapa=True,
            fault=NodeFault() if has_etcd else None,
        )
        with LocalCluster.create(options.cluster_directory, node_count=3 if has_etcd else 1):
            return uvloop.run(Simulation(options, report_progress).run())
