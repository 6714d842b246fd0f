"""Replicas for tests that run no node process."""

from protoblend.replication.replica import Replica


def create_replica(name, store, min_free_bytes=0):
    """Return a replica whose disk identifier is its name."""
    return Replica(name, store, min_free_bytes, lambda: name)
