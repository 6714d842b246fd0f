"""A one-node cluster that a released version has created and runs."""

import contextlib

from protoblend.admin.provisioning.bundles import plan_cluster
from protoblend.admin.provisioning.launcher import LocalCluster
from tests.support.cluster import MANUAL_ROUND_SECONDS, print_node_logs, run_cli
from tests.support.released import create_released_environment


@contextlib.contextmanager
def run_released_node(version, directory):
    environment, (node,) = create_released_environment(version), plan_cluster([None], []).nodes
    arguments = f"--host={node.host}:{node.port}", "--round-interval", MANUAL_ROUND_SECONDS
    run_cli("cluster", "init", directory, *arguments, env=environment)
    local = LocalCluster(directory)
    with contextlib.ExitStack() as stack:
        stack.callback(print_node_logs, local)
        stack.callback(local.stop)
        local.start_node(node.name, environment)
        local.wait_until_ready()
        yield local
