"""The accuracy targets on the recordings and on the `motion` generator."""

import dataclasses
import itertools
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np

from benchmarks.accuracy.day_fleets import RECORDED_SOURCE, DayCase
from benchmarks.accuracy.recordings import Figures
from benchmarks.accuracy.references import measure_central_trees
from benchmarks.accuracy.results import Result
from benchmarks.accuracy.whole_days import MAIN_SCHEDULES, Selection, average_figures, measure_days
from benchmarks.accuracy.wical import CASES, LABELLINGS, STRESS_SPLITS, Case
from protoblend.evaluation import SyntheticFleet, run_evaluation
from protoblend.simulation.fleets.fleet import Scenario
from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS

TARGET_CASES = [case for case in CASES if case.split not in STRESS_SPLITS]
# The figures of release 0.2.0, in the order of `TARGET_CASES`.
_MAX_MAES = (1.31, 1.40, 1.35, 1.27, 1.20, 1.04, 0.93, 0.82, 0.80, 0.73, 0.34, 0.46)
# Through whole days, by labelling: of occupied rows, and of empty rows.
_MAX_DAY_MAES = {"0": (1.8, 0.3), "30": (1.15, 0.15), "100": (1.05, 0.15)}
MAX_ADAPTATION_LOSS = 0.15
MIN_COVERAGE = 0.7
_MAX_HARMED_SHARE = 0.05
_FEW_LABEL_CASES = [Case("links", name) for name in ("3", "10", "30")]
_MAX_LOCAL_RATIO = 0.8
_COVERAGE_RANGE = (MIN_COVERAGE, 0.9)
MAX_WRONG_TAG_RATIO = 1.15


def check_whole_days(selection: Selection, process_count: int) -> Iterator[Result]:
    def measure(labellings: Sequence[str], conditions: Sequence[str], baseline: str):
        cases = itertools.product([RECORDED_SOURCE], MAIN_SCHEDULES, labellings, conditions)
        methods = [baseline, "peer"]
        return measure_days(itertools.starmap(DayCase, cases), selection, methods, process_count)

    scores = measure([*_MAX_DAY_MAES], ["plain"], "unadapted")
    for labelling, max_maes in _MAX_DAY_MAES.items():
        name, means = (
            f"whole days, {labelling} labels",
            average_figures(scores, labelling=labelling),
        )
        for subset, max_mae in zip(("occupied", "empty"), max_maes, strict=True):
            yield _compare_maes(f"{name}: {subset} rows", means[f"peer {subset}"], max_mae)
        columns = [average_figures(scores, labelling=labelling, schedule=s) for s in MAIN_SCHEDULES]
        coverage = min(column["peer coverage"] for column in columns)
        yield Result(f"{name}: worst coverage", f"{coverage:.0%}", coverage >= MIN_COVERAGE)
        if labelling != "0":
            loss = max(column["peer occupied"] - column["unadapted occupied"] for column in columns)
            is_met = loss <= MAX_ADAPTATION_LOSS
            yield Result(f"{name}: worst loss from adapting", f"{loss:.2f}", is_met)
    share = average_figures(measure(["100"], ["small_room", "unlike"], "none"))["harmed"]
    yield Result(
        "well-labelled sites that unlike peers harm", f"{share:.1%}", share <= _MAX_HARMED_SHARE
    )


def check_recordings(figures: Figures) -> Iterator[Result]:
    """`figures` needs the `TARGET_CASES`, with the scikit-learn models."""
    for case, column in figures.items():
        name, mae = " ".join(case), column["peer"]
        max_mae = _MAX_MAES[TARGET_CASES.index(case)]
        yield _compare_maes(f"{name}: peer against the target", mae, max_mae)
        if case in _FEW_LABEL_CASES:
            for method in ("ridge", "none"):
                title = f"{name}: peer 20% below {method}"
                yield _compare_maes(title, mae, column[method], _MAX_LOCAL_RATIO)
        if case.split == "paper":
            yield _compare_maes(f"{name}: peer against boosted trees", mae, column["local boosted"])
        labelling = LABELLINGS.get(case.name)
        if labelling is None or (labelling.label_count >= 10 and labelling.class_share):
            yield _compare_maes(f"{name}: none against ridge", column["none"], column["ridge"])
    coverages = [column["peer, coverage"] for column in figures.values()]
    yield Result(
        "the 80% interval covers 70% to 90% in every case",
        f"{min(coverages):.0%} to {max(coverages):.0%}",
        _COVERAGE_RANGE[0] <= min(coverages) and max(coverages) <= _COVERAGE_RANGE[1],
    )
    maes = [figures[Case("links", name)]["peer"] for name in ("0", "3", "10", "30", "100 all")]
    yield Result(
        "links: more labels do not raise MAE",
        ", ".join(f"{mae:.2f}" for mae in maes),
        all(later <= earlier for earlier, later in itertools.pairwise(maes)),
    )


def check_generated(
    seeds: Sequence[int], process_count: int, cache_directory: Path
) -> Iterator[Result]:
    def create_fleets(scenario: str) -> list[SyntheticFleet]:
        return [SyntheticFleet(GENERATORS["motion"], SCENARIOS[scenario], seed) for seed in seeds]

    def measure_mae(scenario: str, method: str, **options) -> float:
        results = (
            run_evaluation(fleet, [method], process_count=process_count, **options)
            for fleet in create_fleets(scenario)
        )
        return np.mean([result.compute_site_mae(method) for result in results])

    mae = measure_mae("deployment", "peer")
    central_mae = measure_central_trees(create_fleets("deployment"), cache_directory)
    yield _compare_maes("motion: peer against central boosted trees", mae, central_mae)
    for method in ("constant", "ridge", "none"):
        yield _compare_maes(
            f"motion: peer against {method}", mae, measure_mae("deployment", method)
        )
    for scenario in ("gain_change", "mostly_empty"):
        yield _compare_maes(
            f"motion {scenario}: peer against no adaptation",
            measure_mae(scenario, "peer"),
            measure_mae(scenario, "peer", adapts=False),
        )
    for generator in GENERATORS:
        scenario = dataclasses.replace(SCENARIOS["deployment"], wrong_tag_fraction=0.3)
        maes = np.mean(
            [measure_wrong_tags(generator, scenario, s, process_count) for s in seeds], 0
        )
        title = f"{generator}: sites without labels, wrong tags within 15% of right ones"
        yield _compare_maes(title, *maes, MAX_WRONG_TAG_RATIO)


def measure_wrong_tags(
    generator: str, scenario: Scenario, seed: int, process_count: int
) -> tuple[float, float]:
    """Return the MAE of unlabelled sites with wrong tags, and theirs when all tags are right."""
    fleet = SyntheticFleet(GENERATORS[generator], scenario, seed)
    is_selected = [
        not site.info.train_sample_count and site.tags["room_type"] != site.info.room_type
        for site in map(fleet.load_site, range(fleet.site_count))
    ]
    right_scenario = dataclasses.replace(scenario, wrong_tag_fraction=0)
    wrong, right = (
        run_evaluation(item, ["peer"], process_count=process_count).compute_site_mae("peer")
        for item in (fleet, dataclasses.replace(fleet, scenario=right_scenario))
    )
    return wrong[is_selected].mean(), right[is_selected].mean()


def _compare_maes(name: str, mae: float, reference: float, max_ratio: float = 1.0) -> Result:
    text = f"{mae:.3f} against {reference:.3f} ({mae / reference - 1:+.1%})"
    return Result(name, text, mae <= max_ratio * reference)
