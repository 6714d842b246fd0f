"""How many sites sharing harms, what it gains, and how right the counts with status `ok` are.

Blends are cached, so a change of the site model costs only the counting. Delete the cache after a
change of the uploads or of the aggregation.
"""

import argparse
import copy
import functools
import itertools
import pickle
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.accuracy import day_fleets, wical
from benchmarks.accuracy.day_fleets import DayCase
from benchmarks.accuracy.results import format_table
from benchmarks.accuracy.whole_days import MAIN_SCHEDULES
from protoblend.aggregation import verify_golden_digest
from protoblend.evaluation import FleetSource, SyntheticFleet
from protoblend.evaluation.methods import SiteRunner
from protoblend.evaluation.metrics import HARM_THRESHOLD
from protoblend.evaluation.parallel import map_batches
from protoblend.evaluation.runner import FleetEvaluator
from protoblend.evaluation.sources import SiteData
from protoblend.protocol.blends import Blend
from protoblend.runtime.cpus import get_cpu_count
from protoblend.runtime.files import write_file
from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS
from protoblend.simulation.fleets.schedules import ROWS_PER_HOUR
from protoblend.site.encoder import create_encoder
from protoblend.site.model.estimator import SiteModel

DEFAULT_CACHE_DIRECTORY = Path(__file__).parents[2] / "build" / "accuracy" / "blends"
LABELLINGS = ("0", "3", "10", "30", "100", "30 low", "4 answers", "10 answers")
PEER_CONDITIONS = {"same room": "plain", "other room": "other_room"}
# With peers in the same room, these are scored again with the room's capacity, or without blends.
_CAPACITY_LABELLINGS = "10", "30", "100", "4 answers"
_ALONE_LABELLINGS = "30", "30 low", "4 answers"
SCENARIO_NAMES = tuple(name for name in SCENARIOS if name != "large")
# A count is wrong if its error exceeds this, in a room whose count never exceeds the second value.
MAX_OK_ERROR, SMALL_ROOM_CAPACITY = 3, 10
FIGURE_NAMES = ("none", "peer", "harmed %", "ok %", "wrong ok %", "ok coverage", "other coverage")
_SIX_SITE_FLEET_COUNT = 30


class Fleet(NamedTuple):
    """The sites `site_indices` of `create()` are scored, and averaged with others of `group`."""

    group: str
    # Identifies the fleet in the cache.
    key: str
    create: Callable[[], FleetSource]
    site_indices: range
    in_order: bool
    # Whether the MAE leaves out the rows of an empty room.
    scores_occupied_rows: bool
    capacity: int | None = None
    uses_blends: bool = True


class SiteScore(NamedTuple):
    none_mae: float
    peer_mae: float
    has_labels: bool
    # Of `peer`, in rows.
    row_count: int
    ok_count: int
    covered_ok_count: int
    covered_other_count: int
    # Both are 0 in a room above `SMALL_ROOM_CAPACITY`.
    small_room_ok_count: int
    wrong_ok_count: int


def list_recorded_fleets(
    clone_directory: Path,
    labellings: Sequence[str] = LABELLINGS,
    rooms: Sequence[str] = tuple(wical.ROOM_CAPACITIES),
    rows_per_hour: int = ROWS_PER_HOUR,
    seed: int = 0,
) -> Iterator[Fleet]:
    """Yield every link and day with each main schedule. Each schedule draws other labels."""
    for room in wical.ROOM_CAPACITIES:
        wical.load_room(clone_directory, room)
    variants = []
    for (peers, condition), labelling, (index, schedule), room, link, day in itertools.product(
        PEER_CONDITIONS.items(),
        labellings,
        enumerate(MAIN_SCHEDULES, seed * len(MAIN_SCHEDULES)),
        rooms,
        range(wical.LINK_COUNT),
        range(wical.DAY_COUNT),
    ):
        case = DayCase(day_fleets.RECORDED_SOURCE, schedule, labelling, condition, rows_per_hour)
        arguments = case, room, link, day, index
        create = functools.partial(day_fleets.create_recorded_fleet, clone_directory, *arguments)
        key = "-".join(map(str, [*case, *arguments[1:]]))
        name = labelling if labelling.endswith("answers") else f"{labelling} labels"
        fleet = Fleet(f"{peers}, {name}", key, create, range(1), True, True)
        yield fleet
        if condition == "plain" and labelling in _CAPACITY_LABELLINGS:
            capacity = wical.ROOM_CAPACITIES[room]
            variants.append(fleet._replace(group=f"{fleet.group}, capacity", capacity=capacity))
        if condition == "plain" and labelling in _ALONE_LABELLINGS:
            variants.append(fleet._replace(group=f"none, {name}", uses_blends=False))
    yield from sorted(variants, key=lambda fleet: not fleet.uses_blends)


