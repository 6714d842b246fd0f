"""Rebuilds the sealed rounds whose manifests no survivor has. See journal/commit-record.md."""

import msgspec

from protoblend.admin.backup.survivors import Disks
from protoblend.control.state.machine import ClusterState
from protoblend.storage.parts import get_other_copy, read_stored_payload
from protoblend.storage.segments import UNREADABLE_FILE_ERRNOS, SegmentKey, suppress_file_damage


def unseal_unfetched_rounds(state: ClusterState, disks: Disks) -> list[str]:
    """Give each such round of `state` the receipts of an earlier checkpoint and the log after it.

    Return a sentence on each round of which the survivors have only the first receipts.
    """

    def read_records(key: SegmentKey, digests: list[bytes]) -> dict[bytes, bytes]:
        records: dict[bytes, bytes] = {}
        for copy_key in filter(None, (key, get_other_copy(key))):
            for store in disks.stores:
                with suppress_file_damage(UNREADABLE_FILE_ERRNOS):
                    records |= store.read(copy_key, [d for d in digests if d not in records])
        return records

    numbers = [
        number
        for number, closed in state.closed_rounds.items()
        if (digest := closed.manifest_digest)
        and read_stored_payload(read_records, SegmentKey("manifest", number), digest) is None
    ]
    receipts_by_round = {
        number: receipts
        for earlier_state in (disks.iterate_earlier_states() if numbers else ())
        for number in numbers
        if (receipts := earlier_state.get_unsealed_receipts(number)) and receipts.upload_count
    }
    notes = []
    for number, receipts in sorted(receipts_by_round.items()):
        closed = state.closed_rounds[number]
        if receipts.upload_count < closed.upload_count:
            notes.append(
                f"Round {number} closed while the survivors were down. It keeps the first "
                f"{receipts.upload_count:,} of its {closed.upload_count:,} receipts."
            )
        state.unsealed_rounds[number] = receipts.bind_names(state.sites.names)
        state.closed_rounds[number] = msgspec.structs.replace(
            closed,
            site_count=len(receipts.site_ids),
            upload_count=receipts.upload_count,
            manifest_digest=None,
            manifest_base=None,
        )
    return notes
