"""Fleets that live through many rounds: drift, a weekend and an encoder rollout."""

import copy
from collections.abc import Collection, Iterator
from typing import NamedTuple

import numpy as np

from benchmarks.accuracy.results import Result, compare_sites, format_ratio
from protoblend.aggregation import PreparedRound
from protoblend.evaluation.parallel import map_batches
from protoblend.protocol.rounds import RoundRecord
from protoblend.simulation.fleets.fleet import Scenario, SiteGenerator, SyntheticSite
from protoblend.site.encoder import Encoder, create_encoder
from protoblend.site.model.estimator import SiteModel

_SAMPLES_PER_ROUND = 4
# One unit of time is the distance between training and test in the single-round scenarios.
_TIME_PER_ROUND = 0.1
_DRIFT_ROUND_COUNT = 50
_MIN_BATCH_SIZE = 10
# 60 hours. Nobody labels samples then, so a round every six hours stands for all of them.
_WEEKEND_ROUND_COUNT = 10


class Errors(NamedTuple):
    """`[site]`: the MAE with sharing, and of the same model without its blends."""

    shared: np.ndarray
    local: np.ndarray


class LiveFleet:
    """Site models that keep their state from round to round."""

    def __init__(self, sites: list[SyntheticSite], process_count: int) -> None:
        self.sites = sites
        feature_count = self.sites[0].test.features.shape[1]
        self.encoder = create_encoder(feature_count)
        self.models = [SiteModel(self.encoder) for _ in self.sites]
        for site, model in zip(self.sites, self.models, strict=True):
            model.add_samples(site.train.features, site.train.labels, site.train.times)
        self.round = 0
        self._test_draws = [copy.deepcopy(site.draw_features) for site in self.sites]
        self._process_count = process_count
        self._uploads = self._map_sites(self._build_upload, range(len(self.sites)))

    def set_encoder(self, encoder: Encoder, indices: Collection[int]) -> None:
        for index in indices:
            self.models[index].set_encoder(encoder)
        self._uploads |= self._map_sites(self._build_upload, indices)

    def run_round(self, online: Collection[int] | None = None, time: float | None = None) -> None:
        """Blend the `online` sites' uploads. With a `time`, they then label new samples."""
        self.round += 1
        online = range(len(self.sites)) if online is None else online
        uploads = {self.sites[index].site_id: self._uploads[index] for index in online}
        blends = PreparedRound(RoundRecord(round=self.round), uploads, "").compute_blends(
            [*uploads]
        )
        blends = dict(zip(online, blends, strict=True))
        samples = {}
        if time is not None:
            samples = {i: self.sites[i].draw_samples(_SAMPLES_PER_ROUND, time) for i in online}

        def update_site(index):
            model = self.models[index]
            model.apply_blend(blends[index])
            if new := samples.get(index):
                model.add_samples(new.features, new.labels, new.times)
            return model, self._build_upload(index)

        for index, (model, upload) in self._map_sites(update_site, online).items():
            self.models[index], self._uploads[index] = model, upload

    def measure_errors(self, time: float) -> Errors:
        """Score every site at `time`. Calls differ in drift only, not in labels or noise.

        Sites adapt to other rows than those that are scored, as a running site does.
        """

        def measure_site(index):
            site, model = self.sites[index], copy.copy(self.models[index])
            draw_features = copy.deepcopy(self._test_draws[index])
            features = draw_features(site.test.labels, time)
            model.add_unlabelled_rows(draw_features(site.test.labels, time))
            shared = np.abs(model.predict(features) - site.test.labels).mean()
            model.mode = "none"
            return shared, np.abs(model.predict(features) - site.test.labels).mean()

        errors = self._map_sites(measure_site, range(len(self.sites)))
        return Errors(*np.array([*errors.values()]).T)

    def measure_spread(self) -> float:
        """Return the variance between sites' prototypes of the empty room, in their own scale."""
        uploads = [upload for upload in self._uploads.values() if upload.classes[:1] == (0,)]
        between = np.array([upload.get_prototypes()[0] for upload in uploads]).var(axis=0).sum()
        within = np.mean([upload.get_prototypes().var(axis=0).sum() for upload in uploads])
        return float(between / within)

    def _build_upload(self, index: int):
        return self.models[index].build_upload(self.sites[index].tags)

    def _map_sites(self, function, indices: Collection[int]) -> dict:
        process_count = min(self._process_count, -(-len(indices) // _MIN_BATCH_SIZE))
        batches = [[*indices][start::process_count] for start in range(process_count)]
        results = map_batches(
            lambda batch: {index: function(index) for index in batch},
            batches,
            process_count,
        )
        return dict(sorted(item for result in results for item in result.items()))


def _generate_sites(generator: SiteGenerator, seed: int) -> list[SyntheticSite]:
    return [generator(Scenario(), seed, index) for index in range(Scenario().site_count)]


def measure_drift(generator: SiteGenerator, seed: int, process_count: int) -> Iterator[Result]:
    """Run 50 rounds with drift, in the cohorts of one hardware kind."""
    sites = [site for site in _generate_sites(generator, seed) if site.hardware == "ap1"]
    fleet = LiveFleet(sites, process_count)
    errors, spreads = {}, []
    for number in range(1, _DRIFT_ROUND_COUNT + 1):
        fleet.run_round(time=number * _TIME_PER_ROUND)
        if number in (1, 10, 25, _DRIFT_ROUND_COUNT):
            errors[number] = fleet.measure_errors((number + 1) * _TIME_PER_ROUND)
            spreads.append(fleet.measure_spread())
    history = ", ".join(f"{e.shared.mean():.3f} ({e.local.mean():.3f})" for e in errors.values())
    yield Result("MAE (none) in rounds 1, 10, 25, 50", history)
    change = compare_sites(errors[_DRIFT_ROUND_COUNT].shared, errors[1].shared)
    yield Result("round 50 against 1", format_ratio(change), change.mae_reduction >= 0)
    ratio = spreads[-1] / spreads[0]
    yield Result("spread of sites, round 50 over 1", f"{ratio:.2f}", ratio > 0.8)


def measure_weekend(generator: SiteGenerator, seed: int, process_count: int) -> Iterator[Result]:
    """Take 90% of classrooms offline for 60 hours. The others, and 10% of all sites, stay."""
    fleet = LiveFleet(_generate_sites(generator, seed), process_count)
    classrooms = [i for i, site in enumerate(fleet.sites) if site.room_type == "classroom"]
    online = sorted({*classrooms[::10], *range(0, len(fleet.sites), 10)})
    fleet.run_round()
    friday = fleet.measure_errors(1.0).shared
    for _ in range(_WEEKEND_ROUND_COUNT):
        fleet.run_round(online)
    sunday = fleet.measure_errors(1.0).shared
    fleet.run_round()
    monday = fleet.measure_errors(1.0).shared
    for name, errors, indices in (
        ("Sunday against Friday, online sites", sunday, online),
        ("Monday against Friday, classrooms", monday, classrooms),
    ):
        change = compare_sites(errors[indices], friday[indices])
        yield Result(name, format_ratio(change), change.mae_reduction >= -0.01)


def measure_rollout(generator: SiteGenerator, seed: int, process_count: int) -> Iterator[Result]:
    """Move 1%, 50% and 100% of sites to another encoder, then all of them back."""
    fleet = LiveFleet(_generate_sites(generator, seed), process_count)
    old = fleet.encoder
    new = create_encoder(old.feature_count, 2 * old.feature_count, seed=1)
    stages = {"before": (old, 0), "1%": (new, 1), "50%": (new, 50), "100%": (new, 100)}
    for stage, (encoder, percent) in (stages | {"rollback": (old, 100)}).items():
        fleet.set_encoder(encoder, range(len(fleet.sites) * percent // 100))
        fleet.run_round()
        change = compare_sites(*fleet.measure_errors(1.0))
        text = f"{format_ratio(change)}, {change.harmed_site_fraction:.1%} of sites worse"
        yield Result(f"rollout, {stage}: against none", text, change.harmed_site_fraction <= 0.02)
