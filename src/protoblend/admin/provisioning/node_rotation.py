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
from protoblend.admin.client.status import (
    ClusterStatus,
    collect_status,
    require_listed_nodes,
    wait_for_status,
)
from protoblend.admin.client.tls import save_cutoff_times
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import bundles, certificates
from protoblend.admin.provisioning.key_files import UNCONFIRMED_KEYS_FILE, locate_key_files
from protoblend.admin.provisioning.launcher import READY_TIMEOUT_SECONDS
from protoblend.commit_log.voters import get_majority_size
from protoblend.config.ca_signatures import create_ca_signature
from protoblend.config.cluster import DEFAULT_FILES
from protoblend.config.generations import Generations, create_generation
from protoblend.protocol.admin import NodeAddress, NodeKeys, NodeKeyState
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.runtime.files import write_file
from protoblend.storage.key_pairs import compute_key_id, install_keys


async def rotate_node_keys(client: AdminClient, report: Callable[[str], None]) -> list[str]:
    """Return the nodes that took no keys. Only their bundles in the cluster directory change."""
    cluster = client.cluster
    authority = certificates.load_authority(cluster.directory)
    status = await collect_status(client)
    require_listed_nodes(cluster, status)
    nodes = [node for node in cluster.nodes if node.name not in status.removed_names]
    for name in (node.name for node in cluster.nodes if node not in nodes):
        report(f"{name} was removed, and gets no keys. Run `protoblend nodes remove {name}`.")
    local_bundles = {
        bundle.config.node.name: locate_key_files(cluster, bundle)
        for bundle in bundles.list_bundles(cluster)
        if bundle.config.node.name not in status.removed_names
    }
    paths = (
        item.resolve_path(item.config.files.node_certificate) for item in local_bundles.values()
    )
    authority = authority.prepare_cutoff(paths, status.unix_time or 0)
    cutoff_times = authority.list_next_cutoffs()
    client.ca_signatures = {
        node.name: create_ca_signature(
            authority.key, cluster.config.cluster_id, node.name, authority.next_cutoff_time
        )
        for node in map(cluster.get_node, client.outdated_names)
    }
    client.removed_names = sorted({*status.removed_names, *cluster.config.removed_node_names})
    client.expected_key_ids = {}
    states = await _collect_key_states(client, nodes)
    _require_answers(client, nodes, states)
    client.expected_key_ids = {name: item.key_id for name, item in states.items() if item.key_id}
    ready_names = set(filter(status.is_ready, states))
    healthy_names = ready_names - {node.name for node in status.nodes if node.disk_failure}
    # The rotation goes on without any other node that cannot take its keys.
    required_names = {*healthy_names, *client.outdated_names}
    _require_writable_keys([states[name] for name in sorted(required_names)])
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

    async def send_keys(node: NodeAddress, keys: NodeKeys) -> None:
        try:
            await client.set_node_keys(node, keys)
        except ProblemError as error:
            del states[node.name]
            if node.name in required_names or not _has_majority(nodes, states):
                raise
            # Raises if another rotation caused the refusal.
            await _collect_key_states(client, [node])
            ready_names.discard(node.name)
            report(f"Continuing without {node.name}: {error.detail}")
        else:
            client.expected_key_ids[node.name] = compute_key_id(keys.node.certificate)

    async def deliver_keys(node: NodeAddress, keys: NodeKeys) -> None:
        """The node comes first, so that the cluster directory keeps no keys that it refused."""
        bundle = local_bundles.get(node.name)
        if bundle and not cluster.config.is_local:
            write_file(bundle.directory / UNCONFIRMED_KEYS_FILE, b"")
        if node.name in states:
            await send_keys(node, keys)
        if bundle:
            install_keys(bundle, keys)
            if node.name in states and not cluster.config.is_local:
                (bundle.directory / UNCONFIRMED_KEYS_FILE).unlink(missing_ok=True)

    def are_nodes_ready(status: ClusterStatus) -> bool:
        return all(map(status.is_ready, ready_names))

    def may_continue(status: ClusterStatus) -> bool:
        return are_nodes_ready(status) or _may_skipped_node_lead(status, nodes, states)

    async def replace_keys(
        authority: certificates.CertificateAuthority,
        choose_generations: Callable[[str], Generations],
    ) -> None:
        summaries = (await collect_status(client)).nodes
        leader_names = {node.name for node in summaries if node.is_etcd_leader}
        goal = "the nodes are ready with their new keys"
        # With the leader last, a pass costs one election.
        for node in sorted(nodes, key=lambda node: node.name in leader_names):
            await _collect_key_states(client, [other for other in nodes if other.name in states])
            keys = bundles.issue_node_keys(
                authority, cluster.config, node, choose_generations(node.name)
            )
            await deliver_keys(node, keys)
            await wait_for_status(client, may_continue, goal, READY_TIMEOUT_SECONDS)
        await wait_for_status(client, are_nodes_ready, goal, READY_TIMEOUT_SECONDS)

    def keep_requirement(name: str) -> Generations:
        required = states[name].generation if name in ready_names else admitted[0]
        return Generations(required, presented, admitted)

    report("Giving the nodes new keys...")
    await replace_keys(authority, keep_requirement)
    bundles.write_generation(cluster.directory, new_generation)
    save_cutoff_times(cluster.directory, cutoff_times)
    authority = certificates.load_authority(cluster.directory)
    ca_paths = {cluster.ca_path, cluster.directory / DEFAULT_FILES.ca_certificate}
    certificates.publish_cutoff_time(authority, ca_paths)
    report("Making the nodes refuse the old keys...")
    await replace_keys(authority, lambda _: Generations(new_generation, presented, admitted))
    # If no node was ready, pass 2 has finished the rotation, and `ca_signatures` have expired.
    if admitted != [new_generation]:
        await replace_keys(authority, lambda _: Generations(new_generation, presented))
    return [node.name for node in nodes if node.name not in states]


def _may_skipped_node_lead(
    status: ClusterStatus, nodes: list[NodeAddress], states: dict[str, NodeKeyState]
) -> bool:
    """Return whether etcd's leader may be the member of a node that is not in `states`.

    A member that refuses the leader's keys has no leader until a majority refuses them too.
    """
    return (
        any(node.role == "aggregator" and node.name not in states for node in nodes)
        and states.keys().isdisjoint(status.silent_aggregators)
        and not any(node.is_etcd_leader and node.name in states for node in status.nodes)
    )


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
    if not _has_majority(nodes, states):
        names = (n.name for n in nodes if n.role == "aggregator" and n.name not in states)
        silent_names = ", ".join(sorted(names))
        raise AdminError(f"a majority of aggregators must answer, but {silent_names} did not")


def _has_majority(nodes: list[NodeAddress], states: dict[str, NodeKeyState]) -> bool:
    aggregator_names = {node.name for node in nodes if node.role == "aggregator"}
    return len(aggregator_names & states.keys()) >= get_majority_size(len(aggregator_names))


def _require_writable_keys(states: list[NodeKeyState]) -> None:
    if failures := [
        f"{state.name} cannot write {state.read_only_directory}"
        for state in states
        if state.read_only_directory
    ]:
        raise AdminError(
            f"no key was changed, because {', '.join(failures)}; copy each such node's keys and "
            "certificates to a writable directory, name them under [files] in node.toml, and "
            "restart the node"
        )
