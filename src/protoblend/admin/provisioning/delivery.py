"""Brings renewed and installed certificates to the nodes, and confirms that they serve them."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from msgspec.structs import replace

from protoblend.admin.client.api import AdminClient
from protoblend.admin.client.status import require_listed_nodes
from protoblend.admin.errors import AdminError
from protoblend.admin.processes import find_node_pid
from protoblend.admin.provisioning import certificates, installation, renewal
from protoblend.admin.provisioning.bundles import list_bundles, list_server_names
from protoblend.admin.provisioning.cluster_keys import ClusterKeys, fetch_cluster_keys
from protoblend.admin.provisioning.handshakes import fetch_served_certificate
from protoblend.admin.provisioning.key_files import locate_key_files
from protoblend.config.ca_signatures import sign_certificate_change
from protoblend.config.cluster import Cluster
from protoblend.config.generations import get_generations
from protoblend.config.node import NodeBundle
from protoblend.protocol.admin import CertificateChange, NodeAddress, NodeKeyState
from protoblend.protocol.errors import ProblemError

_FILES_ONLY_ADVICE = (
    " or, if its certificates have expired, pass --files-only and copy the printed files to it"
)
_RELOAD_TIMEOUT_SECONDS = 30.0
# Each of a node's processes looks for changed files at this interval.
_RELOAD_INTERVAL_SECONDS = 2.0


class Delivery(NamedTuple):
    # The nodes that now serve their new certificates.
    served_names: list[str]
    # The changed files of bundles that the nodes did not get from this command.
    paths: list[Path]


async def renew_certificates(
    client: AdminClient,
    change_config: Callable[[Cluster], Cluster],
    *,
    is_files_only: bool = False,
) -> Delivery:
    """Apply `change_config` once the checks have passed, and reissue the generated certificates."""
    keys = await _fetch_keys(client, is_files_only)
    renewal.report_long_validity(authority := keys.load_authority())
    if not _is_sent(keys, is_files_only):
        served = await _fetch_served_certificates(keys.cluster)
        renewal.require_current_bundles(keys, authority, served)
        cluster = change_config(keys.cluster)
        paths = renewal.renew_certificates(cluster, authority)
        paths = renewal.omit_own_server_files(cluster, authority, served, paths)
        return Delivery(await _wait_for_local_nodes(cluster, is_files_only), paths)
    require_listed_nodes(keys.cluster, keys.status)
    cluster = change_config(keys.cluster)
    bundles = {bundle.config.node.name: bundle for bundle in _list_local_bundles(cluster)}

    async def renew_node(node: NodeAddress, state: NodeKeyState) -> None:
        new_node, change = cluster.get_node(node.name), CertificateChange()
        chain = x509.load_pem_x509_certificates(state.node_certificate.encode())
        server_leaf = _parse_leaf(state.server_certificate)
        if authority.has_issued(chain[0]):
            key, generations = certificates.get_generated_key(chain[0]), get_generations(chain)
            chain = authority.issue_node_chain(key, new_node, cluster.nodes, generations)
            change.node_certificate = certificates.encode_certificates(chain).decode()
        if authority.has_issued(server_leaf):
            key = certificates.get_generated_key(server_leaf)
            hosts = list_server_names(cluster.config, new_node)
            leaf = authority.issue_certificate(key, node.name, hosts, certificates.SERVER_USAGES)
            change.server_certificate = certificates.encode_certificates([leaf]).decode()
        await _send_change(client, authority, node, state, change)
        if bundle := bundles.get(node.name):
            renewal.copy_renewed_certificates(bundle, change)

    return Delivery(await _change_nodes(keys, authority, keys.cluster.nodes, renew_node), [])


async def install_certificate(
    client: AdminClient,
    names: Sequence[str],
    chain_path: Path,
    key_path: Path,
    ca_path: Path,
    *,
    is_files_only: bool = False,
) -> Delivery:
    """Make the nodes `names` (default: all) show this certificate to sites and operators."""
    nodes = [client.cluster.get_node(name) for name in names] or client.cluster.nodes
    pair = installation.load_valid_pair(nodes, chain_path, key_path, ca_path)
    keys = await _fetch_keys(client, is_files_only)
    installation.refuse_withdrawn_chain(keys, chain_path)
    if not _is_sent(keys, is_files_only):
        cluster = installation.trust_authorities(keys.cluster, ca_path)
        paths = [p for node in nodes for p in installation.write_server_pair(cluster, node, pair)]
        return Delivery(await _wait_for_local_nodes(cluster, is_files_only, nodes), paths)
    if not names:
        require_listed_nodes(keys.cluster, keys.status)
    authority = keys.load_authority()
    cluster = installation.trust_authorities(keys.cluster, ca_path)
    bundle_names = {bundle.config.node.name for bundle in list_bundles(cluster)}

    async def install_pair(node: NodeAddress, state: NodeKeyState) -> None:
        change = CertificateChange(server_certificate=pair.certificate, server_key=pair.key)
        await _send_change(client, authority, node, state, change)
        installation.record_replacement(cluster, node, _parse_leaf(state.server_certificate), pair)
        if node.name in bundle_names:
            installation.write_server_pair(cluster, node, pair)

    return Delivery(await _change_nodes(keys, authority, nodes, install_pair), [])


async def _fetch_keys(client: AdminClient, is_files_only: bool) -> ClusterKeys:
    keys = await fetch_cluster_keys(client)
    if not is_files_only:
        keys.require_answer(_FILES_ONLY_ADVICE)
    return keys


def _is_sent(keys: ClusterKeys, is_files_only: bool) -> bool:
    """A local node reads the directory's bundle, and a new cluster's bundles are copied later."""
    return bool(keys.all_states) and not (is_files_only or keys.cluster.config.is_local)


async def _send_change(
    client: AdminClient,
    authority: certificates.CertificateAuthority,
    node: NodeAddress,
    state: NodeKeyState,
    change: CertificateChange,
) -> None:
    cluster_id = client.cluster.config.cluster_id
    signature = sign_certificate_change(authority.key, cluster_id, state.key_id, change)
    await client.change_certificates(node, replace(change, ca_signature=signature))


async def _change_nodes(
    keys: ClusterKeys,
    authority: certificates.CertificateAuthority,
    nodes: Sequence[NodeAddress],
    change_node: Callable[[NodeAddress, NodeKeyState], Awaitable[None]],
) -> list[str]:
    """Return the changed nodes. Raises `AdminError` at the end if a node keeps its certificates."""
    changed_names, failures = [], []
    for node in (node for node in nodes if node.name not in keys.status.removed_names):
        if (state := keys.states.get(node.name)) is None:
            failures.append(f"{node.name} does not answer at {keys.cluster.get_direct_url(node)}")
        elif not state.node_certificate:
            failures.append(f"{node.name} runs release 0.3.1")
        elif any(
            authority.is_replaced(_parse_leaf(text))
            for text in (state.node_certificate, state.server_certificate)
        ):
            failures.append(f"{node.name} has keys that a rotation has replaced")
        else:
            try:
                await change_node(node, state)
                changed_names.append(node.name)
            except ProblemError as error:
                failures.append(f"{node.name} did not confirm the change ({error.detail})")
    if failures:
        raise AdminError(
            f"{'; '.join(failures)}. Nodes with new certificates: "
            f"{', '.join(changed_names) or 'none'}. Repeat the command, or pass --files-only and "
            "copy the printed files to the other nodes."
        )
    return changed_names


async def _fetch_served_certificates(cluster: Cluster) -> dict[str, x509.Certificate]:
    """By node name. A proxy with its own certificate may answer at the public URL."""
    results = await asyncio.gather(
        *(asyncio.to_thread(fetch_served_certificate, n.host, n.port) for n in cluster.nodes)
    )
    return {node.name: item for node, item in zip(cluster.nodes, results, strict=True) if item}


async def _wait_for_local_nodes(
    cluster: Cluster, is_files_only: bool, nodes: Sequence[NodeAddress] = ()
) -> list[str]:
    """Return the running nodes of a local cluster, once they serve their bundles' certificates."""
    expected = {
        bundle.config.node.name: certificates.load_certificates(
            bundle.resolve_path(bundle.config.files.server_certificate)
        )[0]
        for bundle in (
            list_bundles(cluster) if cluster.config.is_local and not is_files_only else ()
        )
        if bundle.config.node in (nodes or cluster.nodes) and find_node_pid(bundle.directory)
    }
    deadline = time.monotonic() + _RELOAD_TIMEOUT_SECONDS
    while expected:
        served = await _fetch_served_certificates(cluster)
        names = [name for name, item in expected.items() if served.get(name) != item]
        if names and time.monotonic() > deadline:
            raise AdminError(
                f"the files are written, but after {_RELOAD_TIMEOUT_SECONDS:g} s the new "
                f"certificate is not served by {', '.join(names)}; see that node's log"
            )
        await asyncio.sleep(_RELOAD_INTERVAL_SECONDS)
        if not names:
            break
    return list(expected)


def _list_local_bundles(cluster: Cluster) -> list[NodeBundle]:
    return [locate_key_files(cluster, bundle) for bundle in list_bundles(cluster)]


def _parse_leaf(text: str) -> x509.Certificate:
    return x509.load_pem_x509_certificate(text.encode())
