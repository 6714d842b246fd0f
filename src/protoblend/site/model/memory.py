"""What a site keeps of its blends: the latest one, and the best of the earlier ones."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from protoblend.site.archive import Arrays, add_prefix, select_prefix
from protoblend.site.model.calibration import ClassMeans
from protoblend.site.model.noise import Floats

# For each later blend. The retained support halves in about 700 rounds, or five days.
_SUPPORT_DECAY = 0.999
_MIN_SUPPORT = 0.01


class BlendMemory(NamedTuple):
    """Blends in the counter's coordinates. `retained` is None until a second blend arrives."""

    round: int
    latest: ClassMeans
    retained: ClassMeans | None = None

    def list_candidates(self) -> list[ClassMeans]:
        """Return the latest blend with the classes that it left out, then each blend alone."""
        if self.retained is None:
            return [self.latest]
        if np.isin(self.retained.labels, self.latest.labels).all():
            return [self.latest, self.retained]
        return [_complete(self.latest, self.retained), self.latest, self.retained]

    def map_means(self, convert: Callable[[Floats], Floats]) -> "BlendMemory":
        """Return the same blends in other coordinates."""
        blends = [blend for blend in (self.latest, self.retained) if blend is not None]
        return BlendMemory(
            self.round, *(blend._replace(means=convert(blend.means)) for blend in blends)
        )

    def to_arrays(self) -> Arrays:
        arrays = {"round": np.array(self.round)} | add_prefix("latest", self.latest._asdict())
        return arrays | add_prefix("retained", self.retained._asdict() if self.retained else {})

    @classmethod
    def from_arrays(cls, arrays: Arrays) -> "BlendMemory":
        retained = select_prefix("retained", arrays)
        return cls(
            int(arrays["round"]),
            ClassMeans(**select_prefix("latest", arrays)),
            ClassMeans(**retained) if retained else None,
        )


def decay_support(blend: ClassMeans) -> ClassMeans:
    """Return `blend`, one round older."""
    return blend._replace(counts=np.maximum(blend.counts * _SUPPORT_DECAY, _MIN_SUPPORT))


def _complete(blend: ClassMeans, other: ClassMeans) -> ClassMeans:
    is_shared = np.isin(other.labels, blend.labels)
    shared, extra = other.select(is_shared), other.select(~is_shared)
    # Two blends differ by an offset, which their shared classes measure.
    matching = blend.select(np.isin(blend.labels, other.labels))
    weights = 1 / (1 / shared.counts + 1 / matching.counts)
    offset = weights / weights.sum() @ (matching.means - shared.means)
    order = np.argsort(np.concatenate([blend.labels, extra.labels]))
    columns = zip(blend, extra._replace(means=extra.means + offset), strict=True)
    return ClassMeans(*(np.concatenate(column)[order] for column in columns))
