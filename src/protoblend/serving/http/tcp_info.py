"""Reads the state of a TCP socket from Linux's `tcp_info`."""

import socket
import struct

ESTABLISHED = 1
# The coarsest resolution of the time since data arrived.
TICK_SECONDS = 0.01
# tcpi_state, tcpi_unacked and tcpi_last_data_recv.
_TCP_INFO = struct.Struct("B23xI24xI")
_BYTES_ACKED = struct.Struct("120xQ")


def read_tcp_info(connection: socket.socket) -> tuple[int, int, int]:
    """Return the state, a listener's backlog length, and the milliseconds since data arrived."""
    return _TCP_INFO.unpack(
        connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    )


def count_acknowledged_bytes(connection: socket.socket) -> int:
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _BYTES_ACKED.size)
    return int(_BYTES_ACKED.unpack(info)[0])
