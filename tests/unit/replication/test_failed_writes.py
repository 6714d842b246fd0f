"""A node rarely runs a full collection, so a reference cycle would keep whole batches."""

import gc
import weakref

from protoblend.protocol.uploads import compute_digest
from protoblend.storage.segments import SegmentKey
from tests.support.cluster import wait_until


class Records(dict):
    """Unlike `dict`, this supports weak references."""


async def test_a_write_that_misses_a_node_frees_its_records(cluster):
    node, cluster.nodes["c"].is_reachable = cluster.nodes["a"], False
    reference = weakref.ref(records := Records({compute_digest(b"payload"): b"payload"}))
    gc.disable()
    try:
        await node.replicator.write(
            SegmentKey("uploads", 1), records, node.follower.state.membership
        )
        del records
        await wait_until(lambda: reference() is None, 10)
    finally:
        gc.enable()
