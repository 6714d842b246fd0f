"""What the commit record needs to know about the state machine's entries and state."""

import hashlib

import msgspec

from protoblend.control.log.record.chain import Position, extend_digest
from protoblend.control.log.record.rules import EntryKind
from protoblend.control.state import commands
from protoblend.control.state.machine import ClusterState

# No blend and no token depends on a receipt of the open round, or on maintenance.
_PLAIN_COMMANDS = (
    *(commands.CommitUploads, commands.CommitReceipts, commands.ConfirmRound),
    *(commands.ShiftDeadline, commands.SealRound, commands.RecordCheckpoint),
    *(commands.RecordOutcomes, commands.RecordReport),
)
# The first can change the voters, and the second starts the record.
_RECONFIGURATIONS = commands.ConfirmBackfill, commands.RaiseVersions
_KINDS = {command.__struct_config__.tag: EntryKind.PLAIN for command in _PLAIN_COMMANDS} | {
    command.__struct_config__.tag: EntryKind.RECONFIGURATION for command in _RECONFIGURATIONS
}


class _Tag(msgspec.Struct):
    type: str


_TAG_DECODER = msgspec.msgpack.Decoder(_Tag)


def classify_entry(entry: bytes) -> EntryKind:
    try:
        return _KINDS.get(_TAG_DECODER.decode(entry).type, EntryKind.PUBLISHED)
    except msgspec.DecodeError:
        return EntryKind.PUBLISHED


def uses_record(state: ClusterState) -> bool:
    """Return whether the commit record decides the entries after `state`."""
    return state.feature_level >= commands.FEATURE_LEVEL_0_4_0


def list_voter_disks(state: ClusterState) -> list[str]:
    return [voter.disk_id for voter in state.membership.voters.values()]


def get_state_position(state: ClusterState, index: int) -> Position:
    """Before the first entry, the digest is that of the voters, in which two foundings differ."""
    if state.log_digest:
        return Position(index, state.log_digest)
    return Position(
        index, hashlib.sha256(" ".join(sorted(list_voter_disks(state))).encode()).digest()
    )


def advance_digest(state: ClusterState, index: int, entry: bytes) -> None:
    """Call this before `entry` is applied to `state`."""
    if uses_record(state):
        state.log_digest = extend_digest(get_state_position(state, index).digest, index, entry)
