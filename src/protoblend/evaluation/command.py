"""The work behind `protoblend evaluate`: check the options, run, and write the outputs."""

import importlib.util
import zipfile
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
from rich.console import Console
from rich.progress import Progress

from protoblend.csv_input.columns import ColumnOptions
from protoblend.csv_input.names import format_names
from protoblend.csv_input.times import format_time
from protoblend.evaluation.fleet_csv import CsvFleet, load_fleet_csv
from protoblend.evaluation.fleet_file import load_fleet_file
from protoblend.evaluation.label_curve import measure_label_curve
from protoblend.evaluation.report import build_report
from protoblend.evaluation.results import (
    BASELINES,
    METHODS,
    STRATEGIES,
    UNCALIBRATED_SUFFIX,
)
from protoblend.evaluation.runner import FleetEvaluator
from protoblend.evaluation.sources import FleetSource, SyntheticFleet
from protoblend.evaluation.tables import print_report
from protoblend.simulation.fleets.scenarios import (
    DEFAULT_GENERATOR,
    DEFAULT_SCENARIO,
    get_generator,
    get_scenario,
)
from protoblend.site.archive import write_archive
from protoblend.site.onnx_encoder import load_encoder

_DEFAULT_STRATEGY = "peer"
_ALL_STRATEGIES = "all"


@dataclass(frozen=True, kw_only=True)
class EvaluateOptions:
    """The command's options. None means that the user did not give one."""

    fleet_path: Path | None
    columns: ColumnOptions
    test_from: str | None
    encoder_path: Path | None
    strategy: str | None
    # Of the strategy `peer`.
    parameters: dict[str, float]
    in_order: bool
    has_label_curve: bool
    predictions_path: Path | None
    plot_directory: Path | None
    as_json: bool
    generator: str | None
    scenario: str | None
    site_count: int | None
    seed: int | None
    process_count: int | None


def run_evaluate_command(options: EvaluateOptions) -> None:
    """Print the report to standard output. Raises `ValueError` for bad options or input.

    Invalid rows of a CSV file are skipped, and raise the error after the report.
    """
    error_console = Console(stderr=True, markup=False, highlight=False, soft_wrap=True)
    _check_options(options)
    encoder = load_encoder(options.encoder_path) if options.encoder_path else None
    fleet = _open_fleet(options, error_console)
    has_test_labels = fleet.load_site(0).test_labels is not None
    if options.plot_directory is not None:
        if not has_test_labels:
            raise ValueError(
                f"--plots needs the array test_label, which {options.fleet_path} lacks"
            )
        options.plot_directory.mkdir(parents=True, exist_ok=True)

    strategy = options.strategy or _DEFAULT_STRATEGY
    strategy = _DEFAULT_STRATEGY if strategy == _ALL_STRATEGIES else strategy
    # No refresh thread: workers are forked while the progress bar is shown.
    with Progress(
        console=error_console,
        auto_refresh=False,
        transient=True,
        disable=not error_console.is_terminal,
    ) as progress:
        task_id = progress.add_task(f"Evaluating {fleet.site_count:,} sites", total=1)
        evaluator = FleetEvaluator(
            fleet,
            process_count=options.process_count,
            peer_parameters=options.parameters,
            in_order=options.in_order,
            encoder=encoder,
            report_progress=lambda value: progress.update(task_id, completed=value, refresh=True),
        )
        methods = _select_methods(options.strategy) if has_test_labels else [strategy]
        evaluation, label_curve = evaluator.evaluate_fleet(methods), None
        if options.has_label_curve and has_test_labels and strategy in STRATEGIES:
            progress.update(task_id, description="Evaluating with fewer labels", refresh=True)
            label_curve = measure_label_curve(evaluator, evaluation, strategy)

    if options.predictions_path is not None:
        arrays = {"predictions": evaluation.predictions[strategy].astype(np.int64)}
        if isinstance(fleet, CsvFleet):
            arrays["rows"] = fleet.test_row_numbers
        write_archive(options.predictions_path.resolve(), "protoblend-predictions", arrays)
        error_console.print(f"Wrote the predictions of {strategy} to {options.predictions_path}")
    report = build_report(evaluation, strategy, label_curve)
    if options.plot_directory is not None:
        from protoblend.evaluation.plots import write_plots

        write_plots(evaluation, report, options.plot_directory)
        error_console.print(f"Wrote plots to {options.plot_directory}")
    if options.as_json:
        print(msgspec.json.format(msgspec.json.encode(report)).decode())
    else:
        print_report(Console(highlight=False), report, strategy)
    if isinstance(fleet, CsvFleet) and fleet.invalid_row_count:
        raise ValueError(f"invalid rows that the report leaves out: {fleet.invalid_row_count:,}")


