"""An operator's correction takes effect at the next close, and a quiet round erases nothing."""

import contextlib

import numpy as np
import pytest

from protoblend import RequestRefusedError, Site, create_encoder
from protoblend.admin.client.api import AdminClient
from tests.support.agent_rows import FEATURE_COUNT, draw_features
from tests.support.cluster import run_cli, run_cli_json
from tests.support.operations import call_node

LABELS = np.tile(np.arange(8), 12)
# One person changes the features of a bus four times as much as those of a classroom.
SLOPES = {"bus": 1.0, "classroom": 0.25}


class Fleet:
    def __init__(self, cluster, admin, stack, directory):
        self.admin = admin
        self._cluster, self._stack, self._directory = cluster, stack, directory
        self._seed = 0

    async def open_site(self, site_id, room_type):
        token = (await self.admin.change_sites([site_id]))[site_id]
        options = {"ca": self._cluster.ca_path, "state_directory": self._directory / site_id}
        options |= {"encoder": create_encoder(FEATURE_COUNT), "tags": {"room_type": room_type}}
        options["feature_names"] = [f"f{index}" for index in range(FEATURE_COUNT)]
        return self._stack.enter_context(Site(site_id, token, self._cluster.urls, **options))

    async def open_peers(self, prefix, room_type, slope, site_count=6, label_offset=0):
        sites = {}
        for site_id in map(f"{prefix}-{{}}".format, range(site_count)):
            self._seed += 1
            sites[site_id] = await self.open_site(site_id, room_type)
            sites[site_id].add_samples(
                draw_features(LABELS, self._seed, slope=slope), LABELS + label_offset
            )
        return sites

    async def run_round(self, site, *groups):
        for participant in [site, *(peer for group in groups for peer in group.values())]:
            participant.send_upload()
        await self.admin.close_round()
        site.fetch_blend()


def compute_bus_error(site):
    """Returns the MAE of a model that has not adapted to these rows."""
    low, high = site.predict_interval(draw_features(LABELS, seed=0))
    return np.abs((low + high) / 2 - LABELS).mean()


@pytest.fixture
async def fleet(three_node_cluster, tmp_path):
    async with AdminClient(three_node_cluster.cluster) as admin:
        with contextlib.ExitStack() as stack:
            yield Fleet(three_node_cluster.cluster, admin, stack, tmp_path)


@pytest.mark.parametrize("correction", ["tag", "exclude", "revoke"])
async def test_correction_replaces_the_earlier_blend(fleet, correction):
    site_id = f"{correction}-site"
    buses = await fleet.open_peers(f"{correction}-bus", "bus", SLOPES["bus"])
    wrong_type = "classroom" if correction == "tag" else "bus"
    classrooms = await fleet.open_peers(f"{correction}-room", wrong_type, SLOPES["classroom"])
    site = await fleet.open_site(site_id, wrong_type)
    for _ in range(2):
        await fleet.run_round(site, classrooms)
    assert compute_bus_error(site) > 1
    if correction == "tag":
        site.close()
        site = await fleet.open_site(site_id, "bus")
    else:
        await fleet.admin.change_sites(classrooms, correction)
    # Fewer buses than classrooms, so the newer blend has less support.
    buses = dict(list(buses.items())[:4])
    await fleet.run_round(site, buses, {} if correction == "revoke" else classrooms)
    assert compute_bus_error(site) < 0.5
    for _ in range(3):
        await fleet.run_round(site)
    assert compute_bus_error(site) < 0.5


@pytest.mark.parametrize("action", ["revoke", "exclude", "delete", "rotate"])
async def test_withdrawn_peers_leave_the_counts_at_the_next_close(fleet, action):
    option = "--cluster", fleet.admin.cluster.directory
    correct = await fleet.open_peers(f"{action}-correct", "bus", SLOPES["bus"], site_count=2)
    wrong = await fleet.open_peers(f"{action}-wrong", "bus", SLOPES["bus"], label_offset=4)
    online, offline = [await fleet.open_site(f"{action}-{name}", "bus") for name in ("on", "off")]
    for site in (offline, online):
        await fleet.run_round(site, correct, wrong)
        assert compute_bus_error(site) > 2
    # Three upload before the withdrawal. An excluded site can also upload afterwards.
    for peer in list(wrong.values())[:3]:
        peer.send_upload()
    run_cli("sites", action, *wrong, *option)
    await fleet.run_round(online, correct, wrong if action == "exclude" else {})
    assert compute_bus_error(online) < 0.5
    assert run_cli_json("rounds", "verify", *option)["checked_site_count"] >= 6
    await fleet.run_round(offline, correct)
    assert compute_bus_error(offline) < 0.5


async def test_only_a_withdrawal_of_its_own_room_type_stops_a_site_without_peers(fleet):
    option = "--cluster", fleet.admin.cluster.directory
    buses = await fleet.open_peers("kept-bus", "bus", SLOPES["bus"], site_count=4)
    classrooms = await fleet.open_peers("kept-room", "classroom", SLOPES["classroom"], site_count=4)
    site = await fleet.open_site("kept-site", "bus")
    await fleet.run_round(site, buses, classrooms)
    run_cli("sites", "rotate", "kept-room-0", *option)
    await fleet.run_round(site)
    assert compute_bus_error(site) < 0.5

    buses["kept-bus-0"].send_upload()
    digest = site.last_blend.settings_digest
    assert list(run_cli_json("sites", "rotate", "kept-bus-0", "--keep-uploads", *option))
    with pytest.raises(RequestRefusedError):
        buses["kept-bus-0"].fetch_blend()
    entry = (await fleet.admin.list_audit_entries())[-1]
    assert (entry.action, entry.detail) == ("sites rotate --keep-uploads", "kept-bus-0")
    await fleet.run_round(site)
    assert (site.can_predict, site.last_blend.settings_digest) == (True, digest)
    assert (await fleet.admin.get_manifest(site.last_blend.round)).record.excluded_sites == ()

    run_cli("sites", "rotate", "kept-bus-0", *option)
    await fleet.run_round(site)
    assert not site.can_predict


def test_only_a_rotation_can_keep_uploads(three_node_cluster):
    cluster = three_node_cluster.cluster
    change = {"action": "revoke", "site_ids": [], "keep_uploads": True}
    status, problem = call_node(cluster, cluster.admin_token, "POST", "/v1/admin/sites", change)
    assert (status, problem["code"]) == (422, "invalid_parameter")
    assert "keep_uploads needs the action 'rotate'" in problem["detail"]
