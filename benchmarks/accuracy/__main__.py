"""Report every accuracy target. Changes are in MAE, with paired 95% intervals over sites."""

import argparse
from collections.abc import Iterator

from threadpoolctl import threadpool_limits

from benchmarks.accuracy import footprint, lifecycle, peers, scenarios
from benchmarks.accuracy.results import Result
from protoblend.simulation.evaluation.runner import get_core_count
from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS

PARTS = ("scenarios", "unadapted", "peers", "drift", "weekend", "rollout", "footprint")


def measure_part(part: str, generator_name: str, options: argparse.Namespace) -> Iterator[Result]:
    generator, seed, process_count = GENERATORS[generator_name], options.seeds[0], options.processes
    match part:
        case "scenarios":
            names = options.scenarios
            yield from scenarios.measure_scenarios(generator, options.seeds, process_count, names)
        case "unadapted":
            yield from scenarios.measure_without_adaptation(generator, options.seeds, process_count)
        case "peers":
            for name in ("standard", "large"):
                yield from peers.measure_peers(generator, seed, name)
        case "drift":
            yield from lifecycle.measure_drift(generator, seed, process_count)
        case "weekend":
            yield from lifecycle.measure_weekend(generator, seed, process_count)
        case "rollout":
            yield from lifecycle.measure_rollout(generator, seed, process_count)
        case "footprint" if generator_name == options.generators[0]:
            for feature_count in (64, 256, 1024):
                yield from footprint.measure_footprint(feature_count)


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.accuracy", description=__doc__)
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=PARTS)
    parser.add_argument("--generators", nargs="+", choices=GENERATORS, default=[*GENERATORS])
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=[*SCENARIOS])
    parser.add_argument("--seeds", nargs="+", type=int, default=[401, 402])
    parser.add_argument("--processes", type=int, default=get_core_count())
    options = parser.parse_args()
    with threadpool_limits(1):
        for generator_name in options.generators:
            for part in options.parts:
                for result in measure_part(part, generator_name, options):
                    print(f"{generator_name} | {result.format_line()}", flush=True)


if __name__ == "__main__":
    main()
