"""One round in each scenario: error, harm, and the effect of faulty and unlike sites."""

import dataclasses
import functools
from collections import defaultdict
from collections.abc import Iterator, Sequence

import numpy as np

from benchmarks.accuracy.results import Result, compare_sites, format_ratio
from protoblend.evaluation import SyntheticFleet, run_evaluation
from protoblend.evaluation.metrics import compare_errors
from protoblend.evaluation.results import Evaluation
from protoblend.simulation.fleets.fleet import SiteGenerator
from protoblend.simulation.fleets.scenarios import SCENARIOS

_MAIN_METHODS = ("local", "none", "fedapa", "peer", "oracle")
_SIX_SITE_FLEET_COUNT = 30


@dataclasses.dataclass
class PooledSites:
    """The sites of several fleets, side by side."""

    evaluations: list[Evaluation]

    @functools.cached_property
    def sites(self) -> list:
        return [site for evaluation in self.evaluations for site in evaluation.sites]

    @functools.cached_property
    def is_healthy(self) -> np.ndarray:
        return np.array([site.fault is None for site in self.sites])

    def get_maes(self, method: str) -> np.ndarray:
        return np.concatenate([item.compute_site_mae(method) for item in self.evaluations])

    def compare(self, method: str, baseline: str, is_selected: np.ndarray | None = None):
        mask = self.is_healthy if is_selected is None else is_selected
        return compare_sites(self.get_maes(method)[mask], self.get_maes(baseline)[mask])


def evaluate_fleets(
    generator: SiteGenerator, name: str, seeds: Sequence[int], process_count: int
) -> PooledSites:
    fleets = [SyntheticFleet(generator, SCENARIOS[name], seed) for seed in seeds]
    methods = (*_MAIN_METHODS, "peer_uncalibrated")
    return PooledSites([run_evaluation(f, methods, process_count=process_count) for f in fleets])


def measure_scenarios(
    generator: SiteGenerator, seeds: Sequence[int], process_count: int, names: Sequence[str]
) -> Iterator[Result]:
    """Yield every single-round figure of the scenarios `names`."""
    standard = None
    for name in names:
        fleet_seeds = seeds[:1] if name == "large" else seeds
        if name == "six_sites":
            fleet_seeds = range(seeds[0], seeds[0] + _SIX_SITE_FLEET_COUNT)
        pool = evaluate_fleets(generator, name, fleet_seeds, process_count)
        results = (
            [*_report_small_fleets(pool)] if name == "six_sites" else [*_report_results(pool, name)]
        )
        if name == "standard":
            standard = pool
        if name == "faulty" and standard:
            results += _report_faults(pool, standard)
        yield from (result._replace(name=f"{name}: {result.name}") for result in results)


def measure_without_adaptation(
    generator: SiteGenerator, seeds: Sequence[int], process_count: int
) -> Iterator[Result]:
    """Yield the error of sites that have seen no unlabelled row yet."""
    methods = ("none", "peer")
    for name in ("standard", "drift", "installation"):
        fleets = [SyntheticFleet(generator, SCENARIOS[name], seed) for seed in seeds]
        pool = PooledSites(
            [run_evaluation(f, methods, process_count=process_count, adapts=False) for f in fleets]
        )
        maes = ", ".join(f"{pool.get_maes(method).mean():.3f}" for method in methods)
        harm = pool.compare("peer", "none").harmed_site_fraction
        yield Result(f"{name}, unadapted: MAE of none, peer", f"{maes}; {harm:.1%} of sites worse")


def _report_results(pool: PooledSites, name: str) -> Iterator[Result]:
    maes = [pool.get_maes(method)[pool.is_healthy].mean() for method in _MAIN_METHODS]
    yield Result(f"MAE of {', '.join(_MAIN_METHODS)}", ", ".join(f"{mae:.3f}" for mae in maes))
    has_target = SCENARIOS[name].train_sample_range[1] <= 200
    for baseline, target in (("local", 0.45), ("none", 0.2)):
        change = pool.compare("peer", baseline)
        is_met = change.mae_reduction >= target if has_target else None
        yield Result(f"peer against {baseline}", format_ratio(change), is_met)
    yield Result("oracle against none", format_ratio(pool.compare("oracle", "none")))
    yield from (_report_gap(pool, subset) for subset in ("overall", "unseen"))
    harm = pool.compare("peer", "none").harmed_site_fraction
    yield Result("sites worse than none", f"{harm:.1%}", harm <= 0.02)
    yield _report_cohorts(pool)
    change = pool.compare("peer_uncalibrated", "local")
    text = f"{format_ratio(change)}, {change.harmed_site_fraction:.1%} of sites worse"
    yield Result("uncalibrated peer against local", text)

    for group, is_selected in (
        ("one-of-a-kind sites", [site.is_unique for site in pool.sites]),
        ("night buses", [name == "night" and site.room_type == "bus" for site in pool.sites]),
    ):
        if any(is_selected):
            change = pool.compare("peer", "none", np.array(is_selected))
            yield Result(
                f"{group} against none", format_ratio(change), change.mae_reduction >= -0.01
            )
    is_unlabelled = np.array([site.train_sample_count == 0 for site in pool.sites])
    if is_unlabelled.any():
        maes = [pool.get_maes(method)[is_unlabelled].mean() for method in _MAIN_METHODS[2:]]
        yield Result(
            "unlabelled sites, MAE of fedapa, peer, oracle", ", ".join(f"{mae:.3f}" for mae in maes)
        )


def _report_gap(pool: PooledSites, subset: str) -> Result:
    name = f"share of fedapa's gap to the oracle, {subset}"
    peer, fedapa, oracle = (
        np.concatenate([item.sum_site_errors(method, subset) for item in pool.evaluations])
        for method in ("peer", "fedapa", "oracle")
    )
    gaps = (peer - oracle)[pool.is_healthy], (fedapa - oracle)[pool.is_healthy]
    if gaps[1].sum() <= 0:
        return Result(name, "fedapa has no gap")
    comparison = compare_errors(*gaps, np.ones(len(gaps[0]), np.int64))
    low, high = comparison.mae_reduction_interval
    share = 1 - comparison.mae_reduction
    return Result(name, f"{share:.2f} [{1 - high:.2f}, {1 - low:.2f}]", share <= 0.5)


def _report_cohorts(pool: PooledSites) -> Result:
    changes = defaultdict(list)
    differences = pool.get_maes("peer") - pool.get_maes("none")
    for site, difference in zip(pool.sites, differences, strict=True):
        if site.fault is None and not site.is_unique:
            changes[site.room_type, site.hardware].append(difference)
    means = np.array([np.mean(values) for values in changes.values()])
    text = f"{(means > 0).sum()} of {len(means)}, worst {means.max():+.3f}"
    return Result("cohorts worse than none", text, means.max() <= 0)


def _report_small_fleets(pool: PooledSites) -> Iterator[Result]:
    change = pool.compare("peer", "none")
    yield Result("peer against none", format_ratio(change), change.mae_reduction >= -0.01)
    yield Result(
        "uncalibrated against local", format_ratio(pool.compare("peer_uncalibrated", "local"))
    )


def _report_faults(faulty: PooledSites, standard: PooledSites) -> Iterator[Result]:
    """The two scenarios share their healthy sites, sample for sample."""
    for method in ("peer", "peer_uncalibrated"):
        change = compare_sites(*(p.get_maes(method)[faulty.is_healthy] for p in (faulty, standard)))
        name = f"{method} against the fleet without faults"
        yield Result(name, format_ratio(change), change.mae_reduction >= -0.02)
