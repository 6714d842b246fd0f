"""Counting error through whole days, with occupied and empty rows scored separately."""

import argparse
import functools
import itertools
import json
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.accuracy import day_fleets, wical
from benchmarks.accuracy.day_fleets import DayCase
from benchmarks.accuracy.results import format_table
from protoblend.aggregation import verify_golden_digest
from protoblend.evaluation import run_evaluation
from protoblend.evaluation.parallel import map_batches
from protoblend.evaluation.sources import MemoryFleet
from protoblend.runtime.cpus import get_cpu_count
from protoblend.simulation.fleets.schedules import ROWS_PER_HOUR

MAIN_SCHEDULES = ("shop", "classroom", "hotel", "bus", "full")
MAIN_LABELLINGS = ("0", "30", "100")
# `local` is the nearest class mean, and `unadapted` is `peer` without any unlabelled row.
METHODS = ("constant", "ridge", "local", "none", "unadapted", "peer")
FULL_FLEET_COUNT = wical.LINK_COUNT * wical.DAY_COUNT
# A site is harmed if sharing raises its MAE by both of these.
_HARM_DIFFERENCE, _HARM_RATIO = 0.1, 1.1


class SiteScore(NamedTuple):
    case: DayCase
    site: str
    # By `METHOD FIGURE`, such as `peer occupied`. A figure without rows is missing.
    figures: dict[str, float]


class Selection(NamedTuple):
    """The fleets of each case. A recorded room or day that is left out is never scored."""

    clone_directory: Path | None = None
    # For each recorded room, or for each generator.
    fleet_count: int = FULL_FLEET_COUNT
    rooms: Sequence[str] = tuple(wical.ROOM_CAPACITIES)
    test_days: Sequence[int] = tuple(range(wical.DAY_COUNT))
    seed: int = 0

    def list_fleets(self, case: DayCase) -> dict[str, Callable[[], MemoryFleet]]:
        if case.source != day_fleets.RECORDED_SOURCE:
            seeds = range(self.seed * self.fleet_count, (self.seed + 1) * self.fleet_count)
            create = functools.partial(day_fleets.create_generated_fleet, case)
            return {f"seed {seed}": functools.partial(create, seed) for seed in seeds}
        pairs = [(i % wical.LINK_COUNT, (i - 1) % wical.DAY_COUNT) for i in range(FULL_FLEET_COUNT)]
        pairs = [pair for pair in pairs if pair[1] in self.test_days][: self.fleet_count]
        create = functools.partial(day_fleets.create_recorded_fleet, self.clone_directory, case)
        return {
            f"{room} link {link} day {day}": functools.partial(create, room, link, day, self.seed)
            for room, (link, day) in itertools.product(self.rooms, pairs)
        }


def measure_days(
    cases: Iterable[DayCase], selection: Selection, methods: Sequence[str], process_count: int
) -> list[SiteScore]:
    """Return the figures of every target of every case."""
    # Load the data and the kernel once, before the workers are forked.
    verify_golden_digest()
    for room in wical.ROOM_CAPACITIES if selection.clone_directory else ():
        wical.load_room(selection.clone_directory, room)
    jobs = [(case, *item) for case in cases for item in selection.list_fleets(case).items()]
    with threadpool_limits(1):
        results = map_batches(
            lambda index: score_fleet(jobs[index][2](), methods), range(len(jobs)), process_count
        )
        return [
            SiteScore(case, name, figures)
            for (case, name, _), sites in zip(jobs, results, strict=True)
            for figures in sites
        ]


def score_fleet(fleet: MemoryFleet, methods: Sequence[str]) -> list[dict[str, float]]:
    """Return `SiteScore.figures` for each site that has test rows."""
    adapted = run_evaluation(fleet, [m for m in methods if m != "unadapted"], process_count=1)
    predictions, labels = dict(adapted.predictions), adapted.get_labels()
    if "unadapted" in methods:
        unadapted = run_evaluation(fleet, ["peer"], process_count=1, adapts=False)
        predictions["unadapted"] = unadapted.predictions["peer"]
    subsets = {"occupied": labels > 0, "empty": labels == 0, "overall": labels >= 0}
    columns = {
        f"{method} {name}": (np.abs(counts - labels), is_selected)
        for method, counts in predictions.items()
        for name, is_selected in subsets.items()
    }
    is_covered = adapted.select_covered_rows("peer")
    columns["peer bias"] = predictions["peer"] - labels, subsets["occupied"]
    columns["peer coverage"] = is_covered, subsets["occupied"]
    columns["peer empty coverage"] = is_covered, subsets["empty"]
    columns["peer width"] = np.diff(adapted.intervals["peer"])[:, 0], subsets["occupied"]
    sites = []
    for site_index in np.unique(adapted.row_site_indices):
        is_site = adapted.row_site_indices == site_index
        figures = {
            name: float(values[is_site & is_selected].mean())
            for name, (values, is_selected) in columns.items()
            if (is_site & is_selected).any()
        }
        figures["has blend"] = float(adapted.blend_classes["peer"][site_index].any())
        if "none" in methods and adapted.train_class_counts[site_index].any():
            subset = "occupied" if "peer occupied" in figures else "empty"
            peer, none = figures[f"peer {subset}"], figures[f"none {subset}"]
            figures["harmed"] = float(peer > max(none + _HARM_DIFFERENCE, _HARM_RATIO * none))
        sites.append(figures)
    return sites


