"""`protoblend demo`."""

from typing import Annotated

import typer

from protoblend.cli import simulation_output
from protoblend.cli.output import print_line, print_notice, print_table


def run_demo(
    sites: Annotated[int, typer.Option(min=1, help="Sites in the fleet.")] = 200,
    rounds: Annotated[int, typer.Option(min=2, help="Rounds. The first one uses FedAPA.")] = 3,
    uses_csi: Annotated[
        bool, typer.Option("--csi", help="Instead, run raw packets of five formats through agents.")
    ] = False,
) -> None:
    """Run a fleet on a temporary cluster, through a crash.

    It checks every blend, and prints counting errors with and without sharing, then latencies.
    """
    from protoblend.simulation.demo import run_demo_fleet

    if uses_csi:
        _run_csi_demo()
        return
    report = run_demo_fleet(sites, rounds, print_notice)
    print_line()
    simulation_output.print_verdict(report)
    simulation_output.print_counting_errors(report)
    simulation_output.print_latencies(report)
    raise typer.Exit(0 if report.passed else 1)


def _run_csi_demo() -> None:
    from protoblend.simulation.csi.demo import run_csi_demo

    results = run_csi_demo(print_notice)
    periods = [period for period, _ in results[0].counts]
    names = [
        f"{x.still_count} STILL" if x.still_count else f"{x.walking_count} WALKING" for x in periods
    ]
    rows = []
    for name, is_labelled, counts in results:
        cells = [f"{line['count']} ({line['low']}-{line['high']})" for _, line in counts]
        rows.append([name, is_labelled, *cells, counts[-1][1]["status"]])
    print_line("Counts and 80% intervals on day 2, in simulated rooms:")
    print_table(["FORMAT", "LABELS", *names, "LAST STATUS"], rows)
