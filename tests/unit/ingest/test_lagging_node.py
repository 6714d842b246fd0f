"""An answer about receipts uses the state after the read of the log, not the state before it."""

from unittest import mock

import pytest

from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.uploads import create_upload
from protoblend.serving.ipc.messages import ReceiptReply
from tests.support.scripted import ScriptedCluster
from tests.support.scripted_ingest import ScriptedIngest, create_content, enroll_sites

CONTENT, OTHER = (create_content(create_upload(space, [0], [9], [[1]])) for space in "xy")


@pytest.fixture
async def ingests(tmp_path):
    """The ingest of node `a`, and of node `b`, which reads the log only for a request."""
    with mock.patch("protoblend.control.consensus.follower._POLL_INTERVAL_SECONDS", 3600):
        async with ScriptedCluster(tmp_path) as cluster:
            await enroll_sites(cluster, ["s", "t", "u"])
            yield [ScriptedIngest(cluster.nodes[name]) for name in "ab"]


async def test_a_resend_gets_the_highest_sequence_that_another_node_acknowledged(ingests):
    current, lagging = ingests
    await lagging.put_upload("s", CONTENT, 1)
    await current.put_upload("s", OTHER, 2)
    assert await lagging.put_upload("s", CONTENT, 1) == ReceiptReply(CONTENT.digest, 2, False)
    await current.put_upload("s", OTHER, 3)
    conflict = await lagging.put_upload("s", OTHER, 1)
    assert (conflict.code, conflict.highest_sequence) == (ErrorCode.SEQUENCE_CONFLICT, 3)


@mock.patch("protoblend.control.state.receipts.MAX_SPACES_PER_ROUND", 2)
async def test_an_upload_takes_a_space_that_was_freed_through_another_node(ingests):
    current, lagging = ingests
    await lagging.put_upload("s", CONTENT)
    await lagging.put_upload("t", OTHER)
    await current.put_upload("t", CONTENT, 2)
    content = create_content(create_upload("z", [0], [9], [[1]]))
    assert await lagging.put_upload("u", content) == ReceiptReply(content.digest, 1, True)
