"""A damaged file of a one-node cluster's log is refused, or costs no entry."""

import contextlib
import errno
import os
import random
import shutil
import sqlite3
from unittest.mock import Mock

import pytest

from protoblend.config.node import ConfigError
from protoblend.control.log.interface import Checkpoint, CompactedError
from protoblend.control.log.sqlite_log import SqliteLog
from protoblend.protocol.errors import UnavailableError

NAME = "commit-log.sqlite"
CHECKPOINT = Checkpoint(0, bytes(range(32)))
ENTRIES = {index: b"entry %d;" % index * 30 for index in range(1, 31)}
# What 0.1.0 to 0.3.0 run at each start.
VERSION_1_SCHEMA = """
PRAGMA journal_mode = WAL;
CREATE TABLE IF NOT EXISTS entries (log_index INTEGER PRIMARY KEY AUTOINCREMENT, entry BLOB);
CREATE TABLE IF NOT EXISTS checkpoint (id INTEGER PRIMARY KEY, log_index INTEGER, digest BLOB);
PRAGMA user_version = 1;
"""


@pytest.fixture
async def crashed_directory(tmp_path):
    """The files after a crash, with half of the entries only in the write-ahead log."""
    (directory := tmp_path / "live").mkdir()
    log = SqliteLog(directory / NAME, "cluster")
    await log.set_checkpoint(CHECKPOINT)
    for index, entry in ENTRIES.items():
        await log.append(entry, index - 1)
        if index == len(ENTRIES) // 2:
            log.close()
            log = SqliteLog(directory / NAME, "cluster")
    shutil.copytree(directory, tmp_path / "crashed")
    log.close()
    return tmp_path / "crashed"


async def read_log(directory):
    with contextlib.closing(SqliteLog(directory / NAME, "cluster")) as log:
        entries = {}
        while (page := await log.read(len(entries))).entries:
            entries |= page.entries
        return await log.get_checkpoint(), entries


def iterate_damaged_contents(content):
    """Yield None for a deleted file. Most of a page is zeros, whose damage shows nothing."""
    yield from (None, b"", content[:-1], content[: len(content) // 2])
    offsets = [offset for offset, byte in enumerate(content) if byte]
    generator = random.Random(0)
    for offset in generator.sample(offsets, min(len(offsets), 100)):
        byte = content[offset] ^ (1 << generator.randrange(8))
        yield content[:offset] + bytes([byte]) + content[offset + 1 :]


@pytest.mark.parametrize("name", [NAME, f"{NAME}-wal", f"{NAME}-shm", "log-head"])
async def test_a_damaged_file_is_refused_or_costs_nothing(crashed_directory, tmp_path, name):
    refusal_count, directory = 0, tmp_path / "damaged"
    for content in iterate_damaged_contents((crashed_directory / name).read_bytes()):
        shutil.copytree(crashed_directory, directory)
        (directory / name).unlink()
        if content is not None:
            (directory / name).write_bytes(content)
        try:
            assert await read_log(directory) == (CHECKPOINT, ENTRIES)
        except (ConfigError, UnavailableError, CompactedError):
            refusal_count += 1
        shutil.rmtree(directory)
    if name == "log-head":
        # Only the empty file has no intact copy.
        assert refusal_count == 1
    else:
        assert bool(refusal_count) == (name in (NAME, f"{NAME}-wal"))


@pytest.mark.parametrize("unreadable_offsets", [[0], [4096], [0, 4096]])
async def test_an_unreadable_head_file_does_not_hide_a_damaged_log(
    crashed_directory, monkeypatch, unreadable_offsets
):
    def read_at_offset(descriptor, size_bytes, offset, read_at_offset=os.pread):
        if offset in unreadable_offsets:
            raise OSError(errno.EIO, "injected")
        return read_at_offset(descriptor, size_bytes, offset)

    monkeypatch.setattr(os, "pread", read_at_offset)
    (crashed_directory / f"{NAME}-wal").write_bytes(b"")
    expected = "had reached 30" if len(unreadable_offsets) == 1 else "cannot be verified"
    with pytest.raises(ConfigError, match=expected):
        await read_log(crashed_directory)


async def test_a_refusal_keeps_the_files_for_their_repair(crashed_directory):
    path = crashed_directory / f"{NAME}-wal"
    path.write_bytes(path.read_bytes().replace(b"entry 20;", b"Entry 20;"))
    for _ in range(2):
        with pytest.raises(ConfigError, match="ends at index 19, but had reached 30"):
            await read_log(crashed_directory)
    path.write_bytes(path.read_bytes().replace(b"Entry 20;", b"entry 20;"))
    assert await read_log(crashed_directory) == (CHECKPOINT, ENTRIES)


async def test_no_entry_is_returned_before_the_head_file_has_its_index(tmp_path, monkeypatch):
    with contextlib.closing(SqliteLog(tmp_path / NAME, "cluster")) as log:
        with monkeypatch.context() as patch:
            patch.setattr(os, "fdatasync", Mock(side_effect=OSError(errno.EIO, "injected")))
            for call in (log.append(b"entry", 0), log.read(0)):
                with pytest.raises(UnavailableError, match="injected"):
                    await call
        assert (await log.read(0)).entries == {1: b"entry"}


async def test_a_log_of_format_version_1_is_migrated(tmp_path):
    with contextlib.closing(sqlite3.connect(tmp_path / NAME)) as connection, connection:
        connection.executescript(VERSION_1_SCHEMA)
        connection.execute("INSERT INTO checkpoint VALUES (1, ?, ?)", CHECKPOINT)
        connection.executemany("INSERT INTO entries VALUES (?, ?)", ENTRIES.items())
    for _ in range(2):
        assert await read_log(tmp_path) == (CHECKPOINT, ENTRIES)
    with contextlib.closing(SqliteLog(tmp_path / NAME, "cluster")) as log:
        assert (await log.append(b"new", 30)).entries == {31: b"new"}


async def test_the_log_of_another_cluster_is_refused(crashed_directory):
    with pytest.raises(ConfigError, match="belongs to cluster 'cluster'"):
        SqliteLog(crashed_directory / NAME, "other")


async def test_the_entries_before_a_damaged_one_are_returned(tmp_path, crashed_directory):
    path = tmp_path / "live" / NAME
    path.write_bytes(path.read_bytes().replace(b"entry 20;", b"Entry 20;"))
    with contextlib.closing(SqliteLog(path, "cluster")) as log:
        assert (await log.read(0))[1:] == (19, 30)
        with pytest.raises(UnavailableError, match="entry 20 is absent or fails its checksum"):
            await log.read(19)


async def test_a_failed_append_leaves_reads_working_and_is_reported_until_a_write_succeeds(
    tmp_path, monkeypatch
):
    with contextlib.closing(SqliteLog(tmp_path / NAME, "cluster")) as log:
        await log.append(b"first", 0)
        with monkeypatch.context() as patch:
            patch.setattr(os, "fdatasync", Mock(side_effect=OSError(errno.EIO, "injected")))
            for call in (log.append(b"second", 1), log.probe_writes()):
                with pytest.raises(UnavailableError):
                    await call
                assert (await log.read_linearizable(0)).entries == {1: b"first"}
                assert "injected" in log.write_failure
        await log.probe_writes()
        assert log.write_failure is None
