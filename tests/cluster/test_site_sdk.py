"""The site SDK against three real nodes."""

import asyncio
import contextlib
import signal

import numpy as np
import pytest

from protoblend import AsyncSiteClient, AuthenticationError, Site, create_encoder, create_upload
from protoblend.admin.client.api import AdminClient
from protoblend.protocol.messages import OWNERS_HEADER
from protoblend.protocol.rounds import NEWEST_ALGORITHM_VERSION
from tests.support.cluster import wait_until


def build_upload(value):
    return create_upload("sdk-test", [0, 1], [9, 9], np.full((2, 4), value))


@pytest.fixture
async def admin(three_node_cluster):
    async with AdminClient(three_node_cluster.cluster) as admin:
        yield admin


@pytest.fixture
def attempts():
    return []


@pytest.fixture
async def create_client(three_node_cluster, admin, attempts):
    cluster = three_node_cluster.cluster
    async with contextlib.AsyncExitStack() as stack:

        async def create(site_id):
            token = (await admin.change_sites([site_id], "enroll"))[site_id]
            options = {"ca": cluster.ca_path, "state_path": None, "observer": attempts.append}
            client = AsyncSiteClient(site_id, token, cluster.urls, **options)
            return await stack.enter_async_context(client)

        yield create


async def test_site_that_lost_its_outbox_replaces_its_contribution(admin, create_client):
    client = await create_client("lost-outbox")
    for value in (1, 2):
        await client.send_upload(build_upload(value))
    for value, expected_sequence in ((3, 3), (1, 4)):
        client = await create_client("lost-outbox")
        receipt = await client.send_upload(build_upload(value))
        assert receipt.sequence == expected_sequence
    await admin.close_round()
    assert (await client.wait_for_blend()).round == receipt.round
    uploads = await admin.get_uploads(receipt.round, ["lost-outbox"])
    assert uploads == {"lost-outbox": build_upload(1)}


async def test_unlabelled_mean_is_sent_only_to_rounds_that_accept_it(admin, create_client):
    client = await create_client("unlabelled")
    upload = create_upload("sdk-test", [], [], [], unlabelled_mean=[1] * 4, unlabelled_count=256)
    for version, expected in (1, create_upload("sdk-test", [], [], [])), (2, upload):
        await admin.update_settings(algorithm_version=version)
        await admin.close_round()
        assert (await client.get_current_round()).algorithm_version == version
        receipt = await client.send_upload(upload)
        await admin.close_round()
        assert await admin.get_uploads(receipt.round, ["unlabelled"]) == {"unlabelled": expected}
    await admin.update_settings(algorithm_version=NEWEST_ALGORITHM_VERSION)
    await admin.close_round()


async def test_upload_follows_an_early_close(admin, create_client, attempts):
    client = await create_client("late")
    closed_round = (await client.get_current_round()).round
    await admin.close_round()
    assert (await client.send_upload(build_upload(1))).round == closed_round + 1
    assert 410 in [attempt.status for attempt in attempts]


async def test_revoked_token_is_an_authentication_error(admin, create_client):
    client = await create_client("revoked")
    await admin.change_sites(["revoked"], "revoke")
    with pytest.raises(AuthenticationError):
        await client.send_upload(build_upload(1))


async def test_site_without_labels_counts_from_its_first_blend(three_node_cluster, admin, tmp_path):
    cluster = three_node_cluster.cluster
    tokens = await admin.change_sites([f"bus-{index}" for index in range(8)], "enroll")
    random = np.random.default_rng(0)
    labels = np.tile(np.arange(4), 12)
    options = {"ca": cluster.ca_path, "encoder": create_encoder(8), "tags": {"room_type": "bus"}}
    options["feature_names"] = list("abcdefgh")
    with contextlib.ExitStack() as stack:
        new_site, *peers = sites = [
            stack.enter_context(
                Site(site_id, token, cluster.urls, state_directory=tmp_path / site_id, **options)
            )
            for site_id, token in tokens.items()
        ]
        for peer in peers:
            peer.add_samples(labels[:, None] + random.normal(0, 0.1, (len(labels), 8)), labels)
        for site in sites:
            site.send_upload()
        await admin.close_round()
        assert new_site.fetch_blend().compact_prototypes
        # At least one of these blends leaves out the deviations, which the site then keeps.
        for _ in range(2):
            for site in sites:
                site.send_upload()
            await admin.close_round()
            assert new_site.fetch_blend().fleet_deviations
        assert new_site.predict(np.repeat(labels[:4, None], 8, axis=1)).tolist() == [
            0,
            1,
            2,
            3,
        ]


@pytest.mark.parametrize("fault", ["pause", "kill"])
async def test_round_completes_when_the_owner_fails(
    three_node_cluster, admin, create_client, attempts, fault
):
    local = three_node_cluster
    await admin.update_settings(round_interval_seconds=4)
    await admin.close_round()
    poller, uploader = await create_client(fault), await create_client(fault)
    await poller.run_round(build_upload(1))
    await uploader.get_current_round()
    receipt = await poller.send_upload(build_upload(2))
    owners = [item.headers[OWNERS_HEADER] for item in attempts if OWNERS_HEADER in item.headers]
    owner = next(node for node in local.cluster.nodes if node.url == owners[-1].split(", ")[0])
    poll = asyncio.create_task(poller.wait_for_blend())
    attempts.clear()
    if fault == "pause":
        local.signal_node(owner.name, signal.SIGSTOP)
    else:
        local.kill_node(owner.name)
    try:
        assert (await uploader.send_upload(build_upload(3))).round >= receipt.round
        assert (await poll).round >= receipt.round
        assert owner.url not in {item.node_url for item in attempts if item.status}
    finally:
        if fault == "pause":
            local.signal_node(owner.name, signal.SIGCONT)
        else:
            local.start_node(owner.name)
    await wait_until(lambda: owner.url in {item.node_url for item in attempts})
    await asyncio.to_thread(local.wait_until_ready, local.node_names)
