"""Ordered messages over a socket pair, in length-prefixed MessagePack frames.

The messages of one event loop iteration share a frame, so the cost of a system call and a wakeup
falls as the load rises.
"""

import asyncio
import contextlib
import logging
import os
import socket
import struct
from collections.abc import Callable
from typing import Any, Generic, TypeVar, cast

import msgspec

logger = logging.getLogger(__name__)

_Sent = TypeVar("_Sent")
_Received = TypeVar("_Received")

_FRAME_HEADER = struct.Struct("<I")
# The receiver starts on a full frame while the sender's iteration goes on.
_MAX_FRAME_MESSAGE_COUNT = 32
# For all channels of a process together. Further frames wait for the next iteration of the loop.
_MAX_MESSAGES_PER_ITERATION = 256
# Grows to the largest frame.
_INITIAL_BUFFER_SIZE_BYTES = 256 << 10
_SOCKET_BUFFER_SIZE_BYTES = 2 << 20


class Channel(asyncio.BufferedProtocol, Generic[_Sent, _Received]):
    def __init__(
        self,
        received_type: Any,
        handle_message: Callable[[_Received], None],
        channel_count: int = 1,
    ) -> None:
        """Each of the process's `channel_count` channels gets an equal share of an iteration."""
        self._max_message_count = max(_MAX_MESSAGES_PER_ITERATION // channel_count, 1)
        self._loop = asyncio.get_running_loop()
        self.closed: asyncio.Future[None] = self._loop.create_future()
        self._decode = msgspec.msgpack.Decoder(list[received_type]).decode
        self._handle_message = handle_message
        self._transport: asyncio.Transport | None = None
        self._outbox: list[_Sent] = []
        self._buffer = memoryview(bytearray(_INITIAL_BUFFER_SIZE_BYTES))
        self._filled_size_bytes = 0
        self._is_handling = False

    async def connect(self, connection: socket.socket) -> None:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SOCKET_BUFFER_SIZE_BYTES)
        await self._loop.create_unix_connection(lambda: self, sock=connection)

    def send_message(self, message: _Sent) -> None:
        """Messages wait until the channel is connected, and are dropped once it is closed."""
        self._outbox.append(message)
        if len(self._outbox) == 1:
            self._loop.call_soon(self._flush_outbox)
        elif len(self._outbox) == _MAX_FRAME_MESSAGE_COUNT:
            self._flush_outbox()

    def exchange_messages(self) -> None:
        """Send and receive now, instead of after the loop has served every other ready socket."""
        self._flush_outbox()
        if self._transport is None or self._transport.is_closing() or self._is_handling:
            return
        size_bytes, descriptor = 0, self._transport.get_extra_info("socket").fileno()
        # The transport finds any failure too.
        with contextlib.suppress(OSError):
            size_bytes = os.readv(descriptor, [self.get_buffer(-1)])
        self._handle_buffer(size_bytes)

    def close(self) -> None:
        if self._transport is not None:
            self._transport.abort()

    def get_peer_certificate(self) -> dict[str, Any] | None:
        return self._transport.get_extra_info("peercert") if self._transport else None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._flush_outbox()

    def connection_lost(self, exc: Exception | None) -> None:
        if not self.closed.done():
            self.closed.set_result(None)

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._buffer[self._filled_size_bytes :]

    def buffer_updated(self, nbytes: int) -> None:
        buffer, offset, end = self._buffer, 0, self._filled_size_bytes + nbytes
        message_count = 0
        while end - offset >= _FRAME_HEADER.size and message_count < self._max_message_count:
            frame_size_bytes = _FRAME_HEADER.size + _FRAME_HEADER.unpack_from(buffer, offset)[0]
            if end - offset < frame_size_bytes:
                if frame_size_bytes > len(buffer):
                    self._buffer = memoryview(bytearray(frame_size_bytes))
                break
            frame = buffer[offset + _FRAME_HEADER.size : offset + frame_size_bytes]
            offset += frame_size_bytes
            self._is_handling = True
            for message in self._decode(frame):
                message_count += 1
                self._handle_message(message)
            self._is_handling = False
        self._filled_size_bytes = end - offset
        if offset or buffer is not self._buffer:
            self._buffer[: end - offset] = buffer[offset:end]
        if message_count >= self._max_message_count and self._transport is not None:
            self._transport.pause_reading()
            self._loop.call_soon(self._resume_reading)

    def _resume_reading(self) -> None:
        if self._transport is not None and not self._transport.is_closing():
            self._transport.resume_reading()
            self._handle_buffer(0)

    def _handle_buffer(self, new_size_bytes: int) -> None:
        try:
            self.buffer_updated(new_size_bytes)
        except Exception:
            # As asyncio does after its own call. The buffer still holds handled messages.
            self.close()
            raise

    def _flush_outbox(self) -> None:
        if self._transport is None:
            return
        messages, self._outbox = self._outbox, []
        if messages and not self._transport.is_closing():
            try:
                frame = msgspec.msgpack.encode(messages)
            except Exception:
                frame = msgspec.msgpack.encode(list(filter(_is_encodable, messages)))
            self._transport.writelines([_FRAME_HEADER.pack(len(frame)), frame])


def _is_encodable(message: object) -> bool:
    try:
        msgspec.msgpack.encode(message)
    except Exception:
        logger.exception("dropped a %s that cannot be encoded", type(message).__name__)
        return False
    return True
