"""Messages of the admin API. docs/api.md lists its routes."""

from typing import Annotated, Literal

import msgspec

from protoblend.protocol.explanations import ClassExplanation
from protoblend.protocol.limits import MAX_SITES_PER_ADMIN_REQUEST
from protoblend.protocol.messages import Receipt
from protoblend.protocol.rounds import Strategy
from protoblend.protocol.site_settings import Cohort as Cohort
from protoblend.protocol.tokens import OPERATOR_TOKEN_PATTERN

# A node refuses a request in which this header names another `cluster_id` than its own.
CLUSTER_HEADER = "Protoblend-Cluster"
# See config/ca_signatures.py.
CA_SIGNATURE_HEADER = "Protoblend-CA-Signature"

Role = Literal["aggregator", "worker"]
OperatorRole = Literal["viewer", "admin"]
_OperatorToken = Annotated[str, msgspec.Meta(pattern=OPERATOR_TOKEN_PATTERN)]
# `enroll` is idempotent, and gives a revoked site a new token. Only `enroll` and `rotate`
# return tokens.
# A retention pin ends this long after the first close that follows its last renewal.
RETENTION_PIN_SECONDS = 900.0
# The `action` of the audit entry of a backup that lacks no reachable record.
BACKUP_ACTION = "backup complete"

SiteAction = Literal["enroll", "rotate", "revoke", "exclude", "include"]


