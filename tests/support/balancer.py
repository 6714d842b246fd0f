"""A real HAProxy in front of a cluster."""

import contextlib
import re
import subprocess
from pathlib import Path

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
"""


def read_documented_configuration(cluster, port):
    """Return the configuration in docs/deployment.md, without its `server` lines."""
    page = (Path(__file__).parents[2] / "docs/deployment.md").read_text()
    configuration = re.search(r"defaults\n.*?(?= +server node1)", page, re.DOTALL)[0]
    configuration = configuration.replace(":443", f"127.0.0.1:{port}")
    configuration = configuration.replace("/etc/haproxy/ca.pem", str(cluster.ca_path))
    return f"global\n maxconn 100\n{configuration}"


@contextlib.asynccontextmanager
async def run_balancer(cluster, port, configuration=None):
    """Yield the balancer's URL. The `server` lines are appended to `configuration`."""
    path = cluster.directory / "haproxy.cfg"
    servers = [f"    server {node.name} {node.host}:{node.port}\n" for node in cluster.nodes]
    path.write_text((configuration or _CONFIGURATION.format(port=port)) + "".join(servers))
    with subprocess.Popen(["haproxy", "-db", "-f", path]) as process:
        try:
            await wait_until(lambda: is_listening("127.0.0.1", port))
            yield f"https://127.0.0.1:{port}"
        finally:
            process.kill()
