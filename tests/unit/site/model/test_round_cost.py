"""The metrics that a round estimates. benchmarks/accuracy/footprint.py measures its time."""

from unittest import mock

import numpy as np
import pytest

from protoblend import SiteModel, create_encoder
from protoblend.site.model.fit import labelled
from tests.support.promises import BrokenPromiseError, check_promise
from tests.support.toy_site import create_blend

# With 1,024 features, a metric and the fit that uses it take about a seventh of a CPU second.
MAX_METRIC_COUNT = 7


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="wide_round_exceeds_cpu_second: every fit of a round estimates its own metrics",
)
def test_round_with_new_samples_and_a_new_blend_estimates_few_metrics():
    generator = np.random.default_rng(0)
    means, labels = (
        generator.normal(size=(11, 400)).cumsum(axis=0),
        generator.integers(11, size=512),
    )
    rows = means[labels] + 5 * generator.normal(size=(len(labels), 400))
    model = SiteModel(create_encoder(400))
    model.add_unlabelled_rows(rows[100:])
    model.apply_blend(create_blend(model.encoder, means, range(11)))
    with mock.patch.object(labelled, "estimate_metric", wraps=labelled.estimate_metric) as estimate:
        model.add_samples(rows[:100], labels[:100])
        model.build_upload()
        model.apply_blend(create_blend(model.encoder, 2 * means, range(11)))
        model.predict(rows[:1])
    assert estimate.called
    with check_promise():
        assert estimate.call_count <= MAX_METRIC_COUNT
