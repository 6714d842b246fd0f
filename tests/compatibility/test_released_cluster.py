"""This version's `Site` on a cluster of 0.2.0."""

import contextlib

import numpy as np

from protoblend import Site, create_encoder
from protoblend.admin.client.api import AdminClient
from protoblend.admin.provisioning.bundles import plan_cluster
from protoblend.admin.provisioning.launcher import LocalCluster
from tests.support.cluster import MANUAL_ROUND_SECONDS, print_node_logs, run_cli
from tests.support.released import create_released_environment


async def test_site_that_asks_for_compact_blends_counts_with_float32(tmp_path):
    directory, environment = tmp_path / "cluster", create_released_environment("0.2.0")
    (node,) = plan_cluster([None], []).nodes
    arguments = f"--host={node.host}:{node.port}", "--round-interval", MANUAL_ROUND_SECONDS
    run_cli("cluster", "init", directory, *arguments, env=environment)
    local, labels = LocalCluster(directory), np.tile(np.arange(4), 12)
    rng, cluster = np.random.default_rng(0), local.cluster
    options = {"ca": cluster.ca_path, "encoder": create_encoder(8), "tags": {"room_type": "bus"}}
    options["feature_names"] = list("abcdefgh")
    with contextlib.ExitStack() as stack:
        stack.callback(print_node_logs, local)
        stack.callback(local.stop)
        local.start_node(node.name, environment)
        local.wait_until_ready()
        async with AdminClient(cluster, retry_seconds=60) as admin:
            tokens = await admin.change_sites([f"bus-{index}" for index in range(8)], "enroll")
            new_site, *peers = [
                stack.enter_context(
                    Site(name, token, cluster.urls, state_directory=tmp_path / name, **options)
                )
                for name, token in tokens.items()
            ]
            for peer in peers:
                peer.add_samples(labels[:, None] + rng.normal(0, 0.1, (len(labels), 8)), labels)
                peer.send_upload()
            new_site.send_upload()
            await admin.close_round()
        blend = new_site.fetch_blend()
        assert (len(blend.prototypes), blend.compact_prototypes) == (4 * 4 * 8, b"")
        assert new_site.predict(np.repeat(labels[:4, None], 8, axis=1)).tolist() == [0, 1, 2, 3]
