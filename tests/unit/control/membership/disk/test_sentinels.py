"""A sentinel survives a change of its owner or mode, but no copy or restore."""

import errno
import os
import subprocess
import time
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from protoblend.control.membership.disk.sentinels import create_sentinel, verify_sentinel


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "data").mkdir()
    return tmp_path / "data"


def run_script(directory, script):
    # File times have the resolution of the kernel's tick.
    time.sleep(0.02)
    subprocess.run(script, shell=True, check=True, cwd=directory.parent)


@pytest.mark.parametrize(
    "script", ["chown -R $(id -u):$(id -g) data", "chmod -R g+rw data", "mv data a; mv a data"]
)
def test_a_change_of_attributes_is_no_copy(directory, script):
    sentinel = create_sentinel(directory)
    run_script(directory, script)
    assert verify_sentinel(directory, sentinel)


@pytest.mark.parametrize(
    "script",
    [
        "cp -a data copy; rm -r data; mv copy data",
        "cp -a data copy; rm -r data; cp -a copy data",
        "tar cf copy.tar --format=posix data; tar xf copy.tar",
        "cp -r data copy; cp -r copy/. data",
    ],
)
def test_a_copy_is_detected_even_under_the_same_inode_number(directory, script):
    sentinel = create_sentinel(directory)
    run_script(directory, script)
    inode = (directory / sentinel.name).stat().st_ino
    assert not verify_sentinel(directory, replace(sentinel, inode=inode))


def test_a_missing_sentinel_is_invalid(directory):
    sentinel = create_sentinel(directory)
    (directory / sentinel.name).unlink()
    assert not verify_sentinel(directory, sentinel)
    assert not verify_sentinel(directory, None)


def test_without_birth_times_only_an_unchanged_ctime_is_valid(directory, monkeypatch):
    monkeypatch.setattr("protoblend.runtime.files._libc", Mock(statx=Mock(return_value=-1)))
    sentinel = create_sentinel(directory)
    assert verify_sentinel(directory, sentinel)
    run_script(directory, "chmod -R g+rw data")
    assert not verify_sentinel(directory, sentinel)


def test_a_failed_flush_yields_no_sentinel(directory, monkeypatch):
    monkeypatch.setattr(os, "fsync", Mock(side_effect=OSError(errno.EIO, "I/O error")))
    with pytest.raises(OSError, match="I/O error"):
        create_sentinel(directory)
