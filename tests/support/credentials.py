"""Checks what a copy of a test cluster's bundle gives access to."""

import contextlib
import http.client
import os
import ssl
from pathlib import Path

from protoblend.protocol.tokens import SITE_TOKEN_PREFIX, create_site_token, parse_site_token


def read_files(directory):
    """Yield each file's path and content, unless a running node deletes it meanwhile."""
    for parent, _, names in os.walk(directory):
        for path in (Path(parent, name) for name in names):
            with contextlib.suppress(FileNotFoundError):
                yield path, path.read_bytes()


def copy_bundle(source, destination):
    """Copy the bundle of a node that may be running, with its data."""
    for path, content in read_files(source):
        target = destination / path.relative_to(source)
        target.parent.mkdir(parents=True, exist_ok=True)
        target.write_bytes(content)
    return destination


def find_exposed_tokens(directory, tokens):
    """Return the tokens that a file under `directory` contains, or is the key of."""
    contents = [content for _, content in read_files(directory)]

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