def _select_methods(strategy: str | None) -> list[str]:
    selected: tuple[str, ...] = (*BASELINES, _DEFAULT_STRATEGY)
    if strategy is not None:
        selected = (*BASELINES, "local", strategy, strategy + UNCALIBRATED_SUFFIX, "oracle")
    return [method for method in METHODS if method in selected or strategy == _ALL_STRATEGIES]


def _check_options(options: EvaluateOptions) -> None:
    """Refuse now what would otherwise fail after the run."""
    strategies = ("none", *STRATEGIES, _ALL_STRATEGIES)
    if options.strategy not in (None, *strategies):
        raise ValueError(
            f"--strategy is {options.strategy!r}; expected one of {', '.join(strategies)}"
        )
    if options.parameters and options.strategy not in (None, "peer", _ALL_STRATEGIES):
        raise ValueError(f"--parameter is for the strategy peer, but it is {options.strategy!r}")
    if (path := options.predictions_path) is not None:
        if (path.exists() and not path.is_file()) or not path.parent.is_dir():
            raise ValueError(f"--predictions {path} must name a file in an existing directory")
        if options.fleet_path is not None and path.resolve() == options.fleet_path.resolve():
            raise ValueError(f"--predictions {path} would overwrite the fleet file")
    has_csv_options = options.columns != ColumnOptions() or options.test_from is not None
    if has_csv_options and not _is_csv(options.fleet_path):
        raise ValueError("--test-from and the options that name columns need a CSV file")
    if options.plot_directory is not None and importlib.util.find_spec("matplotlib") is None:
        raise ValueError("--plots needs Matplotlib: install protoblend[plot]")


def _open_fleet(options: EvaluateOptions, error_console: Console) -> FleetSource:
    if options.fleet_path is None:
        generator_name = options.generator or DEFAULT_GENERATOR
        default_scenario = DEFAULT_SCENARIO if generator_name == DEFAULT_GENERATOR else "standard"
        generator = get_generator(generator_name)
        scenario = get_scenario(options.scenario or default_scenario, options.site_count)
        return SyntheticFleet(generator, scenario, options.seed or 0)
    if {options.generator, options.scenario, options.site_count, options.seed} != {None}:
        raise ValueError(
            "--generator, --scenario, --sites and --seed select a built-in fleet, "
            f"and cannot be combined with {options.fleet_path}"
        )
    if _is_csv(options.fleet_path):
        return _open_csv_fleet(options.fleet_path, options, error_console)
    fleet = load_fleet_file(options.fleet_path)
    if fleet.ignored_array_names:
        error_console.print(f"Warning: ignoring the unknown arrays {fleet.ignored_array_names}")
    return fleet


def _is_csv(path: Path | None) -> bool:
    return path is not None and path.suffix.lower() != ".npz" and not zipfile.is_zipfile(path)


def _open_csv_fleet(path: Path, options: EvaluateOptions, error_console: Console) -> CsvFleet:
    fleet = load_fleet_csv(
        path, options.columns, options.test_from, has_encoder=bool(options.encoder_path)
    )
    for message in fleet.invalid_row_messages:
        error_console.print(f"Warning: skipped {message}")
    if fleet.unused_names:
        error_console.print(f"Ignoring the column {format_names(fleet.unused_names)}.")
    if fleet.counter_names:
        names = format_names(fleet.counter_names)
        error_console.print(f"Warning: ignoring columns that count rows or time: {names}")
    error_console.print(
        f"{len(fleet.feature_names):,} features: {format_names(fleet.feature_names)}. "
        f"Holding out the rows from {format_time(fleet.test_start)}."
    )
    return fleet
