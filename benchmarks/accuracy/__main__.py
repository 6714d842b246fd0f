"""Report every accuracy target with its measured figure."""

import argparse
import itertools
from collections.abc import Iterator
from pathlib import Path

from threadpoolctl import threadpool_limits

from benchmarks.accuracy import (
    agents,
    footprint,
    lifecycle,
    peers,
    recordings,
    regression,
    scenarios,
    targets,
)
from benchmarks.accuracy.results import Result
from benchmarks.accuracy.whole_days import Selection
from protoblend.runtime.cpus import get_cpu_count
from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS

RECORDED_PARTS = ("days", "recordings", "agents")
DEFAULT_PARTS = (*RECORDED_PARTS, "generated", "footprint", "regression")
# These run once for each of `--generators`.
GENERATOR_PARTS = ("scenarios", "unadapted", "peers", "drift", "weekend", "rollout")


def measure_part(part: str, options: argparse.Namespace) -> Iterator[Result]:
    match part:
        case "days":
            yield from targets.check_whole_days(Selection(options.wical), options.processes)
        case "recordings":
            figures = recordings.measure_recordings(
                options.wical,
                targets.TARGET_CASES,
                process_count=options.processes,
                cache_directory=options.cache,
            )
            yield from targets.check_recordings(figures)
        case "agents":
            yield from agents.measure_agents(options.wical, options.processes)
        case "generated":
            yield from targets.check_generated(options.seeds, options.processes, options.cache)
        case "footprint":
            for feature_count in (64, 256, 512, 1024):
                yield from footprint.measure_footprint(feature_count)
        case "regression":
            cases = itertools.product(options.generators, options.scenarios, regression.ORDERS)
            yield from regression.compare_cases([*cases], options.processes)
        case _:
            for name in options.generators:
                for result in measure_generator_part(part, name, options):
                    yield result._replace(name=f"{name} {result.name}")


def measure_generator_part(part: str, name: str, options: argparse.Namespace) -> Iterator[Result]:
    generator, seed, process_count = GENERATORS[name], options.seeds[0], options.processes
    match part:
        case "scenarios":
            names = options.scenarios
            yield from scenarios.measure_scenarios(generator, options.seeds, process_count, names)
        case "unadapted":
            yield from scenarios.measure_without_adaptation(generator, options.seeds, process_count)
        case "peers":
            for scenario in ("standard", "large"):
                yield from peers.measure_peers(generator, seed, scenario)
        case "drift":
            yield from lifecycle.measure_drift(generator, seed, process_count)
        case "weekend":
            yield from lifecycle.measure_weekend(generator, seed, process_count)
        case "rollout":
            yield from lifecycle.measure_rollout(generator, seed, process_count)


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.accuracy", description=__doc__)
    parser.add_argument("--wical", type=Path, help="a clone of the Wi-CaL repository")
    parts = (*DEFAULT_PARTS, *GENERATOR_PARTS)
    parser.add_argument("--parts", nargs="+", choices=parts, default=DEFAULT_PARTS)
    parser.add_argument("--generators", nargs="+", choices=GENERATORS, default=[*GENERATORS])
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=[*SCENARIOS])
    parser.add_argument("--seeds", nargs="+", type=int, default=[401, 402])
    parser.add_argument("--cache", type=Path, default=recordings.DEFAULT_CACHE_DIRECTORY)
    parser.add_argument("--processes", type=int, default=get_cpu_count())
    options = parser.parse_args()
    if options.wical is None and set(options.parts) & set(RECORDED_PARTS):
        parser.error(f"the parts {', '.join(RECORDED_PARTS)} need --wical")
    with threadpool_limits(1):
        for part in options.parts:
            for result in measure_part(part, options):
                print(result.format_line(), flush=True)


if __name__ == "__main__":
    main()
