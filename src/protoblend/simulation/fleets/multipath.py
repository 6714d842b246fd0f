"""Generate sites from the multipath channel model in `multipath_channel`."""

import functools
from typing import get_args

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
from protoblend.simulation.fleets.multipath_channel import (
    FEATURE_COUNT,
    FURNITURE_COUNT,
    POSITION_COUNT,
    STATE_DIMENSION,
    Channel,
    FloatArray,
    Hardware,
    Room,
)

# In the order of ROOM_TYPES and HARDWARE_KINDS.
_ROOMS = (
    Room(12.0, 2.5, 2.3, 0.60, 45.0, 14.0, 4.0, 0.030, 27.0, 9.0, 4.2, 0.04),
    Room(9.0, 7.5, 3.0, 0.40, 32.0, 22.0, 3.0, 0.003, 48.0, 14.0, 3.6, 0.15),
    Room(6.0, 4.2, 2.6, 0.30, 18.0, 9.0, 5.0, 0.004, 20.0, 2.0, 2.4, 0.20),
    Room(20.0, 13.0, 4.0, 0.45, 60.0, 26.0, 9.0, 0.002, 12.0, 6.5, 4.0, 0.05),
)
_HARDWARE = (
    Hardware(0.5, 2.0, 0.4, 2.0, 1.0, 30.0, 1.0, 1.0, 0.10, -88.0, 25.0),
    Hardware(-2.0, 5.0, 1.0, 3.0, -3.0, 32.0, 0.9, 2.0, 0.15, -84.0, 37.0),
    Hardware(2.5, 1.0, 0.6, 5.0, 4.0, 27.0, 0.0, 1.0, 0.05, -86.0, 18.0),
    Hardware(-0.5, 7.0, 1.5, 1.5, 0.0, 28.0, 0.6, 3.0, 0.20, -80.0, 31.0),
    Hardware(1.2, 3.5, 1.2, 4.0, -1.5, 34.0, 1.0, 0.5, 0.08, -91.0, 45.0),
)
# Standard deviations between sites of one cohort: of log values for rooms, absolute for hardware.
_ROOM_DEVIATION = Room(0.06, 0.06, 0.03, 0.08, 0.06, 0.1, 0.06, 0.2, 0.05, 0.25, 0.15, 0.4)
_HARDWARE_DEVIATION = Hardware(0.15, 0.2, 0.05, 0.02, 0.3, 0.4, 0.0, 0.0, 0.0, 0.7, 0.5)
_LAYOUT_DEVIATION = 0.03
_UNIQUE_ROOM_DEVIATION = Room(0.5, 0.5, 0.2, 0.2, 0.5, 0.3, 0.5, 1.0, 0.4, 0.3, 0.2, 0.4)
_UNIQUE_HARDWARE_DEVIATION = Hardware(3.0, 3.0, 1.5, 1.5, 4.0, 4.0, 0.0, 0.0, 0.0, 4.0, 5.0)

_FAULTS: tuple[Fault, ...] = get_args(Fault)
_NIGHT_BUS_COUNT = 2
_WINDOW_SECONDS = 30.0
# One unit of the `time` argument.
_PERIOD_SECONDS = 7 * 86400.0
# A correlation of exactly 1 would repeat one sample for ever.
_MAX_CORRELATION = 0.98
# For `wrong_rare_classes`: the most frequent classes that cover this probability stay correct.
_COMMON_CLASS_PROBABILITY = 0.7


