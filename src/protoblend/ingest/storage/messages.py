"""The state process's requests to its storage process. They have no format version."""

import msgspec

from protoblend.replication.disk import StoreRequest
from protoblend.replication.voters import Membership


class _Request(msgspec.Struct, array_like=True, tag=True, gc=False):
    pass


class Ping(_Request):
    """Answered by `SegmentDisk.failure`."""

    # None while the disk must not count toward a quorum.
    disk_id: str | None


class ReloadKeys(_Request):
    """Answered by None, once the bundle's present keys are in use."""


class WriteUploads(_Request):
    """The arguments of `QuorumWriter.write`. Answered by its result."""

    request: StoreRequest
    membership: Membership
    live_names: list[str]


class DiskCall(_Request):
    """The pickled arguments of `SegmentDisk.call`. Answered by its pickled result or `OSError`.

    Only the socket pair between the two processes carries it.
    """

    arguments: bytes


Request = Ping | ReloadKeys | WriteUploads | DiskCall
