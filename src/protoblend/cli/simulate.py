"""`protoblend simulate` and `protoblend check-history`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from protoblend.cli.options import ClusterOption, JsonOption, call_cluster
from protoblend.cli.output import print_json, print_notice
from protoblend.cli.simulation_output import print_report

if TYPE_CHECKING:
    from protoblend.simulation.history.report import HistoryReport


def simulate_sites(
    cluster: ClusterOption,
    sites: Annotated[int, typer.Option(min=1, help="Sites in the fleet.")] = 200,
    processes: Annotated[
        int | None,
        typer.Option(
            min=1,
            help="Site processes. Default: one per 50 site models or 250 other sites, "
            "up to half the cores.",
        ),
    ] = None,
    scenario: Annotated[
        Literal["steady", "burst", "storm"],
        typer.Option(
            help="steady: uploads all through a round. burst: most of them just before the close. "
            "storm: 37.5% of the sites reconnect within 60 s, across a close."
        ),
    ] = "steady",
    rounds: Annotated[int, typer.Option(min=1, help="Rounds to measure.")] = 3,
    warmup_rounds: Annotated[
        int, typer.Option(min=0, help="Rounds before those, which are checked but not measured.")
    ] = 0,
    round_interval: Annotated[
        float | None,
        typer.Option(
            min=1,
            metavar="SECONDS",
            help="Close the open round and use this interval until the run ends. Default: short "
            "rounds on a local cluster with the default interval, and else the cluster's schedule.",
        ),
    ] = None,
    uploads: Annotated[
        Literal["model", "typical", "full", "mixed", "fleet"],
        typer.Option(
            help="model: the real site model, which also measures counting error. typical, full: "
            "cheap synthetic prototypes for about 9 or all 21 classes, with uneven traffic. "
            "mixed: typical, with unlabelled means, sites without labels, and deltas. "
            "fleet: like real sites, half of them without labels and 97% of the uploads unchanged."
        ),
    ] = "model",
    even_traffic: Annotated[
        bool, typer.Option("--even-traffic", help="Every site uploads once a round.")
    ] = False,
    plain_fraction: Annotated[
        float,
        typer.Option(
            min=0,
            max=1,
            help="Share of sites that use plain HTTP instead of the SDK. They hop between nodes "
            "and send duplicates and conflicts. In a storm: the share of the buses, which then "
            "replay every offline round.",
        ),
    ] = 0.0,
    kill_node: Annotated[
        bool,
        typer.Option(
            "--kill-node", help="Kill the local etcd leader's node mid-round. It stays down."
        ),
    ] = False,
    offline_rounds: Annotated[
        int,
        typer.Option(
            min=0, help="Rounds that the buses miss before a storm. Each is closed early."
        ),
    ] = 48,
    stall_timeout: Annotated[
        float,
        typer.Option(min=1, metavar="SECONDS", help="Give up this long after a close is due."),
    ] = 180.0,
    seed: Annotated[int, typer.Option(min=0, help="Selects the fleet and its traffic.")] = 0,
    history: Annotated[
        Path | None,
        typer.Option(metavar="DIR", help="Keep the history in this new or empty directory."),
    ] = None,
    site_range: Annotated[
        str | None,
        typer.Option(
            metavar="START:STOP",
            help="Run only these sites of the fleet and write --history without checking it. Give "
            "every machine's history to check-history. Use a new --seed for each run.",
        ),
    ] = None,
    first_round: Annotated[
        int | None, typer.Option(min=1, help="Start in this round, to align several machines.")
    ] = None,
    json_output: JsonOption = False,
) -> None:
    """Run simulated sites and check every answer. Exits 1 on a violation."""
    import uvloop

    from protoblend.config.cluster import load_cluster
    from protoblend.simulation.load.options import NodeFault, SimulationOptions, parse_site_range
    from protoblend.simulation.load.simulation import Simulation
    from protoblend.simulation.round_interval import (
        describe_skipped_blends,
        shorten_default_interval,
    )

    if site_range is not None and history is None:
        raise typer.BadParameter("it needs --history DIR", param_hint="--site-range")
    options = SimulationOptions(
        cluster_directory=cluster,
        site_count=sites,
        process_count=processes,
        scenario=scenario,
        round_count=rounds,
        warmup_round_count=warmup_rounds,
        round_interval_seconds=round_interval,
        uploads=uploads,
        is_traffic_even=even_traffic,
        plain_fraction=plain_fraction,
        fault=NodeFault() if kill_node else None,
        offline_round_count=offline_rounds,
        seed=seed,
        stall_timeout_seconds=stall_timeout,
        history_directory=history,
        site_range=None if site_range is None else parse_site_range(site_range),
        first_round=first_round,
    )
    settings = call_cluster(cluster, lambda client: client.get_settings())
    options = shorten_default_interval(options, load_cluster(cluster), settings)
    if warning := describe_skipped_blends(options, settings):
        print_notice(warning)
    simulation = Simulation(options, print_notice)
    if site_range is not None and history is not None:
        uvloop.run(simulation.record_history(history))
        print_notice(f"The history is in {history}")
    else:
        _exit_with_report(uvloop.run(simulation.run()), json_output)


def check_history(
    histories: Annotated[
        list[Path], typer.Argument(metavar="DIR...", help="One history for each driver.")
    ],
    cluster: ClusterOption,
    outage: Annotated[
        list[str] | None,
        typer.Option(
            metavar="START:END",
            help="Unix seconds between which no majority was reachable. May be repeated.",
        ),
    ] = None,
    json_output: JsonOption = False,
) -> None:
    """Check the histories that `simulate --history` wrote. Exits 1 on a violation."""
    from protoblend.config.cluster import load_cluster
    from protoblend.simulation.load.options import parse_outage
    from protoblend.simulation.load.simulation import check_against_cluster

    outages = [parse_outage(text) for text in outage or []]
    _exit_with_report(check_against_cluster(histories, load_cluster(cluster), outages), json_output)


def _exit_with_report(report: "HistoryReport", json_output: bool) -> None:
    (print_json if json_output else print_report)(report)
    raise typer.Exit(0 if report.passed else 1)
