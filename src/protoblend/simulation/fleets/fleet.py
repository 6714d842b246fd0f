"""A fleet's samples, and the scenario that a generator is asked for."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

import numpy as np
from numpy.typing import NDArray

ROOM_TYPES = ("bus", "classroom", "hotel_room", "shop_floor")
HARDWARE_KINDS = ("ap1", "ap2", "ap3", "ap4", "ap5")

Fault = Literal["stuck_sensor", "shifted_labels", "huge_magnitudes", "wrong_rare_classes"]


@dataclass(frozen=True)
class Scenario:
    """What a generator must produce. Every scenario has skewed classes and saturating signals."""

    site_count: int = 200
    # Each labelled site draws its training sample count log-uniformly from this range.
    train_sample_range: tuple[int, int] = (20, 200)
    test_sample_count: int = 300
    # `uneven`: cohort sizes differ by orders of magnitude. `continuous`: there are no clusters.
    # `night`: exactly two sites are buses.
    structure: Literal["clustered", "uneven", "continuous", "night"] = "clustered"
    # Sites that resemble no other site.
    unique_fraction: float = 0.0
    unlabelled_fraction: float = 0.0
    wrong_tag_fraction: float = 0.0
    # Split evenly over the kinds of `Fault`.
    faulty_fraction: float = 0.0
    # From 0 (independent samples) to 1: how strongly labels and noise persist over time.
    time_correlation: float = 0.3
    # From 0 (none) to 1: how far a site's signal moves between training and test.
    drift: float = 0.2
    # Of the labelled sites: those that labelled only the empty room, and those that kept only
    # their first 3 to 30 labels.
    empty_only_fraction: float = 0.0
    short_visit_fraction: float = 0.0
    # Each site's test rows are amplified or attenuated by this much.
    gain_change_db: float = 0.0
    # This share of the unlabelled and test rows becomes an empty room, which no site has labelled.
    added_empty_fraction: float = 0.0


@dataclass(frozen=True)
class Samples:
    """One site's samples in time order. `times` is in seconds."""

    features: NDArray[np.float32]
    labels: NDArray[np.int64]
    times: NDArray[np.float64]

    def select_rows(self, rows: slice | NDArray[np.bool_]) -> "Samples":
        return Samples(self.features[rows], self.labels[rows], self.times[rows])


@dataclass(frozen=True)
class SyntheticSite:
    """One generated site. Only `tags` and the samples are visible to the product."""

    site_id: str
    room_type: str
    hardware: str
    # What the site reports, which may be wrong.
    tags: dict[str, str]
    is_unique: bool
    fault: Fault | None
    # Training samples carry the site's fault; test labels are always true.
    train: Samples
    test: Samples
    # (labels, time) -> fresh, independent, fault-free feature rows for these labels. `time` is 0
    # for the training period and 1 for the test period, and drift continues beyond 1.
    draw_features: Callable[[NDArray[np.int64], float], NDArray[np.float32]]
    # (sample_count, time) -> further samples with the site's class skew, correlation and fault.
    draw_samples: Callable[[int, float], Samples]
    # Rows that the site counted in the training period. The product never sees their labels.
    history: Samples | None = None


# (scenario, seed, site_index) -> that site. A site does not depend on which others are generated.
SiteGenerator = Callable[[Scenario, int, int], SyntheticSite]
