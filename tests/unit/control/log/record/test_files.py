"""The commit record's files: torn writes are dropped, and any loss of a vote is noticed."""

import errno
import itertools
import os
import shutil
from unittest.mock import Mock

import pytest

from protoblend.control.log.record import files as files_module
from protoblend.control.log.record.chain import Chain, Frame, Position
from protoblend.control.log.record.files import HEAD_FILE, RECORD_DIRECTORY, RecordFiles
from tests.support.devices import damage_device


class Writer:
    def __init__(self, directory):
        self.directory, self.chain = directory, Chain(Position(10, b"state"))
        self.files, self.durable_index = RecordFiles(directory), 10
        assert self.files.load().damage is None

    def write_entries(self, *entries, after_index=None):
        if after_index is not None:
            self.chain.delete_after(after_index)
            self.durable_index = after_index
        for entry in entries:
            self.chain.append_entry(entry)
        start = self.chain.get_position(self.durable_index)
        self.files.append_frame(Frame(start, self.chain.list_entries(start.log_index), 10, 10))
        self.durable_index = self.chain.last_index

    def get_path(self, number=1):
        return self.directory / RECORD_DIRECTORY / f"{number}.entries"

    def restore_head(self, content):
        """Undo the two updates that follow a frame's flush."""
        (self.directory / HEAD_FILE).write_bytes(content)
        for path in self.directory.glob(f"{RECORD_DIRECTORY}/*.end"):
            path.unlink()

    def read_frames(self, number=1):
        return self.get_path(number).read_bytes().rstrip(b"\0")


def load_entries(directory):
    stored = RecordFiles(directory).load()
    assert stored.damage is None
    return stored.chain.list_entries(stored.chain.base_index), stored.durable_index


@pytest.fixture
def writer(tmp_path, monkeypatch):
    monkeypatch.setattr(files_module, "_RESERVE_SIZE_BYTES", 512)
    monkeypatch.setattr(files_module, "_FILE_SIZE_BYTES", 1000)
    return Writer(tmp_path)


def test_a_frame_replaces_entries_and_costs_one_flush(writer, monkeypatch):
    writer.write_entries(b"a", b"", b"b")
    flushes = []
    for name in ("fsync", "fdatasync"):
        monkeypatch.setattr(os, name, flushes.append)
    writer.write_entries(b"c", after_index=11)
    assert (load_entries(writer.directory), len(flushes)) == (([b"a", b"c"], 12), 1)
    assert writer.get_path().stat().st_size >= len(writer.read_frames()) + 512


def test_a_torn_write_is_dropped_whole_and_overwritten(writer):
    writer.write_entries(b"a", b"b")
    size_bytes, head = len(writer.read_frames()), (writer.directory / HEAD_FILE).read_bytes()
    writer.write_entries(b"c", after_index=11)
    content = writer.read_frames()
    for kept_size_bytes in range(size_bytes, len(content)):
        writer.get_path().write_bytes(content[:kept_size_bytes].ljust(1000, b"\0"))
        writer.restore_head(head)
        assert load_entries(writer.directory) == ([b"a", b"b"], 12)
    (files := RecordFiles(writer.directory)).load()
    files.append_frame(Frame(writer.chain.get_position(11), [b"d"], 10, 10))
    assert load_entries(writer.directory) == ([b"a", b"d"], 12)


def test_a_frame_after_the_head_is_loaded_but_counts_only_once_it_is_written_again(writer):
    writer.write_entries(b"a")
    head = (writer.directory / HEAD_FILE).read_bytes()
    writer.write_entries(b"b")
    writer.restore_head(head)
    assert load_entries(writer.directory) == ([b"a", b"b"], 11)
    writer.files.load()
    # After a failed fsync, the device may lack what the page cache has returned.
    writer.get_path().write_bytes(writer.read_frames()[:-5])
    writer.write_entries(b"c")
    assert load_entries(writer.directory) == ([b"a", b"b", b"c"], 13)


