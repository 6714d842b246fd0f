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
import contextlib
import time
from collections.abc import Callable
from dataclasses import replace
from urllib.parse import urlsplit

from cryptography import x509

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
from protoblend.admin.provisioning.cluster_keys import (
    ClusterKeys,
    fetch_cluster_keys,
    fetch_key_states,
)
from protoblend.admin.provisioning.handshakes import fetch_served_certificate
from protoblend.admin.provisioning.issued import record_start_times
from protoblend.admin.provisioning.key_files import UNCONFIRMED_KEYS_FILE, locate_key_files
from protoblend.admin.provisioning.launcher import READY_TIMEOUT_SECONDS
from protoblend.admin.provisioning.renewal import report_long_validity
from protoblend.admin.provisioning.replacements import (
    list_fingerprints,
    read_replacements,
    read_served_fingerprints,
)
from protoblend.config.ca_signatures import create_ca_signature
from protoblend.config.cluster import DEFAULT_FILES
from protoblend.config.generations import Generations, create_generation
from protoblend.config.node import NodeBundle
from protoblend.protocol.admin import KeyReservation, NodeAddress, NodeKeys, NodeKeyState
from protoblend.protocol.errors import ProblemError
from protoblend.replication.voters import get_majority_size
from protoblend.runtime.files import write_file
from protoblend.storage.key_pairs import compute_key_id, install_keys

# A node that does not answer for this long counts as one that was down at the start.
MAX_SILENCE_SECONDS = 30.0


async def rotate_node_keys(
    client: AdminClient,
    report: Callable[[str], None],
    *,
    uses_clock: bool = False,
    withdraws_removed_keys: bool = True,
) -> list[str]:
    """Return the nodes that took no keys. Only their bundles in the cluster directory change.

    With `uses_clock`, the cutoff time also follows the certificates of other clusters of this CA.
    Without `withdraws_removed_keys`, another node can take a removed node's key of another CA.
    """
    cluster, client.expected_key_ids = client.cluster, {}
    cluster_keys = await fetch_cluster_keys(client)
    status = cluster_keys.status
    require_listed_nodes(cluster, status)
    nodes = [node for node in cluster.nodes if node.name not in status.removed_names]
    for name in (node.name for node in cluster.nodes if node not in nodes):
        report(f"{name} was removed, and gets no keys. Run `protoblend nodes remove {name}`.")
    local_bundles = {
        bundle.config.node.name: locate_key_files(cluster, bundle)
        for bundle in bundles.list_bundles(cluster)
        if bundle.config.node.name not in status.removed_names
    }
    # The signature needs only a time above the cutoff until the rotation's own time is known.
    _sign_for_outdated_nodes(client, cluster_keys.load_authority().start_time + 1)
    client.removed_names = sorted({*status.removed_names, *cluster.config.removed_node_names})
    states = cluster_keys.states = await fetch_key_states(client, nodes)
    _require_answers(client, nodes, states)
    client.expected_key_ids = {name: item.key_id for name, item in states.items()}
    ready_names = set(filter(status.is_ready, states))
    healthy_names = ready_names - {node.name for node in status.nodes if node.disk_failure}
    # The rotation goes on without any other node that cannot take its keys.
    required_names = {*healthy_names, *client.outdated_names}
    _require_writable_keys([states[name] for name in sorted(required_names)])
    authority = cluster_keys.load_authority()
    if uses_clock:
        authority = authority.advance_start_time(
            authority.issue_time + certificates.RESTORE_MARGIN_SECONDS
        )
    report_long_validity(authority := authority.prepare_cutoff(cluster_keys.epoch))
    cutoff_times = authority.list_next_cutoffs()
    withdrawn = cluster_keys.withdrawn_fingerprints | await _list_withdrawn_fingerprints(
        cluster_keys,
        list(local_bundles.values()),
        client.removed_names if withdraws_removed_keys else [],
    )
    # A later rotation must follow this start time, also if it reaches no node that has it.
    if cluster_keys.epoch is not None:
        await client.reserve_start_time(KeyReservation(authority.start_time, sorted(withdrawn)))
    record_start_times(cluster.directory, [authority.start_time])
    _sign_for_outdated_nodes(client, authority.start_time)
    new_generation = create_generation()
    # A node that missed a rotation is not ready, and its generation may be a stolen one.
    admitted = [*(states[name].generation for name in ready_names), new_generation]
    old_names = (
        name
        for state in states.values()
        for name in (state.generation, *state.admitted_generations)
        if name
    )
    presented = [*dict.fromkeys(old_names), new_generation]

    async def send_keys(node: NodeAddress, keys: NodeKeys) -> None:
        try:
            await client.set_node_keys(node, keys)
        except ProblemError as error:
            if node.name in healthy_names and await is_skipped(node.name):
                return
            del states[node.name]
            if node.name in required_names or not _has_majority(nodes, states):
                raise
            # Raises if another rotation caused the refusal.
            await fetch_key_states(client, [node])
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

    answer_times = dict.fromkeys(states, time.monotonic())

    def skip_silent_nodes(status: ClusterStatus) -> None:
        for name in list(states):
            if name not in (*status.silent_aggregators, *status.silent_workers):
                answer_times[name] = time.monotonic()
            elif (
                name in ready_names and time.monotonic() - answer_times[name] > MAX_SILENCE_SECONDS
            ):
                del states[name]
                ready_names.discard(name)
                _require_answers(client, nodes, states)
                report(f"Continuing without {name}: no answer for {MAX_SILENCE_SECONDS:g} s.")

    async def is_skipped(name: str) -> bool:
        """Wait until the node answers, or has been silent for too long."""

        def is_decided(status: ClusterStatus) -> bool:
            skip_silent_nodes(status)
            silent_names = *status.silent_aggregators, *status.silent_workers
            return name not in states or name not in silent_names

        await wait_for_status(client, is_decided, f"{name} answers", READY_TIMEOUT_SECONDS)
        return name not in states

    def are_nodes_ready(status: ClusterStatus) -> bool:
        skip_silent_nodes(status)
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
            await fetch_key_states(client, [other for other in nodes if other.name in states])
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
    authority = replace(cluster_keys.load_authority(), start_time=authority.start_time)
    ca_paths = {cluster.ca_path, cluster.directory / DEFAULT_FILES.ca_certificate}
    certificates.publish_cutoff_time(authority, ca_paths, withdrawn)
    report("Making the nodes refuse the old keys...")
    await replace_keys(authority, lambda _: Generations(new_generation, presented, admitted))
    # If no node was ready, pass 2 has finished the rotation, and `ca_signatures` have expired.
    if admitted != [new_generation]:
        await replace_keys(authority, lambda _: Generations(new_generation, presented))
    return [node.name for node in nodes if node.name not in states]


