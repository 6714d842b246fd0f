"""Locks on directories, which end with their process and need no write access."""

import contextlib
import fcntl
import logging
import os
from collections.abc import Iterator
from pathlib import Path

from protoblend.config.cluster import Cluster, load_cluster

logger = logging.getLogger(__name__)


@contextlib.contextmanager
def lock_cluster(directory: Path) -> Iterator[Cluster]:
    """Yield the cluster once no other command changes its `cluster.toml`, keys or admin token."""
    load_cluster(directory)
    with contextlib.ExitStack() as stack:
        try:
            stack.enter_context(lock_directory(directory, fcntl.LOCK_EX | fcntl.LOCK_NB))
        except OSError as error:
            if isinstance(error, BlockingIOError):
                logger.warning("Waiting for another command that changes %s...", directory)
            stack.enter_context(lock_directory(directory, fcntl.LOCK_EX))
        yield load_cluster(directory)


@contextlib.contextmanager
def lock_directory(path: Path, operation: int) -> Iterator[None]:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        # NFS cannot lock a directory.
        with contextlib.suppress(*(() if operation & fcntl.LOCK_NB else (OSError,))):
            fcntl.flock(descriptor, operation)
        yield
    finally:
        os.close(descriptor)
