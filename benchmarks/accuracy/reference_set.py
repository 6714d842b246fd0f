"""Counting MAE with a bounded reference set, against all pairs of all labelled sites.

Small cohorts are added to a generated fleet. A "foreign" one comes from another seed, so its room
and its hardware are both new. A "rare" one is a room type that is common on other hardware. Each
fleet is scored twice: with a hardware tag of their own for the small cohorts, and without.
"""

import argparse
import dataclasses
import functools
import itertools
import pickle
from collections import defaultdict
from pathlib import Path

import msgspec
import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.accuracy.cells import build_uploads
from protoblend.aggregation import PreparedRound
from protoblend.evaluation import SyntheticFleet
from protoblend.evaluation.methods import SiteRunner
from protoblend.evaluation.parallel import map_batches
from protoblend.protocol.limits import MIN_UNLABELLED_COUNT
from protoblend.protocol.rounds import RoundRecord
from protoblend.protocol.uploads import HARDWARE_TAG
from protoblend.runtime.cpus import get_cpu_count
from protoblend.simulation.fleets.fleet import HARDWARE_KINDS, ROOM_TYPES
from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS, get_scenario
from protoblend.site.encoder import create_encoder

ALL_PAIRS = {"all_pairs_limit": 2**31, "reference_count": 2**20}
RARE_SIZES = dict(
    zip(zip(ROOM_TYPES, HARDWARE_KINDS[:-1], strict=True), (10, 30, 100, 250), strict=True)
)
FOREIGN_SIZES = (10, 10, 10, 10, 30, 30, 100, 250)
SCORED_MEMBER_COUNT = 50
BATCH_SIZE = 50


@dataclasses.dataclass
class CohortFleet:
    """For each site: its generated fleet, its index there, and its small cohort or None."""

    members: list

    def load_site(self, index):
        fleet, site_index, _ = self.members[index]
        return fleet.load_site(site_index)


@dataclasses.dataclass
class Study:
    fleet: CohortFleet
    runner: SiteRunner
    uploads: dict
    # By site index: the name of the group in which it is scored.
    groups: dict
    process_count: int

    def tag_uploads(self, is_tagged):
        """Give the small cohorts a hardware tag of their own, or that of a common cohort."""
        uploads = {}
        for index, upload in self.uploads.items():
            if cohort := self.fleet.members[index][2]:
                tags = upload.tags | {
                    HARDWARE_TAG: str(cohort) if is_tagged else HARDWARE_KINDS[-1]
                }
                upload = msgspec.structs.replace(upload, tags=tags)
            uploads[f"{index:07d}"] = upload
        return uploads

    def compute_blends(self, uploads, **fields):
        prepared = PreparedRound(RoundRecord(round=1, **fields), uploads, "", self.process_count)
        return prepared.compute_blends([f"{index:07d}" for index in self.groups])

    def print_errors(self, title, blend_lists):
        """Print each group's MAE with the first of `blend_lists`, and its change with the rest."""
        blends = defaultdict(dict)
        for name, blend_list in blend_lists.items():
            for blend in blend_list:
                blends[int(blend.site_id)][name] = blend

        def score_site(index):
            site = self.fleet.load_site(index)
            counts = self.runner.predict_site(site, [*blend_lists], {0: blends[index]}, 0).counts
            return [np.abs(counts[name] - site.test_labels).mean() for name in blend_lists]

        errors = np.array(
            map_sites(lambda sites: [*map(score_site, sites)], [*self.groups], self.process_count)
        )
        groups = np.array([*self.groups.values()])
        means = {group: errors[groups == group].mean(axis=0) for group in sorted(set(groups))}
        print(f"{title:<34}" + "".join(f"{group:>12}" for group in means))
        for column, name in enumerate(blend_lists):
            cells = [
                f"{m[column] / m[0] - 1:+.1%}" if column else f"{m[0]:.3f}" for m in means.values()
            ]
            print(f"  {name:<32}" + "".join(f"{cell:>12}" for cell in cells), flush=True)


def map_sites(function, indices, process_count):
    batches = [indices[i : i + BATCH_SIZE] for i in range(0, len(indices), BATCH_SIZE)]
    return list(itertools.chain(*map_batches(function, batches, process_count)))


