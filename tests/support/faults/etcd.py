"""Direct access to the etcd members of a fault test's cluster."""

import contextlib

from protoblend.config.node import load_node_bundle
from protoblend.config.tls import NodeTls
from protoblend.control.etcd.client import EtcdClient
from protoblend.control.etcd.members import MemberStatus
from protoblend.replication.http_client import HttpClient


@contextlib.asynccontextmanager
async def open_etcd_client(cluster, *names):
    """Yield a client of the etcd members `names`, or by default of all."""
    config = cluster.local.cluster
    nodes = [config.get_node(name) for name in names or cluster.names]
    tls = NodeTls(load_node_bundle(config.get_bundle_directory(nodes[0].name)))
    urls = [node.format_url(node.etcd_client_port) for node in nodes]
    async with HttpClient(tls.node_client) as http_client:
        yield EtcdClient(http_client, lambda: urls)


async def get_raft_term(cluster, *names):
    async with open_etcd_client(cluster, *names) as client:
        return (await client.call("maintenance/status", {}, MemberStatus)).raft_term