def generate_site(scenario: Scenario, seed: int, site_index: int) -> SyntheticSite:
    """Return site `site_index` of the fleet that `scenario` and `seed` define."""
    if not 0 <= site_index < scenario.site_count:
        raise ValueError(f"site_index is {site_index}; expected 0 to {scenario.site_count - 1}")
    cohort_rank, unique_rank, unlabelled_rank, tag_rank, fault_rank = (
        int(rank) for rank in _draw_ranks(seed, scenario.site_count)[:, site_index]
    )
    is_unique = unique_rank < round(scenario.unique_fraction * scenario.site_count)
    is_unlabelled = unlabelled_rank < round(scenario.unlabelled_fraction * scenario.site_count)
    has_wrong_tags = tag_rank < round(scenario.wrong_tag_fraction * scenario.site_count)
    is_faulty = fault_rank < round(scenario.faulty_fraction * scenario.site_count)
    fault = _FAULTS[fault_rank % len(_FAULTS)] if is_faulty else None

    # Separate streams keep a site's channel and test set equal across scenarios, for paired runs.
    site_rng, train_rng, test_rng, later_rng = np.random.default_rng([seed, 2, site_index]).spawn(4)
    room_weights, hardware_weights = _choose_cohort(scenario, seed, cohort_rank, site_rng)
    room_index, hardware_index = int(room_weights.argmax()), int(hardware_weights.argmax())
    room, channel = _create_channel(seed, room_weights, hardware_weights, is_unique, site_rng)
    sampler = _Sampler(scenario, channel, _compute_class_probabilities(room), fault, later_rng)

    train_count = round(np.exp(train_rng.uniform(*np.log(scenario.train_sample_range))))
    room_shift = int(site_rng.integers(1, len(ROOM_TYPES))) * has_wrong_tags
    hardware_shift = int(site_rng.integers(1, len(HARDWARE_KINDS))) * has_wrong_tags
    return SyntheticSite(
        site_id=f"site-{site_index:06d}",
        room_type=ROOM_TYPES[room_index],
        hardware=HARDWARE_KINDS[hardware_index],
        tags={
            ROOM_TYPE_TAG: ROOM_TYPES[(room_index + room_shift) % len(ROOM_TYPES)],
            HARDWARE_TAG: HARDWARE_KINDS[(hardware_index + hardware_shift) % len(HARDWARE_KINDS)],
        },
        is_unique=is_unique,
        fault=fault,
        train=sampler.draw_sequence(0 if is_unlabelled else train_count, 0.0, fault, train_rng),
        test=sampler.draw_sequence(scenario.test_sample_count, 1.0, None, test_rng),
        draw_features=sampler.draw_features,
        draw_samples=sampler.draw_samples,
    )


