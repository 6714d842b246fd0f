"""Compare the report's labelling visits with random ones, by the fleet's MAE after the visits.

Every visit adds the same number of labels. The planner sees only the uploads, as a node does.
"""

import argparse
import dataclasses
from collections.abc import Mapping, Sequence

import numpy as np

from protoblend.evaluation.methods import SiteRunner
from protoblend.evaluation.runner import run_evaluation
from protoblend.evaluation.sources import SyntheticFleet
from protoblend.node.state.views.report.visits import VISIT_COUNT, plan_visits
from protoblend.runtime.cpus import get_cpu_count
from protoblend.simulation.fleets.fleet import Samples, Scenario, SiteGenerator, SyntheticSite
from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS
from protoblend.site.encoder import create_encoder
from tests.support.site_tables import create_table

LABELS_PER_VISIT = 80
# Test rows of `motion` are counted one by one, which is slow. Other generators need 256 or more,
# because those are the rows behind their unlabelled means.
TEST_ROW_COUNTS = {"motion": 60}
# In the generators' unit, in which the test rows are from time 1.
VISIT_TIME = 0.85
FLEETS = {
    "deployment": SCENARIOS["deployment"],
    "sparse": dataclasses.replace(
        SCENARIOS["deployment"], structure="uneven", unlabelled_fraction=0.85
    ),
}

# The counts to label by site. None labels the counts that occur during the visit.
Visits = Mapping[str, Sequence[int] | None]


def add_visits(generator: SiteGenerator, visits: Visits) -> SiteGenerator:
    def generate_site(scenario: Scenario, seed: int, site_index: int) -> SyntheticSite:
        site = generator(scenario, seed, site_index)
        if site.site_id not in visits:
            return site
        visit = site.draw_samples(LABELS_PER_VISIT, VISIT_TIME)
        if (counts := visits[site.site_id]) is not None:
            labels = np.sort(np.resize(counts, LABELS_PER_VISIT))
            visit = Samples(site.draw_features(labels, VISIT_TIME), labels, visit.times)
        columns = zip(dataclasses.astuple(site.train), dataclasses.astuple(visit), strict=True)
        return dataclasses.replace(site, train=Samples(*map(np.concatenate, columns)))

    return generate_site


def create_policies(fleet: SyntheticFleet) -> dict[str, Visits]:
    encoder = create_encoder(fleet.load_site(0).train_features.shape[1])
    runner = SiteRunner(encoder, use_tags=True, adapts=True)
    sites = map(fleet.load_site, range(fleet.site_count))
    uploads = {site.info.site_id: runner.train_model(site)[1] for site in sites}
    site_ids = list(uploads)
    unlabelled_ids = [site_id for site_id in site_ids if not uploads[site_id].classes]
    table = create_table(list(uploads.values()))
    listed = {site_ids[table.find_rows([v.site_id])[0]]: v.counts for v in plan_visits(table)}
    rng = np.random.default_rng(fleet.seed)
    return {
        "no visits": {},
        "random": dict.fromkeys(rng.choice(site_ids, VISIT_COUNT, replace=False)),
        "random unlabelled": dict.fromkeys(rng.choice(unlabelled_ids, VISIT_COUNT, replace=False)),
        "listed": listed,
    }


def measure_error(fleet: SyntheticFleet, visits: Visits, process_count: int) -> float:
    visited = dataclasses.replace(fleet, generator=add_visits(fleet.generator, visits))
    evaluation = run_evaluation(visited, ["peer"], process_count=process_count)
    return float(np.abs(evaluation.predictions["peer"] - evaluation.labels).mean())


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.labelling_visits", description=__doc__)
    parser.add_argument("--generators", nargs="+", choices=GENERATORS, default=[*GENERATORS])
    parser.add_argument("--fleets", nargs="+", choices=FLEETS, default=[*FLEETS])
    parser.add_argument("--seeds", nargs="+", type=int, default=[501, 502, 503])
    parser.add_argument("--sites", type=int, default=240)
    parser.add_argument("--processes", type=int, default=get_cpu_count())
    options = parser.parse_args()
    for generator_name in options.generators:
        for fleet_name in options.fleets:
            scenario = dataclasses.replace(
                FLEETS[fleet_name],
                site_count=options.sites,
                test_sample_count=TEST_ROW_COUNTS.get(generator_name, 260),
            )
            errors: dict[str, list[float]] = {}
            for seed in options.seeds:
                fleet = SyntheticFleet(GENERATORS[generator_name], scenario, seed)
                for name, visits in create_policies(fleet).items():
                    errors.setdefault(name, []).append(
                        measure_error(fleet, visits, options.processes)
                    )
            for name, values in errors.items():
                by_seed = " ".join(f"{value:.3f}" for value in values)
                line = (
                    f"{generator_name} | {fleet_name} | {name} | {np.mean(values):.3f} ({by_seed})"
                )
                print(line, flush=True)


if __name__ == "__main__":
    main()
