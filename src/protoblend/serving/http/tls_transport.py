"""A server's TLS transport on a non-blocking `ssl.SSLSocket`.

OpenSSL reads and writes the socket itself, so an idle connection holds no buffer. Unlike asyncio's
TLS transports, this one can still write after the client has closed its sending direction. See
journal/site-connections.md.
"""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import Callable
from typing import Any

_HANDSHAKE_TIMEOUT_SECONDS = 20.0
# After `close`, the time for the client to read the remaining output, and then to close its side.
_FLUSH_TIMEOUT_SECONDS = 30.0
_LINGER_TIMEOUT_SECONDS = 2.0
_RECORD_SIZE_BYTES = 16 << 10
_MAX_RECORDS_PER_READ = 16
_MAX_OUTPUT_SIZE_BYTES = 64 << 10
_WOULD_BLOCK = (ssl.SSLWantReadError, ssl.SSLWantWriteError)


def allow_half_close(context: ssl.SSLContext) -> None:
    """Treat a FIN without close_notify as the end of the input. HTTP detects a truncation."""
    # OpenSSL 1.1 has no such option, and always does this.
    context.options |= getattr(ssl, "OP_IGNORE_UNEXPECTED_EOF", 0)


class TlsTransport(asyncio.Transport):
    """Starts the handshake at once, and calls `connection_made` when it has succeeded."""

    __slots__ = (
        "_descriptor",
        "_has_input_ended",
        "_is_closing",
        "_is_writing_paused",
        "_loop",
        "_on_close",
        "_output",
        "_protocol",
        "_socket",
        "_timer",
    )

    def __init__(
        self,
        create_protocol: Callable[[], asyncio.Protocol],
        context: ssl.SSLContext,
        connection: socket.socket,
        on_close: Callable[[], None] = lambda: None,
    ) -> None:
        """Raises `OSError` if the client has already reset `connection`."""
        self._on_close = on_close
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket = context.wrap_socket(
            connection, server_side=True, do_handshake_on_connect=False
        )
        self._descriptor = self._socket.fileno()
        self._loop = asyncio.get_running_loop()
        # None during the handshake, and after `connection_lost` has been scheduled.
        self._protocol: asyncio.Protocol | None = None
        self._output = bytearray()
        self._is_closing = self._is_writing_paused = self._has_input_ended = False
        self._timer: asyncio.TimerHandle | None = None
        self._set_timeout(_HANDSHAKE_TIMEOUT_SECONDS)
        self._continue_handshake(create_protocol)

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        if name == "peername":
            with contextlib.suppress(OSError):
                return self._socket.getpeername()
        return default

    def is_closing(self) -> bool:
        return self._is_closing

    def pause_reading(self) -> None:
        if not self._is_closing:
            self._loop.remove_reader(self._descriptor)

    def resume_reading(self) -> None:
        if not self._is_closing and not self._has_input_ended:
            self._loop.add_reader(self._descriptor, self._read_records)

    def write(self, data: "bytes | bytearray | memoryview[Any]") -> None:
        if self._is_closing or self._protocol is None:
            return
        if self._output:
            self._output += data
        elif (sent_size_bytes := self._send_records(data)) < len(data) and not self._is_closing:
            self._output += data[sent_size_bytes:]
            self._loop.add_writer(self._descriptor, self._flush_output)
        if len(self._output) > _MAX_OUTPUT_SIZE_BYTES and not self._is_writing_paused:
            self._is_writing_paused = True
            self._protocol.pause_writing()

    def close(self) -> None:
        if not self._is_closing:
            self.pause_reading()
            self._is_closing = True
            if self._output:
                self._set_timeout(_FLUSH_TIMEOUT_SECONDS)
            else:
                self._end_output()

    def abort(self) -> None:
        if self._socket.fileno() >= 0:
            self._is_closing, self._output = True, bytearray()
            self._set_timeout(None)
            self._loop.remove_reader(self._descriptor)
            self._loop.remove_writer(self._descriptor)
            self._socket.close()
            self._on_close()
            self._release_protocol()

    def _set_timeout(self, timeout_seconds: float | None) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer = (
            None if timeout_seconds is None else self._loop.call_later(timeout_seconds, self.abort)
        )

    def _release_protocol(self) -> None:
        if self._protocol is not None:
            self._loop.call_soon(self._protocol.connection_lost, None)
            self._protocol = None

    def _continue_handshake(self, create_protocol: Callable[[], asyncio.Protocol]) -> None:
        self._loop.remove_writer(self._descriptor)
        try:
            self._socket.do_handshake()
        except ssl.SSLWantReadError:
            self._loop.add_reader(self._descriptor, self._continue_handshake, create_protocol)
        except ssl.SSLWantWriteError:
            self.pause_reading()
            self._loop.add_writer(self._descriptor, self._continue_handshake, create_protocol)
        except OSError:
            self.abort()
        else:
            self._set_timeout(None)
            self.resume_reading()
            self._protocol = create_protocol()
            self._protocol.connection_made(self)

    def _read_records(self) -> None:
        """OpenSSL does not read ahead, so the socket stays readable while a record remains."""
        protocol, records = self._protocol, []
        assert protocol is not None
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
                protocol.data_received(data)
            if self._has_input_ended and not self._is_closing:
                self.pause_reading()
                if not protocol.eof_received():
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
            with contextlib.suppress(*_WOULD_BLOCK), memoryview(data) as view:
                while offset < len(view):
                    with view[offset:] as remainder:
                        offset += self._socket.write(remainder)
            if has_several_records:
                self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
        except OSError:
            self.abort()
        return offset

    def _flush_output(self) -> None:
        sent_size_bytes = self._send_records(self._output)
        del self._output[:sent_size_bytes]
        if self._output or self._protocol is None:
            return
        self._loop.remove_writer(self._descriptor)
        if self._is_closing:
            self._end_output()
        elif self._is_writing_paused:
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
            self._loop.add_reader(self._descriptor, self._discard_input)

    def _discard_input(self) -> None:
        with contextlib.suppress(OSError):
            if self._socket.recv(_MAX_RECORDS_PER_READ * _RECORD_SIZE_BYTES):
                return
        self.abort()
