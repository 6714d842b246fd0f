"""The entries of the commit log.

An entry may be committed twice, or long after it was sent. So each command either names the
round or membership epoch that it applies to, or is deduplicated by its `request_id`.
"""

import secrets
from typing import Any, ClassVar

import msgspec

from protoblend.commit_log.outcomes import Period
from protoblend.protocol.admin import NodeAddress, SiteAction, Versions
from protoblend.protocol.reports import LabellingVisit

# The newest feature level that this release supports.
FEATURE_LEVEL = 2
# Level 1 has no field for a pinned algorithm version, but its state retains request identifiers.
PIN_REQUEST_PREFIX = b"pin-algorithm:"
UNPIN_REQUEST_PREFIX = b"unpin-algorithm:"


def create_request_id() -> bytes:
    return secrets.token_bytes(12)


class _Command(msgspec.Struct, frozen=True, kw_only=True):
    # The command may be submitted only once the cluster has reached this feature level.
    feature_level: ClassVar[int] = 1
    request_id: bytes = msgspec.field(default_factory=create_request_id)


class UploadReference(msgspec.Struct, frozen=True, array_like=True, gc=False):
    site_id: str
    sequence: int
    digest: bytes
    # The space's name and dimension.
    space_key: str


class CommitUploads(_Command, frozen=True, tag="uploads/1"):
    """These uploads are on the disks of a quorum of the membership at `epoch`."""

    round: int
    epoch: int
    uploads: list[UploadReference]


class CloseRound(_Command, frozen=True, tag="close/1"):
    """Close `round`, open the next one and apply retention."""

    round: int
    closed_at: float
    # A scheduled close keeps later deadlines on the same grid.
    is_scheduled: bool


class SealRound(_Command, frozen=True, tag="seal/1"):
    """The round's manifest is on a quorum, so the state need not hold its receipts."""

    round: int
    epoch: int
    manifest_digest: bytes


class RecordCheckpoint(_Command, frozen=True, tag="checkpoint/1"):
    """The state at `log_index` is on a quorum. Checkpoints below `oldest_index` are unused."""

    log_index: int
    epoch: int
    digest: bytes
    oldest_index: int


class ChangeSites(_Command, frozen=True, tag="sites/1"):
    action: SiteAction
    site_ids: list[str]


class ChangeSettings(_Command, frozen=True, tag="settings/1"):
    changes: dict[str, Any]


class AdmitDisk(_Command, frozen=True, tag="admit/1"):
    """Begin to add an aggregator, or to replace its disk. Supersedes an unfinished change."""

    epoch: int
    address: NodeAddress
    disk_id: str


class RemoveVoter(_Command, frozen=True, tag="remove/1"):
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
    visits: list[LabellingVisit]


Command = (
    CommitUploads
    | CloseRound
    | SealRound
    | RecordCheckpoint
    | ChangeSites
    | ChangeSettings
    | AdmitDisk
    | RemoveVoter
    | ConfirmBackfill
    | RaiseVersions
    | RecordOutcomes
)

_DECODER: "msgspec.msgpack.Decoder[Command]" = msgspec.msgpack.Decoder(Command)
encode_command = msgspec.msgpack.Encoder().encode
decode_command = _DECODER.decode