def test_every_changed_byte_and_every_truncation_is_noticed(writer):
    for entry in (b"a" * 990, b"b", b"c"):
        writer.write_entries(entry)
    for number in (1, 2):
        content = writer.read_frames(number)
        for offset in [*range(60), *range(len(content) - 30, len(content))]:
            flipped = content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]
            for damaged in (flipped, content[:offset], content[:offset].ljust(len(content), b"\0")):
                writer.get_path(number).write_bytes(damaged)
                assert damaged == content or RecordFiles(writer.directory).load().damage
        writer.get_path(number).write_bytes(content)
    assert load_entries(writer.directory)[1] == 13


@pytest.mark.parametrize(
    "name", [HEAD_FILE, RECORD_DIRECTORY, *(f"{RECORD_DIRECTORY}/{n}.entries" for n in (1, 2, 3))]
)
def test_a_missing_file_is_noticed(writer, name):
    for _ in range(3):
        writer.write_entries(b"a" * 990)
    (writer.directory / name).rename(writer.directory / "moved")
    assert RecordFiles(writer.directory).load().damage


def test_a_rollback_is_noticed_by_the_head_the_end_file_and_the_guards_location(writer, tmp_path):
    writer.write_entries(b"a")
    content, head = writer.read_frames(), (tmp_path / HEAD_FILE).read_bytes()
    writer.write_entries(b"b")
    writer.get_path().write_bytes(content)
    assert "lacks entries" in RecordFiles(tmp_path).load().damage
    (tmp_path / HEAD_FILE).write_bytes(head)
    assert "lacks entries" in RecordFiles(tmp_path).load().damage
    writer.restore_head(head)
    assert "lacks entries" in RecordFiles(tmp_path).load(writer.files.location).damage


def test_a_file_that_is_replaced_in_use_takes_no_vote(writer, tmp_path):
    writer.write_entries(b"a")
    assert writer.files.is_unchanged()
    shutil.copyfile(writer.get_path(), tmp_path / "copy").replace(writer.get_path())
    assert not writer.files.is_unchanged()
    with pytest.raises(OSError, match="was replaced"):
        writer.write_entries(b"b")


@pytest.mark.parametrize("number", [1, 2])
@pytest.mark.parametrize("damage", ["truncation", "changed byte"])
def test_damage_in_use_is_found_and_a_base_frame_replaces_it(writer, number, damage):
    writer.write_entries(b"a" * 990)
    writer.files.load()
    writer.write_entries(b"b")
    assert writer.files.find_damaged_file() is None
    content = writer.read_frames(number)[:-1]
    writer.get_path(number).write_bytes(content if damage == "truncation" else content + b"?")
    writer.write_entries(b"c")
    assert writer.files.find_damaged_file() == writer.get_path(number)
    entries = writer.chain.list_entries(10)
    writer.files.replace_frames(Frame(writer.chain.get_position(10), entries, 10, 10, True))
    writer.write_entries(b"d")
    assert writer.files.find_damaged_file() is None
    assert load_entries(writer.directory) == ([*entries, b"d"], 14)
    assert not writer.get_path(number).exists()


def test_a_full_disk_continues_in_the_space_of_the_newest_file(writer, monkeypatch):
    writer.write_entries(b"a" * 990)
    size_bytes = writer.get_path().stat().st_size
    monkeypatch.setattr(shutil, "disk_usage", lambda path: Mock(free=0))
    monkeypatch.setattr(os, "posix_fallocate", Mock(side_effect=OSError(errno.ENOSPC, "full")))
    monkeypatch.setattr(os, "rename", Mock(side_effect=OSError(errno.ENOSPC, "full")))
    for _ in range(15):
        writer.write_entries(b"close")
    assert load_entries(writer.directory)[1] == 26
    assert (writer.get_path().stat().st_size, writer.get_path(2).exists()) == (size_bytes, False)


