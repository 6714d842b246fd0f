"""The mask's secret for a new state. It is the device's, so that it outlasts a deleted state."""

import fcntl
import functools
import hashlib
import os
from pathlib import Path

from protoblend.runtime.files import create_directory, write_file

SECRET_VARIABLE = "PROTOBLEND_MASK_SECRET"
_SECRET_SIZE = 32


def get_default_secret() -> bytes:
    value = os.environ.get(SECRET_VARIABLE)
    return hashlib.sha256(os.fsencode(value)).digest() if value else _load_device_secret()


@functools.cache
def _load_device_secret() -> bytes:
    """Create the user's file if it is missing. Without one, the secret lasts for this process."""
    secret = os.urandom(_SECRET_SIZE)
    try:
        directory = Path(os.environ.get("XDG_STATE_HOME", ""))
        # A relative path would give each working directory another secret.
        directory = directory if directory.is_absolute() else Path.home() / ".local/state"
        return _read_or_create_file(directory / "protoblend/mask-secret", secret)
    # `Path.home` raises `RuntimeError` for a user without a home directory.
    except (OSError, RuntimeError):
        return secret


def _read_or_create_file(path: Path, new_secret: bytes) -> bytes:
    """Lock the directory, so that concurrent first starts get the same secret."""
    create_directory(path.parent)
    descriptor = os.open(path.parent, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        secret = path.read_bytes() if path.exists() else b""
        # A damaged file may hold only zeros, which anybody could guess.
        if len(secret) == _SECRET_SIZE and len(set(secret)) > 1:
            return secret
        write_file(path, new_secret)
        return new_secret
    finally:
        os.close(descriptor)
