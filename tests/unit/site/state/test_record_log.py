import errno
import os
from pathlib import Path

import pytest

from protoblend import StateError
from protoblend.site.state import record_log
from protoblend.site.state.record_log import FILE_NAMES, RecordLog

STATES = [{"a": b"1"}, {"a": b"1", "b": b"2"}, {"b": b"2", "c": b"3"}]


def open_log(directory):
    log = RecordLog(directory)
    return log, log.load()


@pytest.fixture
def paths(tmp_path):
    log, _ = open_log(tmp_path)
    for state in STATES:
        log.save(state)
    return [tmp_path / name for name in FILE_NAMES]


def fail_sync(descriptor):
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


def test_every_truncation_is_a_saved_state_that_can_be_extended(paths, tmp_path):
    content, states = paths[0].read_bytes(), []
    for size_bytes in range(len(content) + 1):
        for path in paths:
            path.write_bytes(content[:size_bytes])
        log, state = open_log(tmp_path)
        states += [state] * (state not in states)
        log.save(state | {"d": b"4"})
        assert open_log(tmp_path)[1] == state | {"d": b"4"}
    assert states == [{}, *STATES]


@pytest.mark.parametrize("index", [0, 1])
def test_any_flipped_bit_loses_nothing_and_the_copy_is_kept(paths, tmp_path, index):
    content = paths[index].read_bytes()
    for offset in range(len(content)):
        damaged = content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]
        paths[index].write_bytes(damaged)
        log, state = open_log(tmp_path)
        assert state == STATES[-1]
        log.save(state)
        assert (tmp_path / f"{FILE_NAMES[index]}.damaged-{offset + 1}").read_bytes() == damaged
    paths[1 - index].unlink()
    assert open_log(tmp_path)[1] == STATES[-1]


def test_save_after_a_failure_writes_what_the_failed_one_lost(paths, tmp_path, monkeypatch):
    log, state = open_log(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", fail_sync)
        with pytest.raises(StateError, match="No space left"):
            log.save(state | {"d": b"4", "e": b"5"})
    log.save(state | {"d": b"4"})
    assert open_log(tmp_path)[1] == state | {"d": b"4"}


@pytest.mark.parametrize("code", [errno.EIO, errno.EUCLEAN])
@pytest.mark.parametrize("can_rename", [True, False])
@pytest.mark.parametrize("is_open", [True, False])
def test_unusable_copy_stops_neither_load_nor_save(
    paths, tmp_path, monkeypatch, code, can_rename, is_open
):
    inode, log = paths[0].stat().st_ino, is_open and open_log(tmp_path)[0]

    def fail_on_inode(method):
        def call(path, *arguments, **options):
            if os.path.exists(path) and os.stat(path).st_ino == inode:
                raise OSError(code, os.strerror(code))
            return method(path, *arguments, **options)

        return call

    for name in ["open", "stat"] + ["rename"] * (not can_rename):
        monkeypatch.setattr(Path, name, fail_on_inode(getattr(Path, name)))
    log = log or open_log(tmp_path)[0]
    assert open_log(tmp_path)[1] == STATES[-1]
    for state in STATES[:2]:
        log.save(state)
        assert open_log(tmp_path)[1] == state
    if can_rename:
        paths[1].unlink()
        assert open_log(tmp_path)[1] == STATES[1]


def test_file_deleted_while_open_is_written_again(paths, tmp_path):
    log, state = open_log(tmp_path)
    for path in paths:
        path.unlink()
    log.save(state)
    assert open_log(tmp_path)[1] == state


def test_files_that_appear_after_the_load_are_kept(tmp_path):
    late_log, _ = open_log(tmp_path)
    open_log(tmp_path)[0].save(STATES[0])
    content = (tmp_path / FILE_NAMES[0]).read_bytes()
    late_log.save(STATES[2])
    assert (tmp_path / f"{FILE_NAMES[0]}.replaced-1").read_bytes() == content


def test_removed_records_leave_the_disk(tmp_path):
    log, _ = open_log(tmp_path)
    for index in range(40):
        log.save({str(index): bytes([index]) * 100_000})
        assert max(path.stat().st_size for path in tmp_path.iterdir()) < 1_500_000
    assert open_log(tmp_path)[1] == {"39": bytes([39]) * 100_000}
    assert {path.stat().st_mode & 0o777 for path in tmp_path.iterdir()} == {0o600}


def test_growth_without_garbage_rewrites_no_copy(tmp_path):
    (log, records), path = open_log(tmp_path), tmp_path / FILE_NAMES[0]
    log.save(records)
    first_content = path.read_bytes()
    for index in range(20):
        log.save(records := records | {str(index): bytes(100_000)})
    assert path.read_bytes().startswith(first_content)


def test_later_format_is_refused(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(record_log, "FORMAT_VERSION", 2)
        open_log(tmp_path)[0].save(STATES[0])
    with pytest.raises(StateError, match="format version 2; expected 1"):
        open_log(tmp_path)


def test_a_copy_without_its_first_transaction_is_damaged(tmp_path):
    log, path = RecordLog(tmp_path), tmp_path / FILE_NAMES[0]
    log.save({"a": b"1"})
    first_size_bytes = path.stat().st_size
    log.save({"a": b"1", "b": b"2"})
    path.write_bytes(path.read_bytes()[first_size_bytes:])
    assert RecordLog(tmp_path).load() == {"a": b"1", "b": b"2"}


def write_other_log(directory, value_size_bytes):
    """Return the content of a file with a record that `paths` has never had."""
    directory.mkdir()
    RecordLog(directory).save({"other": bytes(value_size_bytes)})
    return (directory / FILE_NAMES[0]).read_bytes()


@pytest.mark.parametrize("value_size_bytes", [1, 10_000])
@pytest.mark.parametrize("is_rewrite", [False, True])
@pytest.mark.parametrize("is_open", [False, True])
def test_other_log_that_is_copied_over_a_file_is_kept(
    paths, tmp_path, value_size_bytes, is_rewrite, is_open
):
    log = is_open and open_log(tmp_path)[0]
    paths[0].write_bytes(content := write_other_log(tmp_path / "other", value_size_bytes))
    log = log or open_log(tmp_path)[0]
    assert not log.detect_replacement()
    if is_rewrite:
        log.require_rewrite()
    log.save(STATES[0])
    assert (tmp_path / f"{FILE_NAMES[0]}.replaced-1").read_bytes() == content
    assert open_log(tmp_path)[1] == STATES[0]


def test_touched_or_truncated_files_are_no_replacement(paths, tmp_path):
    log, _ = open_log(tmp_path)
    os.utime(paths[0], (0, 0))
    paths[1].write_bytes(paths[1].read_bytes()[:-1])
    assert not log.detect_replacement()
    log.save(STATES[0])
    assert sorted(tmp_path.iterdir()) == paths
    paths[0].unlink()
    assert open_log(tmp_path)[1] == STATES[0]


@pytest.mark.parametrize("index", [0, 1])
def test_archive_holds_the_newest_state_if_a_copy_is_missing(paths, tmp_path, index):
    content = paths[1 - index].read_bytes()
    paths[index].unlink()
    log, _ = open_log(tmp_path)
    log.require_rewrite()
    log.archive_records("replaced")
    log.save({"new": b""})
    assert [path.read_bytes() for path in tmp_path.glob("*.replaced-*")] == [content]
