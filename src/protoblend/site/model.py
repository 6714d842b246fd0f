"""A site's own model: its labelled samples, what it learned from blends, and its counter."""

from collections.abc import Mapping
from pathlib import Path
from typing import Literal, cast, get_args

import numpy as np
from numpy.typing import ArrayLike, NDArray

from protoblend.protocol.blends import Blend
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.uploads import MODE_TAG, Upload, create_upload
from protoblend.site.archive import Arrays, add_prefix, read_archive, select_prefix, write_archive
from protoblend.site.encoder import Encoder
from protoblend.site.window import SampleWindow

Mode = Literal["sharing", "shadow", "none"]
_FORMAT_NAME = "protoblend-site-model"


class SiteModel:
    """Counts people at one site. Not thread-safe."""

    def __init__(self, encoder: Encoder, *, mode: Mode = "sharing") -> None:
        if mode not in get_args(Mode):
            raise ValueError(f"mode is {mode!r}; expected one of {get_args(Mode)}")
        self.encoder = encoder
        self.mode = mode
        self._window = SampleWindow.create_empty(encoder.feature_count)
        self._prototypes = np.zeros((CLASS_COUNT, encoder.dimension))
        self._support = np.zeros(CLASS_COUNT)

    @property
    def can_predict(self) -> bool:
        """Whether the site has a labelled sample or a blend to count with."""
        return len(self._window.labels) > 0 or (self.mode == "sharing" and self._support.any())

    def add_samples(
        self, features: ArrayLike, labels: ArrayLike, times: ArrayLike | None = None
    ) -> None:
        """Add ground-truth samples. Invalid input raises `ValueError` and adds nothing."""
        self._window = self._window.add_samples(features, labels, times)

    def build_upload(self, tags: Mapping[str, str] | None = None) -> Upload:
        """Return the site's current prototypes, with `tags` and its status tags."""
        counts, means = self._window.compute_published_means()
        classes = np.flatnonzero(counts)
        return create_upload(
            self.encoder.space,
            classes.tolist(),
            counts[classes].tolist(),
            self.encoder.encode(means[classes]),
            {**(tags or {}), MODE_TAG: "shadow" if self.mode == "shadow" else "sharing"},
        )

    def apply_blend(self, blend: Blend) -> None:
        """Learn from `blend`. A blend of another space is ignored."""
        if blend.space == self.encoder.space and blend.classes:
            self._prototypes[list(blend.classes)] = blend.get_prototypes()
            self._support[list(blend.classes)] = blend.support

    def predict(self, features: ArrayLike) -> NDArray[np.int64]:
        """Return the count for each row; zeros unless `can_predict`."""
        rows = self.encoder.encode(features)
        members = np.eye(CLASS_COUNT)[self._window.labels]
        counts = members.sum(axis=0)
        sums = members.T @ self.encoder.encode(self._window.features)
        support = np.minimum(self._support, 30) * (self.mode == "sharing")
        means = (sums + support[:, None] * self._prototypes) / np.maximum(counts + support, 1e-9)[
            :, None
        ]
        scores = rows @ means.T - 0.5 * np.square(means).sum(axis=1)
        return np.where(counts + support > 0, scores, -np.inf).argmax(axis=1)

    def save(self, path: str | Path) -> None:
        """Write the whole model atomically."""
        arrays = {"mode": self.mode, "prototypes": self._prototypes, "support": self._support}
        write_archive(
            path,
            _FORMAT_NAME,
            arrays
            | add_prefix("encoder", self.encoder.to_arrays())
            | add_prefix("window", self._window.to_arrays()),
        )

    @classmethod
    def load(cls, path: str | Path) -> "SiteModel":
        """Read a file that `save` wrote. Raises `ValueError` if `path` is not one."""
        return read_archive(path, _FORMAT_NAME, cls._from_arrays)

    @classmethod
    def _from_arrays(cls, arrays: Arrays) -> "SiteModel":
        encoder = Encoder.from_arrays(select_prefix("encoder", arrays))
        model = cls(encoder, mode=cast(Mode, str(arrays["mode"])))
        model._window = SampleWindow.from_arrays(select_prefix("window", arrays))
        model._prototypes, model._support = arrays["prototypes"], arrays["support"]
        return model
