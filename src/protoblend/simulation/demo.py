"""Runs a fleet on a temporary cluster, crashes a node, and checks the history."""

import math
import shutil
import signal
import tempfile
from pathlib import Path

import uvloop

from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.aggregation import verify_golden_digest
from protoblend.runtime.cpus import get_cpu_count
from protoblend.simulation.history.report import HistoryReport
from protoblend.simulation.load.coordinator import ProgressReporter
from protoblend.simulation.load.options import NodeFault, SimulationOptions
from protoblend.simulation.load.simulation import Simulation
from protoblend.simulation.round_interval import set_short_interval


def run_demo_fleet(
    site_count: int, round_count: int, report_progress: ProgressReporter
) -> HistoryReport:
    """Run the demo. The first round uses FedAPA, and the others the default strategy.

    Every process and file is gone on return, also after Ctrl-C or SIGTERM. Only the history of
    a failed check is kept.
    """
    # The nodes load the compiled kernel from its cache, instead of each compiling it.
    report_progress("Loading the kernel, which is compiled once after an installation")
    verify_golden_digest()
    has_etcd = shutil.which("etcd") is not None
    if has_etcd:
        report_progress("Starting 3 nodes, one of which will be killed mid-round")
    else:
        report_progress("etcd is not on PATH, so the demo runs one embedded node and kills none")
    process_count = min(math.ceil(site_count / 50), max(get_cpu_count() // 2, 2))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="protoblend-demo-") as directory:
        options = SimulationOptions(
            cluster_directory=Path(directory, "cluster"),
            site_count=site_count,
            process_count=process_count,
            round_count=round_count,
            compare_fedapa=True,
            fault=NodeFault() if has_etcd else None,
        )
        with LocalCluster.create(options.cluster_directory, node_count=3 if has_etcd else 1):
            return uvloop.run(Simulation(set_short_interval(options), report_progress).run())
