import errno
import os
import shutil
from types import SimpleNamespace

import pytest

from protoblend.control.membership.disk.probe import DiskProbe


async def test_a_disk_without_a_free_inode_fails_the_probe(tmp_path, monkeypatch):
    def open_existing_file(path, flags, *arguments, open_file=os.open, **options):
        if flags & os.O_TMPFILE == os.O_TMPFILE or not os.path.exists(path):
            raise OSError(errno.ENOSPC, "no free inode")
        return open_file(path, flags, *arguments, **options)

    (tmp_path / "segments").mkdir()
    probe = DiskProbe(tmp_path, 0)
    await probe.probe_disk()
    assert (probe.get_failure(), os.listdir(tmp_path / "segments")) == (None, [])
    monkeypatch.setattr(os, "open", open_existing_file)
    await probe.probe_disk()
    assert "no free inode" in probe.get_failure()


@pytest.mark.parametrize(("usable_bytes", "is_nearly_full"), [(40 << 20, True), (1 << 30, False)])
async def test_a_disk_without_space_for_etcds_next_files_is_nearly_full(
    tmp_path, monkeypatch, usable_bytes, is_nearly_full
):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=512 + usable_bytes))
    await (probe := DiskProbe(tmp_path, 512)).probe_disk()
    assert (probe.get_failure(), probe.is_nearly_full) == (None, is_nearly_full)