def list_generated_fleets(
    generators: Sequence[str] = tuple(GENERATORS),
    scenarios: Sequence[str] = SCENARIO_NAMES,
    max_site_count: int = 200,
    in_order: bool = True,
    seed: int = 401,
) -> Iterator[Fleet]:
    for generator, name in itertools.product(generators, scenarios):
        scenario = SCENARIOS[name]
        site_indices = range(min(scenario.site_count, max_site_count))
        fleet_count = min(_SIX_SITE_FLEET_COUNT, max(max_site_count // scenario.site_count, 1))
        for fleet_seed in range(seed, seed + 1000 * fleet_count, 1000):
            create = functools.partial(SyntheticFleet, GENERATORS[generator], scenario, fleet_seed)
            key = f"{generator}-{name}-{fleet_seed}-{len(site_indices)}-{in_order}"
            yield Fleet(f"{generator} {name}", key, create, site_indices, in_order, False)


def load_sites(
    fleet: Fleet, cache_directory: Path
) -> Iterator[tuple[SiteData, Mapping[int, Blend]]]:
    """Yield each healthy scored site, and its blends by the first test row that uses them."""
    source, path = fleet.create(), cache_directory / f"{fleet.key}.pickle"
    sites = [site for site in map(source.load_site, fleet.site_indices) if not site.info.fault]
    if not path.exists():
        evaluator = FleetEvaluator(source, process_count=1, in_order=fleet.in_order)
        blends = evaluator.compute_blends("peer", [site.info.site_id for site in sites])
        cache_directory.mkdir(parents=True, exist_ok=True)
        write_file(path, pickle.dumps(blends))
    blends = pickle.loads(path.read_bytes())
    return ((site, blends[site.info.site_id]) for site in sites)


def count_test_rows(
    model: SiteModel, site: SiteData, blends: Mapping[int, Blend], in_order: bool
) -> tuple[np.ndarray, np.ndarray]:
    """Return the `[3, row]` counts and bounds, and the statuses. `model` does not change."""
    model, parts = copy.copy(model), []
    for start, stop in itertools.pairwise([*(blends or [0]), len(site.test_features)]):
        if blends:
            model.apply_blend(blends[start])
        parts.append(model.count_rows(site.test_features[start:stop], adapts=in_order))
    return np.hstack(parts), np.hstack([part.status for part in parts])


def score_site(fleet: Fleet, site: SiteData, blends: Mapping[int, Blend]) -> SiteScore:
    runner = SiteRunner(create_encoder(site.test_features.shape[1]), True, True, fleet.in_order)
    model, labels = runner.train_model(site), site.test_labels
    model.capacity = fleet.capacity
    (none_counts, _, _), _ = result = count_test_rows(model, site, {}, fleet.in_order)
    if fleet.uses_blends:
        result = count_test_rows(model, site, blends, fleet.in_order)
    (counts, low, high), statuses = result
    is_scored = labels >= fleet.scores_occupied_rows
    is_ok, is_covered = statuses == "ok", (low <= labels) & (labels <= high)
    is_small_room_ok = is_ok & (labels.max() <= SMALL_ROOM_CAPACITY)
    return SiteScore(
        float(np.abs(none_counts - labels)[is_scored].mean()),
        float(np.abs(counts - labels)[is_scored].mean()),
        len(site.train_labels) > 0,
        int(is_scored.sum()),
        *(
            int((is_scored & is_selected).sum())
            for is_selected in (
                is_ok,
                is_ok & is_covered,
                ~is_ok & is_covered,
                is_small_room_ok,
                is_small_room_ok & (np.abs(counts - labels) > MAX_OK_ERROR),
            )
        ),
    )


def measure_fleets(
    fleets: Sequence[Fleet], process_count: int, cache_directory: Path = DEFAULT_CACHE_DIRECTORY
) -> dict[str, dict[str, float]]:
    """Return each group's figures, by `FIGURE_NAMES`."""

    def score_fleet(index: int) -> list[SiteScore]:
        fleet = fleets[index]
        return [score_site(fleet, *item) for item in load_sites(fleet, cache_directory)]

    # Compile the kernel once, before the workers are forked.
    verify_golden_digest()
    groups = defaultdict(list)
    with threadpool_limits(1):
        results = map_batches(score_fleet, range(len(fleets)), process_count)
        for fleet, scores in zip(fleets, results, strict=True):
            groups[fleet.group] += scores
    return {group: summarize_scores(scores) for group, scores in groups.items()}


def summarize_scores(scores: Sequence[SiteScore]) -> dict[str, float]:
    """A site without labels gives no count alone, so sharing cannot harm it."""
    columns = SiteScore(*map(np.array, zip(*scores, strict=True)))
    sums = SiteScore(*(column.sum() for column in columns))
    is_harmed = columns.has_labels & (columns.peer_mae - columns.none_mae > HARM_THRESHOLD)
    with np.errstate(invalid="ignore"):
        values = (
            columns.none_mae.mean(),
            columns.peer_mae.mean(),
            100 * is_harmed.mean(),
            100 * sums.ok_count / sums.row_count,
            100 * sums.wrong_ok_count / sums.small_room_ok_count,
            sums.covered_ok_count / sums.ok_count,
            sums.covered_other_count / (sums.row_count - sums.ok_count),
        )
    return dict(zip(FIGURE_NAMES, map(float, values), strict=True))


def format_figures(title: str, groups: Mapping[str, Mapping[str, float]]) -> str:
    columns = {name: {key: row[name] for key, row in groups.items()} for name in FIGURE_NAMES}
    return format_table(title, columns, [*groups])


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.accuracy.sharing", description=__doc__)

    def add_list(name: str, choices: Sequence[str], **options) -> None:
        parser.add_argument(name, nargs="*", choices=choices, default=choices, **options)

    parser.add_argument("--wical", type=Path, help="a clone of the Wi-CaL repository")
    add_list("--labels", LABELLINGS)
    add_list("--rooms", [*wical.ROOM_CAPACITIES])
    parser.add_argument("--rows-per-hour", type=int, default=ROWS_PER_HOUR)
    add_list("--generators", [*GENERATORS], help="without a value, no generated fleet is scored")
    add_list("--scenarios", SCENARIO_NAMES)
    parser.add_argument("--sites", type=int, default=200, help="scored in each generated scenario")
    parser.add_argument("--all-at-once", action="store_true", help="sites see the test rows first")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--cache", type=Path, default=DEFAULT_CACHE_DIRECTORY)
    parser.add_argument("--processes", type=int, default=get_cpu_count())
    options = parser.parse_args()
    tables = {
        "Scenario": list_generated_fleets(
            options.generators,
            options.scenarios,
            options.sites,
            not options.all_at_once,
            401 + options.seed,
        )
    }
    if options.wical:
        tables["Peers and labels"] = list_recorded_fleets(
            options.wical, options.labels, options.rooms, options.rows_per_hour, options.seed
        )
    for title, fleets in tables.items():
        if groups := measure_fleets([*fleets], options.processes, options.cache):
            print(format_figures(title, groups), end="\n\n", flush=True)


if __name__ == "__main__":
    main()
