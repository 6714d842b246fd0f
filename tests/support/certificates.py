"""Certificates as release 0.3.1 or an operator issues them, and what a site does with them."""

import contextlib
import dataclasses
import shutil
import time

from protoblend import AsyncSiteClient, ClusterUnavailableError
from protoblend.admin.provisioning import certificates, installation
from protoblend.admin.provisioning.issued import record_start_times
from tests.support.mock_cluster import SITE_ID, TOKEN, MockCluster

DAY_SECONDS = 86400


def set_released_clock(authority, offset_days, *, is_recorded=True):
    """Return `authority` with the start time of release 0.3.1 on a clock with this offset."""
    start_time = int(time.time() + (offset_days - 7) * DAY_SECONDS)
    if is_recorded:
        record_start_times(authority.directory, [start_time])
    return dataclasses.replace(authority, start_time=start_time)


def write_server_pair(directory, authority):
    directory.mkdir(exist_ok=True)
    key = certificates.create_key(directory / "server.key")
    certificate = authority.issue_certificate(key, directory.name, [], certificates.SERVER_USAGES)
    certificates.write_certificates(directory / "server.pem", [certificate])
    return directory


def install_files(cluster, chain_path, key_path, ca_path):
    """Do what `certificates install --files-only` does, without a request to any node."""
    pair = installation.load_valid_pair(cluster.nodes, chain_path, key_path, ca_path)
    cluster = installation.trust_authorities(cluster, ca_path)
    for node in cluster.nodes:
        installation.write_server_pair(cluster, node, pair)


async def is_token_sent(server_directory, ca_path, state_path=None):
    """Return whether a site sends a request to a mock with the pair in `server_directory`."""
    if not (server_directory / "ca.pem").exists():
        shutil.copy(ca_path, server_directory / "ca.pem")
    async with (
        MockCluster(server_directory, node_count=1) as server,
        AsyncSiteClient(SITE_ID, TOKEN, server.urls, ca=ca_path, state_path=state_path) as client,
    ):
        with contextlib.suppress(ClusterUnavailableError):
            await client.get_current_round(2)
    return server.nodes[0].requests != []
