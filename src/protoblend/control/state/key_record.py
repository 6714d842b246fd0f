"""What the commit log records about the cluster's certificates. Feature level 5.

See journal/key-epochs.md.
"""

from collections.abc import Collection, Iterable

import msgspec
from msgspec.structs import replace

from protoblend.control.state.commands import AuditRecord, RecordKeys
from protoblend.control.state.registry import Refusal
from protoblend.protocol.admin import KeyEpoch

# In the audit entry of a rotation's last pass, it precedes the removed nodes that got no keys.
_EXCLUSION_PREFIX = ", without removed nodes "
_CONCURRENT_ROTATION = Refusal(
    "another rotation of the node keys has started; repeat this one unless the other succeeds"
)


class KeyRecord(msgspec.Struct, frozen=True):
    epoch: KeyEpoch = KeyEpoch()
    # The removed nodes whose keys a rotation has replaced.
    refused_node_names: tuple[str, ...] = ()
    # SHA-256 of the server certificates and keys that an installation has replaced on some node.
    replaced_fingerprints: tuple[str, ...] = ()
    # Those that a rotation has withdrawn for good.
    withdrawn_fingerprints: tuple[str, ...] = ()

    def apply(self, command: RecordKeys) -> "KeyRecord | Refusal":
        epoch = self.epoch
        if command.start_time is not None:
            if command.start_time <= epoch.start_time:
                return _CONCURRENT_ROTATION
            epoch = KeyEpoch(command.start_time)
        return KeyRecord(
            epoch,
            tuple(sorted({*self.refused_node_names, *command.refused_node_names})),
            tuple(sorted({*self.replaced_fingerprints, *command.replaced_fingerprints})),
            tuple(sorted({*self.withdrawn_fingerprints, *command.withdrawn_fingerprints})),
        )

    def create_restored_record(self, now: float) -> "KeyRecord":
        """The old cluster may have issued certificates between the snapshot and `now`."""
        return replace(self, epoch=KeyEpoch(self.epoch.start_time, now), refused_node_names=())


def format_exclusions(removed_names: Iterable[str]) -> str:
    """Return the end of an audit entry's detail. A node's name has no space or bracket."""
    return f"{_EXCLUSION_PREFIX}[{' '.join(removed_names)}]"


def read_refused_names(
    audit_log: Iterable[AuditRecord], removed_names: Collection[str]
) -> tuple[str, ...]:
    """Return `refused_node_names` below feature level 5, where only the audit log has them."""
    requested_names, excluded_names = set(), set()
    for entry in audit_log if removed_names else ():
        if entry.action == "nodes remove":
            requested_names.add(entry.detail)
        elif entry.action == "secrets rotate nodes":
            excluded_names.update(entry.detail.partition(_EXCLUSION_PREFIX)[2][1:-1].split())
    return tuple(sorted(set(removed_names) - (requested_names - excluded_names)))
