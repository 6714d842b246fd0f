import errno
import os
import shutil
import time
from pathlib import Path

import pytest

from protoblend.config.node import ConfigError
from protoblend.control.log.record.chain import Frame, Position
from protoblend.control.log.record.files import RecordFiles
from protoblend.control.membership.disk.identity import Disk
from tests.support.faults import disks

WAL_PATH = "etcd/member/wal/0000000000000000-0000000000000000.wal"


def load_status(directory):
    return Disk(directory, "cluster").load()[0]


@pytest.fixture
def disk(tmp_path):
    disk = Disk(tmp_path / "data", "cluster")
    assert disk.load()[0] == "new"
    wal_path = disk.directory / WAL_PATH
    wal_path.parent.mkdir(parents=True)
    frame = (13 | 0x83 << 56).to_bytes(8, "little") + b"thirteen byte" + bytes(3)
    wal_path.write_bytes(frame * 100 + bytes(4096))
    disk.has_member_started = True
    disk.advance(disk.record, renew_sentinels=True)
    return disk


def test_a_restart_finds_the_disk_intact(disk):
    for _ in range(12):
        disk.advance(disk.record)
        assert load_status(disk.directory) == "intact"


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EIO])
@pytest.mark.parametrize("renews_sentinels", [False, True])
@pytest.mark.parametrize("successful_count", range(4))
def test_a_flush_that_fails_at_any_step_is_no_replaced_directory(
    disk, monkeypatch, successful_count, renews_sentinels, error_number
):
    flushed_descriptors = []

    def flush_file(descriptor):
        flushed_descriptors.append(descriptor)
        if len(flushed_descriptors) > successful_count + renews_sentinels:
            raise OSError(error_number, "the disk has failed")

    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", flush_file)
        for _ in range(2):
            with pytest.raises(OSError, match="the disk has failed"):
                disk.advance(disk.record, renew_sentinels=renews_sentinels)
            assert disk.is_unchanged()
            assert disk.is_member_unchanged()
    assert load_status(disk.directory) == "intact"
    old_content = (disk.directory / "progress").read_bytes()
    for _ in range(2):
        disk.advance(disk.record)
    assert disk.is_unchanged()
    assert disk.is_member_unchanged()
    assert load_status(disk.directory) == "intact"
    (disk.directory / "progress").write_bytes(old_content)
    assert not disk.is_unchanged()


def test_a_change_of_modes_leaves_the_disk_intact(disk):
    RecordFiles(disk.directory).append_frame(Frame(Position(10, b"state"), [], 10, 10))
    time.sleep(0.02)
    disks.change_modes(disk.directory)
    assert not RecordFiles(disk.directory).load().is_copy
    assert load_status(disk.directory) == "intact"


def test_a_restore_into_the_existing_files_is_noticed_after_one_count(disk, tmp_path):
    disks.copy_path(disk.directory, tmp_path / "copy")
    disk.advance(disk.record)
    time.sleep(0.02)
    disks.copy_path(f"{tmp_path}/copy/.", disk.directory)
    assert load_status(disk.directory) == "copied"


@pytest.mark.parametrize("restore", ["cp -a", "rsync --delete", "rsync --delete, no end file"])
@pytest.mark.parametrize("earlier_vote_count", [0, 1])
def test_a_restore_into_the_existing_files_is_noticed_after_one_vote(
    disk, tmp_path, restore, earlier_vote_count
):
    files, start = RecordFiles(disk.directory), Position(10, b"state")
    files.renew_end_file()
    for _ in range(earlier_vote_count):
        files.append_frame(Frame(start, [], 10, 10))
    disks.copy_path(disk.directory, tmp_path / "copy")
    old_paths = set(disk.directory.rglob("*"))
    files.append_frame(Frame(start, [b"receipt"], 10, 10))
    assert not RecordFiles(disk.directory).load().is_copy
    time.sleep(0.02)
    # ext4 gives the inode of a deleted file to the next one.
    if restore != "cp -a":
        for path in set(disk.directory.rglob("*")) - old_paths:
            path.unlink()
    disks.copy_path(f"{tmp_path}/copy/.", disk.directory)
    # A copy of a running node misses the file if it is renamed meanwhile.
    if restore.endswith("no end file") and earlier_vote_count:
        next(disk.directory.glob("commit-record/*.end")).unlink()
    stored = (files := RecordFiles(disk.directory)).load()
    assert stored.damage if restore == "cp -a" and earlier_vote_count else stored.is_copy
    if restore != "cp -a":
        files.renew_end_file()
        assert not RecordFiles(disk.directory).load().is_copy


def test_a_file_copy_is_noticed(disk, tmp_path):
    assert load_status(shutil.copytree(disk.directory, tmp_path / "copy")) == "copied"


def test_an_old_etcd_directory_is_noticed(disk, tmp_path):
    shutil.copytree(disk.etcd_directory, tmp_path / "old")
    disk.advance(disk.record)
    shutil.rmtree(disk.etcd_directory)
    (tmp_path / "old").rename(disk.etcd_directory)
    assert not disk.is_member_unchanged()
    assert load_status(disk.directory) == "lost"


@pytest.mark.parametrize("path", ["progress", "etcd/member/progress", WAL_PATH])
@pytest.mark.parametrize("damage", ["delete", "truncate", "zero"])
def test_a_damaged_file_is_noticed(disk, path, damage):
    file = disk.directory / path
    content = file.read_bytes()
    if damage == "delete":
        file.unlink()
    else:
        kept = content[: min(len(content) // 2, 2000)]
        file.write_bytes(kept if damage == "truncate" else kept.ljust(len(content), b"\0"))
    assert load_status(disk.directory) == "lost"


def test_a_disk_of_another_cluster_is_refused(disk):
    with pytest.raises(ConfigError, match="belongs to cluster cluster"):
        Disk(disk.directory, "restored").load()


def test_the_checksum_does_not_cover_a_torn_write_that_the_member_will_cut_off(disk):
    content = (disk.directory / WAL_PATH).read_bytes()
    (disk.directory / WAL_PATH).write_bytes(content[:2400] + content[:240] + bytes(4096))
    assert disk.load()[0] == "intact"
    disk.advance(disk.record)
    (disk.directory / WAL_PATH).write_bytes(content)
    assert load_status(disk.directory) == "intact"


def test_a_zeroed_sector_early_in_the_wal_is_noticed(disk):
    with (disk.directory / WAL_PATH).open("r+b") as file:
        file.write(bytes(512))
    assert load_status(disk.directory) == "lost"


@pytest.mark.parametrize("name", ["progress", "etcd/member/progress", WAL_PATH])
def test_an_unreadable_file_leads_to_a_rejoin(disk, monkeypatch, name):
    def open_file(path, *arguments, open_path=Path.open, **options):
        if path == disk.directory / name:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return open_path(path, *arguments, **options)

    monkeypatch.setattr(Path, "open", open_file)
    assert load_status(disk.directory) == "lost"


def test_the_counter_advances_while_no_file_can_be_created(disk, monkeypatch):
    def open_existing_file(path, flags, *arguments, open_file=os.open, **options):
        if flags & os.O_CREAT and not os.path.exists(path):
            raise OSError(errno.ENOSPC, "no free inode")
        return open_file(path, flags, *arguments, **options)

    monkeypatch.setattr(os, "open", open_existing_file)
    monkeypatch.setattr(Path, "write_bytes", lambda path, content: path.touch())
    counter = disk.record.progress.counter
    disk.advance(disk.record, renew_sentinels=True)
    assert (disk.load()[0], disk.record.progress.counter) == ("intact", counter + 1)
