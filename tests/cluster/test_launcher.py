import pytest

from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning.launcher import LocalCluster
from tests.support.cluster import wait_until


async def test_readiness_timeout_names_the_reason_of_the_node(tmp_path):
    local = LocalCluster.create(tmp_path / "cluster")
    local.start_node("node1")

    def is_reason_reported():
        with pytest.raises(AdminError, match="node1 not ready after 0 s") as failure:
            local.wait_until_ready(timeout_seconds=0)
        reason = str(failure.value).split(str(local.directory))[0]
        return "node2, node3" in reason

    try:
        await wait_until(is_reason_reported)
    finally:
        local.stop()
