"""Gives every node new keys, and makes the nodes refuse all earlier node certificates.

A node reads the commit log from a majority of etcd members, and a member loads its trust anchor
only at start. So there are three passes, each one node at a time:

1. The node presents the old and the new generation, and its member restarts to admit both.
2. It requires the new generation, and announces the cutoff time that pass 1 has satisfied.
3. Its member restarts to admit only the new generation.

Every node can reach every member throughout, so an interrupted rotation is simply run again.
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
from protoblend.protocol.admin import NodeAddress, NodeKeyState
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.storage.key_pairs import install_keys


async def rotate_node_keys(client: AdminClient, report: Callable[[str], None]) -> list[str]:
    """Return the nodes that did not answer. Only their bundles in the cluster directory change."""
    cluster = client.cluster
    authority = certificates.load_authority(cluster.directory).prepare_cutoff()
    states = await _collect_key_states(client)
    status = await collect_status(client)
    ready_names = set(filter(status.is_ready, states))
    new_generation = create_generation()
    # A node that missed a rotation is not ready, and its generation may be a stolen one.
    admitted = [*(states[name].generation for name in ready_names), new_generation]
    old_names = (
        name
        for state in states.values()
        for name in (state.generation, *(state.admitted_generations or ()))
        if name
    )
    presented = [*dict.fromkeys(old_names), new_generation]
    local_bundles = {bundle.config.node.name: bundle for bundle in bundles.list_bundles(cluster)}

    async def replace_keys(
        authority: certificates.CertificateAuthority,
        choose_generations: Callable[[str], Generations],
    ) -> None:
        summaries = (await collect_status(client)).nodes
        leader_names = {node.name for node in summaries if node.is_etcd_leader}
        # With the leader last, a pass costs one election.
        for node in sorted(cluster.nodes, key=lambda node: node.name in leader_names):
            keys = bundles.issue_node_keys(
                authority, cluster.config, node, choose_generations(node.name)
            )
            if node.name in local_bundles:
                install_keys(local_bundles[node.name], keys)
            if node.name in states:
                await client.set_node_keys(node, keys)
            goal = "the nodes are ready with their new keys"
            await wait_for_status(
                client,
                lambda status: all(map(status.is_ready, ready_names)),
                goal,
                READY_TIMEOUT_SECONDS,
            )

    def keep_requirement(name: str) -> Generations:
        required = states[name].generation if name in ready_names else admitted[0]
        return Generations(required, presented, admitted)

    report("Giving the nodes new keys...")
    await replace_keys(authority, keep_requirement)
    bundles.write_generation(cluster.directory, new_generation)
    save_cutoff_times(cluster.directory, {authority.name: authority.next_cutoff_time})
    authority = certificates.load_authority(cluster.directory)
    report("Making the nodes refuse the old keys...")
    await replace_keys(authority, lambda _: Generations(new_generation, presented, admitted))
    await replace_keys(authority, lambda _: Generations(new_generation, presented))
    return [node.name for node in cluster.nodes if node.name not in states]


async def _collect_key_states(client: AdminClient) -> dict[str, NodeKeyState]:
    """Return the state of each node that answers. It needs no quorum."""
    states = {}

    async def collect_state(node: NodeAddress) -> None:
        try:
            state = await client.get_node_key_state(node)
        except ProblemError as error:
            if error.code == ErrorCode.UNAVAILABLE:
                return
            raise
        if state.name != node.name:
            raise AdminError(f"the address of {node.name} answers as {state.name}")
        if state.admitted_generations is None:
            raise AdminError(f"upgrade {node.name}, and then run `protoblend secrets rotate nodes`")
        states[node.name] = state

    await asyncio.gather(*map(collect_state, client.cluster.nodes))
    aggregator_names = {node.name for node in client.cluster.aggregators}
    if len(aggregator_names & states.keys()) < get_majority_size(len(aggregator_names)):
        silent_names = ", ".join(sorted(aggregator_names - states.keys()))
        raise AdminError(f"a majority of aggregators must answer, but {silent_names} did not")
    return states
