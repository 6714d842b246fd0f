"""Checks what a copy of a test cluster's bundle gives access to."""

import contextlib
import http.client
import ssl

from protoblend.protocol.tokens import SITE_TOKEN_PREFIX, create_site_token, parse_site_token


def find_exposed_tokens(directory, tokens):
    """Return the tokens that a file under `directory` contains, or is the key of."""
    contents = [path.read_bytes() for path in directory.rglob("*") if path.is_file()]

    def is_exposed(token):
        if token.startswith(SITE_TOKEN_PREFIX):
            claim = parse_site_token(token)
            keys = (content.strip() for content in contents if len(content) < 1000)
            if any(create_site_token(key, *claim) == token for key in keys):
                return True
        return any(token.rpartition(b".")[2] in content for content in contents)

    return [token for token in tokens if is_exposed(token.encode())]


def list_open_ports(cluster, bundle_directory):
    """Return the node and etcd ports that answer a request with the bundle's node certificate."""
    context = ssl.create_default_context(cafile=cluster.ca_path)
    context.load_cert_chain(bundle_directory / "node.pem", bundle_directory / "node.key")
    open_ports = []
    for node in cluster.nodes:
        for port in filter(None, (node.peer_port, node.etcd_client_port, node.etcd_peer_port)):
            connection = http.client.HTTPSConnection(node.host, port, context=context, timeout=30)
            with contextlib.closing(connection), contextlib.suppress(ssl.SSLError, ConnectionError):
                connection.request("GET", "/version")
                connection.getresponse()
                open_ports.append(port)
    return open_ports
