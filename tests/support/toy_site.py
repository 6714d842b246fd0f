"""A small site whose true class means are known, for tests of the site model."""

import numpy as np

from protoblend.protocol.blends import Blend
from protoblend.site.encoder import create_encoder
from protoblend.site.model.estimator import SiteModel

FEATURE_COUNT = 24
ALL_CLASSES = np.arange(21)


class ToySite:
    """Class means on a smooth curve, with unit noise. Sites of one `cohort` differ by an offset."""

    def __init__(self, cohort=0, seed=0):
        phases = np.pi * np.outer(ALL_CLASSES / 20, np.arange(1, 6))
        curve = np.random.default_rng(cohort).normal(size=(5, FEATURE_COUNT))
        self.rng = np.random.default_rng([cohort, seed])
        self.means = np.cos(phases) @ curve + self.rng.normal(size=FEATURE_COUNT)

    def draw(self, sample_count, classes=ALL_CLASSES):
        labels = self.rng.choice(classes, sample_count)
        return self.means[labels] + self.rng.normal(size=(sample_count, FEATURE_COUNT)), labels

    def train(self, sample_count, classes=ALL_CLASSES, encoder=None, mode="sharing"):
        model = SiteModel(encoder or create_encoder(FEATURE_COUNT), mode=mode)
        model.add_samples(*self.draw(sample_count, classes))
        return model

    def compute_mae(self, model, classes=ALL_CLASSES):
        """Score `model` on the same 1,000 rows on every call."""
        labels = np.resize(classes, 1000)
        noise = np.random.default_rng(0).normal(size=(len(labels), FEATURE_COUNT))
        return np.abs(model.predict(self.means[labels] + noise) - labels).mean()


def create_blend(encoder, means, classes=ALL_CLASSES, round=1, support=100.0):
    """Return a blend with the embeddings of `means[classes]`."""
    classes = [int(label) for label in classes]
    prototypes = encoder.encode(means[classes]).astype("<f4").tobytes()
    supports = (support,) * len(classes)
    return Blend("site", round, encoder.space, "", tuple(classes), prototypes, supports)