def test_only_files_before_the_checkpoint_expire(writer):
    for _ in range(4):
        writer.write_entries(b"a" * 990)
    writer.files.delete_expired_files(10)
    assert len(load_entries(writer.directory)[0]) == 4
    writer.files.delete_expired_files(12)
    writer.write_entries(b"b")
    assert load_entries(writer.directory) == ([b"a" * 990] * 2 + [b"b"], 15)
    assert not writer.get_path(2).exists()


@pytest.mark.parametrize("is_restarted", [False, True])
def test_the_failure_of_any_write_or_flush_loses_no_entry(tmp_path, monkeypatch, is_restarted):
    monkeypatch.setattr(files_module, "_RESERVE_SIZE_BYTES", 512)
    monkeypatch.setattr(files_module, "_FILE_SIZE_BYTES", 1000)
    entries = [bytes([letter]) * 600 for letter in b"abcde"]
    for failing_count in itertools.count():
        (directory := tmp_path / str(failing_count)).mkdir()
        writer, counter = Writer(directory), itertools.count()

        def fail_once(function, counter=counter, failing_count=failing_count):
            def call_function(*arguments):
                if next(counter) == failing_count:
                    raise OSError(errno.ENOSPC, "injected")
                return function(*arguments)

            return call_function

        with monkeypatch.context() as patch:
            for name in ("pwrite", "fsync", "fdatasync", "posix_fallocate", "truncate", "replace"):
                patch.setattr(os, name, fail_once(getattr(os, name)))
            for entry in entries:
                try:
                    writer.write_entries(entry)
                    writer.files.delete_expired_files(12)
                    assert writer.files.find_damaged_file() is None
                except OSError:
                    if is_restarted:
                        stored = writer.files.load()
                        assert stored.damage is None
                        assert max(stored.chain.last_index, 10) >= writer.durable_index
                    writer.write_entries()
        loaded, durable_index = load_entries(directory)
        assert (loaded[-3:], durable_index) == (entries[-3:], 15)
        if next(counter) <= failing_count:
            break
    assert failing_count > 20


def test_damage_below_the_page_cache_is_found(writer, monkeypatch):
    writer.write_entries(b"entry")
    assert writer.files.find_damaged_file() is None
    damage_device(monkeypatch, writer.get_path(), 20)
    assert writer.files.find_damaged_file() == writer.get_path()


def test_bytes_after_the_frames_of_an_earlier_file_are_damage(writer):
    writer.write_entries(bytes(1000))
    writer.write_entries(b"entry")
    assert writer.files.find_damaged_file() is None
    with writer.get_path().open("ab") as file:
        file.write(b"\0")
    assert writer.files.find_damaged_file() == writer.get_path()


@pytest.mark.parametrize("damage", ["truncated", "deleted", "one copy on the device", "end file"])
def test_the_head_and_the_end_file_are_repaired_in_use(writer, monkeypatch, damage):
    writer.write_entries(b"entry")
    path = writer.directory / HEAD_FILE
    content = path.read_bytes()
    assert writer.files.repair_position_files() is None
    if damage == "truncated":
        os.truncate(path, 0)
    elif damage == "deleted":
        path.unlink()
    elif damage == "end file":
        next(writer.directory.glob(f"{RECORD_DIRECTORY}/*.end")).unlink()
    else:
        damage_device(monkeypatch, path, -1)
    assert writer.files.repair_position_files() is not None
    stored = RecordFiles(writer.directory).load()
    assert (stored.damage, stored.is_copy, path.read_bytes()) == (None, False, content)


def test_the_newest_file_continues_without_a_free_inode(writer, monkeypatch):
    writer.write_entries(bytes(1000))
    with monkeypatch.context() as patch:
        patch.setattr(files_module, "write_file", Mock(side_effect=OSError(errno.ENOSPC, "")))
        writer.write_entries(b"a")
        assert load_entries(writer.directory) == ([bytes(1000), b"a"], 12)
    writer.write_entries(b"b")
    assert (load_entries(writer.directory)[1], writer.get_path(2).exists()) == (13, True)
