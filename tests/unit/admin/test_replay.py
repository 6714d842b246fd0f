"""A replay compares all peers of a class, not one page of them."""

import numpy as np

from protoblend.admin.replay import replay_round
from protoblend.protocol.uploads import create_upload
from tests.support.site_tables import MemoryCluster


async def test_a_class_with_the_same_600_peers_has_no_other_peer():
    rows = np.random.default_rng(0).normal(5, 0.01, (600, 1, 4))
    uploads = {f"s{i}": create_upload("test", [0], [9], row) for i, row in enumerate(rows)}
    cluster = MemoryCluster(strategy="fedproto")
    cluster.enroll_sites(uploads)
    manifest = cluster.state.unsealed_rounds[cluster.run_round(uploads)].build_manifest()

    async def get_uploads(_):
        return uploads

    (cohort,) = (await replay_round(manifest, get_uploads, "fedapa", [], 3)).cohorts
    assert (cohort.site_count, cohort.changed_site_ids) == (3, [])
    assert cohort.moved_weight < 0.01