def generate_sites(fleet, runner, indices):
    """Return the cohort and the upload of each site."""
    sites = {index: fleet.load_site(index) for index in indices}
    uploads = build_uploads(argparse.Namespace(load_site=sites.get), runner, (), indices)
    cohorts = [(site.info.room_type, site.info.hardware) for site in sites.values()]
    return list(zip(cohorts, uploads, strict=True))


def create_study(generator, scenario_name, options):
    def create_fleet(site_count, seed):
        return SyntheticFleet(GENERATORS[generator], get_scenario(scenario_name, site_count), seed)

    def load_sites(fleet):
        name = f"{generator}-{scenario_name}-{fleet.site_count}-{fleet.seed}.pickle"
        path = options.cache_directory and options.cache_directory / name
        if path and path.exists():
            return pickle.loads(path.read_bytes())
        # Sites that are not scored need only enough test rows for a mean.
        scenario = dataclasses.replace(fleet.scenario, test_sample_count=MIN_UNLABELLED_COUNT)
        fleet = dataclasses.replace(fleet, scenario=scenario)
        generate = functools.partial(generate_sites, fleet, runner)
        sites = map_sites(generate, range(fleet.site_count), options.processes)
        if path:
            path.write_bytes(pickle.dumps(sites))
        return sites

    common = create_fleet(options.sites, options.seed)
    encoder = create_encoder(common.load_site(0).test_features.shape[1])
    runner = SiteRunner(encoder, use_tags=True, adapts=True, in_order=False)
    members, uploads, groups, sizes = [], {}, {}, defaultdict(int)

    def add_site(fleet, index, upload, cohort):
        """`cohort` is its kind, its size and a unique number."""
        sizes[cohort] += 1
        if cohort and sizes[cohort] > cohort[1]:
            return
        if cohort and sizes[cohort] <= SCORED_MEMBER_COUNT:
            groups[len(members)] = f"{cohort[0]} {cohort[1]:3}"
        elif not cohort and index % (options.sites // options.scored_sites) == 0:
            groups[len(members)] = "common"
        uploads[len(members)] = upload
        members.append((fleet, index, cohort))

    # The rare cohorts lose most of their sites, which are a fifth of the generated fleet.
    common = create_fleet(options.sites * 5 // 4, options.seed)
    for index, (cohort, upload) in enumerate(load_sites(common)):
        size = RARE_SIZES.get(cohort)
        add_site(common, index, upload, size and ("rare", size, 0))
    for number, size in enumerate(FOREIGN_SIZES):
        fleet = create_fleet(25 * size + 300, options.seed + 1 + number)
        for index, (cohort, upload) in enumerate(load_sites(fleet)):
            if cohort == (ROOM_TYPES[number % len(ROOM_TYPES)], HARDWARE_KINDS[-1]):
                add_site(fleet, index, upload, ("foreign", size, number))
    fleet = CohortFleet(members)
    build = functools.partial(build_uploads, fleet, runner, groups)
    uploads.update(zip(groups, map_sites(build, [*groups], options.processes), strict=True))
    return Study(fleet, runner, uploads, groups, options.processes)


def parse_options(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--generators", nargs="+", choices=GENERATORS, default=[*GENERATORS])
    parser.add_argument(
        "--scenarios", nargs="+", choices=SCENARIOS, default=["standard", "deployment"]
    )
    parser.add_argument("--sites", type=int, default=250_000)
    parser.add_argument("--scored-sites", type=int, default=600)
    parser.add_argument("--seed", type=int, default=401)
    parser.add_argument("--processes", type=int, default=get_cpu_count())
    parser.add_argument("--cache-directory", type=Path, help="keeps the generated uploads")
    return parser.parse_args()


def main():
    options = parse_options(__doc__)
    for generator, scenario_name in itertools.product(options.generators, options.scenarios):
        study = create_study(generator, scenario_name, options)
        for tagging in "tagged", "untagged":
            uploads = study.tag_uploads(tagging == "tagged")
            blends = {
                "all pairs": study.compute_blends(uploads, parameters=ALL_PAIRS),
                "version 2": study.compute_blends(uploads, algorithm_version=2),
                "reference set": study.compute_blends(uploads),
            }
            study.print_errors(f"{generator} {scenario_name}, {tagging}", blends)


if __name__ == "__main__":
    with threadpool_limits(1):
        main()
