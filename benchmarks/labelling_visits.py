"""Compare the report's labelling visits with random ones, by the fleet's MAE after the visits.

Every visit adds the same number of labels. The planner sees only the uploads, as a node does. Each
site counts through one whole day of its room type's schedule, gets its blend, and is scored on the
occupied rows of another day.
"""

import argparse
import dataclasses
import itertools
from collections.abc import Mapping

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.accuracy.day_fleets import generate_rooms
from benchmarks.accuracy.wical import index_test_rows
from protoblend.aggregation import verify_golden_digest
from protoblend.evaluation.methods import SiteRunner
from protoblend.evaluation.parallel import map_batches
from protoblend.evaluation.runner import run_evaluation
from protoblend.evaluation.sources import SiteData, SyntheticFleet
from protoblend.reporting.report.visits import VISIT_COUNT, plan_visits
from protoblend.runtime.cpus import get_cpu_count
from protoblend.simulation.fleets.fleet import ROOM_TYPES
from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS
from protoblend.simulation.fleets.schedules import SCHEDULES, draw_day
from protoblend.site.encoder import create_encoder
from tests.support.site_tables import create_table

LABELS_PER_VISIT = 80
# In the generators' unit, in which the scored day is at time 1.
VISIT_TIME = 0.85
SCHEDULE_NAMES = dict(zip(ROOM_TYPES, ("bus", "classroom", "hotel", "shop"), strict=True))
FLEETS = {
    "deployment": SCENARIOS["deployment"],
    "sparse": dataclasses.replace(
        SCENARIOS["deployment"], structure="uneven", unlabelled_fraction=0.85
    ),
}

# The counts to label by site index. None labels the counts that occur during the visit.
Visits = Mapping[int, tuple[int, ...] | None]


class DayFleet:
    def __init__(self, generator: str, source: SyntheticFleet, rows_per_hour: int) -> None:
        self._source = source
        rooms = generate_rooms(generator, source.site_count, source.seed)
        self._capacities = {room.tags["room_type"]: room.capacity for room in rooms}
        self.sites = [self._create_site(i, rows_per_hour) for i in range(source.site_count)]
        encoder = create_encoder(self.sites[0].train_features.shape[1])
        runner = SiteRunner(encoder, use_tags=True, adapts=True, in_order=True)
        self.uploads = [runner.build_uploads(site).first for site in self.sites]

    def create_policies(self) -> dict[str, Visits]:
        rng, table = np.random.default_rng(self._source.seed), create_table(self.uploads)
        unlabelled = [index for index, upload in enumerate(self.uploads) if not upload.classes]
        any_sites = rng.choice(len(self.sites), VISIT_COUNT, replace=False)
        all_counts = tuple(range(max(self._capacities.values()) + 1))
        return {
            "no visits": {},
            "random": dict.fromkeys(any_sites),
            "random, all counts": dict.fromkeys(any_sites, all_counts),
            "random unlabelled, all counts": dict.fromkeys(
                rng.choice(unlabelled, VISIT_COUNT, replace=False), all_counts
            ),
            "listed": {table.find_rows([v.site_id])[0]: v.counts for v in plan_visits(table)},
        }

    def measure_error(self, visits: Visits) -> float:
        sites = [
            self._add_visit(index, visits[index]) if index in visits else site
            for index, site in enumerate(self.sites)
        ]
        result = run_evaluation(index_test_rows(sites), ["peer"], process_count=1)
        is_occupied = result.labels > 0
        errors = np.abs(result.predictions["peer"] - result.labels)[is_occupied]
        _, indices = np.unique(result.row_site_indices[is_occupied], return_inverse=True)
        return float(np.mean(np.bincount(indices, errors) / np.bincount(indices)))

    def _generate_site(self, index: int):
        return self._source.generator(self._source.scenario, self._source.seed, index)

    def _create_site(self, index: int, rows_per_hour: int) -> SiteData:
        site, rng = self._generate_site(index), np.random.default_rng([self._source.seed, index])
        schedule = SCHEDULES[SCHEDULE_NAMES[site.room_type]]
        capacity = self._capacities[site.room_type]
        days = [draw_day(rng, schedule, capacity, rows_per_hour) for _ in range(2)]
        return dataclasses.replace(
            self._source.load_site(index),
            unlabelled_features=site.draw_features(days[0], VISIT_TIME),
            test_features=site.draw_features(days[1], 1.0),
            test_labels=days[1],
        )

    def _add_visit(self, index: int, counts: tuple[int, ...] | None) -> SiteData:
        site, data = self._generate_site(index), self.sites[index]
        features, labels, times = dataclasses.astuple(
            site.draw_samples(LABELS_PER_VISIT, VISIT_TIME)
        )
        # A site with a wrong tag can be asked for more people than its room holds.
        if possible := [n for n in counts or () if n <= self._capacities[site.room_type]]:
            labels = np.sort(np.resize(possible, LABELS_PER_VISIT))
            features = site.draw_features(labels, VISIT_TIME)
        return dataclasses.replace(
            data,
            train_features=np.concatenate([data.train_features, features]),
            train_labels=np.concatenate([data.train_labels, labels]),
            train_times=np.concatenate([data.train_times, times]),
        )


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.labelling_visits", description=__doc__)
    parser.add_argument("--generators", nargs="+", choices=GENERATORS, default=[*GENERATORS])
    parser.add_argument("--fleets", nargs="+", choices=FLEETS, default=[*FLEETS])
    parser.add_argument("--seeds", nargs="+", type=int, default=[601, 602, 603, 604, 605])
    parser.add_argument("--sites", type=int, default=120)
    parser.add_argument("--rows-per-hour", type=int, default=60)
    parser.add_argument("--processes", type=int, default=get_cpu_count())
    options = parser.parse_args()

    def measure_policies(case: tuple[str, str, int]) -> dict[str, float]:
        generator, fleet_name, seed = case
        scenario = dataclasses.replace(FLEETS[fleet_name], site_count=options.sites)
        source = SyntheticFleet(GENERATORS[generator], scenario, seed)
        with threadpool_limits(1):
            fleet = DayFleet(generator, source, options.rows_per_hour)
            return {name: fleet.measure_error(v) for name, v in fleet.create_policies().items()}

    # Load the kernel once, before the workers are forked.
    verify_golden_digest()
    cases = list(itertools.product(options.generators, options.fleets, options.seeds))
    results = map_batches(measure_policies, cases, options.processes)
    for generator, fleet_name in itertools.product(options.generators, options.fleets):
        runs = list(itertools.islice(results, len(options.seeds)))
        for name in runs[0]:
            by_seed = " ".join(f"{run[name]:.3f}" for run in runs)
            mean = np.mean([run[name] for run in runs])
            print(f"{generator} | {fleet_name} | {name} | {mean:.3f} ({by_seed})", flush=True)


if __name__ == "__main__":
    main()
