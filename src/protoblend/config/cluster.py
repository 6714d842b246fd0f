"""A cluster directory: `cluster.toml`, the CA, the secrets and one bundle for each node."""

import os
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from protoblend.config.node import ConfigError, NodeFiles, load_toml, validate_addresses
from protoblend.protocol.admin import NodeAddress

CLUSTER_CONFIG_FILE = "cluster.toml"
CA_KEY_FILE = "ca.key"
# An operator's own token, which takes precedence over `admin.token`.
TOKEN_VARIABLE = "PROTOBLEND_OPERATOR_TOKEN"
# The cluster directory holds the originals of the CA certificate and secrets under these names.
DEFAULT_FILES = NodeFiles()


class ClusterConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The contents of `cluster.toml`."""

    format_version: Literal[1] = 1
    cluster_id: str
    # Whether every node runs on this machine, from its bundle in the cluster directory.
    is_local: bool = False
    commit_log: Literal["etcd", "sqlite"] = "etcd"
    # The file in this directory that clients verify a node's `server_certificate` against.
    trusted_certificates: Annotated[str, msgspec.Meta(pattern=r"^[^/]+$")] = (
        DEFAULT_FILES.ca_certificate
    )
    # Further host names in the generated server certificates, such as a load balancer's.
    extra_names: list[str] | None = None
    # A removed node's name is never used again.
    removed_node_names: list[str] = []
    nodes: Annotated[list[NodeAddress], msgspec.Meta(min_length=1)]

    def __post_init__(self) -> None:
        validate_addresses("nodes", self.nodes)


@dataclass(frozen=True)
class Cluster:
    directory: Path
    config: ClusterConfig
    admin_token: str

    def __repr__(self) -> str:
        return f"Cluster({str(self.directory)!r})"

    @property
    def nodes(self) -> list[NodeAddress]:
        return self.config.nodes

    @property
    def aggregators(self) -> list[NodeAddress]:
        return [node for node in self.nodes if node.role == "aggregator"]

    @property
    def urls(self) -> list[str]:
        return list(dict.fromkeys(node.url for node in self.nodes))

    @property
    def balancer_urls(self) -> list[str]:
        """The public URLs that several nodes share."""
        return [url for url, count in Counter(node.url for node in self.nodes).items() if count > 1]

    def get_direct_url(self, node: NodeAddress) -> str:
        """Return the URL at which only `node` answers."""
        return node.format_url(node.port) if node.url in self.balancer_urls else node.url

    @property
    def ca_path(self) -> Path:
        return self.directory / self.config.trusted_certificates

    def get_node(self, name: str) -> NodeAddress:
        for node in self.nodes:
            if node.name == name:
                return node
        names = ", ".join(node.name for node in self.nodes)
        raise ConfigError(f"{self.directory} has no node {name!r}; its nodes are {names}")

    def get_bundle_directory(self, name: str) -> Path:
        return self.directory / name


def load_cluster(directory: Path | str) -> Cluster:
    """Read a cluster directory. Raises `ConfigError`."""
    directory = Path(directory).resolve()
    if not (directory / CLUSTER_CONFIG_FILE).exists():
        raise ConfigError(
            f"{directory} has no {CLUSTER_CONFIG_FILE}; expected a directory that "
            "`protoblend cluster up` or `protoblend cluster init` created"
        )
    config = load_toml(directory / CLUSTER_CONFIG_FILE, ClusterConfig)
    source = get_token_source(directory)
    token = read_token(source) if isinstance(source, Path) else os.environ[source].strip()
    if not token.isprintable():
        raise ConfigError(f"{source} must hold one token on one line")
    return Cluster(directory, config, token)


def get_token_source(directory: Path) -> str | Path:
    """Return the environment variable or the file that holds the operator's token."""
    is_variable_set = os.environ.get(TOKEN_VARIABLE, "").strip()
    return TOKEN_VARIABLE if is_variable_set else directory / DEFAULT_FILES.admin_token


def read_token(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8-sig").strip()
    except (OSError, UnicodeDecodeError) as error:
        raise ConfigError(f"cannot read the admin token in {path}: {error}") from None
