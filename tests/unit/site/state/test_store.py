"""Changes to a site's state directory."""

import errno
import os

import numpy as np
import pytest

from protoblend import StateError, create_encoder
from protoblend.protocol.blends import Blend
from protoblend.site.client.state import Outbox
from protoblend.site.state.store import SiteStore
from tests.support.agent_rows import FEATURE_COUNT, draw_features


@pytest.mark.parametrize("keeps_labels", [False, True])
def test_reset_site_still_refuses_replaced_node_certificates(tmp_path, keeps_labels):
    with SiteStore(tmp_path) as store:
        store.set_outbox(Outbox(round=7, cutoff_times={"CA": 1000}))
        store.reset(keeps_labels=keeps_labels)
        store.save()
    with SiteStore(tmp_path) as store:
        assert store.outbox == Outbox(cutoff_times={"CA": 1000})


def test_empty_blend_saves_the_previous_one_but_no_unlabelled_rows(tmp_path):
    encoder, rows = create_encoder(FEATURE_COUNT), draw_features(np.arange(600) % 3, seed=0)
    with SiteStore(tmp_path) as store:
        store.set_encoder(encoder)
        store.save()
        store.model.add_unlabelled_rows(rows)
        store.set_blend(Blend("a", 1, encoder.space, "", (0, 1, 2), bytes(rows[:3]), 3 * (30.0,)))
        store.set_blend(Blend("a", 2, encoder.space, "", (), b"", ()))
        store.save()
    assert b"unlabelled/rows" not in (tmp_path / "state-a.log").read_bytes()
    with SiteStore(tmp_path) as store:
        assert store.model.predict(rows[3:6]).tolist() == [0, 1, 2]


def test_reset_that_cannot_be_saved_keeps_the_recorded_rows(tmp_path, monkeypatch):
    def fail_sync(descriptor):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    with SiteStore(tmp_path) as store:
        store.set_encoder(create_encoder(2))
        store.save()
        store.row_history.add_rows(np.eye(2, dtype=np.float32), np.arange(2.0))
        store.row_history.write_rows()
        store.reset(keeps_labels=False)
        monkeypatch.setattr(os, "fsync", fail_sync)
        with pytest.raises(StateError, match="No space left"):
            store.save()
    with SiteStore(tmp_path) as store:
        assert store.row_history.read_times().tolist() == [0, 1]
