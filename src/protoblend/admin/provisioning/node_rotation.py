"""Gives every node new keys, and makes the nodes refuse all earlier node certificates.

A node reads the commit log from a majority of etcd members, and a member loads its trust anchor
only at start. So there are three passes, each one node at a time:

1. The node presents the old and the new generation, and its member restarts to admit both.
2. It requires the new generation, and announces the cutoff time that pass 1 has satisfied.
3. Its member restarts to admit only the new generation.

Every node can reach every member throughout, so an interrupted rotation is simply run again.
A rotation stops once another has replaced a key, and so is an interrupted one to the other.
"""

import asyncio
from collections.abc import Callable

from protoblend.admin.client.api import AdminClient
from protoblend.admin.client.status import collect_status, require_listed_nodes, wait_for_status
from protoblend.admin.client.tls import save_cutoff_times
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import bundles, certificates
from protoblend.admin.provisioning.launcher import READY_TIMEOUT_SECONDS
from protoblend.commit_log.voters import get_majority_size
from protoblend.config.ca_signatures import create_ca_signature
from protoblend.config.cluster import DEFAULT_FILES
from protoblend.config.generations import Generations, create_generation
from protoblend.protocol.admin import NodeAddress, NodeKeyState
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.storage.key_pairs import compute_key_id, install_keys


async def rotate_node_keys(client: AdminClient, report: Callable[[str], None]) -> list[str]:
    """Return the nodes that did not answer. Only their bundles in the cluster directory change."""
    cluster = client.cluster
    issued_paths = cluster.directory.glob(f"*/{DEFAULT_FILES.node_certificate}")
    authority = certificates.load_authority(cluster.directory).prepare_cutoff(issued_paths)
    status = await collect_status(client)
    require_listed_nodes(cluster, status)
    nodes = [node for node in cluster.nodes if node.name not in status.removed_names]
    for name in (node.name for node in cluster.nodes if node not in nodes):
        report(f"{name} was removed, and gets no keys. Run `protoblend nodes remove {name}`.")
    client.ca_signatures = {
        node.name: create_ca_signature(authority.key, cluster.config.cluster_id, node.name)
        for node in map(cluster.get_node, client.outdated_names)
    }
    client.expected_key_ids = {}
    states = await _collect_key_states(client, nodes)
    _require_answers(client, nodes, states)
    client.expected_key_ids = {name: item.key_id for name, item in states.items() if item.key_id}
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
        for node in sorted(nodes, key=lambda node: node.name in leader_names):
            await _collect_key_states(client, [other for other in nodes if other.name in states])
            keys = bundles.issue_node_keys(
                authority, cluster.config, node, choose_generations(node.name)
            )
            if node.name in local_bundles:
                install_keys(local_bundles[node.name], keys)
            if node.name in states:
                await client.set_node_keys(node, keys)
                client.expected_key_ids[node.name] = compute_key_id(keys.node.certificate)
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
    ca_paths = {cluster.ca_path, cluster.directory / DEFAULT_FILES.ca_certificate}
    certificates.publish_cutoff_time(authority, ca_paths)
    report("Making the nodes refuse the old keys...")
    await replace_keys(authority, lambda _: Generations(new_generation, presented, admitted))
    await replace_keys(authority, lambda _: Generations(new_generation, presented))
    return [node.name for node in nodes if node.name not in states]


async def _collect_key_states(
    client: AdminClient, nodes: list[NodeAddress]
) -> dict[str, NodeKeyState]:
    """Return the state of each node that answers, or raise `AdminError` for an unexpected one."""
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
        if state.key_id not in (None, client.expected_key_ids.get(node.name, state.key_id)):
            raise AdminError(
                f"another rotation has replaced the keys of {node.name}; repeat this one unless "
                "the other succeeds"
            )
        states[node.name] = state

    await asyncio.gather(*map(collect_state, nodes))
    return states


def _require_answers(
    client: AdminClient, nodes: list[NodeAddress], states: dict[str, NodeKeyState]
) -> None:
    for name in client.outdated_names:
        if name not in states:
            raise AdminError(
                f"--trust-outdated names {name}, which is removed or does not answer; start it, or "
                "copy its bundle's *.pem and *.key files to it"
            )
    aggregator_names = {node.name for node in nodes if node.role == "aggregator"}
    if len(aggregator_names & states.keys()) < get_majority_size(len(aggregator_names)):
        silent_names = ", ".join(sorted(aggregator_names - states.keys()))
        raise AdminError(f"a majority of aggregators must answer, but {silent_names} did not")
