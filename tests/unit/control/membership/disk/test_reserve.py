"""The space that an aggregator holds for its commit log."""

import contextlib
import errno
import os
import shutil
from types import SimpleNamespace

import pytest

from protoblend.control.etcd.empty_wal import create_empty_wal
from protoblend.control.log.sqlite_log import SqliteLog
from protoblend.control.membership.disk.identity import Disk
from protoblend.control.membership.disk.reserve import DiskReserve
from tests.support.promises import BrokenPromiseError, check_promise

MIN_FREE_BYTES = 4 << 20


@pytest.fixture
def usage(monkeypatch):
    usage = SimpleNamespace(free=1 << 30)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
    return usage


def test_the_database_gains_blocks_and_keeps_its_content(tmp_path):
    (path := tmp_path / "etcd/member/snap/db").parent.mkdir(parents=True)
    path.write_bytes(b"pages")
    for size_bytes in (1 << 20, 2 << 20):
        os.truncate(path, size_bytes)
        DiskReserve(tmp_path, MIN_FREE_BYTES).allocate_space()
        assert path.read_bytes() == b"pages".ljust(size_bytes, b"\0")
        assert 512 * path.stat().st_blocks >= size_bytes + MIN_FREE_BYTES // 16


def test_only_a_start_on_a_full_disk_releases_space(tmp_path, usage):
    reserve, sizes_bytes = DiskReserve(tmp_path, MIN_FREE_BYTES), []
    for free_bytes in (1 << 30, 0, MIN_FREE_BYTES, 0, 0, 1 << 30):
        usage.free = free_bytes
        reserve.allocate_space()
        reserve.release_space()
        sizes_bytes.append((tmp_path / "reserve").stat().st_size)
    assert sizes_bytes == [1 << 20, 1 << 19, 1 << 19, 0, 0, 1 << 20]


def test_the_guard_records_a_start_without_free_space(tmp_path, monkeypatch):
    def fail_write(path, content):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    (disk := Disk(tmp_path, "cluster")).load()
    create_empty_wal(tmp_path / "etcd/member/wal", 1, 1)
    disk.advance(disk.record, renew_sentinels=True)
    monkeypatch.setattr("protoblend.runtime.files.open_atomically", fail_write)
    for counter in range(1, 5):
        assert (disk.load()[0], disk.record.progress.counter) == ("intact", counter)
        disk.advance(disk.record, renew_sentinels=True)


def test_the_write_ahead_log_of_one_node_gains_blocks(tmp_path):
    with contextlib.closing(SqliteLog(tmp_path / "commit-log.sqlite", "cluster")):
        DiskReserve(tmp_path, MIN_FREE_BYTES).allocate_space()
        status = (tmp_path / "commit-log.sqlite-wal").stat()
    assert 512 * status.st_blocks >= status.st_size + MIN_FREE_BYTES // 16


@pytest.mark.parametrize(
    ("next_wal", "expected_mib"), [(b"allocated", [8, 7, 6]), (b"", [8, 3, 2])]
)
def test_a_starting_member_gets_the_reserve_in_small_parts(
    tmp_path, usage, monkeypatch, next_wal, expected_mib
):
    status = SimpleNamespace(f_files=1000, f_favail=500)
    monkeypatch.setattr(os, "statvfs", lambda path: status)
    (path := tmp_path / "etcd/member/wal/0.tmp").parent.mkdir(parents=True)
    path.write_bytes(next_wal)
    reserve, sizes_mib, inode_counts = DiskReserve(tmp_path, 32 << 20), [], []
    for _ in range(3):
        reserve.allocate_space()
        reserve.release_for_member()
        usage.free = status.f_favail = 0
        sizes_mib.append((tmp_path / "reserve").stat().st_size >> 20)
        inode_counts.append(len(os.listdir(tmp_path / "reserve-inodes")))
    assert (sizes_mib, inode_counts) == (expected_mib, [64, 63, 62])


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="refilled_disk_takes_the_reserve")
def test_a_program_that_takes_each_freed_block_leaves_space_for_a_member(tmp_path, usage):
    reserve = DiskReserve(tmp_path, 32 << 20)
    reserve.allocate_space()
    assert (tmp_path / "reserve").stat().st_size == 8 << 20
    usage.free = 0
    # The calls of one start, which takes 3 s.
    for _ in range(600):
        reserve.release_for_member()
    with check_promise():
        assert (tmp_path / "reserve").stat().st_size > 0
