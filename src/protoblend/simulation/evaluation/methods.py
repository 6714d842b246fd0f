"""One site's predictions with each method. No function here reads a test label."""

import copy
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.blends import Blend
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.simulation.evaluation.results import UNCALIBRATED_SUFFIX
from protoblend.simulation.evaluation.sources import SiteData
from protoblend.site.encoder import Encoder
from protoblend.site.model.estimator import SiteModel
from protoblend.site.model.unlabelled import MAX_SPAN

EVALUATION_ROUND = 1
_ORACLE_SUPPORT = 1e6


def train_model(site: SiteData, encoder: Encoder) -> SiteModel:
    """Return the site's model before any blend."""
    model = SiteModel(encoder)
    model.add_samples(site.train_features, site.train_labels, site.train_times)
    return model


def predict_site(
    site: SiteData,
    encoder: Encoder,
    methods: Sequence[str],
    blends: Mapping[str, Blend],
    adapts: bool,
) -> NDArray[np.int8]:
    """Return `[len(methods), test_row_count]` predictions. `blends` is keyed by method.

    With `adapts`, the site model sees the test rows without their labels, as `Site.predict` does.
    """
    predictions = np.zeros((len(methods), len(site.test_features)), np.int8)
    if not len(site.test_features):
        return predictions
    if "oracle" in methods:
        blends = {**blends, "oracle": _create_oracle_blend(site, encoder)}
    local_model = train_model(site, encoder)
    for start in range(0, len(site.test_features), MAX_SPAN):
        batch = slice(start, start + MAX_SPAN)
        if adapts:
            local_model.add_unlabelled_rows(site.test_features[batch])
        for method, output in zip(methods, predictions, strict=True):
            blend = blends.get(method) or blends.get(method.removesuffix(UNCALIBRATED_SUFFIX))
            counter: SiteModel | _NearestClassMean
            if method == "local" or method.endswith(UNCALIBRATED_SUFFIX):
                counter = _NearestClassMean(site, encoder, blend)
            elif blend is None:
                counter = local_model
            else:
                counter = copy.copy(local_model)
                counter.apply_blend(blend)
            output[batch] = counter.predict(site.test_features[batch])
    return predictions


class _NearestClassMean:
    """Uses the blend's prototypes as they are, and the site's own means for the other classes."""

    def __init__(self, site: SiteData, encoder: Encoder, blend: Blend | None) -> None:
        means = np.zeros((CLASS_COUNT, encoder.feature_count))
        own_classes = np.unique(site.train_labels)
        for label in own_classes:
            means[label] = site.train_features[site.train_labels == label].mean(0, np.float64)
        prototypes = encoder.encode(means)
        classes = set(own_classes.tolist())
        if blend is not None and blend.classes:
            prototypes[list(blend.classes)] = blend.get_prototypes()
            classes.update(blend.classes)
        # With no class at all, the prediction is 0, as it is for the site model.
        self._classes = np.array(sorted(classes) or [0])
        self._prototypes = prototypes[self._classes]
        self._encoder = encoder

    def predict(self, features: NDArray[np.float32]) -> NDArray[np.int64]:
        # Centring avoids cancellation when the features have a large common offset.
        centre = np.median(self._prototypes, axis=0)
        prototypes = self._prototypes - centre
        products = (self._encoder.encode(features) - centre) @ prototypes.T
        return np.asarray(self._classes[(np.square(prototypes).sum(1) - 2 * products).argmin(1)])


def _create_oracle_blend(site: SiteData, encoder: Encoder) -> Blend:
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
