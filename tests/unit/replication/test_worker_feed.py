from unittest.mock import Mock

from protoblend.commit_log.commands import UploadReference
from protoblend.replication.worker_feed import WorkerFeed


async def test_an_upload_that_was_replaced_through_another_node_is_not_sent(cluster):
    replicator = Mock()
    feed = WorkerFeed(cluster.nodes["a"].follower, replicator, lambda: 1, lambda: 0.0)
    digests = {}
    for site_id in ("kept", "replaced"):
        (digests[site_id],) = await cluster.commit_uploads([site_id])
        feed.add_upload(1, UploadReference(site_id, 1, digests[site_id], ""), b"payload")
    await cluster.commit_uploads(["replaced"], sequence=2)
    await cluster.close_round()
    await feed.send_uploads()
    replicator.send_to_workers.assert_called_once_with(
        ("uploads", 1), {digests["kept"]: b"payload"}
    )
