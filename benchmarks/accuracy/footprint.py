"""The CPU time and memory of a site's most expensive round: a refit, a blend and an adaptation."""

import time
import tracemalloc
from collections.abc import Iterator

import numpy as np

from benchmarks.accuracy.results import Result
from protoblend.protocol.blends import Blend
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.encoder import create_encoder
from protoblend.site.model.estimator import SiteModel
from protoblend.site.model.unlabelled import MAX_ROW_COUNT
from protoblend.site.samples.store import WINDOW_SIZE

_SAMPLE_COUNTS = (180, 480, 980, WINDOW_SIZE)
_NOISE_FACTOR_COUNT = 8


def measure_footprint(feature_count: int) -> Iterator[Result]:
    costs = [_measure_round(feature_count, sample_count) for sample_count in _SAMPLE_COUNTS]
    seconds, size_mb = np.max(costs, axis=0)
    text = f"{seconds:.2f} s of CPU, {size_mb:.0f} MB allocated"
    yield Result(f"one round, {feature_count} features", text, seconds < 1 and size_mb < 100)


def _measure_round(feature_count: int, sample_count: int) -> tuple[float, float]:
    """Return the CPU seconds of the slower of two rounds, and the peak MB including the model."""
    rng = np.random.default_rng(0)
    means = rng.normal(size=(CLASS_COUNT, feature_count)).cumsum(axis=0)
    factors = rng.normal(size=(_NOISE_FACTOR_COUNT, feature_count))
    labels = rng.integers(CLASS_COUNT, size=sample_count + MAX_ROW_COUNT)
    features = means[labels] + 5 * rng.normal(size=(len(labels), feature_count))
    features += rng.normal(size=(len(labels), _NOISE_FACTOR_COUNT)) @ factors
    classes, support = tuple(range(CLASS_COUNT)), (50.0,) * CLASS_COUNT

    def run_round(model: SiteModel, number: int) -> None:
        model.add_samples(features[:10] + number, labels[:10])
        model.build_upload()
        # A blend that repeats the previous one would cause no fit.
        prototypes = (means + 4 * rng.normal(size=means.shape)).astype("<f4")
        model.apply_blend(
            Blend("site", number, model.encoder.space, "", classes, prototypes.tobytes(), support)
        )
        model.predict(features[:600])

    tracemalloc.start()
    model = SiteModel(create_encoder(feature_count))
    model.add_samples(features[:sample_count], labels[:sample_count])
    model.add_unlabelled_rows(features[sample_count:])
    for number in (1, 2):
        run_round(model, number)
    size_mb = tracemalloc.get_traced_memory()[1] / 1e6
    tracemalloc.stop()
    seconds = []
    for number in (3, 4):
        start = time.process_time()
        run_round(model, number)
        seconds.append(time.process_time() - start)
    return max(seconds), size_mb
