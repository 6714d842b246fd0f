"""Calls to a site while it derives samples from its labels."""

import concurrent.futures
import threading

import numpy as np
import pytest

from protoblend.site.state import label_update
from tests.support.agent_rows import draw_features

START = 1_800_000_000
TIMEOUT_SECONDS = 30
FEATURES = draw_features(np.repeat([0, 1, 2], 6), seed=0, feature_count=8)
TIMES = START + 60 * np.arange(len(FEATURES))


@pytest.mark.parametrize("has_later_rows", [False, True])
async def test_site_counts_during_an_import_and_keeps_concurrent_samples(
    create_site, monkeypatch, has_later_rows
):
    site = create_site()
    site.add_samples(FEATURES[:6], 6 * [0])
    is_deriving, may_finish = threading.Event(), threading.Event()
    derive_samples = label_update.derive_samples

    def derive_and_wait(*arguments):
        result = derive_samples(*arguments)
        is_deriving.set()
        may_finish.wait()
        return result

    def add_labels():
        site.add_labels([TIMES[6]], [1], [TIMES[12]])

    if has_later_rows:
        add_labels()
    site.add_unlabelled_rows(FEATURES[6:12], TIMES[6:12])
    monkeypatch.setattr(label_update, "derive_samples", derive_and_wait)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        try:
            update = pool.submit(site.save_checkpoint if has_later_rows else add_labels)
            assert is_deriving.wait(TIMEOUT_SECONDS)
            addition = pool.submit(site.add_samples, FEATURES[12:], 6 * [2], save=False)
            counting = pool.submit(site.predict, FEATURES[:1], [START - 7200])
            assert counting.result(TIMEOUT_SECONDS).tolist() == [0]
            # An addition that does not wait for the import would end now, and be overwritten.
            concurrent.futures.wait([addition], 0.2)
        finally:
            may_finish.set()
        update.result()
        assert addition.result() == 6
    site.close()
    assert create_site()._store.model.get_samples()[1].tolist() == [*np.repeat([0, 1, 2], 6)]
