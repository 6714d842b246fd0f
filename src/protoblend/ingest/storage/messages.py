"""The state process's requests to its storage process. They have no format version."""

import msgspec

from protoblend.replication.quorum import Unconfirmed
from protoblend.replication.voters import Membership
from protoblend.serving.ipc.payload_buffer import PayloadHandle
from protoblend.storage.segments import SegmentKey
from protoblend.storage.uploads import PayloadReference


class _Request(msgspec.Struct, array_like=True, tag=True, gc=False):
    pass


class Ping(_Request):
    """Answered by `SegmentDisk.failure`."""

    # None while the disk must not count toward a quorum.
    disk_id: str | None


class ReloadKeys(_Request):
    """Answered by None, once the bundle's present keys are in use."""


class WriteUploads(_Request):
    """Like `QuorumWriter.write`, with the front ends' payloads. Answered by `WriteResult`."""

    key: SegmentKey
    # Each with its digest.
    handles: list[tuple[bytes, PayloadHandle]]
    references: list[PayloadReference]
    membership: Membership
    live_names: list[str]


class WriteResult(msgspec.Struct, array_like=True):
    # The digests of the payloads that a quorum has. The others were released by their front ends.
    stored_digests: set[bytes]
    unconfirmed: Unconfirmed


class DiskCall(_Request):
    """The pickled arguments of `SegmentDisk.call`. Answered by its pickled result or `OSError`.

    Only the socket pair between the two processes carries it.
    """

    arguments: bytes


Request = Ping | ReloadKeys | WriteUploads | DiskCall
