"""Eviction from a full window after corrections."""

import numpy as np
import pytest

from protoblend.site.model import samples


def fill_corrected_window(monkeypatch, first_label, corrected_labels):
    """Correct the first samples, then add 600 with label 3."""
    monkeypatch.setattr(samples, "WINDOW_SIZE", 60)
    count = len(corrected_labels)
    rows = np.random.default_rng(0).normal(size=(count + 600, 8)).astype(np.float32)
    window = samples.SampleWindow.create_empty(8)
    window, _ = window.set_labels(rows[:count], count * [first_label], None, 0)
    window, _ = window.set_labels(rows[:count], corrected_labels, None, samples.NO_LABEL)
    return window.set_labels(rows[count:], 600 * [3], None, 0)[0]


@pytest.mark.parametrize("first_label", [3, 18])
def test_block_is_evicted_as_its_rarest_current_label(monkeypatch, first_label):
    labels = [3, 3, 18, 18, 18, 18, samples.NO_LABEL, 18, 3]
    window = fill_corrected_window(monkeypatch, first_label, labels)
    assert window.samples["label"][:9].tolist() == labels
    block_indices = window.select_published()["index"] // samples.BLOCK_SIZE
    assert set(np.bincount(block_indices)) == {0, samples.BLOCK_SIZE}


def test_withdrawn_blocks_are_evicted_first(monkeypatch):
    window = fill_corrected_window(monkeypatch, 18, 30 * [samples.NO_LABEL])
    assert len(window.select_current()) == 60


def test_mixed_blocks_do_not_evict_every_new_block_of_their_common_class(monkeypatch):
    labels = [label for rare_label in 4 * [4, 5, 6, 7, 8] for label in (3, 3, rare_label)]
    window = fill_corrected_window(monkeypatch, 18, labels)
    assert np.count_nonzero(window.select_published()["label"] == 3) >= 9
    assert set(window.samples["label"]) == {3, 4, 5, 6, 7, 8}
