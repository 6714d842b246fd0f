"""A view's saved data after an interrupted write."""

import errno
from pathlib import Path

import pytest

from protoblend.node.state.views.cache_file import CacheFile
from tests.support.promises import BrokenPromiseError, check_promise


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="interrupted_write_loses_activity: the file is truncated in place",
)
def test_an_interrupted_write_keeps_the_previous_content(tmp_path, monkeypatch):
    def truncate_file(path, content):
        path.open("wb").close()
        raise OSError(errno.ENOSPC, "No space left on device")

    file = CacheFile(tmp_path / "activity", int)
    file.start_write(1).result()
    assert file.read_content() == 1
    with monkeypatch.context() as patch:
        patch.setattr(Path, "write_bytes", truncate_file)
        file.start_write(2).result()
    with check_promise():
        assert file.read_content() == 1
