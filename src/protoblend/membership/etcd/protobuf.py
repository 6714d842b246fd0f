"""Parses and encodes the Protocol Buffers messages in etcd's files. Pure."""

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


def encode_message(fields: dict[int, int | bytes]) -> bytes:
    parts = []
    for number, value in fields.items():
        if isinstance(value, int):
            parts += [_encode_varint(8 * number + _VARINT), _encode_varint(value)]
        else:
            parts += [
                _encode_varint(8 * number + _LENGTH_DELIMITED),
                _encode_varint(len(value)),
                value,
            ]
    return b"".join(parts)


def _encode_varint(value: int) -> bytes:
    rest, low_bits = divmod(value, 0x80)
    return bytes([0x80 | low_bits]) + _encode_varint(rest) if rest else bytes([low_bits])


def _parse_varint(data: bytes, offset: int) -> tuple[int, int]:
    """Return the value at `offset`, and the offset after it."""
    value = 0
    for index, byte in enumerate(data[offset : offset + _MAX_VARINT_SIZE_BYTES]):
        value |= (byte & 0x7F) << 7 * index
        if byte < 0x80:
            return value, offset + index + 1
    raise ValueError(f"the protobuf integer at offset {offset} has no end")
