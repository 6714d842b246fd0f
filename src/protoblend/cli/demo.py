"""`protoblend demo`."""

from typing import Annotated

import typer

from protoblend.cli import simulation_output
from protoblend.cli.output import print_line, print_notice


def run_demo(
    sites: Annotated[int, typer.Option(min=1, help="Sites in the fleet.")] = 200,
    rounds: Annotated[int, typer.Option(min=2, help="Rounds. The first one uses FedAPA.")] = 3,
) -> None:
    """Run a fleet on a temporary cluster, through a crash.

    It checks every blend, and prints counting errors with and without sharing, then latencies.
    """
    from protoblend.simulation.demo import run_demo_fleet

    report = run_demo_fleet(sites, rounds, print_notice)
    print_line()
    simulation_output.print_verdict(report)
    simulation_output.print_counting_errors(report)
    simulation_output.print_latencies(report)
    raise typer.Exit(0 if report.passed else 1)
