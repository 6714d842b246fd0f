"""Free loopback ports for local clusters."""

import fcntl
import os
import random
import socket
import tempfile
from pathlib import Path

from protoblend.admin.errors import AdminError

LOOPBACK_HOST = "127.0.0.1"
# Below the ephemeral range (from 32768 on Linux, 49152 on macOS), so that no outgoing
# connection takes the port of a node that is down.
PORT_RANGE = range(12_000, 32_000)


def get_cursor_path() -> Path:
    return Path(tempfile.gettempdir(), f"protoblend-port-cursor-{os.getuid()}")


def allocate_ports(port_count: int) -> int:
    """Return the first of `port_count` consecutive free loopback ports.

    A bind test alone would let two clusters choose the same port before either listens on it.
    So all of a user's processes advance one cursor under a file lock, and a port is offered
    again only after the whole range has been.
    """
    flags = os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW
    with open(os.open(get_cursor_path(), flags, 0o600), "r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        cursor = int.from_bytes(file.read(2)) or random.SystemRandom().choice(PORT_RANGE)
        for _ in range(len(PORT_RANGE) // port_count):
            first_port = cursor if cursor + port_count in PORT_RANGE else PORT_RANGE.start
            cursor = first_port + port_count
            if all(_is_port_free(port) for port in range(first_port, cursor)):
                file.seek(0)
                file.write(cursor.to_bytes(2))
                return first_port
    raise AdminError(f"no free loopback port between {PORT_RANGE.start} and {PORT_RANGE.stop}")


def is_listening(host: str, port: int) -> bool:
    try:
        socket.create_connection((host, port), timeout=1).close()
    except OSError:
        return False
    return True


def _is_port_free(port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind((LOOPBACK_HOST, port))
        except OSError:
            return False
    return True
