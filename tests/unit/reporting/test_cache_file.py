"""A view's saved data after an interrupted write."""

import os
import resource

from protoblend.reporting.cache_file import CacheFile


def test_an_interrupted_write_keeps_the_previous_content(tmp_path):
    file = CacheFile(tmp_path / "activity", int)
    file.start_write(1).result()
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    # Like a full disk, this limit fails a write after its first bytes.
    resource.setrlimit(resource.RLIMIT_FSIZE, (4, limits[1]))
    try:
        file.start_write(2).result()
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert file.read_content() == 1
    assert file.has_failed_write
    assert [path.name for path in tmp_path.iterdir()] == ["activity"]
    file.start_write(3).result()
    assert (file.read_content(), file.has_failed_write) == (3, False)


def test_a_write_adds_no_flush_to_those_of_uploads(tmp_path, monkeypatch):
    flushed_descriptors = []
    for name in ("fsync", "fdatasync"):
        monkeypatch.setattr(os, name, flushed_descriptors.append)
    file = CacheFile(tmp_path / "activity", int)
    file.start_write(1).result()
    assert (file.read_content(), flushed_descriptors) == (1, [])