def average_figures(scores: Iterable[SiteScore], **case_fields: str) -> dict[str, float]:
    """Return each figure's mean over the sites that have it, and whose case has `case_fields`."""
    values = defaultdict(list)
    for score in scores:
        if score.case == score.case._replace(**case_fields):
            for name, value in score.figures.items():
                values[name].append(value)
    return {name: float(np.mean(site_values)) for name, site_values in values.items()}


def format_scores(scores: Sequence[SiteScore]) -> str:
    """Return a table for each source, condition and labelling, with a column for each schedule."""
    groups = defaultdict(lambda: defaultdict(list))
    for score in scores:
        case = score.case
        title = f"{case.source}, {case.condition}, {case.labelling} labels"
        groups[title][case.schedule].append(score)
    tables = []
    for title, schedules in groups.items():
        if set(MAIN_SCHEDULES) <= set(schedules):
            schedules["main five"] = [s for name in MAIN_SCHEDULES for s in schedules[name]]
        columns = {name: average_figures(items) for name, items in schedules.items()}
        names = dict.fromkeys(name for column in columns.values() for name in column)
        names = [name for name in names if not name.endswith("overall")]
        names.sort(key=lambda name: (not name.endswith("occupied"), not name.endswith("empty")))
        tables.append(format_table(title, columns, names))
    return "\n\n".join(tables)


def main() -> None:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.accuracy.whole_days",
        description=__doc__,
        epilog=" ".join(f"{k}: {v}." for k, v in day_fleets.CONDITIONS.items()),
    )

    def add_list(name: str, choices: Iterable, default: Sequence | None, **options) -> None:
        parser.add_argument(name, nargs="+", choices=[*choices], default=default, **options)

    defaults = Selection()
    parser.add_argument("--wical", type=Path, help="a clone of the Wi-CaL repository")
    add_list("--sources", day_fleets.SOURCES, [day_fleets.RECORDED_SOURCE])
    add_list("--schedules", day_fleets.SCHEDULE_NAMES, None)
    add_list("--labels", day_fleets.LABELLINGS, MAIN_LABELLINGS)
    add_list("--conditions", day_fleets.CONDITIONS, ["plain"])
    add_list("--baselines", METHODS[:-1], None)
    add_list("--rooms", defaults.rooms, defaults.rooms, help="score only these recorded rooms")
    add_list("--test-days", defaults.test_days, defaults.test_days, type=int, help="and these days")
    parser.add_argument("--fleets", type=int, help="for each case and recorded room; at most 12")
    parser.add_argument("--quick", action="store_true", help="5 schedules, 4 fleets, no baselines")
    parser.add_argument("--rows-per-hour", type=int, default=ROWS_PER_HOUR)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--json", type=Path, help="write each site's figures to this file")
    parser.add_argument("--processes", type=int, default=get_cpu_count())
    options = parser.parse_args()
    if options.wical is None and day_fleets.RECORDED_SOURCE in options.sources:
        parser.error(f"the source {day_fleets.RECORDED_SOURCE} needs --wical")
    schedules = options.schedules or (
        MAIN_SCHEDULES if options.quick else day_fleets.SCHEDULE_NAMES
    )
    baselines = options.baselines or (() if options.quick else METHODS[:-1])
    fleet_count = options.fleets or (wical.LINK_COUNT if options.quick else FULL_FLEET_COUNT)
    cases = [
        DayCase(source, schedule, labelling, condition, options.rows_per_hour)
        for source, condition, labelling, schedule in itertools.product(
            options.sources, options.conditions, options.labels, schedules
        )
    ]
    selection = Selection(
        options.wical, fleet_count, options.rooms, options.test_days, options.seed
    )
    scores = measure_days(cases, selection, [*baselines, "peer"], options.processes)
    print(format_scores(scores))
    if options.json:
        records = [score.case._asdict() | {"site": score.site} | score.figures for score in scores]
        options.json.write_text(json.dumps(records))


if __name__ == "__main__":
    main()
