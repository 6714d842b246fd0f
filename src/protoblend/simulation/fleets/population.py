"""What the `latent` and `motion` generators share: cohorts, labels, times, tags and faults.

Each of these uses its own random stream, so scenarios that differ in one field differ only in what
that field names.
"""

import functools
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol, get_args

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.uploads import HARDWARE_TAG, ROOM_TYPE_TAG
from protoblend.simulation.fleets.fleet import (
    HARDWARE_KINDS,
    ROOM_TYPES,
    Fault,
    Samples,
    Scenario,
    SyntheticSite,
)

FloatArray = NDArray[np.float64]

_FAULTS: tuple[Fault, ...] = get_args(Fault)
_COHORT_COUNT = len(ROOM_TYPES) * len(HARDWARE_KINDS)
_COUNTS = np.arange(CLASS_COUNT)
_SAMPLE_INTERVAL_SECONDS = 30.0
DAYS_PER_TIME_UNIT = 7
_TIME_UNIT_SECONDS = DAYS_PER_TIME_UNIT * 86400.0
# At a correlation of 1, a site would repeat one sample.
_MAX_CORRELATION = 0.95
# For each room type: the probability of an empty room, and the mode and width of other counts.
_OCCUPANCY = np.array([[0.08, 8.0, 6.0], [0.2, 14.0, 4.0], [0.25, 2.0, 2.5], [0.06, 6.0, 4.0]])


class Signal(Protocol):
    """One site's channel."""

    def draw_features(
        self, rng: np.random.Generator, labels: NDArray[np.int64], time: float, correlation: float
    ) -> NDArray[np.float32]:
        """Return a row for each label. `correlation` is that of consecutive rows' noise."""


@dataclass(frozen=True)
class SiteDesign:
    """What distinguishes one generator from another."""

    # Takes (seed, rng, room_weights, hardware_weights, *, is_unique, drift).
    create_signal: Callable[..., Signal]
    # The largest count of each of `ROOM_TYPES`.
    capacities: tuple[int, ...] = (CLASS_COUNT - 1,) * len(ROOM_TYPES)
    # Maps a scenario's `time_correlation` to the probability that a row repeats the last label.
    compute_label_persistence: Callable[[float], float] = lambda correlation: correlation


@dataclass(frozen=True)
class _FleetPlan:
    """Each site's cohort, and its rank in one random order for each `*_fraction` of `Scenario`."""

    cohorts: NDArray[np.int64]
    unique_ranks: NDArray[np.int64]
    unlabelled_ranks: NDArray[np.int64]
    wrong_tag_ranks: NDArray[np.int64]
    fault_ranks: NDArray[np.int64]


@functools.lru_cache(maxsize=8)
def _plan_fleet(site_count: int, structure: str, seed: int) -> _FleetPlan:
    rng = np.random.default_rng([seed, 1])
    ranks = [rng.permutation(site_count) for _ in range(4)]
    weights = np.ones(_COHORT_COUNT)
    if structure == "uneven":
        weights = rng.permutation(np.geomspace(1, 300, _COHORT_COUNT))
    is_bus = np.arange(_COHORT_COUNT) // len(HARDWARE_KINDS) == ROOM_TYPES.index("bus")
    if structure == "night":
        weights[is_bus] = 0
    cohorts = rng.choice(_COHORT_COUNT, site_count, p=weights / weights.sum())
    if structure == "night":
        bus_indices = rng.permutation(site_count)[:2]
        cohorts[bus_indices] = rng.choice(np.flatnonzero(is_bus), len(bus_indices))
    return _FleetPlan(cohorts, *ranks)


class _SiteSampler:
    """Draws one site's samples. Every call continues the site's random stream."""

    def __init__(
        self,
        rng: np.random.Generator,
        signal: Signal,
        class_probabilities: FloatArray,
        correlation: float,
        label_persistence: float,
    ) -> None:
        self._rng = rng
        self._signal = signal
        self._class_probabilities = class_probabilities
        self._correlation = correlation
        self._label_persistence = label_persistence
        self._drawn_counts: Counter[float] = Counter()
        self._label_shift = rng.choice([-4, -3, 3, 4])
        self._stuck_row = self.draw_features(np.zeros(1, np.int64), 0.0)

    def draw_features(self, labels: NDArray[np.int64], time: float) -> NDArray[np.float32]:
        return self._signal.draw_features(self._rng, np.asarray(labels), time, 0.0)

    def draw_samples(self, sample_count: int, time: float, fault: Fault | None = None) -> Samples:
        indices = np.arange(sample_count)
        proposals = self._rng.choice(CLASS_COUNT, sample_count, p=self._class_probabilities)
        is_redrawn = self._rng.random(sample_count) >= self._label_persistence
        labels = proposals[np.maximum.accumulate(indices * is_redrawn)]
        true_counts = labels
        if fault == "wrong_rare_classes":
            true_counts = np.where(
                self._find_rare_classes()[labels], (labels + 10) % CLASS_COUNT, labels
            )
        features = self._signal.draw_features(self._rng, true_counts, time, self._correlation)
        if fault == "stuck_sensor":
            features[:] = self._stuck_row
        elif fault == "huge_magnitudes":
            features *= 1e6
        elif fault == "shifted_labels":
            labels = np.clip(labels + self._label_shift, 0, CLASS_COUNT - 1)
        offsets_seconds = (self._drawn_counts[time] + indices) * _SAMPLE_INTERVAL_SECONDS
        self._drawn_counts[time] += sample_count
        return Samples(features, labels, time * _TIME_UNIT_SECONDS + offsets_seconds)

    def _find_rare_classes(self) -> NDArray[np.bool_]:
        """Mark the least probable classes, which together hold up to 30% of the samples."""
        order = np.argsort(self._class_probabilities)
        is_rare = np.empty(CLASS_COUNT, np.bool_)
        is_rare[order] = np.cumsum(self._class_probabilities[order]) <= 0.3
        return is_rare


