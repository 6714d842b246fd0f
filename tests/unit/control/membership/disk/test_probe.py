import errno
import os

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
