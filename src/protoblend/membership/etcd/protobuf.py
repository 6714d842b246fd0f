"""Splits the Protocol Buffers messages in etcd's files into their fields. Pure."""

from typing import NamedTuple

_VARINT, _LENGTH_DELIMITED = 0, 2
_MAX_VARINT_SIZE_BYTES = 10


class Message(NamedTuple):
    """The first value of each field, by field number."""

    integers: dict[int, int]
    strings: dict[int, bytes]


def parse_message(data: bytes) -> Message:
    """Raises `ValueError` if `data` is truncated, or has a wire type that etcd does not write."""
    message, offset = Message({}, {}), 0
    while offset < len(data):
        tag, offset = _parse_varint(data, offset)
        value, offset = _parse_varint(data, offset)
        number, wire_type = divmod(tag, 8)
        if wire_type == _VARINT and number:
            message.integers.setdefault(number, value)
        elif wire_type == _LENGTH_DELIMITED and offset + value <= len(data):
            message.strings.setdefault(number, data[offset : offset + value])
            offset += value
        else:
            raise ValueError(f"protobuf field {number} is invalid")
    return message


def _parse_varint(data: bytes, offset: int) -> tuple[int, int]:
    """Return the value at `offset`, and the offset after it."""
    value = 0
    for index, byte in enumerate(data[offset : offset + _MAX_VARINT_SIZE_BYTES]):
        value |= (byte & 0x7F) << 7 * index
        if byte < 0x80:
            return value, offset + index + 1
    raise ValueError(f"the protobuf integer at offset {offset} has no end")
