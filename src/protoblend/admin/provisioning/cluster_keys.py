"""Asks the nodes for the key state and the time that new certificates follow."""

import asyncio
import time
from dataclasses import dataclass

from cryptography import x509

from protoblend.admin.client.api import AdminClient
from protoblend.admin.client.status import ClusterStatus, collect_status_with_retries
from protoblend.admin.client.transport import Target
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import certificates
from protoblend.config.cluster import Cluster
from protoblend.config.node import NODE_CONFIG_FILE, STARTED_FILE
from protoblend.protocol.admin import KeyEpoch, NodeAddress, NodeKeyState
from protoblend.protocol.errors import ErrorCode, ProblemError

# With more, the lifetime of a new certificate would depend on which of the clocks is right.
_MAX_CLOCK_SKEW_SECONDS = certificates.CERTIFICATE_LIFETIME.total_seconds() / 2


@dataclass
class ClusterKeys:
    cluster: Cluster
    status: ClusterStatus
    # By name, the nodes that answer at their own addresses.
    states: dict[str, NodeKeyState]
    # The nodes that load balancers chose.
    balancer_states: list[NodeKeyState]

    @property
    def all_states(self) -> list[NodeKeyState]:
        return [*self.states.values(), *self.balancer_states]

    @property
    def epoch(self) -> KeyEpoch | None:
        """The newest that a node has read from the commit log."""
        epochs = (state.epoch for state in self.all_states if state.epoch)
        return max(epochs, key=lambda epoch: epoch.start_time, default=None)

    @property
    def withdrawn_fingerprints(self) -> set[str]:
        """Those that the commit log has, whichever directory's rotation withdrew them."""
        return {item for state in self.all_states for item in state.withdrawn_fingerprints}

    def require_answer(self, advice: str = "") -> None:
        """Raise `AdminError` if the directory may be an outdated copy that nothing checks."""
        if not (self.all_states or self.cluster.config.is_local or _is_unstarted(self.cluster)):
            details = " ".join(f"{node.name}: {node.detail}" for node in self.status.nodes)
            raise AdminError(
                f"nothing was changed, because no node answers. {details} Start a node{advice}."
            )

    def get_generation(self) -> str | None:
        """Return the generation of the ready nodes. Raises `AdminError` if they use several."""
        generations = {
            generation
            for state in self.all_states
            if self.status.is_ready(state.name)
            for generation in (state.generation, *state.admitted_generations)
        }
        if len(generations) > 1 or (not self.states and self.status.has_unfinished_rotation):
            raise AdminError(
                "a rotation of the node keys is unfinished; run `protoblend secrets rotate nodes`, "
                "and then add the node"
            )
        return next(iter(generations), None)

    def load_authority(self) -> certificates.CertificateAuthority:
        """Return the directory's CA, with the cutoff, the start time and the clock of the nodes."""
        cluster_time = self.status.unix_time or time.time()
        if abs(skew_seconds := time.time() - cluster_time) > _MAX_CLOCK_SKEW_SECONDS:
            raise AdminError(
                f"nothing was changed, because this machine's clock differs from the cluster's by "
                f"{skew_seconds / 86400:+.0f} days; correct the wrong clock"
            )
        node_certificates = [
            x509.load_pem_x509_certificate(text.encode())
            for state in self.all_states
            for text in filter(None, (state.node_certificate, state.server_certificate))
        ]
        authority = certificates.load_authority(
            self.cluster.directory, cluster_time, node_certificates
        )
        # A node of release 0.3.1 reports no certificate, so only the clock bounds its cutoff time.
        is_reported = all(state.node_certificate for state in self.all_states)
        return authority if is_reported else authority.advance_start_time(cluster_time)


async def fetch_cluster_keys(client: AdminClient) -> ClusterKeys:
    """Raises `ProblemError` if the nodes refuse the token."""
    cluster = client.cluster
    # It also teaches the client the cutoff time, so no replaced key can answer below.
    status = await collect_status_with_retries(client)

    nodes = [node for node in cluster.nodes if node.name not in status.removed_names]
    states = await fetch_key_states(client, nodes)
    # A balancer may still choose dead nodes.
    urls = [] if states else cluster.balancer_urls * len(nodes)
    balancer_states = await asyncio.gather(*(_fetch_state(client, url) for url in urls))
    return ClusterKeys(cluster, status, states, list(filter(None, balancer_states)))


async def fetch_key_states(
    client: AdminClient, nodes: list[NodeAddress]
) -> dict[str, NodeKeyState]:
    """Return the state of each node that answers, or raise `AdminError` for an unexpected one."""
    states = await asyncio.gather(*(_fetch_state(client, node) for node in nodes))
    for node, state in zip(nodes, states, strict=True):
        if state and state.name != node.name:
            raise AdminError(f"the address of {node.name} answers as {state.name}")
        if state and state.key_id != client.expected_key_ids.get(node.name, state.key_id):
            raise AdminError(
                f"another rotation has replaced the keys of {node.name}; repeat this one unless "
                "the other succeeds"
            )
    return {state.name: state for state in states if state}


async def _fetch_state(client: AdminClient, target: Target) -> NodeKeyState | None:
    try:
        return await client.get_node_key_state(target)
    except ProblemError as error:
        if error.code != ErrorCode.UNAVAILABLE:
            raise
        return None


def _is_unstarted(cluster: Cluster) -> bool:
    """Return whether the directory has the aggregators' bundles, and has never reached a node."""
    directories = [cluster.get_bundle_directory(node.name) for node in cluster.aggregators]
    return all(
        (path / NODE_CONFIG_FILE).exists() and not (path / STARTED_FILE).exists()
        for path in directories
    )
