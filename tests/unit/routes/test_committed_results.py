"""A caller gets the token of a change that has taken effect, although no checkpoint is stored."""

from unittest import mock

import pytest

from protoblend.admin.errors import AdminError
from protoblend.cli import sites
from protoblend.control.state import commands
from protoblend.protocol.errors import UnavailableError
from protoblend.protocol.tokens import compute_verifier
from protoblend.routes.admin_sites import InventoryRoutes
from tests.support.scripted import ScriptedCluster
from tests.unit.routes import test_concurrent_changes as admin_apis
from tests.unit.routes.test_concurrent_changes import change_sites


async def test_only_a_withdrawal_fails_without_a_checkpoint(tmp_path):
    async with ScriptedCluster(tmp_path, feature_level=commands.FEATURE_LEVEL) as cluster:
        with mock.patch.object(admin_apis, "InventoryRoutes", wraps=InventoryRoutes) as routes:
            api = admin_apis.AdminApi(follower := cluster.nodes["a"].follower, tmp_path)
        checkpointer = next(x for x in routes.call_args.args if hasattr(x, "store_checkpoint"))
        checkpointer.store_checkpoint = mock.AsyncMock(side_effect=UnavailableError("full"))
        old_token = (await api.send_request(*change_sites("enroll")))["s"]
        assert await api.send_request(*change_sites("rotate")) == "unavailable"
        token = (await api.send_request(*change_sites("enroll")))["s"]
        assert token != old_token
        assert follower.state.sites["s"].verifier == compute_verifier(token.encode())
        assert await api.send_request(*change_sites("revoke")) == "unavailable"
        operator = {"name": "ana", "role": "admin"}
        token = (await api.send_request("POST /v1/admin/operators", operator))["token"]
        assert follower.state.operators["ana"].verifier == compute_verifier(token.encode())


def test_a_failed_rotation_names_the_command_that_prints_the_tokens(tmp_path, monkeypatch):
    monkeypatch.setattr(sites, "call_cluster", mock.Mock(side_effect=UnavailableError("full")))
    with pytest.raises(AdminError, match=f"`protoblend sites enroll a b --cluster {tmp_path}`"):
        sites.rotate_tokens(tmp_path, ["a", "b"])
