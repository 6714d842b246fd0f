"""The cache of manifests holds no round that the cluster has stopped storing."""

import gc

from protoblend.protocol.rounds import Manifest
from tests.support.scripted import ScriptedCluster


def count_manifests():
    gc.collect()
    return sum(type(item) is Manifest for item in gc.get_objects())


async def test_expired_manifests_leave_the_memory(tmp_path):
    retention = {"upload_retention_rounds": 2, "receipt_retention_rounds": 3}
    async with ScriptedCluster(tmp_path, **retention) as cluster:
        archive, initial_count = cluster.nodes["a"].archive, count_manifests()
        for round_number in range(1, 21):
            await cluster.commit_uploads(["s"])
            await cluster.close_round()
            manifest = await archive.get_manifest(round_number)
        assert count_manifests() - initial_count == 3
        assert await archive.get_manifest(20) is manifest