def _sign_for_outdated_nodes(client: AdminClient, cutoff_time: int) -> None:
    key, cluster = certificates.load_authority(client.cluster.directory).key, client.cluster
    client.ca_signatures = {
        node.name: create_ca_signature(key, cluster.config.cluster_id, node.name, cutoff_time)
        for node in map(cluster.get_node, client.outdated_names)
    }


async def _list_withdrawn_fingerprints(
    keys: ClusterKeys, bundles: list[NodeBundle], removed_names: list[str]
) -> set[str]:
    """Return the certificates and keys that were replaced or removed, and that nothing serves."""
    replaced = {item.fingerprint for item in read_replacements(keys.cluster.directory)}
    replaced.update(*(state.replaced_fingerprints for state in keys.all_states))
    if keys.cluster.config.trusted_certificates != DEFAULT_FILES.ca_certificate:
        directories = map(keys.cluster.get_bundle_directory, removed_names)
        replaced.update(*map(read_served_fingerprints, directories))
    if not replaced:
        return set()
    texts = [state.server_certificate for state in keys.states.values()]
    used = [x509.load_pem_x509_certificate(text.encode()) for text in filter(None, texts)]
    for bundle in bundles:
        state = keys.states.get(bundle.config.node.name)
        if not (state and state.server_certificate):
            with contextlib.suppress(AdminError, OSError):
                path = bundle.resolve_path(bundle.config.files.server_certificate)
                used += certificates.load_certificates(path)[:1]
    # A proxy may answer at a public URL, and a node may not have its bundle's files yet.
    addresses = {(url.hostname or "", url.port or 443) for url in map(urlsplit, keys.cluster.urls)}
    addresses.update((node.host, node.port) for node in keys.cluster.nodes)
    calls = (asyncio.to_thread(fetch_served_certificate, *address) for address in addresses)
    used += filter(None, await asyncio.gather(*calls))
    return replaced.difference(*map(list_fingerprints, used))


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
