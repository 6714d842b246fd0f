"""Changes to a site's state directory."""

import pytest

from protoblend.site.client.state import Outbox
from protoblend.site.state.store import SiteStore


@pytest.mark.parametrize("keeps_labels", [False, True])
def test_reset_site_still_refuses_replaced_node_certificates(tmp_path, keeps_labels):
    with SiteStore(tmp_path) as store:
        store.set_outbox(Outbox(round=7, cutoff_times={"CA": 1000}))
        store.reset(keeps_labels=keeps_labels)
        store.save()
    with SiteStore(tmp_path) as store:
        assert store.outbox == Outbox(cutoff_times={"CA": 1000})
