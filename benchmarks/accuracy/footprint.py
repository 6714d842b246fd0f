"""The CPU time and memory of one round at a site whose window is full."""

import time
import tracemalloc
from collections.abc import Iterator

import numpy as np

from benchmarks.accuracy.results import Result
from protoblend.protocol.blends import Blend
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.encoder import create_encoder
from protoblend.site.model import SiteModel
from protoblend.site.window import WINDOW_SIZE


def measure_footprint(feature_count: int) -> Iterator[Result]:
    rng = np.random.default_rng(0)
    means = rng.normal(size=(CLASS_COUNT, feature_count)).cumsum(axis=0).astype("<f4")
    labels = rng.integers(CLASS_COUNT, size=WINDOW_SIZE)
    features = means[labels] + 5 * rng.normal(size=(WINDOW_SIZE, feature_count))
    model = SiteModel(create_encoder(feature_count))
    model.add_samples(features, labels)

    def run_round(number: int) -> None:
        classes, support = tuple(range(CLASS_COUNT)), (50.0,) * CLASS_COUNT
        model.add_samples(features[:10] + number, labels[:10])
        model.build_upload()
        model.apply_blend(
            Blend("site", number, model.encoder.space, "", classes, means.tobytes(), support)
        )
        model.predict(features[:600])

    run_round(1)
    start = time.process_time()
    run_round(2)
    seconds = time.process_time() - start
    tracemalloc.start()
    run_round(3)
    size_mb = tracemalloc.get_traced_memory()[1] / 1e6
    tracemalloc.stop()
    text = f"{seconds:.2f} s of CPU, {size_mb:.0f} MB allocated"
    yield Result(f"one round, {feature_count} features", text, seconds < 1 and size_mb < 100)