class _Sampler:
    """Draws one site's samples. Each call continues the site's random stream."""

    def __init__(
        self,
        scenario: Scenario,
        channel: Channel,
        class_probabilities: FloatArray,
        fault: Fault | None,
        rng: np.random.Generator,
    ) -> None:
        self._correlation = min(scenario.time_correlation, _MAX_CORRELATION)
        self._drift = scenario.drift
        self._channel = channel
        self._class_probabilities = class_probabilities
        self._fault = fault
        self._rng = rng
        self._label_shift = int(rng.choice([-3, -2, 2, 3]))
        self._window_counts_by_time: dict[float, int] = {}

    def draw_features(self, labels: NDArray[np.int64], time: float) -> NDArray[np.float32]:
        return self._simulate_windows(np.asarray(labels), time, 0.0, self._rng)

    def draw_samples(self, sample_count: int, time: float) -> Samples:
        return self.draw_sequence(sample_count, time, self._fault, self._rng)

    def draw_sequence(
        self, sample_count: int, time: float, fault: Fault | None, rng: np.random.Generator
    ) -> Samples:
        """Return consecutive windows, which follow any that were drawn earlier for `time`."""
        indices = np.arange(sample_count)
        candidates = rng.choice(CLASS_COUNT, sample_count, p=self._class_probabilities)
        is_redrawn = rng.random(sample_count) >= self._correlation
        labels = candidates[np.maximum.accumulate(indices * is_redrawn)]

        counts = self._replace_rare_classes(labels) if fault == "wrong_rare_classes" else labels
        features = self._simulate_windows(counts, time, self._correlation, rng)
        if fault == "stuck_sensor":
            features[:] = self._channel.compute_features(
                np.array([self._class_probabilities.argmax()]),
                np.zeros((1, STATE_DIMENSION)),
                np.zeros((1, FEATURE_COUNT)),
                0.0,
            )
        elif fault == "huge_magnitudes":
            features *= 1e6
        elif fault == "shifted_labels":
            labels = np.clip(labels + self._label_shift, 0, CLASS_COUNT - 1)

        first_window = self._window_counts_by_time.get(time, 0)
        self._window_counts_by_time[time] = first_window + sample_count
        times = time * _PERIOD_SECONDS + (first_window + indices) * _WINDOW_SECONDS
        return Samples(features, labels, times.astype(np.float64))

    def _replace_rare_classes(self, labels: NDArray[np.int64]) -> NDArray[np.int64]:
        descending = np.sort(self._class_probabilities)[::-1]
        threshold = descending[np.searchsorted(descending.cumsum(), _COMMON_CLASS_PROBABILITY)]
        is_rare = self._class_probabilities[labels] < threshold
        return np.where(is_rare, (labels + CLASS_COUNT // 2) % CLASS_COUNT, labels)

    def _simulate_windows(
        self, counts: NDArray[np.int64], time: float, correlation: float, rng: np.random.Generator
    ) -> NDArray[np.float32]:
        values = _draw_autoregressive(
            len(counts), STATE_DIMENSION + FEATURE_COUNT, correlation, rng
        )
        state, noise = np.hsplit(values, [STATE_DIMENSION])
        return self._channel.compute_features(counts, state, noise, self._drift * time)


def _draw_autoregressive(
    row_count: int, column_count: int, correlation: float, rng: np.random.Generator
) -> FloatArray:
    """Return stationary AR(1) columns with unit variance, by a prefix scan over the rows."""
    values = rng.standard_normal((row_count, column_count))
    values[1:] *= np.sqrt(1 - correlation**2)
    lag = 1
    while lag < row_count and correlation**lag > 0.01:
        values[lag:] += correlation**lag * values[:-lag]
        lag *= 2
    return values


@functools.lru_cache(maxsize=8)
def _draw_ranks(seed: int, site_count: int) -> NDArray[np.int64]:
    """Return five independent permutations of the sites, so that every fraction is exact."""
    rng = np.random.default_rng([seed, 0])
    return np.stack([rng.permutation(site_count) for _ in range(5)])


@functools.lru_cache(maxsize=8)
def _draw_fleet_design(seed: int) -> tuple[FloatArray, NDArray[np.int64]]:
    """Return each room type's layout, and the cohorts in descending order of size."""
    rng = np.random.default_rng([seed, 1])
    layouts = np.stack([_draw_layout(rng) for _ in ROOM_TYPES])
    return layouts, rng.permutation(len(ROOM_TYPES) * len(HARDWARE_KINDS))


def _draw_layout(rng: np.random.Generator) -> FloatArray:
    """Return a `Channel` layout with the radios at opposite ends and people at torso height."""
    return np.vstack(
        [
            rng.uniform((0.05, 0.2, 0.6), (0.2, 0.8, 0.9)),
            rng.uniform((0.8, 0.2, 0.3), (0.95, 0.8, 0.6)),
            rng.uniform((0.0, 0.0, 0.1), (1.0, 1.0, 0.7), (FURNITURE_COUNT, 3)),
            rng.uniform((0.1, 0.1, 0.3), (0.9, 0.9, 0.5), (POSITION_COUNT, 3)),
        ]
    )


def _choose_cohort(
    scenario: Scenario, seed: int, rank: int, rng: np.random.Generator
) -> tuple[FloatArray, FloatArray]:
    """Return the site's mixture weights over ROOM_TYPES and over HARDWARE_KINDS."""
    if scenario.structure == "continuous":
        return rng.dirichlet(np.ones(len(ROOM_TYPES))), rng.dirichlet(np.ones(len(HARDWARE_KINDS)))
    _, cohorts = _draw_fleet_design(seed)
    if scenario.structure == "night":
        is_bus = cohorts // len(HARDWARE_KINDS) == ROOM_TYPES.index("bus")
        cohorts = cohorts[is_bus == (rank < _NIGHT_BUS_COUNT)]
    if scenario.structure == "uneven":
        sizes = np.geomspace(1000, 1, len(cohorts))
        index = int(
            np.searchsorted(sizes.cumsum() / sizes.sum(), (rank + 0.5) / scenario.site_count)
        )
    else:
        index = rank % len(cohorts)
    room_index, hardware_index = divmod(int(cohorts[index]), len(HARDWARE_KINDS))
    return np.eye(len(ROOM_TYPES))[room_index], np.eye(len(HARDWARE_KINDS))[hardware_index]


def _create_channel(
    seed: int,
    room_weights: FloatArray,
    hardware_weights: FloatArray,
    is_unique: bool,
    rng: np.random.Generator,
) -> tuple[Room, Channel]:
    room_deviation = _UNIQUE_ROOM_DEVIATION if is_unique else _ROOM_DEVIATION
    hardware_deviation = _UNIQUE_HARDWARE_DEVIATION if is_unique else _HARDWARE_DEVIATION
    room = Room(*np.exp(rng.normal(room_weights @ np.log(_ROOMS), room_deviation)).tolist())
    hardware = Hardware(*rng.normal(hardware_weights @ _HARDWARE, hardware_deviation).tolist())
    layouts, _ = _draw_fleet_design(seed)
    layout = _draw_layout(rng) if is_unique else np.tensordot(room_weights, layouts, 1)
    layout = np.clip(rng.normal(layout, _LAYOUT_DEVIATION), 0.02, 0.98)
    return room, Channel(room, hardware, layout, rng)


def _compute_class_probabilities(room: Room) -> FloatArray:
    """Return a bell curve around the typical count, with rare outliers and a peak at zero."""
    deviations = (np.arange(CLASS_COUNT) - room.typical_count) / room.count_deviation
    weights = np.exp(-(deviations**2) / 2) + 0.002
    empty_probability = min(room.empty_probability, 0.5)
    probabilities: FloatArray = weights / weights.sum() * (1 - empty_probability)
    probabilities[0] += empty_probability
    return probabilities
