"""The mask's secret for a new state. It is the device's, so that it outlasts a deleted state."""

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
        directory = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state")
        path = directory / "protoblend/mask-secret"
        if not path.exists() or path.stat().st_size != _SECRET_SIZE:
            create_directory(path.parent)
            write_file(path, secret)
        return path.read_bytes()
    # `Path.home` raises `RuntimeError` for a user without a home directory.
    except (OSError, RuntimeError):
        return secret
