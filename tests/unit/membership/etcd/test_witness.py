"""The record of how far etcd's write-ahead log reaches, against logs that the test writes."""

import errno
import os
from unittest.mock import Mock

import pytest

from protoblend.commit_log.etcd_log import CommitPosition, RaftPosition
from protoblend.membership.disk import identity
from protoblend.membership.disk.identity import MEMBER_DIRECTORY, Disk
from protoblend.membership.etcd import wal, witness
from protoblend.membership.etcd.protobuf import encode_message
from protoblend.protocol.errors import UnavailableError
from tests.support.promises import BrokenPromiseError, check_promise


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
        padding = bytes(-len(record) % 8)
        self._content += (len(record) | len(padding) << 56).to_bytes(8, "little") + record + padding
        self.write_file()

    def append_entry(self, term, index, data=b"request"):
        self.append_record(2, {2: term, 3: index, 4: data})

    def write_file(self, missing_byte_count=0):
        self.path.write_bytes(self._content[: -missing_byte_count or None].ljust(4096, b"\0"))

    def replace_bytes(self, old, new):
        assert self._content.count(old) == 1
        self.path.write_bytes(self._content.replace(old, new).ljust(4096, b"\0"))

    async def has_recorded(self, term, index):
        try:
            await self.witness.record_position(CommitPosition(index, RaftPosition(term, index)))
        except UnavailableError:
            # On a busy machine, the write can outlast the timeout.
            await self.witness._update
        return witness.read_witnessed_index(self.directory) >= index


@pytest.fixture
def member(tmp_path, monkeypatch):
    monkeypatch.setattr(witness, "_TIMEOUT_SECONDS", 0.3)
    return Member(tmp_path)


@pytest.mark.parametrize("data", [b"request", b"request\0"])
async def test_a_partly_written_entry_is_not_recorded(member, data):
    member.append_entry(1, 1)
    member.append_entry(1, 2, data)
    member.write_file(missing_byte_count=9)
    assert not await member.has_recorded(1, 2)
    assert member.disk.load()[0] == "intact"
    member.write_file()
    assert await member.has_recorded(1, 2)
    assert member.disk.load()[0] == "intact"
    member.write_file(missing_byte_count=9)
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
        await member.witness.record_position(CommitPosition(1, RaftPosition(1, 1)))
    assert witness.read_witnessed_location(member.directory) == 0


@pytest.mark.parametrize("damage", ["unreadable", "zeroed", "empty", "first-copy"])
async def test_a_damaged_witness_file_does_not_hide_a_damaged_log(member, monkeypatch, damage):
    member.append_entry(1, 1)
    assert await member.has_recorded(1, 1)
    member.write_file(missing_byte_count=20)
    content = (path := member.directory / "wal-head").read_bytes()
    if damage == "unreadable":
        error = Mock(side_effect=OSError(errno.EIO, "injected"))
        monkeypatch.setattr(os, "pread", error)
    else:
        zeroed_contents = {"zeroed": bytes(len(content)), "first-copy": bytes(20) + content[20:]}
        path.write_bytes(zeroed_contents.get(damage, b""))
    assert member.disk.load()[0] == "lost"
    member.write_file()
    assert member.disk.load()[0] == ("intact" if damage == "first-copy" else "lost")


@pytest.mark.parametrize("reader_name", ["find_intact_end", "open_database"])
def test_an_unreadable_log_end_or_database_leads_to_a_rejoin(member, monkeypatch, reader_name):
    monkeypatch.setattr(identity, reader_name, Mock(side_effect=OSError(errno.EIO, "injected")))
    assert member.disk.load()[0] == "lost"


def test_the_checksum_covers_a_complete_vote_at_the_end_of_the_log(member):
    member.append_entry(1, 1)
    member.append_record(3, {1: 2, 2: 77, 3: 1})
    for missing_byte_count in (9, 0):
        member.write_file(missing_byte_count)
        member.disk.advance(member.disk.record)
        assert identity.Disk(member.disk.directory, "cluster").load()[0] == "intact"
    member.write_file(missing_byte_count=9)
    assert member.disk.load()[0] == "lost"


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="damage_erases_last_vote: etcd sends a vote before the node has recorded it",
)
def test_damage_to_a_vote_of_the_last_second_is_noticed(member):
    member.append_record(3, {1: 2, 2: 77, 3: 1})
    member.write_file(missing_byte_count=9)
    with check_promise():
        assert member.disk.load()[0] == "lost"


def test_the_checksum_does_not_cover_a_write_whose_sectors_were_torn_out_of_order(member):
    for index in (1, 2, 3):
        member.append_entry(1, index, b"request %d" % index)
    member.replace_bytes(b"request 1", bytes(9))
    assert member.disk.load()[0] == "intact"
    member.disk.advance(member.disk.record)
    # etcd cuts the entries off, and receives them again.
    member.write_file()
    member.disk.advance(member.disk.record)
    assert member.disk.load()[0] == "intact"
    member.replace_bytes(b"request 1", bytes(9))
    assert member.disk.load()[0] == "lost"


def test_a_damaged_commit_index_commits_no_entry(member):
    for index in (1, 2, 3):
        member.append_entry(1, index, b"request %d" % index)
        member.append_record(3, {1: 1, 2: 77, 3: index - 1})
    member.replace_bytes(encode_message({2: 77, 3: 2}), encode_message({2: 77, 3: 3}))
    assert list(wal.read_committed_requests(member.path.parent, 0)) == [b"request 1"]


def test_a_damaged_snapshot_record_revives_no_replaced_entry(member):
    member.append_entry(1, 1)
    member.append_record(5, {1: 50, 2: 2})
    member.append_record(3, {1: 2, 3: 50})
    member.replace_bytes(encode_message({1: 50, 2: 2}), encode_message({1: 0, 2: 2}))
    with pytest.raises(ValueError, match="lacks entry 1"):
        next(wal.read_committed_requests(member.path.parent, 0))


def test_the_last_entry_is_outdated_once_the_member_knows_a_later_term(member):
    member.append_record(5, {1: 0, 2: 0})
    results = []
    for record_type, fields in ((3, {1: 1}), (2, {2: 1, 3: 1}), (3, {1: 1}), (3, {1: 2})):
        member.append_record(record_type, fields)
        results.append(wal.find_outdated_last_index(member.path.parent))
    assert results == [0, 0, 0, 1]
