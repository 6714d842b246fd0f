"""A server's TLS transport on a non-blocking `ssl.SSLSocket`.

OpenSSL reads and writes the socket itself, so an idle connection holds no buffer. Unlike asyncio's
TLS transports, this one can still write after the client has closed its sending direction. See
journal/site-connections.md.
"""

import asyncio
import contextlib
import select
import socket
import ssl
from typing import Any, Protocol

from protoblend.serving.http.poller import SocketPoller
from protoblend.serving.http.tcp_info import count_acknowledged_bytes, read_tcp_info

_HANDSHAKE_TIMEOUT_SECONDS = 20.0
# After `close`, the time for the client to read more of the output, and then to close its side.
_FLUSH_TIMEOUT_SECONDS = 30.0
_LINGER_TIMEOUT_SECONDS = 2.0
# While a connection is probed, it ends after this long without an answer from the client.
PROBE_TIMEOUT_SECONDS = 20
_PROBE_INTERVAL_SECONDS = 5
_RECORD_SIZE_BYTES = 16 << 10
_MAX_RECORDS_PER_READ = 16
_MAX_OUTPUT_SIZE_BYTES = 64 << 10
_WOULD_BLOCK = (ssl.SSLWantReadError, ssl.SSLWantWriteError)


def allow_half_close(context: ssl.SSLContext) -> None:
    """Treat a FIN without close_notify as the end of the input. HTTP detects a truncation."""
    # OpenSSL 1.1 has no such option, and always does this.
    context.options |= getattr(ssl, "OP_IGNORE_UNEXPECTED_EOF", 0)


