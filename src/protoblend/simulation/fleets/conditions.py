"""The fields of `Scenario` that are applied to a generated site, whichever its generator."""

import dataclasses

import numpy as np

from protoblend.simulation.fleets.fleet import Samples, Scenario, SiteGenerator, SyntheticSite

_EMPTY_SAMPLE_COUNT = 30
_SHORT_VISIT_SAMPLE_RANGE = (3, 30)
# Added empty rows replace this many consecutive rows at a time.
_EMPTY_RUN_LENGTH = 8


def add_conditions(generator: SiteGenerator) -> SiteGenerator:
    """Return `generator` with support for scarce labels, gain changes and mostly empty rooms."""

    def generate_site(scenario: Scenario, seed: int, site_index: int) -> SyntheticSite:
        rng = np.random.default_rng([seed, 3, site_index])
        site = generator(scenario, seed, site_index)
        train, history, test = _limit_labels(site, scenario, rng), site.history, site.test
        if fraction := scenario.added_empty_fraction:
            train = train.select_rows(train.labels != 0)
            test = _add_empty_rows(site, test, fraction, 1.0, rng)
            history = history and _add_empty_rows(site, history, fraction, 0.0, rng)
        if scenario.gain_change_db:
            gain = np.float32(10 ** (rng.choice([-1, 1]) * scenario.gain_change_db / 20))
            test = dataclasses.replace(test, features=gain * test.features)
        return dataclasses.replace(site, train=train, history=history, test=test)

    return generate_site


def _limit_labels(site: SyntheticSite, scenario: Scenario, rng: np.random.Generator) -> Samples:
    quantile = rng.random()
    if quantile < scenario.empty_only_fraction:
        times = site.train.times[:_EMPTY_SAMPLE_COUNT]
        labels = np.zeros(len(times), np.int64)
        return Samples(site.draw_features(labels, 0.0), labels, times)
    if quantile < scenario.empty_only_fraction + scenario.short_visit_fraction:
        sample_count = round(np.exp(rng.uniform(*np.log(_SHORT_VISIT_SAMPLE_RANGE))))
        return site.train.select_rows(slice(sample_count))
    return site.train


def _add_empty_rows(
    site: SyntheticSite, samples: Samples, fraction: float, time: float, rng: np.random.Generator
) -> Samples:
    runs = np.arange(len(samples.labels)) // _EMPTY_RUN_LENGTH
    is_empty = rng.permutation(runs[-1] + 1)[runs] < fraction * (runs[-1] + 1)
    labels, features = np.where(is_empty, 0, samples.labels), samples.features.copy()
    features[is_empty] = site.draw_features(labels[is_empty], time)
    return Samples(features, labels, samples.times)
