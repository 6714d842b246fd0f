"""The nodes of a restored cluster know which records the restore has found to be absent."""

import shutil

import msgspec
import pytest

from protoblend.admin.backup.round_checks import check_rounds
from protoblend.control.state.commands import FEATURE_LEVEL
from protoblend.control.state.receipts import RoundReceipts
from protoblend.protocol.errors import UnavailableError
from protoblend.protocol.rounds import RoundRecord
from protoblend.protocol.uploads import create_upload
from protoblend.storage.segments import SegmentKey
from tests.support.scripted import ScriptedCluster
from tests.support.scripted_ingest import ScriptedIngest, create_content, enroll_sites


@pytest.fixture
async def cluster(tmp_path):
    async with ScriptedCluster(tmp_path, feature_level=FEATURE_LEVEL) as cluster:
        yield cluster


@pytest.mark.parametrize("kind", ["uploads", "manifest"])
@pytest.mark.parametrize("is_recorded", [False, True])
async def test_a_recorded_loss_needs_no_answer_from_a_dead_node(cluster, kind, is_recorded):
    for _ in range(2):
        await cluster.commit_uploads(["s1", "s2"])
        await cluster.close_round()
        await cluster.maintain_disks()
    for node in cluster.nodes.values():
        node.get_path(kind, 2).unlink()
        node.clear_upload_cache()
    cluster.nodes["c"].is_reachable, node = False, cluster.nodes["a"]
    if is_recorded:
        assert check_rounds(node.follower.state, node.store) == (None, [2])
        await node.repairer.repair()
        assert node.repairer.lost_segments == {SegmentKey(kind, 2)}
        # The dead node may hold the last copy of any other record.
        for name in "ab":
            cluster.nodes[name].get_path("uploads", 1).unlink()
    with pytest.raises(UnavailableError):
        await node.repairer.repair()


async def test_a_new_disk_copies_a_payload_that_only_later_rounds_name(cluster):
    content = create_content(create_upload("test", [0], [9], [[1.0]]))
    await enroll_sites(cluster, ["s"])
    for _ in range(2):
        await ScriptedIngest(cluster.nodes["a"]).put_upload("s", content)
        await cluster.close_round()
    await cluster.maintain_disks()
    shutil.rmtree(cluster.nodes["c"].directory)
    state = await (node := await cluster.start_node("c")).follower.synchronize()
    # A recovery has kept no receipt of round 1.
    state.unsealed_rounds[1] = RoundReceipts(RoundRecord(round=1), state.sites.names)
    state.closed_rounds[1] = msgspec.structs.replace(
        state.closed_rounds[1], upload_count=0, manifest_digest=None
    )
    assert check_rounds(state, cluster.nodes["a"].store) == (None, [])
    assert state.closed_rounds[1].has_unlisted_payloads
    await node.repairer.repair(include_open_round=True)
    assert node.store.list_digests(SegmentKey("uploads", 1)) == {content.digest}
