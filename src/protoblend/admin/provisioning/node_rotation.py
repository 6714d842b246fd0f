"""Gives every node new keys, and makes the nodes refuse all earlier node certificates.

First each node gets a certificate of both the old and the new generation. Then, one node at a
time, it gets one that also requires the new generation, and restarts its etcd member. Node ports
and etcd's peer ports accept both throughout, so an interrupted rotation is simply run again.
The second server certificate also announces the cutoff time, which the first already satisfies.
"""

import asyncio
from collections.abc import Callable

from protoblend.admin.client.api import AdminClient
from protoblend.admin.client.status import collect_status, wait_for_status
from protoblend.admin.client.tls import save_cutoff_times
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import bundles, certificates
from protoblend.admin.provisioning.launcher import READY_TIMEOUT_SECONDS
from protoblend.commit_log.voters import get_majority_size
from protoblend.config.generations import Generations, create_generation
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.storage.key_pairs import install_keys


async def rotate_node_keys(client: AdminClient, report: Callable[[str], None]) -> list[str]:
    """Return the nodes that did not answer. Only their bundles in the cluster directory change."""
    cluster = client.cluster
    authority = certificates.load_authority(cluster.directory).prepare_cutoff()
    old_generations = await _collect_generations(client)
    status = await collect_status(client)
    new_generation = create_generation()
    generations = [*filter(None, dict.fromkeys(old_generations.values())), new_generation]
    local_bundles = {bundle.config.node.name: bundle for bundle in bundles.list_bundles(cluster)}

    async def replace_keys(node: NodeAddress, required_generation: str | None) -> None:
        node_generations = Generations(required_generation, generations)
        keys = bundles.issue_node_keys(authority, cluster.config, node, node_generations)
        if node.name in local_bundles:
            install_keys(local_bundles[node.name], keys)
        if node.name in old_generations:
            await client.set_node_keys(node, keys)

    async def wait_until_ready(names: set[str]) -> None:
        goal = "the nodes are ready with their new keys"
        await wait_for_status(
            client, lambda s: all(map(s.is_ready, names)), goal, READY_TIMEOUT_SECONDS
        )

    for node in cluster.nodes:
        await replace_keys(node, old_generations.get(node.name, generations[0]))
    bundles.write_generation(cluster.directory, new_generation)
    save_cutoff_times(cluster.directory, {authority.name: authority.next_cutoff_time})
    authority = certificates.load_authority(cluster.directory)
    leader_names = {node.name for node in status.nodes if node.is_etcd_leader}
    ready_names = set(filter(status.is_ready, old_generations))
    aggregator_names = {node.name for node in cluster.aggregators}
    # With the leader last, the whole rotation costs one election. A worker needs an etcd member of
    # its own generation, so the workers come between the other aggregators and the leader.
    for node in sorted(cluster.nodes, key=lambda n: (n.name in leader_names, n.role == "worker")):
        report(f"Replacing the keys of {node.name}...")
        await replace_keys(node, new_generation)
        if node.role == "aggregator":
            await wait_until_ready(aggregator_names & ready_names)
    await wait_until_ready(ready_names)
    return [node.name for node in cluster.nodes if node.name not in old_generations]


async def _collect_generations(client: AdminClient) -> dict[str, str | None]:
    """Return the generation that each answering node requires. It needs no quorum."""
    generations = {}

    async def collect_generation(node: NodeAddress) -> None:
        try:
            state = await client.get_node_key_state(node)
        except ProblemError as error:
            if error.code == ErrorCode.UNAVAILABLE:
                return
            raise
        if state.name != node.name:
            raise AdminError(f"the address of {node.name} answers as {state.name}")
        generations[node.name] = state.generation

    await asyncio.gather(*map(collect_generation, client.cluster.nodes))
    aggregator_names = {node.name for node in client.cluster.aggregators}
    if len(aggregator_names & generations.keys()) < get_majority_size(len(aggregator_names)):
        silent_names = ", ".join(sorted(aggregator_names - generations.keys()))
        raise AdminError(f"a majority of aggregators must answer, but {silent_names} did not")
    return generations
