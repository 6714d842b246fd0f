"""Replicas for tests that run no node process."""

from protoblend.replication.disk import SegmentDisk
from protoblend.replication.replica import Replica


def create_replica(name, store, min_free_bytes=0, *, is_cache=False):
    """Return a replica whose disk identifier is its name, and whose uploads are in this process."""
    disk = SegmentDisk(name, store, min_free_bytes, is_cache=is_cache)
    return Replica(disk, disk, lambda: name)