class NodeAddress(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """Where a node is reached. Workers and an embedded node have no etcd ports."""

    name: str
    host: str
    # The site and admin API.
    port: Annotated[int, msgspec.Meta(ge=1, le=65535)]
    # Node-to-node traffic, with mutual TLS.
    peer_port: Annotated[int, msgspec.Meta(ge=1, le=65535)]
    etcd_client_port: Annotated[int, msgspec.Meta(ge=0, le=65535)] = 0
    etcd_peer_port: Annotated[int, msgspec.Meta(ge=0, le=65535)] = 0
    role: Role = "aggregator"
    # The URL that sites use, if it is not https://host:port.
    public_url: str | None = None

    @property
    def url(self) -> str:
        return self.public_url or self.format_url(self.port)

    def format_url(self, port: int) -> str:
        return (
            f"https://[{self.host}]:{port}" if ":" in self.host else f"https://{self.host}:{port}"
        )


class NodeSummary(msgspec.Struct, kw_only=True):
    """One node, as the answering node last heard of it."""

    name: str
    url: str
    role: Role
    pid: int | None
    ready: bool
    # One sentence: what the node does, or what it waits for.
    detail: str
    is_voter: bool = False
    is_etcd_leader: bool = False
    # Why the node cannot store uploads.
    disk_failure: str | None = None
    # In Unix seconds, for "ca", "node" and "server".
    certificate_expiries: dict[str, float] = {}


class NodeStatus(msgspec.Struct, kw_only=True):
    """The answering node's view. `round` is None until it has read the commit log."""

    name: str
    cluster_id: str | None
    round: int | None
    closes_at: float | None
    # Whether uploads can be saved: the commit log answers, and a majority of voters is ready.
    has_quorum: bool
    # An etcd member outlives the pause of its node, so the log alone may have a quorum.
    has_commit_log: bool
    nodes: list[NodeSummary]
    # When the node's process started, in Unix seconds by its own clock.
    started_at: float | None = None
    removed_names: list[str] = []
    # Those of `removed_names` that etcd's quorum may still count, so that they must keep running.
    # Release 0.3.1 omits it.
    pending_removal_names: list[str] | None = None
    # The node's clock.
    unix_time: float | None = None
    # Whether the node is between the first and the last step of a rotation of node keys.
    has_unfinished_rotation: bool = False
    # In Unix seconds, for "ca", "node" and "server".
    certificate_expiries: dict[str, float] = {}


class Versions(msgspec.Struct, frozen=True):
    # Covers log commands, checkpoints, record formats and node-to-node calls.
    feature_level: int = 1
    algorithm_version: int = 1


class ClusterVersions(msgspec.Struct, kw_only=True):
    current: Versions
    # A pinned algorithm version does not rise by itself.
    is_algorithm_pinned: bool
    # The newest versions that each node supports, or None if the node does not answer.
    nodes: dict[str, Versions | None]


class ChangeRevision(msgspec.Struct):
    # None below feature level 4.
    revision: int | None


class SiteSelection(msgspec.Struct, forbid_unknown_fields=True):
    site_ids: Annotated[list[str], msgspec.Meta(max_length=MAX_SITES_PER_ADMIN_REQUEST)]


class SiteChange(SiteSelection, omit_defaults=True):
    action: SiteAction = "enroll"
    # By site, for `enroll` and `rotate`. An empty tag keeps the site's earlier one.
    cohorts: dict[str, Cohort] = {}
    # For `rotate`: do not withdraw the uploads that were sent with the old tokens.
    keep_uploads: bool = False

    def __post_init__(self) -> None:
        if self.keep_uploads and self.action != "rotate":
            raise ValueError(f"keep_uploads needs the action 'rotate', but it is {self.action!r}")


class SiteFilter(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True, kw_only=True):
    """A site must match every field that is given."""

    prefix: str = ""
    room_type: str | None = None
    hardware: str | None = None
    revoked: bool | None = None
    excluded: bool | None = None
    # In neither the open round nor the newest closed one.
    silent: bool | None = None
    # An operator, also a removed one, who was shown the site's valid token or can derive it.
    shown_to: str | None = None


class SiteDeletion(msgspec.Struct):
    """When retention ends the deleted sites' data, in Unix seconds. None if none is stored."""

    uploads_expire_at: float | None = None
    receipts_expire_at: float | None = None


class SiteSummary(msgspec.Struct, gc=False):
    site_id: str
    revoked: bool
    excluded: bool
    # The latest closed round that the site took part in.
    latest_round: int | None
    room_type: str = ""
    hardware: str = ""


class NewOperator(msgspec.Struct, forbid_unknown_fields=True):
    name: str
    role: OperatorRole
    # A random token of the caller's makes the request safe to repeat. By default, a new one.
    token: _OperatorToken | None = None


class OperatorToken(msgspec.Struct, forbid_unknown_fields=True):
    token: _OperatorToken


class OperatorSummary(msgspec.Struct):
    name: str
    role: OperatorRole
    # When its token was issued, in Unix seconds.
    created_at: float | None = None
    # The operator who issued that token, and so may know it.
    issued_by: str | None = None
    # The operators, also removed ones, that may have this operator's token, besides `admin`.
    known_to: tuple[str, ...] = ()


class KeyPair(msgspec.Struct, forbid_unknown_fields=True):
    """Both in PEM."""

    certificate: str
    key: str


class NodeKeys(msgspec.Struct, forbid_unknown_fields=True):
    node: KeyPair
    server: KeyPair


class CertificateChange(msgspec.Struct, forbid_unknown_fields=True, kw_only=True):
    """New certificates for one node, in PEM. A file whose field is empty stays."""

    node_certificate: str = ""
    server_certificate: str = ""
    server_key: str = ""
    # See config/ca_signatures.py.
    ca_signature: str = ""


class KeyEpoch(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Bounds the start times of all certificates that the cluster has issued, in Unix seconds."""

    # The latest that a rotation has reserved, or 0.
    start_time: Annotated[int, msgspec.Meta(ge=0, le=2**37)] = 0
    # Until this time, an earlier release or the source of a restore took start times from a clock.
    # 0 once a rotation has covered those.
    unrecorded_until: float = 0


class KeyReservation(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What a rotation records before it issues a certificate."""

    start_time: Annotated[int, msgspec.Meta(ge=0, le=2**37)]
    # SHA-256 of the certificates and keys of the operator's CA that the rotation withdraws.
    withdrawn_fingerprints: list[Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{64}$")]] = []


class NodeKeyState(msgspec.Struct):
    name: str
    # The certificate generation that the node requires of other nodes.
    generation: str | None
    # None until the node has read the commit log.
    feature_level: int | None
    # The generations that the node's etcd member admits.
    admitted_generations: list[str]
    # Identifies the key of the node certificate.
    key_id: str
    # A directory of the node's keys that it cannot write.
    read_only_directory: str | None = None
    # The first certificate of each file, in PEM. Empty from release 0.3.1.
    node_certificate: str = ""
    server_certificate: str = ""
    # None until the node has read the commit log, and below feature level 5.
    epoch: KeyEpoch | None = None
    # See `KeyRecord`. Empty while `epoch` is None.
    replaced_fingerprints: tuple[str, ...] = ()
    withdrawn_fingerprints: tuple[str, ...] = ()


class AuditEntry(msgspec.Struct, frozen=True, gc=False):
    # Unix seconds, by the clock of the node that handled the request.
    time: float
    operator: str
    # The command, such as "sites revoke".
    action: str
    detail: str


class RoundSummary(msgspec.Struct, kw_only=True):
    round: int
    # An expired round has its receipts, but no uploads or blends.
    state: Literal["open", "closed", "expired"]
    strategy: Strategy
    closes_at: float
    closed_at: float | None
    site_count: int
    upload_count: int


class SiteExplanation(msgspec.Struct, kw_only=True):
    """A site's receipts in the open round and in its latest closed round, and that blend."""

    site: SiteSummary
    receipts: list[Receipt]
    strategy: Strategy | None = None
    space: str | None = None
    tags: dict[str, str] = {}
    # The site's own sample count by class, in its latest closed round.
    sample_counts: dict[int, int] = {}
    classes: list[ClassExplanation] = []
    # A viewer gets neither of those two, and no digest.
    is_redacted: bool = False
