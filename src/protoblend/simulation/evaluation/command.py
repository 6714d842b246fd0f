"""The work behind `protoblend evaluate`: check the options, run, and write the outputs."""

import importlib.util
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
from rich.console import Console
from rich.progress import Progress

from protoblend.simulation.evaluation.fleet_file import load_fleet_file
from protoblend.simulation.evaluation.report import build_report
from protoblend.simulation.evaluation.results import METHODS, STRATEGIES, UNCALIBRATED_SUFFIX
from protoblend.simulation.evaluation.runner import run_evaluation
from protoblend.simulation.evaluation.sources import FleetSource, SyntheticFleet
from protoblend.simulation.evaluation.tables import print_report
from protoblend.simulation.fleets.scenarios import (
    DEFAULT_GENERATOR,
    DEFAULT_SCENARIO,
    get_generator,
    get_scenario,
)
from protoblend.site.archive import write_archive

_DEFAULT_STRATEGY = "peer"


@dataclass(frozen=True, kw_only=True)
class EvaluateOptions:
    """The command's options. None means that the user did not give one."""

    fleet_path: Path | None
    strategy: str | None
    predictions_path: Path | None
    plot_directory: Path | None
    as_json: bool
    generator: str | None
    scenario: str | None
    site_count: int | None
    seed: int | None
    process_count: int | None


def run_evaluate_command(options: EvaluateOptions) -> None:
    """Print the report to standard output. Raises `ValueError` for bad options or input."""
    error_console = Console(stderr=True, markup=False, highlight=False, soft_wrap=True)
    _check_options(options)
    fleet, has_test_labels = _open_fleet(options, error_console)
    if options.plot_directory is not None:
        if not has_test_labels:
            raise ValueError(
                f"--plots needs the array test_label, which {options.fleet_path} lacks"
            )
        options.plot_directory.mkdir(parents=True, exist_ok=True)

    strategy = options.strategy or _DEFAULT_STRATEGY
    methods = list(METHODS)
    if not has_test_labels:
        methods = [strategy]
    elif options.strategy is not None:
        selected = ("local", "none", strategy, strategy + UNCALIBRATED_SUFFIX, "oracle")
        methods = [method for method in METHODS if method in selected]
    # No refresh thread: workers are forked while the progress bar is shown.
    with Progress(
        console=error_console,
        auto_refresh=False,
        transient=True,
        disable=not error_console.is_terminal,
    ) as progress:
        task_id = progress.add_task(f"Evaluating {fleet.site_count:,} sites", total=1)
        evaluation = run_evaluation(
            fleet,
            methods,
            process_count=options.process_count,
            report_progress=lambda value: progress.update(task_id, completed=value, refresh=True),
        )

    if options.predictions_path is not None:
        arrays = {"predictions": evaluation.predictions[strategy].astype(np.int64)}
        write_archive(options.predictions_path.resolve(), "protoblend-predictions", arrays)
        error_console.print(f"Wrote the predictions of {strategy} to {options.predictions_path}")
    report = build_report(evaluation)
    if options.as_json:
        print(msgspec.json.format(msgspec.json.encode(report)).decode())
    else:
        print_report(Console(highlight=False), report, strategy)
    if options.plot_directory is not None:
        from protoblend.simulation.evaluation.plots import write_plots

        write_plots(evaluation, report, options.plot_directory)
        error_console.print(f"Wrote plots to {options.plot_directory}")


def _check_options(options: EvaluateOptions) -> None:
    """Refuse now what would otherwise fail after the run."""
    strategies = ("none", *STRATEGIES)
    if options.strategy not in (None, *strategies):
        raise ValueError(
            f"--strategy is {options.strategy!r}; expected one of {', '.join(strategies)}"
        )
    if (path := options.predictions_path) is not None:
        if (path.exists() and not path.is_file()) or not path.parent.is_dir():
            raise ValueError(f"--predictions {path} must name a file in an existing directory")
        if options.fleet_path is not None and path.resolve() == options.fleet_path.resolve():
            raise ValueError(f"--predictions {path} would overwrite the fleet file")
    if options.plot_directory is not None and importlib.util.find_spec("matplotlib") is None:
        raise ValueError("--plots needs Matplotlib: install protoblend[plot]")


def _open_fleet(options: EvaluateOptions, error_console: Console) -> tuple[FleetSource, bool]:
    """Return the fleet, and whether it has test labels."""
    if options.fleet_path is None:
        generator_name = options.generator or DEFAULT_GENERATOR
        default_scenario = DEFAULT_SCENARIO if generator_name == DEFAULT_GENERATOR else "standard"
        generator = get_generator(generator_name)
        scenario = get_scenario(options.scenario or default_scenario, options.site_count)
        return SyntheticFleet(generator, scenario, options.seed or 0), True
    if {options.generator, options.scenario, options.site_count, options.seed} != {None}:
        raise ValueError(
            "--generator, --scenario, --sites and --seed select a built-in fleet, "
            f"and cannot be combined with {options.fleet_path}"
        )
    fleet = load_fleet_file(options.fleet_path)
    if fleet.ignored_array_names:
        error_console.print(f"Warning: ignoring the unknown arrays {fleet.ignored_array_names}")
    return fleet, fleet.has_test_labels
