"""The entries of the commit log.

An entry may be committed twice, or long after it was sent. So each command either names the
round or membership epoch that it applies to, or is deduplicated by its `request_id`.
"""

import secrets
import zlib
from typing import Annotated, Any, ClassVar

import msgspec

from protoblend.control.state.outcomes import Period, Shortlists
from protoblend.protocol.admin import (
    AuditEntry,
    Cohort,
    NodeAddress,
    OperatorRole,
    SiteAction,
    Versions,
)
from protoblend.protocol.joins import JoinTokenSummary
from protoblend.protocol.limits import MAX_INTEGER
from protoblend.protocol.reports import LabellingVisit
from protoblend.protocol.room_types import ALL_ROOM_TYPES, NO_ROOM_TYPE
from protoblend.protocol.rounds import DIGEST_SIZE_BYTES, NEWEST_ALGORITHM_VERSION, DeltaBase
from protoblend.protocol.site_settings import SiteGroup
from protoblend.protocol.spaces import SpaceDefinition

# The feature level that release 0.3.1 introduced.
FEATURE_LEVEL_0_3_1 = 4
# The feature level that release 0.4.0 introduced.
FEATURE_LEVEL_0_4_0 = 5
# The feature level that release 0.4.1 introduced.
FEATURE_LEVEL_0_4_1 = 6
# The newest feature level that this release supports.
FEATURE_LEVEL = FEATURE_LEVEL_0_4_1
NEWEST_VERSIONS = Versions(FEATURE_LEVEL, NEWEST_ALGORITHM_VERSION)
# A `ChangeSettings` pins or unpins the algorithm version by the prefix of its `request_id`.
PIN_REQUEST_PREFIX = b"pin-algorithm:"
UNPIN_REQUEST_PREFIX = b"unpin-algorithm:"


def create_request_id() -> bytes:
    return secrets.token_bytes(12)


class _Command(msgspec.Struct, frozen=True, kw_only=True):
    # The command may be submitted only once the cluster has reached this feature level.
    feature_level: ClassVar[int] = 1
    request_id: bytes = msgspec.field(default_factory=create_request_id)


class AuditRecord(AuditEntry, frozen=True, omit_defaults=True):
    """An audit entry as it is stored."""

    # Level 3: a long `detail` in zlib format, in place of that field.
    compressed_detail: bytes = b""

    def decode_entry(self) -> AuditEntry:
        data = self.compressed_detail
        detail = zlib.decompress(data).decode() if data else self.detail
        return AuditEntry(self.time, self.operator, self.action, detail)


class AdminCommand(_Command, frozen=True, kw_only=True):
    # From level 2 on, it enters the audit log if the command takes effect.
    audit: AuditRecord | None = None
    # Level 4: the `ChangeRevisions.current` of the state that the command was checked against.
    base_revision: int | None = None
    # Level 4: the caller's identifier, which all attempts at one change share.
    change_id: str | None = None


Sequence = Annotated[int, msgspec.Meta(ge=0, le=MAX_INTEGER)]
Digest = Annotated[bytes, msgspec.Meta(min_length=DIGEST_SIZE_BYTES, max_length=DIGEST_SIZE_BYTES)]
Verifier = Annotated[bytes, msgspec.Meta(max_length=DIGEST_SIZE_BYTES)]


class TokenRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    site_id: str
    generation: int
    verifier: Verifier


class Operator(msgspec.Struct, frozen=True):
    role: OperatorRole
    created_at: float
    # Both are derived from the operator's token.
    verifier: bytes
    public_key: bytes
    # For an admin: every site key, encrypted to `public_key`.
    sealed_site_keys: bytes = b""
    # Level 3: the operator who chose or was shown this operator's token.
    issued_by: str | None = None
    # Level 3: that operator, and all who may have had its token then, without `admin`.
    known_to: tuple[str, ...] = ()
    # Level 4, only for `admin`. If set, the other admins have just the key to this list.
    encrypted_site_keys: bytes = b""


class UploadReference(msgspec.Struct, frozen=True, array_like=True, gc=False):
    site_id: str
    sequence: Sequence
    digest: Digest
    # The space's name and dimension.
    space_key: str


class CommitUploads(_Command, frozen=True, tag="uploads/1"):
    """These uploads are on the disks of a quorum of the membership at `epoch`.

    From level 3 on, `CommitReceipts` replaces it.
    """

    round: int
    epoch: int
    uploads: list[UploadReference]
    # Level 2: the generation of each upload's token. The sender may not have applied its revocation
    # yet.
    token_generations: list[int] = []


