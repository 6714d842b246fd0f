"""The record of how far etcd's write-ahead log reaches, against logs that the test writes."""

import os

import pytest

from protoblend.commit_log.etcd_log import RaftPosition
from protoblend.membership.disk.identity import MEMBER_DIRECTORY, Disk
from protoblend.membership.etcd import wal, witness
from protoblend.membership.etcd.protobuf import encode_message
from protoblend.protocol.errors import UnavailableError


class Member:
    def __init__(self, data_directory):
        self.disk = Disk(data_directory, "cluster")
        self.disk.load()
        self.directory = data_directory / MEMBER_DIRECTORY
        (self.directory / "wal").mkdir(parents=True)
        self.witness = witness.WalWitness(self.directory)
        self._checksum = 0
        self.start_file(0, 0)
        self.disk.advance(self.disk.record, renew_sentinels=True)

    def start_file(self, sequence, first_index):
        self.path = self.directory / f"wal/{sequence:016x}-{first_index:016x}.wal"
        self._content = b""
        self.append_record(4, {})

    def append_record(self, record_type, fields):
        data = encode_message(fields)
        self._checksum = wal._compute_crc32c(data, self._checksum)
        record = encode_message({1: record_type, 2: self._checksum, 3: data})
        self._content += len(record).to_bytes(8, "little") + record
        self.write_file()

    def append_entry(self, term, index, data=b"request"):
        self.append_record(2, {2: term, 3: index, 4: data})

    def write_file(self, missing_byte_count=0):
        self.path.write_bytes(self._content[: -missing_byte_count or None].ljust(4096, b"\0"))

    async def has_recorded(self, term, index):
        try:
            await self.witness.record_position(RaftPosition(term, index))
        except UnavailableError:
            # On a busy machine, the write can outlast the timeout.
            await self.witness._update
        return self.witness._end.position.covers(RaftPosition(term, index))


@pytest.fixture
def member(tmp_path, monkeypatch):
    monkeypatch.setattr(witness, "_TIMEOUT_SECONDS", 0.3)
    return Member(tmp_path)


@pytest.mark.parametrize("data", [b"request", b"request\0"])
async def test_a_partly_written_entry_is_not_recorded(member, data):
    member.append_entry(1, 1)
    member.append_entry(1, 2, data)
    member.write_file(missing_byte_count=3)
    assert not await member.has_recorded(1, 2)
    assert member.disk.load()[0] == "intact"
    member.write_file()
    assert await member.has_recorded(1, 2)
    assert member.disk.load()[0] == "intact"
    member.write_file(missing_byte_count=3)
    assert member.disk.load()[0] == "lost"


async def test_the_entries_of_a_deposed_leader_confirm_nothing_and_may_be_replaced(member):
    for index in range(1, 6):
        member.append_entry(1, index)
    assert not await member.has_recorded(2, 3)
    member.append_entry(2, 3)
    assert member.disk.load()[0] == "intact"
    assert await member.has_recorded(2, 3)
    assert not await member.has_recorded(2, 4)


async def test_snapshots_and_a_new_file(member):
    member.append_entry(1, 9)
    member.start_file(1, 10)
    member.append_record(5, {1: 8, 2: 1})
    assert await member.has_recorded(1, 9)
    assert member.disk.load()[0] == "intact"
    member.append_record(5, {1: 50, 2: 2})
    assert await member.has_recorded(2, 50)
    assert member.disk.load()[0] == "intact"
    member.path.unlink()
    assert member.disk.load()[0] == "lost"


async def test_nothing_is_recorded_before_the_log_is_fsynced(member, monkeypatch):
    def fail_sync(descriptor):
        raise OSError(os.readlink(f"/proc/self/fd/{descriptor}"))

    monkeypatch.undo()
    member.append_entry(1, 1)
    monkeypatch.setattr(os, "fdatasync", fail_sync)
    with pytest.raises(UnavailableError, match=member.path.name):
        await member.witness.record_position(RaftPosition(1, 1))
    assert witness.read_witnessed_location(member.directory) == 0
