"""One site's predictions with each method. No function here reads a test label."""

import copy
import itertools
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.evaluation.baselines import predict_nearest_mean, predict_ridge
from protoblend.evaluation.results import UNCALIBRATED_SUFFIX
from protoblend.evaluation.sources import SiteData
from protoblend.protocol.blends import Blend, request_compact_blend
from protoblend.protocol.limits import CLASS_COUNT, MIN_UNLABELLED_COUNT
from protoblend.protocol.uploads import Upload
from protoblend.site.encoder import FeatureEncoder
from protoblend.site.model.estimator import SiteModel

EVALUATION_ROUND = 1
_ORACLE_SUPPORT = 1e6
# The rows of one `Site.predict` call, unless the test rows are counted in order.
_TEST_BATCH_SIZE = 8192


class SitePredictions(NamedTuple):
    """By method. Only the site model has intervals, as `[test_row_count, 2]` inclusive bounds."""

    counts: dict[str, NDArray[np.int8]]
    intervals: dict[str, NDArray[np.int8]]

    def select_rows(self, is_selected: NDArray[np.bool_]) -> "SitePredictions":
        return SitePredictions(
            *({m: rows[is_selected] for m, rows in part.items()} for part in self)
        )


class SiteUploads(NamedTuple):
    """A site whose `first` upload has no unlabelled mean uploads again once it has one."""

    first: Upload
    second: Upload | None = None
    # The number of test rows that precede `second` and its blend.
    test_row_count: int = 0


@dataclass(frozen=True)
class SiteRunner:
    """Runs one site in order: samples and unlabelled rows, upload, blend, test rows."""

    encoder: FeatureEncoder
    use_tags: bool
    # Whether the site model receives unlabelled rows.
    adapts: bool
    # True: the test rows arrive one by one after the blend, as at the agent.
    # False: the site has seen them, without labels, before it uploads and counts.
    in_order: bool

    def build_uploads(self, site: SiteData) -> SiteUploads:
        model = self.train_model(site)
        first = self._build_upload(model, site)
        if first.unlabelled_count or not (self.adapts and self.in_order):
            return SiteUploads(first)
        # The rows of a stuck sensor do not count toward the mean.
        start, stop = 0, MIN_UNLABELLED_COUNT
        while stop < len(site.test_features):
            model.add_unlabelled_rows(site.test_features[start:stop])
            if (second := self._build_upload(model, site)).unlabelled_count:
                return SiteUploads(first, second, stop)
            start, stop = stop, 2 * stop
        return SiteUploads(first)

    def _build_upload(self, model: SiteModel, site: SiteData) -> Upload:
        return request_compact_blend(model.build_upload(site.tags if self.use_tags else None), None)

    def train_model(self, site: SiteData) -> SiteModel:
        """Return the site's model before its first upload."""
        model = SiteModel(self.encoder)
        # A random secret would give each run other results.
        model.sample_store = replace(model.sample_store, mask_secret=b"evaluation")
        model.add_samples(site.train_features, site.train_labels, site.train_times)
        history = (
            site.test_features[:0] if site.unlabelled_features is None else site.unlabelled_features
        )
        if self.adapts and self.in_order:
            model.add_unlabelled_rows(history)
        elif self.adapts:
            model.add_unlabelled_rows(np.vstack([history, site.test_features[:_TEST_BATCH_SIZE]]))
        return model

    def predict_site(
        self,
        site: SiteData,
        methods: Sequence[str],
        blends_by_row: Mapping[int, Mapping[str, Blend]],
        constant: int,
    ) -> SitePredictions:
        """Predict the site's test rows.

        `blends_by_row` has each method's blend by the first row that uses it, ascending from 0.
        """
        row_count = len(site.test_features)
        result = SitePredictions({m: np.full(row_count, constant, np.int8) for m in methods}, {})
        if not row_count:
            return result
        if "oracle" in methods:
            oracle = _create_oracle_blend(site, self.encoder)
            blends_by_row = {**blends_by_row, 0: {**blends_by_row[0], "oracle": oracle}}
        local_model = self.train_model(site)
        row_ranges = [slice(*bounds) for bounds in itertools.pairwise([*blends_by_row, row_count])]
        for method, counts in result.counts.items():
            method_blends = [
                blends.get(method) or blends.get(method.removesuffix(UNCALIBRATED_SUFFIX))
                for blends in blends_by_row.values()
            ]
            if method == "local" or method.endswith(UNCALIBRATED_SUFFIX):
                for rows, blend in zip(row_ranges, method_blends, strict=True):
                    counts[rows] = predict_nearest_mean(site, self.encoder, blend)[rows]
            elif method == "ridge" and len(site.train_labels):
                counts[:] = predict_ridge(site)
            elif method not in ("constant", "ridge"):
                model = copy.copy(local_model)
                parts = []
                for rows, blend in zip(row_ranges, method_blends, strict=True):
                    if blend is not None:
                        model.apply_blend(blend)
                    parts.append(self._count_test_rows(model, site.test_features[rows]))
                counts[:], *bounds = np.hstack(parts)
                result.intervals[method] = np.array(bounds, np.int8).T
        return result

    def _count_test_rows(self, model: SiteModel, rows: NDArray[np.float32]) -> NDArray[np.int64]:
        """Return the `[3, row]` counts and interval bounds."""
        batches = [
            model.count_rows(
                rows[start : start + _TEST_BATCH_SIZE],
                # Unless `in_order`, `train_model` has added the first batch.
                adapts=self.adapts and (self.in_order or start > 0),
                in_order=self.in_order,
            )
            for start in range(0, len(rows), _TEST_BATCH_SIZE)
        ]
        return np.hstack(batches)


def _create_oracle_blend(site: SiteData, encoder: FeatureEncoder) -> Blend:
    assert site.compute_true_means is not None
    return Blend(
        site_id=site.info.site_id,
        round=EVALUATION_ROUND,
        space=encoder.space,
        input_digest="",
        classes=tuple(range(CLASS_COUNT)),
        prototypes=encoder.encode(site.compute_true_means()).astype("<f4").tobytes(),
        support=(_ORACLE_SUPPORT,) * CLASS_COUNT,
    )
