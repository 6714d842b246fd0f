"""Which certificates a site accepts after a rotation has revoked a start time in the future."""

import shutil
from dataclasses import replace

import pytest

from protoblend import ClusterUnavailableError, create_upload
from protoblend.admin.client.tls import save_cutoff_times
from protoblend.admin.provisioning import certificates
from tests.support.certificates import set_released_clock, write_server_pair
from tests.support.mock_cluster import MockCluster


@pytest.fixture
def directory(tmp_path):
    """Each subdirectory has a server's pair, and the `ca.pem` of the time of its issue."""

    def issue_pair(name, authority, clock_offset_days=None):
        if clock_offset_days is not None:
            authority = set_released_clock(authority, clock_offset_days)
        shutil.copy(tmp_path / "ca.pem", write_server_pair(tmp_path / name, authority))

    old = certificates.create_authority(tmp_path)
    issue_pair("replaced", old, 30)
    prepared = old.prepare_cutoff()
    cutoff_times = prepared.list_next_cutoffs()
    issue_pair("first-pass", prepared)
    save_cutoff_times(tmp_path, cutoff_times)
    new = certificates.load_authority(tmp_path)
    certificates.publish_cutoff_time(new, [tmp_path / "ca.pem"])
    issue_pair("current", new)
    issue_pair("renewed-at-the-revoked-time", replace(new, start_time=min(new.revocations)))
    issue_pair("restored-from-an-older-backup", old, 1)
    return tmp_path


@pytest.mark.parametrize("has_met_node", [False, True])
async def test_a_replaced_key_from_a_clock_that_was_a_month_fast_is_refused(
    create_client, directory, has_met_node
):
    ca_path = directory / ("replaced" if has_met_node else "current") / "ca.pem"
    options = {"ca": ca_path, "state_path": directory / "state"}
    if has_met_node:
        async with MockCluster(directory / "current", node_count=1) as server:
            client = create_client(urls=server.urls, **options)
            await client.send_upload(create_upload("test", [0], [9], [[1.0] * 4]))
            await client.close()
    async with MockCluster(directory / "replaced", node_count=1) as server:
        with pytest.raises(ClusterUnavailableError, match="predates the last rotation"):
            await create_client(urls=server.urls, **options).get_current_round(3)
    assert server.nodes[0].requests == []


@pytest.mark.parametrize(
    "name",
    ["first-pass", "current", "renewed-at-the-revoked-time", "restored-from-an-older-backup"],
)
async def test_a_later_key_is_accepted(create_client, directory, name):
    async with MockCluster(directory / name, node_count=1) as server:
        client = create_client(urls=server.urls, ca=directory / "ca.pem")
        assert (await client.get_current_round()).round == 1
