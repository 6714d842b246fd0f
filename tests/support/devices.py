"""Damage that a file's metadata and the page cache do not show."""

import os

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
