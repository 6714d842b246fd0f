"""Fuzz targets for the commit record's files and messages."""

import struct
import tempfile
import zlib
from pathlib import Path

import msgspec

from protoblend.control.log.record.chain import Chain, Frame, Position
from protoblend.control.log.record.entries import classify_entry
from protoblend.control.log.record.files import RECORD_DIRECTORY, RecordFiles
from protoblend.control.log.record.rules import CommitRecord, RecordMessage
from tests.support.fuzzing.target import Target

BASE = Position(4, b"digest")
FRAME = msgspec.msgpack.encode(Frame(BASE, [b"a", b"", b"bc"], 5, 4, is_base=True))


def check_frame(body):
    """The checksum refuses nearly every mutation, so `body` gets a valid one."""
    checksum = zlib.crc32(body, zlib.crc32(b"PBCOMM01"))
    with tempfile.TemporaryDirectory() as directory:
        (path := Path(directory, RECORD_DIRECTORY, "1.entries")).parent.mkdir()
        path.write_bytes(b"PBCOMM01" + struct.pack("<II", len(body), checksum) + body)
        stored = RecordFiles(Path(directory)).load()
    assert "head is missing" in stored.damage or "index" in stored.damage
    return stored.chain.last_index > stored.chain.base_index


def create_record():
    record = CommitRecord(classify_entry)
    record.replace_chain(Chain(BASE))
    record.set_applied(BASE, ["a", "b", "c"])
    record.propose_entries(4, [b"a", b"b"])
    record.disk_id = "a"
    return record


def check_message(content):
    """No message replaces a confirmed entry, or confirms one that the chain lacks."""
    try:
        message = msgspec.msgpack.decode(content, type=RecordMessage)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return False
    record = create_record()
    record.confirmed_index = 5
    record.create_answer(message, record.merge_message(message))
    assert record.chain.get_entry(5) == b"a"
    assert record.get_visible_index() <= record.confirmed_index <= record.chain.last_index
    return True


TARGETS = {
    "commit-record-frame": Target([FRAME], check_frame, 300),
    "commit-record-message": Target(
        [msgspec.msgpack.encode(create_record().create_message(4))], check_message, 1000
    ),
}