def _draw_class_probabilities(
    rng: np.random.Generator, room_weights: FloatArray, capacity: int
) -> FloatArray:
    empty_probability, mode, width = room_weights @ _OCCUPANCY * rng.lognormal(0, 0.2, 3)
    # Student-t tails: a crowded hotel room is rare, but it happens.
    weights = (1 + ((_COUNTS - mode) / width) ** 2 / 7) ** -4 * rng.lognormal(0, 0.25, CLASS_COUNT)
    weights[capacity + 1 :] = 0
    weights[0] = weights[1:].sum() * empty_probability / (1 - empty_probability)
    return np.asarray(weights / weights.sum())


def build_site(design: SiteDesign, scenario: Scenario, seed: int, site_index: int) -> SyntheticSite:
    """Return site `site_index` of the fleet that `scenario` and `seed` define."""
    if not 0 <= site_index < scenario.site_count:
        raise ValueError(f"site_index is {site_index}; expected 0 to {scenario.site_count - 1}")
    plan = _plan_fleet(scenario.site_count, scenario.structure, seed)
    profile_rng, signal_rng, sample_rng = np.random.default_rng([seed, 2, site_index]).spawn(3)

    def is_selected(ranks: NDArray[np.int64], fraction: float) -> bool:
        return bool(ranks[site_index] < round(fraction * scenario.site_count))

    room_index, hardware_index = divmod(int(plan.cohorts[site_index]), len(HARDWARE_KINDS))
    room_weights = np.eye(len(ROOM_TYPES))[room_index]
    hardware_weights = np.eye(len(HARDWARE_KINDS))[hardware_index]
    if scenario.structure == "continuous":
        room_weights = profile_rng.dirichlet(np.ones(len(ROOM_TYPES)))
        hardware_weights = profile_rng.dirichlet(np.ones(len(HARDWARE_KINDS)))
        room_index, hardware_index = int(room_weights.argmax()), int(hardware_weights.argmax())

    is_unique = is_selected(plan.unique_ranks, scenario.unique_fraction)
    signal = design.create_signal(
        seed, signal_rng, room_weights, hardware_weights, is_unique=is_unique, drift=scenario.drift
    )
    capacity = round(room_weights @ design.capacities)
    class_probabilities = _draw_class_probabilities(profile_rng, room_weights, capacity)
    correlation = _MAX_CORRELATION * scenario.time_correlation
    persistence = design.compute_label_persistence(correlation)
    sampler = _SiteSampler(sample_rng, signal, class_probabilities, correlation, persistence)

    min_count, max_count = scenario.train_sample_range
    train_count = round(min_count * (max_count / min_count) ** profile_rng.random())
    if is_selected(plan.unlabelled_ranks, scenario.unlabelled_fraction):
        train_count = 0
    fault = None
    if is_selected(plan.fault_ranks, scenario.faulty_fraction):
        fault = _FAULTS[plan.fault_ranks[site_index] % len(_FAULTS)]
    room_tag_index, hardware_tag_index = room_index, hardware_index
    if is_selected(plan.wrong_tag_ranks, scenario.wrong_tag_fraction):
        room_tag_index -= int(profile_rng.integers(1, len(ROOM_TYPES)))
        hardware_tag_index -= int(profile_rng.integers(1, len(HARDWARE_KINDS)))

    # The test samples are drawn first, so that they do not depend on `train_count`.
    test = sampler.draw_samples(scenario.test_sample_count, 1.0)
    return SyntheticSite(
        site_id=f"site-{site_index:06d}",
        room_type=ROOM_TYPES[room_index],
        hardware=HARDWARE_KINDS[hardware_index],
        tags={
            ROOM_TYPE_TAG: ROOM_TYPES[room_tag_index],
            HARDWARE_TAG: HARDWARE_KINDS[hardware_tag_index],
        },
        is_unique=is_unique,
        fault=fault,
        train=sampler.draw_samples(train_count, 0.0, fault),
        test=test,
        draw_features=sampler.draw_features,
        draw_samples=functools.partial(sampler.draw_samples, fault=fault),
    )
