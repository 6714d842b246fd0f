"""A node bundle: `node.toml`, its certificates and secrets, and the data directory."""

import math
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Literal, TypeVar

import msgspec

from protoblend.errors import ExpectedError
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.rounds import RoundSettings

NODE_CONFIG_FILE = "node.toml"
# In the data directory. The running node holds an exclusive flock on it; it contains the pid.
PID_FILE = "node.pid"
# In the data directory of each initial aggregator of a restored cluster: the encoded state.
RESTORE_FILE = "restore.snapshot"
# It replaces that file once the cluster has run, and holds that state's round in decimal.
RESTORED_ROUND_FILE = "restore.round"
# In the data directory and in a backup: the summaries of sites whose uploads may have expired.
ABSENT_SITES_FILE = "absent-sites"
# In the bundle, once the cluster has run. It holds the `cluster_id`.
STARTED_FILE = "started"
# In the data directory. It lets a node with a read-only bundle found its cluster, once.
NEW_CLUSTER_FILE = "new-cluster"
# In the bundle. It identifies the admin until the node has read the operators from the commit log.
ADMIN_VERIFIER_FILE = "admin.verifier"
# `cluster up` sets it to the file that is the node's standard error, and that the node rotates.
LOG_FILE_VARIABLE = "PROTOBLEND_LOG_FILE"

# Below the default timeouts of Debian's HAProxy (50 s) and of nginx (60 s).
_BALANCED_POLL_SECONDS = 45.0

_Config = TypeVar("_Config", bound=msgspec.Struct)


class ConfigError(ExpectedError):
    """A configuration file is missing or invalid."""


def validate_addresses(key: str, addresses: list[NodeAddress]) -> None:
    """Raise `ValueError`, which msgspec reports as a decoding error, for the TOML table `key`."""
    names = [address.name for address in addresses]
    for address in addresses:
        try:
            validate_identifier(f"{key}.name", address.name)
        except ProblemError as error:
            raise ValueError(error.detail) from None
        if names.count(address.name) > 1:
            raise ValueError(f"{key}.name {address.name!r} occurs more than once")
        if not address.host:
            raise ValueError(f"{key}.host of {address.name} is empty")


class NodeFiles(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Paths, relative to the bundle directory unless absolute."""

    # Signs `node_certificate` on every node. Whoever it signs for client use is a node.
    ca_certificate: str = "ca.pem"
    # For node and etcd traffic: serverAuth and clientAuth, valid for the host and 127.0.0.1.
    node_certificate: str = "node.pem"
    node_key: str = "node.key"
    # Shown to sites and operators. It may come from any CA that they trust.
    server_certificate: str = "server.pem"
    server_key: str = "server.key"
    # Only a bundle for feature level 1 has these two. At level 2, the node deletes them.
    token_secret: str = "token.secret"
    admin_token: str = "admin.token"
    data_directory: str = "data"


class NodeConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The contents of `node.toml`."""

    format_version: Literal[1] = 1
    # Random, and the same on every node. A restored cluster has a new one.
    cluster_id: Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9-]{1,64}$")]
    node: NodeAddress
    # The founders of a cluster that has never run. After that, only where to ask: it may be stale.
    # A node that is not in this list never bootstraps: it joins.
    aggregators: Annotated[list[NodeAddress], msgspec.Meta(min_length=1, max_length=7)]
    # In a restored cluster, the SHA-256 of the `RESTORE_FILE` that is its first state.
    snapshot_digest: str | None = None
    commit_log: Literal["etcd", "sqlite"] = "etcd"
    listen_host: str = "127.0.0.1"
    # Serves /healthz and /readyz without TLS, where no flood of sites' handshakes delays them.
    probe_port: Annotated[int, msgspec.Meta(ge=1, le=65535)] | None = None
    # A path, or a program name to look up on PATH.
    etcd_program: str = "etcd"
    etcd_election_timeout_seconds: Annotated[float, msgspec.Meta(ge=0.1, le=30)] = 0.6
    # 0 means one for each available core.
    compute_thread_count: Annotated[int, msgspec.Meta(ge=0, le=1024)] = 0
    # Processes that hold site connections. By default one for each core, and more as they fill.
    front_end_count: Annotated[int, msgspec.Meta(ge=1, le=256)] | msgspec.UnsetType = msgspec.UNSET
    # The node stores no upload while its disk has less free space than this.
    min_free_disk_bytes: Annotated[int, msgspec.Meta(ge=0)] = 512 << 20
    # Ends long polls early. By default, only a node that shares its public URL does so.
    max_poll_seconds: Annotated[float, msgspec.Meta(ge=1)] | None = None
    log_level: Literal["debug", "info", "warning", "error"] = "info"
    # Read once, when the cluster first starts. Later changes go through the commit log.
    initial_settings: RoundSettings = RoundSettings()
    files: NodeFiles = NodeFiles()

    @property
    def poll_limit_seconds(self) -> float:
        others = (other for other in self.aggregators if other.name != self.node.name)
        is_balanced = any(other.url == self.node.url for other in others)
        return self.max_poll_seconds or (_BALANCED_POLL_SECONDS if is_balanced else math.inf)

    def __post_init__(self) -> None:
        validate_addresses("node", [self.node])
        validate_addresses("aggregators", self.aggregators)


@dataclass(frozen=True)
class NodeBundle:
    directory: Path
    config: NodeConfig

    @property
    def data_directory(self) -> Path:
        return self.resolve_path(self.config.files.data_directory)

    def resolve_path(self, path: str) -> Path:
        return self.directory / path


def load_toml(path: Path, config_type: type[_Config]) -> _Config:
    """Read a TOML file. Raises `ConfigError` with the path and the key at fault."""
    try:
        return msgspec.toml.decode(path.read_text(encoding="utf-8-sig"), type=config_type)
    except OSError as error:
        raise ConfigError(f"cannot read {path}: {error.strerror}") from None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ConfigError(f"{path}: {error}") from None


def load_node_bundle(directory: Path) -> NodeBundle:
    return NodeBundle(directory.resolve(), load_toml(directory / NODE_CONFIG_FILE, NodeConfig))
