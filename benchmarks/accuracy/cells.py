"""Counting MAE with the search by cells against all pairs, in every scenario.

Evenly spaced sites run the site model with both blends. The others only upload their class means
and unlabelled mean, which is far cheaper.
"""

import argparse
import dataclasses
import functools
import itertools
from collections import defaultdict

import numpy as np
from threadpoolctl import threadpool_limits

from protoblend.aggregation import PreparedRound
from protoblend.evaluation import SyntheticFleet
from protoblend.evaluation.methods import SiteRunner
from protoblend.evaluation.parallel import map_batches
from protoblend.protocol.limits import MIN_SAMPLE_COUNT
from protoblend.protocol.rounds import RoundRecord
from protoblend.protocol.uploads import create_upload
from protoblend.runtime.cpus import get_cpu_count
from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS
from protoblend.site.encoder import create_encoder

PARAMETERS = {"all pairs": {"all_pairs_limit": 2**31}, "cells": {}}
# These differ from `standard` only in their site count.
RESIZED_SCENARIOS = ("six_sites", "large")
BATCH_SIZE = 50


def build_uploads(fleet, runner, scored_sites, indices):
    uploads = []
    for index in indices:
        site = fleet.load_site(index)
        if index in scored_sites:
            uploads.append(runner.build_uploads(site).first)
            continue
        counts = np.bincount(site.train_labels)
        classes = np.flatnonzero(counts >= MIN_SAMPLE_COUNT)
        samples = runner.encoder.encode(site.train_features)
        rows = site.test_features if site.unlabelled_features is None else site.unlabelled_features
        upload = create_upload(
            runner.encoder.space,
            classes.tolist(),
            counts[classes].tolist(),
            [samples[site.train_labels == label].mean(axis=0) for label in classes],
            site.tags,
            unlabelled_mean=runner.encoder.encode(rows).mean(axis=0),
            unlabelled_count=len(rows),
        )
        uploads.append(upload)
    return uploads


def score_sites(fleet, runner, blends, indices):
    """Return each healthy site's cohort, and its MAE and filled classes with each blend."""
    results = []
    for index in indices:
        if (site := fleet.load_site(index)).info.fault is None:
            site_blends = blends[index]
            counts = runner.predict_site(site, [*site_blends], {0: site_blends}, 0).counts
            errors = [np.abs(counts[name] - site.test_labels).mean() for name in PARAMETERS]
            class_counts = [len(blend.classes) for blend in site_blends.values()]
            cohort = "unique" if site.info.is_unique else (site.info.room_type, site.info.hardware)
            results.append((cohort, *errors, *class_counts))
    return results


def compare_searches(fleet, scored_count, process_count):
    def map_sites(function, indices):
        batches = [indices[i : i + BATCH_SIZE] for i in range(0, len(indices), BATCH_SIZE)]
        return list(itertools.chain(*map_batches(function, batches, process_count)))

    runner = SiteRunner(
        create_encoder(fleet.load_site(0).test_features.shape[1]), True, True, False
    )
    sites = range(fleet.site_count)
    scored = sites[:: fleet.site_count // scored_count]
    site_ids = [f"{index:07d}" for index in sites]
    build = functools.partial(build_uploads, fleet, runner, scored)
    uploads = dict(zip(site_ids, map_sites(build, sites), strict=True))
    blends = defaultdict(dict)
    for name, parameters in PARAMETERS.items():
        record = RoundRecord(round=1, parameters=parameters)
        prepared = PreparedRound(record, uploads, "", process_count)
        for blend in prepared.compute_blends([site_ids[index] for index in scored]):
            blends[int(blend.site_id)][name] = blend
    by_cohort = defaultdict(list)
    for cohort, *values in map_sites(functools.partial(score_sites, fleet, runner, blends), scored):
        by_cohort[cohort].append(values)
    exact, searched, exact_classes, searched_classes = np.vstack([*by_cohort.values()]).mean(axis=0)
    sums = {cohort: np.sum(values, axis=0) for cohort, values in by_cohort.items()}
    worst = max(sums, key=lambda cohort: sums[cohort][1] / sums[cohort][0])
    return (
        f"MAE {exact:.3f} with all pairs, {searched / exact - 1:+.2%} with cells; worst cohort "
        f"{sums[worst][1] / sums[worst][0] - 1:+.1%} ({len(by_cohort[worst])} sites); "
        f"filled classes {searched_classes / exact_classes - 1:+.2%}"
    )


def main():
    scenarios = [name for name in SCENARIOS if name not in RESIZED_SCENARIOS]
    parser = argparse.ArgumentParser("python -m benchmarks.accuracy.cells", description=__doc__)
    parser.add_argument("--generators", nargs="+", choices=GENERATORS, default=[*GENERATORS])
    parser.add_argument("--scenarios", nargs="+", choices=scenarios, default=scenarios)
    parser.add_argument("--sites", type=int, default=40_000)
    parser.add_argument("--scored-sites", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=401)
    parser.add_argument("--processes", type=int, default=get_cpu_count())
    options = parser.parse_args()
    for generator, name in itertools.product(options.generators, options.scenarios):
        scenario = dataclasses.replace(SCENARIOS[name], site_count=options.sites)
        fleet = SyntheticFleet(GENERATORS[generator], scenario, options.seed)
        with threadpool_limits(1):
            result = compare_searches(fleet, options.scored_sites, options.processes)
        print(f"{generator} {name}: {result}", flush=True)


if __name__ == "__main__":
    main()
