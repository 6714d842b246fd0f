"""A real HAProxy in front of a cluster."""

import contextlib
import subprocess

from protoblend.admin.provisioning.ports import is_listening
from tests.support.cluster import wait_until

# Without health checks, like a balancer that never ends an established connection.
_CONFIGURATION = """
global
    nbthread 1
    maxconn 200
listen passthrough
    mode tcp
    balance roundrobin
    timeout connect 5s
    timeout client 50s
    timeout server 50s
    option redispatch 1
    bind 127.0.0.1:{port}
{servers}
"""


@contextlib.asynccontextmanager
async def run_balancer(cluster, port):
    """Yield the balancer's URL."""
    path = cluster.directory / "haproxy.cfg"
    servers = [f"    server {node.name} {node.host}:{node.port}" for node in cluster.nodes]
    path.write_text(_CONFIGURATION.format(port=port, servers="\n".join(servers)))
    with subprocess.Popen(["haproxy", "-db", "-f", path]) as process:
        try:
            await wait_until(lambda: is_listening("127.0.0.1", port))
            yield f"https://127.0.0.1:{port}"
        finally:
            process.kill()
