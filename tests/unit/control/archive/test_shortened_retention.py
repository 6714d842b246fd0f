"""A shorter retention deletes expired receipts in time, and no upload that is still needed."""

import io
import shutil
import zipfile
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from protoblend.admin.backup.download import RoundDownload
from protoblend.admin.backup.round_checks import check_rounds
from protoblend.control.state.commands import ChangeSettings
from protoblend.protocol.rounds import ROUNDS_PER_DELTA_BASE
from protoblend.protocol.uploads import create_upload
from protoblend.storage.uploads import get_upload_segment
from tests.support.scripted import ScriptedCluster
from tests.support.scripted_ingest import ScriptedIngest, create_content, enroll_sites

CONTENT = create_content(create_upload("test", [0], [9], [[1.0]]))


@pytest.fixture
async def cluster(tmp_path):
    """Rounds 41 to 90 are retained, and those up to 51 refer to the payload of round 1."""
    async with ScriptedCluster(tmp_path, feature_level=4, upload_retention_rounds=50) as cluster:
        await enroll_sites(cluster, ["s"])
        ingest = ScriptedIngest(cluster.nodes["a"])
        for _ in range(89):
            await ingest.put_upload("s", CONTENT)
            await cluster.close_round()
        await cluster.maintain_disks()
        assert min(cluster.nodes["a"].store.list_numbers("manifest")) == 1
        await cluster.submit(ChangeSettings(changes={"receipt_retention_rounds": 50}))
        await cluster.close_round()
        await cluster.maintain_disks()
        assert cluster.nodes["a"].follower.state.oldest_payload_round == 1
        yield cluster


async def test_receipts_leave_the_disk_in_time(cluster):
    for _ in range(60):
        for node in cluster.nodes.values():
            numbers = node.store.list_numbers("manifest") + node.store.list_numbers("manifest-copy")
            assert min(node.follower.state.closed_rounds) - min(numbers) <= ROUNDS_PER_DELTA_BASE
        await ScriptedIngest(cluster.nodes["a"]).put_upload("s", CONTENT)
        await cluster.close_round()
        await cluster.maintain_disks()


async def test_a_rejoin_copies_the_payload_whose_manifest_is_deleted(cluster):
    shutil.rmtree(cluster.nodes["c"].directory)
    node = await cluster.start_node("c")
    await node.repairer.repair(include_open_round=True)
    assert node.store.list_digests(get_upload_segment(1)) == {CONTENT.digest}
    assert not node.repairer.lost_segments


async def test_a_backup_has_the_payload_whose_manifest_is_deleted(cluster):
    async def get_records(key, digests):
        return list((await node.reader.read_intact_records(key, digests)).values())

    node = cluster.nodes["a"]
    with zipfile.ZipFile(io.BytesIO(), "w") as archive:
        client = SimpleNamespace(get_records=get_records)
        download = RoundDownload(client, archive, node.follower.state, AsyncMock())
        await download.copy_rounds()
        (name,) = (name for name in archive.namelist() if "/1.uploads/" in name)
        assert CONTENT.payload in archive.read(name)
    assert (download.lost_rounds, download.lost_uploads) == ([], {})
    assert check_rounds(node.follower.state, node.store) == (None, [])
