"""An earlier round is computed for the sites that ask, and for this node's other absent sites."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

from protoblend.protocol.uploads import create_upload
from protoblend.rounds import recomputer
from protoblend.rounds.owners import NodeProgress, Owners
from tests.support.site_tables import MemoryCluster
from tests.unit.control.state.test_machine import create_address


async def test_no_upload_of_another_nodes_site_is_read_unless_it_asks(monkeypatch):
    cluster, owners, site_ids = MemoryCluster(), Owners(), [f"site-{n}" for n in range(30)]
    owners.set_nodes([NodeProgress(create_address(name), True, True, 0) for name in "abc"])
    cluster.enroll_sites(site_ids)
    uploads = dict.fromkeys(site_ids, create_upload("space", [0], [5], [[1.0]]))
    number = cluster.run_round(uploads)
    cluster.run_round({site_id: uploads[site_id] for site_id in site_ids[:10]})
    loaded = SimpleNamespace(
        compute_blends=AsyncMock(side_effect=lambda ids: [SimpleNamespace(site_id=i) for i in ids])
    )
    monkeypatch.setattr(recomputer.LoadedRound, "prepare", AsyncMock(return_value=loaded))
    copy = SimpleNamespace(state=cluster.state, owners=owners)
    source = recomputer.BlendRecomputer("a", copy, AsyncMock(), None, AsyncMock())
    own_ids = {site_id for site_id in site_ids[10:] if owners.get_owner_name(site_id) == "a"}
    other_id = min(set(site_ids[10:]) - own_ids)
    assert (await source.get_blend(number, other_id)).site_id == other_id
    assert own_ids
    loaded.compute_blends.assert_called_once_with({*own_ids, other_id})
