"""The witness's checksum and the copy of the entries, on real files."""

import errno
import itertools
import os
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from protoblend.control.etcd.wal import WalPosition
from protoblend.control.log.head_file import write_head_file
from protoblend.control.log.record.chain import Chain, Position
from protoblend.control.membership.disk import level_4
from protoblend.protocol.errors import UnavailableError

WAL_NAME = f"{0:016x}-{0:016x}.wal"
FRAME = (8).to_bytes(8, "little") + b"an entry"
START = WalPosition(WAL_NAME)


def write_wal(directory, content):
    (directory / "wal").mkdir(exist_ok=True)
    (directory / "wal" / WAL_NAME).write_bytes(content.ljust(256, b"\0"))


def create_witness(directory, revision=7):
    return level_4.WalWitness(
        directory, Mock(read_own_revision=AsyncMock(return_value=(revision, 2)))
    )


def fail_call(monkeypatch, call_number):
    """Fail that one of the writes, flushes and renames. Return the list that it is added to."""
    numbers, failed_names = itertools.count(), []

    def patch_function(name, function):
        def call_function(*arguments, **options):
            if next(numbers) == call_number:
                failed_names.append(name)
                raise OSError(errno.EIO, "injected")
            return function(*arguments, **options)

        monkeypatch.setattr(os, name, call_function)

    for name in ("pwrite", "fsync", "fdatasync", "replace"):
        patch_function(name, getattr(os, name))
    return failed_names


async def test_damage_to_any_witnessed_byte_is_detected(tmp_path):
    for frame_count in (1, 2):
        write_wal(tmp_path, content := FRAME * frame_count)
        assert await create_witness(tmp_path).record_index(7) == 2
    for offset in range(len(content)):
        write_wal(tmp_path, content[:offset] + b"\xff" + content[offset + 1 :])
        assert not level_4.has_witnessed_entries(tmp_path, START)
    write_wal(tmp_path, content + FRAME[:11])
    assert level_4.has_witnessed_entries(tmp_path, START)


async def test_a_member_that_lacks_the_revision_is_no_witness(tmp_path):
    write_wal(tmp_path, FRAME)
    with pytest.raises(UnavailableError, match="lacks revision 8"):
        await create_witness(tmp_path).record_index(8)


async def test_a_damaged_checksum_stops_a_start_until_it_is_written_again(tmp_path):
    write_wal(tmp_path, FRAME)
    await create_witness(tmp_path).record_index(7)
    content = (path := tmp_path / "wal-witness").read_bytes()
    for size_bytes in range(len(content)):
        path.write_bytes(content[:size_bytes])
        assert not level_4.has_witnessed_entries(tmp_path, START)
    await create_witness(tmp_path).record_index(7)
    assert level_4.has_witnessed_entries(tmp_path, START)


@pytest.mark.parametrize(("frame_count", "expected"), [(1, False), (2, True)])
def test_the_log_must_reach_the_entry_that_0_3_1_has_witnessed(tmp_path, frame_count, expected):
    write_wal(tmp_path, FRAME * frame_count)
    write_head_file(tmp_path / "wal-head", len(FRAME), 7)
    assert level_4.has_witnessed_entries(tmp_path, START) is expected


@pytest.mark.parametrize("call_number", range(4))
async def test_a_witness_whose_write_fails_does_not_answer(tmp_path, monkeypatch, call_number):
    write_wal(tmp_path, FRAME)
    witness, _ = create_witness(tmp_path), fail_call(monkeypatch, call_number)
    with pytest.raises(UnavailableError, match="injected"):
        await witness.record_index(7)
    assert level_4.has_witnessed_entries(tmp_path, START)
    await witness.record_index(7)
    write_wal(tmp_path, b"")
    assert not level_4.has_witnessed_entries(tmp_path, START)


def create_writer(directory, after_index, checkpoint_index=0):
    chain = Chain(Position(after_index, b"level 4"))
    log = SimpleNamespace(is_active=False, level_4=SimpleNamespace(chain=chain))
    replica = Mock()
    replica.disk.run_read = AsyncMock(return_value=SimpleNamespace(log_index=checkpoint_index))
    return level_4.Level4Writer(directory, directory, log, replica), log


async def test_the_copy_has_every_entry_after_any_failed_write(tmp_path, monkeypatch):
    for call_number in itertools.count():
        writer, log = create_writer(directory := tmp_path / str(call_number), 4)
        with monkeypatch.context() as patch:
            failed_names = fail_call(patch, call_number)
            for entry in (b"a", b"b"):
                log.level_4.chain.append_entry(entry)
                try:
                    await writer.write_entries()
                except OSError:
                    await writer.write_entries()
        assert level_4.read_copied_entries(directory) == {5: b"a", 6: b"b"}
        if not failed_names:
            break
    assert call_number > 4


async def test_the_copy_continues_after_a_restart_until_a_checkpoint_of_level_5(tmp_path):
    for after_index, entries in (4, [b"a", b"b"]), (5, [b"b", b"c"]):
        writer, log = create_writer(tmp_path, after_index)
        for entry in entries:
            log.level_4.chain.append_entry(entry)
        await writer.write_entries()
    (tmp_path / "wal-witness").touch()
    for checkpoint_index in (6, 7):
        assert level_4.read_copied_entries(tmp_path) == {5: b"a", 6: b"b", 7: b"c"}
        writer, log = create_writer(tmp_path, 9, checkpoint_index)
        log.is_active = True
        await writer.write_entries()
    assert not list(tmp_path.iterdir())
