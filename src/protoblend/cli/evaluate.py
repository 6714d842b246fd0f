"""`protoblend evaluate`."""

from pathlib import Path
from typing import Annotated

import typer

from protoblend.cli.options import JsonOption
from protoblend.cli.output import print_notice


def evaluate_fleet(
    fleet_path: Annotated[
        Path | None,
        typer.Argument(
            metavar="[FLEET.npz]",
            help="Arrays train_site, train_label, train_features, test_site, test_features and "
            "optionally test_label, with one row for each sample. Default: a built-in fleet.",
        ),
    ] = None,
    strategy: Annotated[
        str | None,
        typer.Option(
            metavar="peer|fedapa|fedproto|none",
            help="Run only this strategy and the baselines. Default: compare all of them.",
        ),
    ] = None,
    predictions_path: Annotated[
        Path | None,
        typer.Option(
            "--predictions",
            metavar="OUT.npz",
            help="Write the predictions of --strategy (default: peer), in test row order.",
        ),
    ] = None,
    plot_directory: Annotated[
        Path | None,
        typer.Option("--plots", metavar="DIR", help="Write PNG plots into this directory."),
    ] = None,
    as_json: JsonOption = False,
    generator: Annotated[
        str | None,
        typer.Option(
            metavar="latent|multipath", help="The built-in fleet's generator. Default: latent."
        ),
    ] = None,
    scenario: Annotated[
        str | None,
        typer.Option(
            metavar="NAME",
            help="The built-in fleet's scenario, such as drift, night, installation or faulty. "
            "Default: standard.",
        ),
    ] = None,
    site_count: Annotated[
        int | None,
        typer.Option(
            "--sites",
            min=2,
            max=100_000,
            help="The built-in fleet's size. Default: the scenario's.",
        ),
    ] = None,
    seed: Annotated[
        int | None, typer.Option(min=0, help="The built-in fleet's random seed. Default: 0.")
    ] = None,
    process_count: Annotated[
        int | None,
        typer.Option("--processes", min=1, help="Worker processes. Default: one for each core."),
    ] = None,
) -> None:
    """Measure counting error with and without sharing. Needs no cluster."""
    from protoblend.simulation.evaluation.command import EvaluateOptions, run_evaluate_command

    options = EvaluateOptions(
        fleet_path=fleet_path,
        strategy=strategy,
        predictions_path=predictions_path,
        plot_directory=plot_directory,
        as_json=as_json,
        generator=generator,
        scenario=scenario,
        site_count=site_count,
        seed=seed,
        process_count=process_count,
    )
    try:
        run_evaluate_command(options)
    except ValueError as error:
        print_notice(f"Error: {error}")
        raise typer.Exit(1) from None