class TlsProtocol(Protocol):
    """The methods of `asyncio.Protocol`, and one more."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None: ...

    def data_received(self, data: bytes) -> None: ...

    def eof_received(self) -> bool: ...

    def pause_writing(self) -> None: ...

    def resume_writing(self) -> None: ...

    def connection_lost(self, exc: Exception | None) -> None: ...

    def release_socket(self) -> None:
        """Called once the descriptor is closed, also after a failed handshake."""


class TlsTransport(asyncio.Transport):
    """Starts the handshake at once, and calls `connection_made` when it has succeeded."""

    __slots__ = (
        "_events",
        "_has_input_ended",
        "_is_closing",
        "_is_connected",
        "_is_reading_paused",
        "_is_writing_paused",
        "_output",
        "_poller",
        "_protocol",
        "_socket",
        "_timer",
    )

    def __init__(
        self,
        protocol: TlsProtocol,
        context: ssl.SSLContext,
        poller: SocketPoller,
        connection: socket.socket,
    ) -> None:
        """Raises `OSError` if the client has already reset `connection`."""
        connection.setblocking(False)
        self._socket = context.wrap_socket(
            connection, server_side=True, do_handshake_on_connect=False
        )
        self._protocol, self._poller, self._events = protocol, poller, 0
        # False during the handshake, and after `connection_lost` has been scheduled.
        self._is_connected = False
        self._output: bytearray | None = None
        self._is_closing = self._has_input_ended = False
        self._is_reading_paused = self._is_writing_paused = False
        self._timer: asyncio.TimerHandle | None = None
        self._set_timeout(_HANDSHAKE_TIMEOUT_SECONDS)
        self._continue_handshake()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        with contextlib.suppress(OSError):
            if name == "peername":
                return self._socket.getpeername()
            if name == "input_age_seconds":
                return read_tcp_info(self._socket)[2] / 1000
        return default

    def is_closing(self) -> bool:
        return self._is_closing

    def pause_reading(self) -> None:
        self._is_reading_paused = True
        self._update_events()

    def resume_reading(self) -> None:
        self._is_reading_paused = False
        self._update_events()

    def write(self, data: "bytes | bytearray | memoryview[Any]") -> None:
        if self._is_closing or not self._is_connected:
            return
        if self._output is not None:
            self._output += data
        elif (sent_size_bytes := self._send_records(data)) == len(data) or self._is_closing:
            return
        else:
            self._output = bytearray(data[sent_size_bytes:])
            self._update_events()
        if len(self._output) > _MAX_OUTPUT_SIZE_BYTES and not self._is_writing_paused:
            self._is_writing_paused = True
            self._protocol.pause_writing()

    def close(self) -> None:
        if not self._is_closing:
            self._is_closing = True
            if self._output:
                self._update_events()
                self._await_flush(-1)
            else:
                self._end_output()

    def abort(self) -> None:
        if self._socket.fileno() >= 0:
            self._is_closing, self._output = True, None
            self._set_timeout(None)
            self._watch_events(0)
            self._socket.close()
            self._protocol.release_socket()
            self._release_protocol()
            # This is a reference cycle.
            del self._protocol

    def set_probing(self, is_probing: bool) -> None:
        """Have the kernel find out whether the client is gone, as after a change of its address."""
        options = {
            socket.TCP_KEEPIDLE: _PROBE_INTERVAL_SECONDS,
            socket.TCP_KEEPINTVL: _PROBE_INTERVAL_SECONDS,
            # A connection with unacknowledged output gets no keepalive probes.
            socket.TCP_USER_TIMEOUT: is_probing * PROBE_TIMEOUT_SECONDS * 1000,
        }
        with contextlib.suppress(OSError):
            for option, value in options.items():
                self._socket.setsockopt(socket.IPPROTO_TCP, option, value)
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, is_probing)

    def handle_event(self) -> None:
        if self._is_connected:
            if self._output:
                self._flush_output(self._output)
            if self._events & select.EPOLLIN and self._is_connected:
                self._read_records()
        elif self._is_closing:
            self._discard_input()
        else:
            self._continue_handshake()

    def _update_events(self) -> None:
        if self._is_connected:
            is_reading = not (self._is_reading_paused or self._has_input_ended or self._is_closing)
            self._watch_events(is_reading * select.EPOLLIN | bool(self._output) * select.EPOLLOUT)

    def _watch_events(self, events: int) -> None:
        if events != self._events:
            self._events = events
            self._poller.watch_socket(self._socket.fileno(), self, events)

    def _set_timeout(self, seconds: float | None) -> None:
        if self._timer is not None:
            self._timer.cancel()
        loop = asyncio.get_running_loop()
        self._timer = None if seconds is None else loop.call_later(seconds, self.abort)

    def _await_flush(self, previous_size_bytes: int) -> None:
        """On a slow link, the socket can take longer than the timeout to become writable."""
        if (size_bytes := count_acknowledged_bytes(self._socket)) == previous_size_bytes:
            self.abort()
        else:
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(_FLUSH_TIMEOUT_SECONDS, self._await_flush, size_bytes)

    def _release_protocol(self) -> None:
        if self._is_connected:
            self._is_connected = False
            asyncio.get_running_loop().call_soon(self._protocol.connection_lost, None)

    def _continue_handshake(self) -> None:
        try:
            self._socket.do_handshake()
        except ssl.SSLWantReadError:
            self._watch_events(select.EPOLLIN)
        except ssl.SSLWantWriteError:
            self._watch_events(select.EPOLLOUT)
        except OSError:
            self.abort()
        else:
            self._set_timeout(None)
            self._is_connected = True
            self._update_events()
            self._protocol.connection_made(self)

    def _read_records(self) -> None:
        """OpenSSL does not read ahead, so the socket stays readable while a record remains."""
        records = []
        try:
            for _ in range(_MAX_RECORDS_PER_READ):
                records.append(record := self._socket.read(_RECORD_SIZE_BYTES))
                if len(record) < _RECORD_SIZE_BYTES:
                    self._has_input_ended = not record
                    break
        except _WOULD_BLOCK:
            pass
        except OSError:
            self.abort()
            return
        try:
            if data := b"".join(records):
                self._protocol.data_received(data)
            if self._has_input_ended and not self._is_closing:
                self._update_events()
                if not self._protocol.eof_received():
                    self.close()
        except Exception:
            self.abort()
            raise

    def _send_records(self, data: "bytes | bytearray | memoryview[Any]") -> int:
        """Return how many bytes the socket took. A failure aborts the connection."""
        offset, has_several_records = 0, len(data) > _RECORD_SIZE_BYTES
        try:
            if has_several_records:
                self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
            try:
                while offset < len(data):
                    offset += self._socket.write(memoryview(data)[offset:] if offset else data)
            except _WOULD_BLOCK:
                pass
            if has_several_records:
                self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
        except OSError:
            self.abort()
        return offset

    def _flush_output(self, output: bytearray) -> None:
        del output[: self._send_records(output)]
        if output or not self._is_connected:
            return
        self._output = None
        if self._is_closing:
            self._end_output()
            return
        self._update_events()
        if self._is_writing_paused:
            self._is_writing_paused = False
            self._protocol.resume_writing()

    def _end_output(self) -> None:
        """Closing with unread input sends a reset, which can discard the client's response."""
        self._release_protocol()
        # This sends close_notify, and raises because that of the client has not arrived.
        with contextlib.suppress(OSError):
            self._socket.unwrap()
        try:
            self._socket.shutdown(socket.SHUT_WR)
        except OSError:
            self.abort()
        else:
            self._set_timeout(_LINGER_TIMEOUT_SECONDS)
            self._watch_events(select.EPOLLIN)

    def _discard_input(self) -> None:
        try:
            if not self._socket.recv(_MAX_RECORDS_PER_READ * _RECORD_SIZE_BYTES):
                self.abort()
        except BlockingIOError:
            pass
        except OSError:
            self.abort()
