"""Compare `peer` on `latent` and `multipath` with the figures in reference.json.

Those are the figures of release 0.1.0, whose sites saw all test rows before they counted any.
By default, this benchmark counts the same way.
`--write` replaces them with those of the installed code.
"""

import argparse
import dataclasses
import itertools
import json
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np

from benchmarks.accuracy.results import Result, compare_sites
from protoblend.evaluation import FleetSource, SyntheticFleet, run_evaluation
from protoblend.runtime.cpus import get_cpu_count
from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS

REFERENCE_PATH = Path(__file__).with_name("reference.json")
GENERATOR_NAMES = ("latent", "multipath")
ORDERS = ("ordered", "shuffled")
MAX_ERROR_RATIO = 1.05
MAX_HARMED_FRACTION = 0.02
_SEED = 401
_SIX_SITE_FLEET_COUNT = 30


@dataclasses.dataclass(frozen=True)
class ShuffledFleet:
    """`fleet` with each site's rows in random order and without times."""

    fleet: FleetSource

    @property
    def site_count(self) -> int:
        return self.fleet.site_count

    def load_site(self, site_index: int):
        site, rng = self.fleet.load_site(site_index), np.random.default_rng(site_index)
        train, test = (rng.permutation(len(rows)) for rows in (site.train_labels, site.test_labels))
        return dataclasses.replace(
            site,
            train_features=site.train_features[train],
            train_labels=site.train_labels[train],
            train_times=None,
            test_features=site.test_features[test],
            test_labels=site.test_labels[test],
        )


def measure_case(
    generator: str, scenario: str, order: str, process_count: int, in_order: bool
) -> dict[str, float]:
    """Return the healthy sites' mean MAE of `none` and `peer`, and the share that `peer` harms."""
    maes = {"none": [], "peer": []}
    for index in range(_SIX_SITE_FLEET_COUNT if scenario == "six_sites" else 1):
        fleet = SyntheticFleet(GENERATORS[generator], SCENARIOS[scenario], _SEED + index)
        fleet = ShuffledFleet(fleet) if order == "shuffled" else fleet
        evaluation = run_evaluation(fleet, [*maes], process_count=process_count, in_order=in_order)
        is_healthy = [site.fault is None for site in evaluation.sites]
        for method, values in maes.items():
            values.extend(evaluation.compute_site_mae(method)[is_healthy])
    harmed = compare_sites(np.array(maes["peer"]), np.array(maes["none"])).harmed_site_fraction
    figures = {method: np.mean(values) for method, values in maes.items()} | {"harmed": harmed}
    return {name: round(float(value), 4) for name, value in figures.items()}


def compare_cases(
    cases: Sequence[tuple[str, str, str]], process_count: int, in_order: bool = False
) -> Iterator[Result]:
    references = json.loads(REFERENCE_PATH.read_text())
    for case in cases:
        if reference := references.get(" ".join(case)):
            figures = measure_case(*case, process_count, in_order)
            ratio = figures["peer"] / reference["peer"]
            yield Result(
                " ".join(case),
                f"peer {figures['peer']:.3f} against {reference['peer']:.3f} ({ratio - 1:+.1%}), "
                f"none {figures['none']:.3f} against {reference['none']:.3f}, "
                f"{figures['harmed']:.1%} of sites worse than none",
                ratio <= MAX_ERROR_RATIO and figures["harmed"] <= MAX_HARMED_FRACTION,
            )


def main() -> None:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.accuracy.regression", description=__doc__
    )
    parser.add_argument("--generators", nargs="+", choices=GENERATOR_NAMES, default=GENERATOR_NAMES)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=[*SCENARIOS])
    parser.add_argument("--orders", nargs="+", choices=ORDERS, default=ORDERS)
    parser.add_argument("--in-order", action="store_true", help="as the agent counts")
    parser.add_argument("--write", action="store_true")
    parser.add_argument("--processes", type=int, default=get_cpu_count())
    options = parser.parse_args()
    cases = [*itertools.product(options.generators, options.scenarios, options.orders)]
    if not options.write:
        for result in compare_cases(cases, options.processes, options.in_order):
            print(result.format_line(), flush=True)
        return
    references = json.loads(REFERENCE_PATH.read_text())
    for case in cases:
        references[" ".join(case)] = measure_case(*case, options.processes, options.in_order)
        lines = [f"{json.dumps(key)}: {json.dumps(references[key])}" for key in sorted(references)]
        REFERENCE_PATH.write_text("{\n" + ",\n".join(lines) + "\n}\n")


if __name__ == "__main__":
    main()