class NewReceipt(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An upload whose payload is in the segment of the command's round."""

    site_id: str
    sequence: Sequence
    token_generation: Sequence
    digest: Digest
    space_key: str
    sketch: Annotated[int, msgspec.Meta(ge=0)]
    # Level 5. Release 0.3.1 skips it.
    room_type_bucket: Annotated[int, msgspec.Meta(ge=0, lt=ALL_ROOM_TYPES)] = NO_ROOM_TYPE


class UnchangedReceipt(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An upload that equals its site's latest one."""

    site_id: str
    sequence: Sequence
    token_generation: Sequence
    # The receipt with which the payload was stored: this many rounds ago, with this sequence.
    payload_age: Sequence
    payload_sequence: Sequence


class CommitReceipts(_Command, frozen=True, tag="uploads/2"):
    """A quorum of the membership at `epoch` has stored or confirmed each of these payloads.

    The outcomes are those of `new`, and then those of `unchanged`.
    """

    feature_level: ClassVar[int] = 3
    round: int
    epoch: int
    new: list[NewReceipt]
    unchanged: list[UnchangedReceipt]


class CloseRound(AdminCommand, frozen=True, tag="close/1"):
    """Close `round`, open the next one and apply retention."""

    round: int
    closed_at: float
    # A scheduled close keeps later deadlines on the same grid.
    is_scheduled: bool


class ConfirmRound(_Command, frozen=True, tag="confirm/1"):
    """An aggregator has seen `round` open. The first such entry moves a missed deadline."""

    feature_level: ClassVar[int] = FEATURE_LEVEL_0_3_1
    round: int
    confirmed_at: float


class ShiftDeadline(_Command, frozen=True, tag="shift/1"):
    """The clocks have stepped forward, so `round` closes at `closes_at` by their new time."""

    feature_level: ClassVar[int] = FEATURE_LEVEL_0_3_1
    round: int
    previous_closes_at: float
    closes_at: float


class SealRound(_Command, frozen=True, tag="seal/1"):
    """The round's manifest is on a quorum, so the state need not hold its receipts."""

    round: int
    epoch: int
    manifest_digest: bytes
    # Level 3: set if the manifest is a delta.
    base: DeltaBase | None = None


class RecordCheckpoint(_Command, frozen=True, tag="checkpoint/1"):
    """The state at `log_index` is on a quorum. Checkpoints below `oldest_index` are unused."""

    log_index: int
    epoch: int
    digest: bytes
    oldest_index: int
    # Level 3: set if the checkpoint is a delta.
    base: DeltaBase | None = None


class PinRetention(_Command, frozen=True, tag="pin/1"):
    """Create, renew or release a lease during which no round expires."""

    feature_level: ClassVar[int] = FEATURE_LEVEL_0_4_0
    pin_id: str
    is_released: bool = False


class ChangeSites(AdminCommand, frozen=True, tag="sites/1"):
    """From level 2 on, `IssueTokens` replaces the actions `enroll` and `rotate`."""

    action: SiteAction
    site_ids: list[str]


class ChangeSettings(AdminCommand, frozen=True, tag="settings/1"):
    changes: dict[str, Any]


class AdmitDisk(_Command, frozen=True, tag="admit/1"):
    """Begin to add an aggregator, or to replace its disk. Supersedes an unfinished change."""

    epoch: int
    address: NodeAddress
    disk_id: str


class RemoveVoter(AdminCommand, frozen=True, tag="remove/1"):
    """Begin to remove an aggregator. Supersedes an unfinished change."""

    epoch: int
    name: str


class ConfirmBackfill(_Command, frozen=True, tag="backfill/1"):
    """This disk holds every record that was committed before `epoch` began."""

    epoch: int
    disk_id: str


class RaiseVersions(_Command, frozen=True, tag="versions/1"):
    """Every node of the membership at `epoch`, and every worker, supports `versions`."""

    epoch: int
    versions: Versions


class RecordOutcomes(_Command, frozen=True, tag="outcomes/1"):
    """The summary of one closed round, for the report."""

    feature_level: ClassVar[int] = 2
    period: Period
    # If empty, the state keeps its previous visits.
    visits: list[LabellingVisit]


class RecordReport(_Command, frozen=True, tag="outcomes/2"):
    """Replaces `RecordOutcomes`. Its period also has the sites' errors."""

    feature_level: ClassVar[int] = 3
    period: Period
    shortlists: Shortlists


class DefineSpace(_Command, frozen=True, tag="space/1"):
    """Propose `definition`. See `SpaceDefinitions`."""

    feature_level: ClassVar[int] = 3
    site_id: str
    definition: SpaceDefinition


class _RegistryCommand(AdminCommand, frozen=True):
    feature_level: ClassVar[int] = 2


class IssueTokens(_RegistryCommand, frozen=True, tag="issue/1"):
    """Give each site its next token, from the newest site key, and update `cohorts`."""

    key_index: int
    tokens: list[TokenRecord]
    cohorts: dict[str, Cohort]
    # Level 3: the sites whose tokens, new or not, are shown to the operator in `audit`.
    shown_site_ids: list[str] = []
    # Level 4: until `FinishRotation`, those sites count as due for a rotation after this operator.
    rotated_for: str | None = None
    # Level 5: the uploads that were sent with the replaced tokens are not withdrawn.
    keeps_uploads: bool = False


class FinishRotation(_RegistryCommand, frozen=True, tag="finish-rotation/1"):
    """The tokens that were issued with this `rotated_for`, or with any if None, are delivered."""

    feature_level: ClassVar[int] = FEATURE_LEVEL_0_3_1
    rotated_for: str | None


class ImportTokens(_RegistryCommand, frozen=True, tag="import/1"):
    """Store the verifiers of tokens that were issued at level 1."""

    tokens: list[TokenRecord]


class DeleteSites(_RegistryCommand, frozen=True, tag="delete/1"):
    site_ids: list[str]


class ChangeOperators(_RegistryCommand, frozen=True, tag="operators/1"):
    """Replace all operators, unless they have changed since `previous_revision`."""

    previous_revision: int
    operators: dict[str, Operator]
    site_key_count: int


class RemoveWorker(_RegistryCommand, frozen=True, tag="remove-worker/1"):
    name: str


class RecordAudit(_RegistryCommand, frozen=True, tag="audit/1"):
    """Record a change that an operator made outside the log."""


class RecordKeyDisclosure(_RegistryCommand, frozen=True, tag="disclosure/1"):
    """These operators may get a snapshot from which they can derive every site's token.

    From level 6 on, they also count as holders of the token of `admin`.
    """

    feature_level: ClassVar[int] = 3
    operator_names: list[str]


class RecordKeys(AdminCommand, frozen=True, tag="keys/1"):
    """A step of a rotation of the node keys, or the installation of a server certificate."""

    feature_level: ClassVar[int] = FEATURE_LEVEL_0_4_0
    # Reserves the start time of the rotation's certificates, which must exceed the recorded one.
    start_time: int | None = None
    # The removed nodes that got no keys in a rotation that has reached its last pass.
    refused_node_names: list[str] = []
    # Added to those of `KeyRecord`.
    replaced_fingerprints: list[str] = []
    withdrawn_fingerprints: list[str] = []


class _FleetCommand(AdminCommand, frozen=True):
    feature_level: ClassVar[int] = FEATURE_LEVEL_0_4_0


class ConfigureSites(_FleetCommand, frozen=True, tag="configure/1"):
    groups: list[SiteGroup]


class ReplaceSpace(_FleetCommand, frozen=True, tag="replace-space/1"):
    """The next proposals of `site_id` replace the definitions of `space`."""

    space: str
    site_id: str


class AddJoinToken(_FleetCommand, frozen=True, tag="add-join-token/1"):
    verifier: bytes
    token: JoinTokenSummary


class RevokeJoinToken(_FleetCommand, frozen=True, tag="revoke-join-token/1"):
    token_id: str


class JoinSite(_Command, frozen=True, tag="join/1"):
    """Enroll a new site. A second copy is refused: the site exists, or its generation has risen."""

    feature_level: ClassVar[int] = FEATURE_LEVEL_0_4_0
    join_verifier: bytes
    token: TokenRecord
    # Its time decides whether the join token has expired.
    audit: AuditRecord


# Deduplicated by `request_id`.
AdminChange = (
    ChangeSites
    | ChangeSettings
    | IssueTokens
    | FinishRotation
    | ImportTokens
    | DeleteSites
    | ChangeOperators
    | RemoveWorker
    | RecordAudit
    | RecordKeyDisclosure
    | RecordKeys
    | ConfigureSites
    | ReplaceSpace
    | AddJoinToken
    | RevokeJoinToken
)
OperatorCommand = AdminChange | CloseRound | RemoveVoter
Command = (
    CommitUploads
    | CommitReceipts
    | CloseRound
    | ConfirmRound
    | ShiftDeadline
    | SealRound
    | RecordCheckpoint
    | PinRetention
    | AdminChange
    | AdmitDisk
    | RemoveVoter
    | ConfirmBackfill
    | RaiseVersions
    | DefineSpace
    | JoinSite
    | RecordOutcomes
    | RecordReport
)

# etcd refuses a request above 1.5 MiB.
MAX_ENTRY_SIZE_BYTES = 1_400_000

_DECODER: "msgspec.msgpack.Decoder[Command]" = msgspec.msgpack.Decoder(Command)
encode_command = msgspec.msgpack.Encoder().encode
decode_command = _DECODER.decode
