"""What the evaluation reads from a fleet, and the built-in fleets in that form."""

import pickle
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.uploads import create_upload
from protoblend.simulation.fleets.fleet import Scenario, SiteGenerator
from protoblend.site.errors import raise_problems_as_value_errors
from protoblend.site.model.upload.builder import MAX_SITE_TAG_COUNT

_ORACLE_SAMPLES_PER_CLASS = 64


@dataclass(frozen=True, slots=True)
class SiteInfo:
    """What results are grouped by. Built-in fleets give the truth here, and files their tags."""

    site_id: str
    train_sample_count: int
    room_type: str | None = None
    hardware: str | None = None
    is_unique: bool = False
    fault: str | None = None


@dataclass(frozen=True)
class SiteData:
    """One site's samples. Only scoring reads `info` and `test_labels`."""

    info: SiteInfo
    tags: dict[str, str]
    train_features: NDArray[np.float32]
    train_labels: NDArray[np.int64]
    train_times: NDArray[np.float64] | None
    test_features: NDArray[np.float32]
    test_labels: NDArray[np.int64] | None
    # The index of each test row in the whole fleet's scored rows, or -1 if it is not scored.
    test_row_indices: NDArray[np.int64]
    # Returns the `[CLASS_COUNT, feature_count]` true means in the training period, if known.
    compute_true_means: Callable[[], NDArray[np.float64]] | None = None
    # Rows without labels that the site counted before its upload, in time order.
    unlabelled_features: NDArray[np.float32] | None = None


def validate_tags(tags: Mapping[str, str]) -> None:
    """Raise `ValueError` if a site could not upload `tags`."""
    if len(tags) > MAX_SITE_TAG_COUNT:
        raise ValueError(f"there are {len(tags)} tags; the limit is {MAX_SITE_TAG_COUNT}")
    with raise_problems_as_value_errors():
        create_upload("tags", [], [], [], tags)


class FleetSource(Protocol):
    """A fleet that yields one site at a time, and the same site on every call."""

    @property
    def site_count(self) -> int: ...

    def load_site(self, site_index: int) -> SiteData: ...


@dataclass(frozen=True)
class MemoryFleet:
    """A fleet whose sites are all in memory."""

    sites: Sequence[SiteData]

    @property
    def site_count(self) -> int:
        return len(self.sites)

    def load_site(self, site_index: int) -> SiteData:
        return self.sites[site_index]


@dataclass(frozen=True)
class SyntheticFleet:
    """A built-in fleet. Sites are generated on demand, so their samples are never all in memory."""

    generator: SiteGenerator
    scenario: Scenario
    seed: int = 0

    @property
    def site_count(self) -> int:
        return self.scenario.site_count

    def load_site(self, site_index: int) -> SiteData:
        site = self.generator(self.scenario, self.seed, site_index)
        row_count = len(site.test.labels)

        def compute_true_means() -> NDArray[np.float64]:
            # Each copy replays the same random stream. With the same noise in every class, the
            # sampling error cancels between class means (journal/evaluation.md).
            sampler = pickle.dumps(site.draw_features)
            rows_by_class = (
                pickle.loads(sampler)(np.full(_ORACLE_SAMPLES_PER_CLASS, label), 0.0)
                for label in range(CLASS_COUNT)
            )
            return np.array([rows.mean(axis=0, dtype=np.float64) for rows in rows_by_class])

        return SiteData(
            info=SiteInfo(
                site.site_id,
                len(site.train.labels),
                site.room_type,
                site.hardware,
                site.is_unique,
                site.fault,
            ),
            tags=site.tags,
            train_features=site.train.features,
            train_labels=site.train.labels,
            train_times=site.train.times,
            test_features=site.test.features,
            test_labels=site.test.labels,
            test_row_indices=site_index * row_count + np.arange(row_count),
            compute_true_means=compute_true_means,
            unlabelled_features=None if site.history is None else site.history.features,
        )
