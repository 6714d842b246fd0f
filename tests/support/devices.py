"""Damage that a file's metadata and the page cache do not show."""

import errno
import os
from pathlib import Path

from protoblend.storage import segments


def hide_timestamps(monkeypatch):
    """Make an overwrite as silent as bit rot, or as a write within one tick of the timestamps."""
    monkeypatch.setattr(
        segments, "_get_file_version", lambda status: (status.st_ino, status.st_size, 0, 0)
    )


def damage_device(monkeypatch, path, offset):
    """Flip a bit of `path` that reads show only once the file is evicted from the page cache."""
    hide_timestamps(monkeypatch)
    advise = os.posix_fadvise

    def advise_kernel(descriptor, *arguments):
        is_eviction = arguments == (0, 0, os.POSIX_FADV_DONTNEED)
        if is_eviction and os.path.samestat(os.fstat(descriptor), path.stat()):
            monkeypatch.setattr(os, "posix_fadvise", advise)
            content = bytearray(path.read_bytes())
            content[offset] ^= 1
            path.write_bytes(content)
        advise(descriptor, *arguments)

    monkeypatch.setattr(os, "posix_fadvise", advise_kernel)


def damage_inode(monkeypatch, damaged_path):
    """Fail every call that needs the file's inode, as ext4 does after a wrong checksum."""
    for name in ("stat", "open", "unlink"):
        method = getattr(Path, name)

        def call_method(path, *arguments, method=method, **options):
            if path == damaged_path:
                raise OSError(errno.EBADMSG, os.strerror(errno.EBADMSG), str(path))
            return method(path, *arguments, **options)

        monkeypatch.setattr(Path, name, call_method)
