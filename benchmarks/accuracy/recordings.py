"""MAE on the Wi-CaL recordings (see wical.py for the credit), beside the baselines."""

import argparse
import functools
import itertools
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.accuracy import wical
from benchmarks.accuracy.references import measure_references
from benchmarks.accuracy.results import format_table
from protoblend.aggregation import verify_golden_digest
from protoblend.evaluation import run_evaluation
from protoblend.evaluation.parallel import map_batches
from protoblend.runtime.cpus import get_cpu_count

DEFAULT_SEEDS = (0, 1)
DEFAULT_CACHE_DIRECTORY = Path("build/accuracy")
_METHODS = ("constant", "ridge", "none", "peer")

# For each case and figure, the mean over the targets.
Figures = dict[wical.Case, dict[str, float]]


def measure_recordings(
    clone_directory: Path,
    cases: Sequence[wical.Case] = wical.CASES,
    seeds: Sequence[int] = DEFAULT_SEEDS,
    *,
    process_count: int,
    cache_directory: Path | None,
    use_tags: bool = True,
) -> Figures:
    """Without `cache_directory`, the scikit-learn models are left out."""
    # Load the data and the kernel once, before the workers are forked.
    verify_golden_digest()
    for room in wical.ROOM_CAPACITIES:
        wical.load_room(clone_directory, room)
    jobs = [
        (case, fleet)
        for case, seed in itertools.product(cases, seeds)
        for fleet in wical.create_fleets(clone_directory, case, seed)
    ]
    measure = functools.partial(_measure_fleet, cache_directory, use_tags)
    values = defaultdict(lambda: defaultdict(list))
    with threadpool_limits(1):
        results = map_batches(
            lambda index: measure(jobs[index][1]), range(len(jobs)), process_count
        )
        for (case, _), result in zip(jobs, results, strict=True):
            for name, site_values in result.items():
                values[case][name] += site_values
    return {case: _summarize_values(values[case]) for case in cases}


def _measure_fleet(cache_directory: Path | None, use_tags: bool, fleet) -> dict[str, list[float]]:
    evaluation = run_evaluation(fleet, _METHODS, process_count=1, use_tags=use_tags)
    targets = np.flatnonzero(evaluation.count_site_rows())
    values = {method: evaluation.compute_site_mae(method)[targets].tolist() for method in _METHODS}
    values = defaultdict(list, values)
    for index, mae in zip(targets, values["peer"], strict=True):
        rows = evaluation.row_site_indices == index
        room = evaluation.sites[index].room_type
        values[f"peer, {room} room"].append(mae)
        is_excess = evaluation.predictions["peer"][rows] > wical.ROOM_CAPACITIES[room]
        values["peer, share above capacity"].append(is_excess.mean())
        values["peer, coverage"].append(evaluation.select_covered_rows("peer")[rows].mean())
        values["peer, interval width"].append(np.diff(evaluation.intervals["peer"][rows]).mean())
    if cache_directory is not None:
        values |= measure_references(fleet.sites, cache_directory)
    return dict(values)


def _summarize_values(values: dict[str, list[float]]) -> dict[str, float]:
    means = {name: float(np.mean(site_values)) for name, site_values in values.items()}
    means["peer, worst site"] = max(values["peer"])
    for kind in ("local", "central"):
        if maes := [mae for name, mae in means.items() if name.startswith(kind)]:
            means[f"best {kind}"] = min(maes)
    return means


def format_figures(figures: Figures, shows_every_model: bool = False) -> str:
    """Return a Markdown table with a column for each case."""
    names = list(dict.fromkeys(name for column in figures.values() for name in column))
    if not shows_every_model:
        is_hidden = ("local", "central")
        names = [n for n in names if not n.startswith(is_hidden) or n.endswith("boosted")]
    names.sort(key=lambda name: (name.startswith(("none", "peer")), name))
    return format_table("MAE", {" ".join(case): column for case, column in figures.items()}, names)


def main() -> None:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.accuracy.recordings", description=__doc__
    )
    splits = list(dict.fromkeys(case.split for case in wical.CASES))
    parser.add_argument("clone_directory", type=Path, help="a clone of the Wi-CaL repository")
    parser.add_argument("--splits", nargs="+", choices=splits, default=splits)
    parser.add_argument("--seeds", nargs="+", type=int, default=DEFAULT_SEEDS)
    parser.add_argument("--no-tags", action="store_true", help="upload no room type")
    parser.add_argument("--quick", action="store_true", help="leave out the scikit-learn models")
    parser.add_argument("--every-model", action="store_true", help="show each scikit-learn model")
    parser.add_argument("--cache", type=Path, default=DEFAULT_CACHE_DIRECTORY)
    parser.add_argument("--processes", type=int, default=get_cpu_count())
    options = parser.parse_args()
    figures = measure_recordings(
        options.clone_directory,
        [case for case in wical.CASES if case.split in options.splits],
        options.seeds,
        process_count=options.processes,
        cache_directory=None if options.quick else options.cache,
        use_tags=not options.no_tags,
    )
    print(format_figures(figures, options.every_model))


if __name__ == "__main__":
    main()
