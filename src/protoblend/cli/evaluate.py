"""`protoblend evaluate`."""

from pathlib import Path
from typing import Annotated

import typer

from protoblend.cli.column_options import (
    DateColumnOption,
    DecimalCommaOption,
    FeatureColumnsOption,
    FiltersOption,
    IgnoredColumnsOption,
    IgnoredLinesOption,
    LabelColumnOption,
    TimeColumnOption,
    TimeFormatOption,
    TimeZoneOption,
    parse_column_options,
)
from protoblend.cli.options import JsonOption, ParametersOption
from protoblend.cli.output import print_notice


def evaluate_fleet(
    fleet_path: Annotated[
        Path | None,
        typer.Argument(
            metavar="[FLEET.csv|FLEET.npz]",
            help="A CSV file with the columns site, time, label (empty if unknown) and features, "
            "whose last day is held out. Or NumPy arrays train_site, train_label, train_features, "
            "test_site, test_features and optionally test_label. Default: a built-in fleet.",
        ),
    ] = None,
    strategy: Annotated[
        str | None,
        typer.Option(
            metavar="peer|fedapa|fedproto|none|all",
            help="The strategy to compare with the baselines. Default: peer.",
        ),
    ] = None,
    parameters: ParametersOption = None,
    in_order: Annotated[
        bool,
        typer.Option(
            "--in-order/--all-at-once",
            help="Count row by row, as the agent does, or after seeing all test rows.",
        ),
    ] = True,
    has_label_curve: Annotated[
        bool,
        typer.Option("--label-curve/--no-label-curve", help="Measure MAE against labels per site."),
    ] = True,
    encoder_path: Annotated[
        Path | None,
        typer.Option("--encoder", help="An encoder file or ONNX model. Default: a built-in one."),
    ] = None,
    test_from: Annotated[
        str | None,
        typer.Option(metavar="TIME", help="Hold out the CSV rows from this time on."),
    ] = None,
    site_column: Annotated[
        str | None, typer.Option(metavar="NAME", help="Default: site or site_id.")
    ] = None,
    label_column: LabelColumnOption = "label",
    time_column: TimeColumnOption = None,
    time_format: TimeFormatOption = None,
    date_column: DateColumnOption = None,
    time_zone: TimeZoneOption = None,
    filters: FiltersOption = None,
    ignored_lines: IgnoredLinesOption = None,
    has_decimal_comma: DecimalCommaOption = False,
    feature_columns: FeatureColumnsOption = None,
    ignored_columns: IgnoredColumnsOption = None,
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
            metavar="motion|latent|multipath",
            help="The built-in fleet's generator. Default: motion.",
        ),
    ] = None,
    scenario: Annotated[
        str | None,
        typer.Option(
            metavar="NAME",
            help="The built-in fleet's scenario, such as drift, wrong_tags or faulty. "
            "Default: deployment for motion, and standard for the others.",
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
    from protoblend.admin.client.settings import assign_parameters
    from protoblend.evaluation.command import EvaluateOptions, run_evaluate_command

    options = EvaluateOptions(
        fleet_path=fleet_path,
        columns=parse_column_options(
            label=label_column,
            time=time_column,
            date=date_column,
            time_format=time_format,
            time_zone=time_zone,
            features=feature_columns,
            ignored=ignored_columns,
            filters=filters,
            ignored_lines=ignored_lines,
            has_decimal_comma=has_decimal_comma,
        )._replace(site=site_column),
        test_from=test_from,
        encoder_path=encoder_path,
        strategy=strategy,
        parameters=assign_parameters({}, parameters or []),
        in_order=in_order,
        has_label_curve=has_label_curve,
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
